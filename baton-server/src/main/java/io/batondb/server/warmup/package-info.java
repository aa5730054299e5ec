/**
 * A trial run of the write path and of a switchover, so that the JVM has compiled both before the
 * real one.
 */
@NullMarked
package io.batondb.server.warmup;

import org.jspecify.annotations.NullMarked;
