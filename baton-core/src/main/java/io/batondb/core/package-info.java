/** A storage server as one single-threaded state machine without I/O. */
@NullMarked
package io.batondb.core;

import org.jspecify.annotations.NullMarked;
