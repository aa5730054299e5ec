/** Frames, connections and event loops: the scheduler and the transport on Netty. */
@NullMarked
package io.batondb.protocol.net;

import org.jspecify.annotations.NullMarked;
