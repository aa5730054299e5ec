package io.batondb.protocol.message;

import io.batondb.protocol.Message;

/**
 * Tells a subscribed client that the server has the topology of {@code version}. A client that
 * lacks it repeats its {@link Subscribe} on one connection, so it gets one copy instead of one from
 * each server.
 */
public record TopologyNotice(long version) implements Message {}
