package io.batondb.core.control.topology;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the servers that hold each partition's replicas. */
public final class Placement {
  private static final int REPLICA_COUNT = 3;

  private Placement() {}

  /**
   * Returns the first topology of a pair. Each cluster's servers form a ring that alternates
   * between zones, and a partition takes consecutive servers, so a server has at most four Raft
   * peers and batches form on each connection.
   *
   * @throws BatonException if the arguments do not describe a valid pair
   */
  public static Topology createTopology(
      String pairId, List<ServerInfo> servers, int partitionCount) {
    if (partitionCount < 1
        || partitionCount > Limits.MAX_PARTITION_COUNT
        || Integer.bitCount(partitionCount) != 1) {
      throw BatonException.invalid(
          "partitionCount=%d must be a power of two from 1 to %d",
          partitionCount, Limits.MAX_PARTITION_COUNT);
    }
    requireDistinct(servers, "id", ServerInfo::id);
    requireDistinct(servers, "name", ServerInfo::name);
    requireDistinct(servers, "address", ServerInfo::address);
    var placement = new TreeMap<String, List<List<Integer>>>();
    servers.stream()
        .collect(Collectors.groupingBy(ServerInfo::cluster))
        .forEach((cluster, members) ->
            placement.put(cluster, placePartitions(interleaveZones(members), partitionCount)));
    if (placement.isEmpty() || placement.size() > 2) {
      throw BatonException.invalid("expected one or two clusters, found %s", placement.keySet());
    }

    var ring = new Topology(pairId, 1, partitionCount, List.copyOf(servers), placement);
    var balanced = new TreeMap<String, List<List<Integer>>>();
    placement.keySet().forEach(cluster -> balanced.put(cluster, balancePlacement(ring, cluster)));
    return new Topology(pairId, 1, partitionCount, ring.servers(), balanced);
  }

  /**
   * Returns how many replicas each partition of {@code cluster} should have, which is also its
   * number of grantors. A dead server counts until it is drained.
   */
  public static int getReplicaCount(Topology topology, String cluster) {
    return (int)
        topology.getServers(cluster).stream()
            .filter(server -> !topology.drainingServerIds().contains(server.id()))
            .limit(REPLICA_COUNT)
            .count();
  }

  /** Returns the replica count with which {@code cluster} began, below which no drain takes it. */
  static int getMinReplicaCount(Topology topology, String cluster) {
    return Stream.concat(
            topology.getInitialVoters(cluster).stream(), topology.getPlacement(cluster).stream())
        .mapToInt(List::size)
        .min()
        .orElseThrow();
  }

  /** Makes the moves now that the controller would otherwise make later, with data. */
  private static List<List<Integer>> balancePlacement(Topology topology, String cluster) {
    var conditions =
        new MovePlanner.Conditions(
            topology.getServers(cluster).stream().map(ServerInfo::id).toList(),
            Set.of(),
            Map.of(),
            Set.of(),
            Set.of());
    Topology current = topology;
    while (true) {
      List<List<Integer>> next = MovePlanner.planPlacement(current, cluster, conditions);
      if (next.equals(current.getPlacement(cluster))) {
        return next;
      }
      current = current.withPlacement(cluster, next);
    }
  }

  private static void requireDistinct(
      List<ServerInfo> servers, String field, Function<ServerInfo, Object> getValue) {
    var values = new HashSet<Object>();
    for (ServerInfo server : servers) {
      if (!values.add(getValue.apply(server))) {
        throw BatonException.invalid("two servers have %s=%s", field, getValue.apply(server));
      }
    }
  }

  private static List<Integer> interleaveZones(List<ServerInfo> servers) {
    var zoneSizes = new HashMap<String, Integer>();
    var ranks = new HashMap<ServerInfo, Integer>();
    servers.forEach(server -> ranks.put(server, zoneSizes.merge(server.zone(), 1, Integer::sum)));
    return servers.stream()
        .sorted(
            Comparator.comparing((ServerInfo server) -> ranks.getOrDefault(server, 0))
                .thenComparing(ServerInfo::zone))
        .map(ServerInfo::id)
        .toList();
  }

  private static List<List<Integer>> placePartitions(List<Integer> ring, int partitionCount) {
    int replicaCount = Math.min(REPLICA_COUNT, ring.size());
    return IntStream.range(0, partitionCount)
        .mapToObj(partition ->
            IntStream.range(0, replicaCount)
                .mapToObj(rank -> ring.get((partition + rank) % ring.size()))
                .toList())
        .toList();
  }
}
