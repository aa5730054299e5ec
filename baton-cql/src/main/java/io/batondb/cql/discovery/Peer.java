package io.batondb.cql.discovery;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** A server as drivers see it. */
public record Peer(
    int serverId, UUID hostId, String cluster, String zone, InetSocketAddress address) {
  static UUID createHostId(String identity) {
    return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
  }

  /** See {@link Driver.Departure#ALIAS}. */
  Peer createAlias() {
    return new Peer(serverId, createHostId(hostId + "/alias"), cluster, zone, address);
  }
}
