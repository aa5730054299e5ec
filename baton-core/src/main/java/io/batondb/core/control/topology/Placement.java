package io.batondb.core.control.topology;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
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
  static final int REPLICA_COUNT = 3;

  /** In a ring of up to this many servers, each is a neighbor of all others. */
  static final int MAX_RING_SIZE = 5;

  private Placement() {}

  /**
   * Returns the first topology of a pair. Clusters with the same numbers of servers and zones get
   * corresponding placements, so a server ships its streams to one other server.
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
            placement.put(
                cluster,
                members.size() <= MAX_RING_SIZE
                    ? placeOnRing(interleaveZones(members), partitionCount)
                    : placeOnSets(members, partitionCount)));
    if (placement.isEmpty() || placement.size() > 2) {
      throw BatonException.invalid("expected one or two clusters, found %s", placement.keySet());
    }

    var initial = new Topology(pairId, 1, partitionCount, List.copyOf(servers), placement);
    var balanced = new TreeMap<String, List<List<Integer>>>();
    placement
        .keySet()
        .forEach(cluster -> balanced.put(cluster, balancePlacement(initial, cluster)));
    return new Topology(pairId, 1, partitionCount, initial.servers(), balanced);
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

  /**
   * Forms sets of three servers in different zones, of which two share at most one server if
   * possible, and deals the partitions out to them. Data is lost only if all servers of a set fail.
   */
  private static List<List<Integer>> placeOnSets(List<ServerInfo> servers, int partitionCount) {
    List<Integer> serverIds = interleaveZones(servers);
    var sets = new ReplicaMap(servers, List.of());
    int setCount =
        Math.min(
            partitionCount,
            servers.size() * ReplicaMap.SCATTER_WIDTH / (REPLICA_COUNT * (REPLICA_COUNT - 1)));
    while (sets.getPartitionCount() < setCount) {
      int set = sets.addPartition();
      List<Integer> members = sets.getReplicas(set);
      while (members.size() < REPLICA_COUNT) {
        Comparator<Integer> preference =
            Comparator.comparing((Integer id) -> sets.isZoneShared(set, ReplicaMap.NO_SOURCE, id))
                .thenComparingInt(id ->
                    members.stream().mapToInt(member -> sets.getSharedCount(member, id)).sum())
                .thenComparingInt(id -> sets.getPartitions(id).size());
        sets.addReplica(
            set,
            serverIds.stream().filter(id -> !members.contains(id)).min(preference).orElseThrow());
      }
    }
    var loads = new HashMap<Integer, Integer>();
    int[] setSizes = new int[setCount];
    var placement = new ArrayList<List<Integer>>();
    while (placement.size() < partitionCount) {
      int set =
          IntStream.range(0, setCount)
              .boxed()
              .min(
                  Comparator.comparingInt((Integer index) ->
                          sets.getReplicas(index).stream()
                              .mapToInt(id -> loads.getOrDefault(id, 0))
                              .sum())
                      .thenComparingInt(index -> setSizes[index]))
              .orElseThrow();
      var replicas = new ArrayList<>(sets.getReplicas(set));
      int rank = setSizes[set]++;
      Collections.rotate(replicas, rank + set);
      if (rank / REPLICA_COUNT % 2 == 1) {
        // The second replica leads once the first is gone.
        Collections.swap(replicas, 1, 2);
      }
      replicas.forEach(id -> loads.merge(id, 1, Integer::sum));
      placement.add(List.copyOf(replicas));
    }
    return placement;
  }

  private static List<List<Integer>> placeOnRing(List<Integer> ring, int partitionCount) {
    int replicaCount = Math.min(REPLICA_COUNT, ring.size());
    return IntStream.range(0, partitionCount)
        .mapToObj(partition ->
            IntStream.range(0, replicaCount)
                .mapToObj(rank -> ring.get((partition + rank) % ring.size()))
                .toList())
        .toList();
  }
}
