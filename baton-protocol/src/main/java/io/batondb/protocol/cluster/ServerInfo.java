package io.batondb.protocol.cluster;

/**
 * One storage server.
 *
 * @param id positive and unique in the pair
 * @param address {@code host:port} of the binary protocol
 */
public record ServerInfo(
    int id, String name, String cluster, String zone, String address, String httpUrl) {
  public ServerInfo withId(int otherId) {
    return new ServerInfo(otherId, name, cluster, zone, address, httpUrl);
  }
}
