package io.batondb.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One storage server.
 *
 * @param id positive and unique in the pair
 * @param address {@code host:port} of the binary protocol
 * @param cqlAddress {@code host:port} that Cassandra's drivers are told; null for none
 */
public record ServerInfo(
    int id,
    String name,
    String cluster,
    String zone,
    String address,
    String httpUrl,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cqlAddress) {
  /** Creates a server without CQL. */
  public ServerInfo(
      int id, String name, String cluster, String zone, String address, String httpUrl) {
    this(id, name, cluster, zone, address, httpUrl, null);
  }

  public ServerInfo withoutCqlAddress() {
    return new ServerInfo(id, name, cluster, zone, address, httpUrl);
  }

  public ServerInfo withId(int otherId) {
    return new ServerInfo(otherId, name, cluster, zone, address, httpUrl, cqlAddress);
  }
}
