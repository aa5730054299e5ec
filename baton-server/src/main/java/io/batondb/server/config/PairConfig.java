package io.batondb.server.config;

import io.batondb.protocol.cluster.ServerInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code init} creates: a pair, or a single cluster if all servers name one cluster.
 *
 * @param active the cluster that starts as the Active
 * @param partitionCount null to let {@code init} propose one
 * @param addressMap replaces a role store member's address before {@code init} dials it
 * @param tlsDirectory the certificate of {@code init}; null if the pair runs without TLS
 */
public record PairConfig(
    String name,
    String active,
    @Nullable Integer partitionCount,
    RoleStoreAccess roleStore,
    List<Server> servers,
    Map<String, String> addressMap,
    @Nullable Path tlsDirectory) {
  public PairConfig {
    ConfigChecks.requireName("name", "pair", name);
    ConfigChecks.requireName("active", "active cluster", active);
    ConfigChecks.requirePresent("roleStore", roleStore);
    servers = ConfigChecks.copyNonEmpty("servers", servers);
    ConfigChecks.requireDistinct(
        "cqlAddress", servers.stream().map(Server::cqlAddress).filter(Objects::nonNull));
    addressMap = ConfigChecks.copyAddressMap(addressMap);
  }

  /** Creates a configuration without TLS. */
  public PairConfig(
      String name,
      String active,
      @Nullable Integer partitionCount,
      RoleStoreAccess roleStore,
      List<Server> servers,
      Map<String, String> addressMap) {
    this(name, active, partitionCount, roleStore, servers, addressMap, null);
  }

  public static String formatHttpUrl(String httpAddress, boolean tls) {
    return (tls ? "https://" : "http://") + httpAddress;
  }

  /** Returns the servers with their ids, which count from 1 in the order of {@link #servers}. */
  public List<ServerInfo> createServerInfos() {
    return IntStream.range(0, servers.size())
        .mapToObj(index -> servers.get(index).createInfo(index + 1, tlsDirectory != null))
        .toList();
  }

  /**
   * One server, with the addresses under which the others reach it.
   *
   * @param zone the failure domain; null to treat the server as its own
   * @param cqlAddress null for a server without CQL
   */
  public record Server(
      String name,
      String cluster,
      @Nullable String zone,
      String address,
      String httpAddress,
      @Nullable String cqlAddress) {
    public Server {
      ConfigChecks.requireName("name", "server", name);
      ConfigChecks.requireName("cluster", "cluster", cluster);
      ConfigChecks.requireAddress("address", address);
      ConfigChecks.requireAddress("httpAddress", httpAddress);
      if (cqlAddress != null) {
        ConfigChecks.requireAddress("cqlAddress", cqlAddress);
      }
    }

    /** Creates a server without CQL. */
    public Server(
        String name, String cluster, @Nullable String zone, String address, String httpAddress) {
      this(name, cluster, zone, address, httpAddress, null);
    }

    public ServerInfo createInfo(int id, boolean tls) {
      return new ServerInfo(
          id,
          name,
          cluster,
          zone == null ? name : zone,
          address,
          formatHttpUrl(httpAddress, tls),
          cqlAddress);
    }
  }
}
