/** Frames, connections and event loops: the scheduler and the transport on Netty. */
@NullMarked
package io.batondb.transport;

import org.jspecify.annotations.NullMarked;
