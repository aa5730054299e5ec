/**
 * Finds the server for a request and retries it across leaders and epochs. Nothing here does I/O or
 * is thread-safe: every call and callback is on the scheduler's thread, and no callback runs inside
 * the call that registered it.
 */
@NullMarked
package io.batondb.producer;

import org.jspecify.annotations.NullMarked;
