/**
 * The environment of single-threaded state machines. Production and the simulator each implement
 * it.
 */
@NullMarked
package io.batondb.protocol.runtime;

import org.jspecify.annotations.NullMarked;
