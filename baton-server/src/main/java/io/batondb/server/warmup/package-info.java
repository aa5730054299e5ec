/**
 * Prepares the JVM for a switchover: a trial run, so that the code is compiled, and early
 * collections.
 */
@NullMarked
package io.batondb.server.warmup;

import org.jspecify.annotations.NullMarked;
