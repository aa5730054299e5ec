package io.batondb.core.control.metadata;

import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.topology.Placement;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.schema.Catalog;
import java.util.List;
import java.util.TreeMap;

/** The paths of the role store's documents, and the transactions that create them. */
public final class Documents {
  public static final String FORMAT = "format";
  public static final String ROLES = "roles";
  public static final String FORGOTTEN_ROLES = "forgotten-roles";
  public static final String TOPOLOGY = "topology";
  public static final String CATALOG = "catalog";
  public static final String LOADS = "loads";
  public static final String LOAD_CHANGES = "load-changes";
  public static final String RETIRED_LOADS = "retired-loads";
  public static final String LINKS = "links";
  public static final String ADMIN_CHANGES = "admin-changes";
  public static final String ACTIONS = "actions";
  public static final String HISTORY = "history";
  public static final String SERVERS = "servers";
  public static final String LOSSES = "losses";
  public static final String RECOVERIES = "recoveries";
  public static final String FAILOVER_POLICY = "failover-policy";

  private Documents() {}

  /**
   * Returns the transaction that creates a pair, or a single cluster if all {@code servers} name
   * one cluster. It conflicts if the store already holds one.
   *
   * @throws BatonException if the arguments do not describe a valid pair
   */
  public static List<RoleStore.Operation> createPair(
      String pairId,
      String pairName,
      String activeCluster,
      List<ServerInfo> servers,
      int partitionCount) {
    Topology topology = Placement.createTopology(pairId, servers, partitionCount);
    if (!topology.placement().containsKey(activeCluster)) {
      throw BatonException.invalid(
          "active=%s is not one of the clusters %s", activeCluster, topology.placement().keySet());
    }
    var roles = new TreeMap<String, Role>();
    topology
        .placement()
        .keySet()
        .forEach(name -> roles.put(name, name.equals(activeCluster) ? Role.ACTIVE : Role.STANDBY));
    return List.of(
        put(
            ROLES,
            0,
            new RoleRecord(
                pairId,
                pairName,
                1,
                1,
                roles,
                null,
                null,
                null,
                List.of(),
                roles.keySet().stream()
                    .map(name -> new RoleRecord.Grantors(name, topology.getReplicas(name, 0)))
                    .toList(),
                0,
                0,
                false,
                List.of())),
        put(TOPOLOGY, 0, topology),
        put(
            CATALOG,
            0,
            new Catalog(
                pairId,
                1,
                1,
                List.of(),
                Release.CURRENT.maxLevel(),
                List.of(),
                null,
                null,
                List.of())),
        put(LINKS, 0, new InboundLinks(pairId, 1, List.of(), List.of())),
        put(FORMAT, 0, DocumentFormat.CURRENT));
  }

  /** Returns the operation that gives the new cluster {@code sourcePairId} its first link. */
  public static RoleStore.Operation createFirstLink(String sourcePairId, InboundLink link) {
    return put(LINKS, 1, new InboundLinks(sourcePairId, 2, List.of(link), List.of()));
  }

  public static RoleStore.Put put(String path, long expectedVersion, Object document) {
    return new RoleStore.Put(path, expectedVersion, Json.encode(document), document);
  }

  public static String getLoadPath(int tableId, String loadId) {
    return LOADS + "/" + tableId + "-" + loadId;
  }

  public static String getHistoryPath(String transitionId) {
    return HISTORY + "/" + transitionId;
  }

  public static String getLossPath(long epoch) {
    return LOSSES + "/" + epoch;
  }

  public static String getServerPath(int serverId) {
    return SERVERS + "/" + serverId;
  }

  public static String getReleasePath(int serverId) {
    return "releases/" + serverId;
  }
}
