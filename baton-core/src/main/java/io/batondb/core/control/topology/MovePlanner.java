package io.batondb.core.control.topology;

import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans the next few changes of one cluster's placement. In order, it empties the servers that must
 * be vacated, spreads each partition over zones, adds missing replicas, separates persistently hot
 * partitions, and evens out the replicas and then the leaders.
 */
public final class MovePlanner {
  /** Bounds the rate of a rebalance: each new replica is a snapshot or a replay of the log. */
  private static final int MAX_MOVES_PER_TARGET = 2;

  /** The source of a replica that replaces none. No server has this id. */
  private static final int NO_SOURCE = 0;

  private final List<List<Integer>> placement;
  private final Map<Integer, ServerInfo> serversById;
  private final Conditions conditions;
  private final int replicaCount;
  private final List<Integer> drainingServerIds;
  private final Set<Integer> movingPartitions;

  /** The moving partitions that only have a voter to remove, which a dead server can prevent. */
  private final Set<Integer> shrinkingPartitions = new HashSet<>();

  private final Map<Integer, Integer> moveCountsByTarget = new HashMap<>();
  private final Map<Integer, SortedSet<Integer>> partitionsByServer = new HashMap<>();

  /**
   * The state of the cluster.
   *
   * @param usableServerIds the servers that may receive replicas, in ascending order
   * @param vacatedServerIds the servers that are draining, or have been dead for too long
   * @param joiningServerIds for each partition whose members differ from its placement, the servers
   *     that have yet to join
   * @param hotPartitions those whose leaders are separated
   * @param persistentlyHotPartitions those whose replicas are separated too
   * @param fullServerIds the servers on whose disks a copy has recently not fitted
   */
  public record Conditions(
      List<Integer> usableServerIds,
      Set<Integer> vacatedServerIds,
      Map<Integer, List<Integer>> joiningServerIds,
      Set<Integer> hotPartitions,
      Set<Integer> persistentlyHotPartitions,
      Set<Integer> fullServerIds) {
    /** Creates the state of a cluster in which every disk has space. */
    public Conditions(
        List<Integer> usableServerIds,
        Set<Integer> vacatedServerIds,
        Map<Integer, List<Integer>> joiningServerIds,
        Set<Integer> hotPartitions,
        Set<Integer> persistentlyHotPartitions) {
      this(
          usableServerIds,
          vacatedServerIds,
          joiningServerIds,
          hotPartitions,
          persistentlyHotPartitions,
          Set.of());
    }
  }

  private MovePlanner(Topology topology, String cluster, Conditions conditions) {
    this.conditions = conditions;
    replicaCount = Placement.getReplicaCount(topology, cluster);
    drainingServerIds = topology.drainingServerIds();
    placement = topology.getPlacement(cluster).stream().<List<Integer>>map(ArrayList::new).toList();
    serversById =
        topology.getServers(cluster).stream()
            .collect(Collectors.toMap(ServerInfo::id, server -> server));
    movingPartitions = new HashSet<>(conditions.joiningServerIds().keySet());
    movingPartitions.stream()
        .filter(
            partition -> conditions.joiningServerIds().getOrDefault(partition, List.of()).isEmpty())
        .forEach(shrinkingPartitions::add);
    conditions
        .joiningServerIds()
        .values()
        .forEach(serverIds ->
            serverIds.forEach(serverId -> moveCountsByTarget.merge(serverId, 1, Integer::sum)));
    for (int partition = 0; partition < placement.size(); partition++) {
      for (int serverId : placement.get(partition)) {
        getPartitions(serverId).add(partition);
      }
    }
  }

  /**
   * Returns the next placement of {@code cluster}, which equals the current one if nothing should
   * move now.
   */
  public static List<List<Integer>> planPlacement(
      Topology topology, String cluster, Conditions conditions) {
    var planner = new MovePlanner(topology, cluster, conditions);
    planner.repairPartitions();
    planner.addMissingReplicas();
    planner.spreadReplicas(
        conditions.persistentlyHotPartitions()::contains,
        conditions.persistentlyHotPartitions()::contains);
    planner.spreadReplicas(_ -> true, partition -> !conditions.hotPartitions().contains(partition));
    planner.spreadLeaders(
        conditions.hotPartitions()::contains, conditions.hotPartitions()::contains);
    planner.spreadLeaders(_ -> true, partition -> !conditions.hotPartitions().contains(partition));
    return planner.placement.stream().map(List::copyOf).toList();
  }

  private void repairPartitions() {
    for (int index = 0; index < placement.size(); index++) {
      int partition = index;
      for (int source : List.copyOf(placement.get(partition)).reversed()) {
        boolean vacated = conditions.vacatedServerIds().contains(source);
        boolean joining =
            conditions.joiningServerIds().getOrDefault(partition, List.of()).contains(source);
        if (joining && !vacated && isFull(source)) {
          findTarget(partition, source)
              .filter(target -> !isFull(target))
              .ifPresent(target -> moveReplica(partition, source, target));
          continue;
        }
        if (movingPartitions.contains(partition)
            && !(vacated && joining)
            && !(vacated && shrinkingPartitions.contains(partition))) {
          continue;
        }
        if (drainingServerIds.contains(source) && placement.get(partition).size() > replicaCount) {
          removeReplica(partition, source);
        } else if (vacated || isZoneShared(partition, source, source)) {
          findTarget(partition, source)
              .filter(target -> vacated || !isZoneShared(partition, source, target))
              .ifPresent(target -> moveReplica(partition, source, target));
        }
      }
    }
  }

  /** A partition gets its missing replicas together, because two voters tolerate no failure. */
  private void addMissingReplicas() {
    for (int index = 0; index < placement.size(); index++) {
      int partition = index;
      if (!movingPartitions.contains(partition) || shrinkingPartitions.contains(partition)) {
        for (int count = placement.get(partition).size(); count < replicaCount; count++) {
          findTarget(partition, NO_SOURCE).ifPresent(target -> addReplica(partition, target));
        }
      }
    }
  }

  /**
   * Moves {@code movable} replicas until the servers' numbers of {@code counted} ones differ by at
   * most one.
   */
  private void spreadReplicas(Predicate<Integer> counted, Predicate<Integer> movable) {
    ToLongFunction<Integer> count =
        serverId -> getPartitions(serverId).stream().filter(counted).count();
    for (int target : sortServers(count)) {
      for (int source : sortServers(count).reversed()) {
        while (hasCapacity(target)
            && !isFull(target)
            && count.applyAsLong(source) > count.applyAsLong(target) + 1) {
          // Preferring the target's existing peers keeps their number small, so that batches form
          // on each connection.
          Optional<Integer> partition =
              getPartitions(source).stream()
                  .filter(movable)
                  .filter(candidate ->
                      !movingPartitions.contains(candidate)
                          && !placement.get(candidate).contains(target)
                          && isHealthy(candidate)
                          && (!isZoneShared(candidate, source, target)
                              || isZoneShared(candidate, source, source)))
                  .max(
                      Comparator.comparingLong(
                          candidate -> countKnownPeers(candidate, source, target)));
          if (partition.isEmpty()) {
            break;
          }
          moveReplica(partition.get(), source, target);
        }
      }
    }
  }

  private void spreadLeaders(Predicate<Integer> counted, Predicate<Integer> movable) {
    var counts = new HashMap<Integer, Integer>();
    IntStream.range(0, placement.size())
        .boxed()
        .filter(counted)
        .forEach(partition -> counts.merge(placement.get(partition).getFirst(), 1, Integer::sum));
    IntStream.range(0, placement.size())
        .boxed()
        .filter(movable)
        .filter(partition -> !movingPartitions.contains(partition) && isHealthy(partition))
        .forEach(partition -> {
          List<Integer> replicas = placement.get(partition);
          Integer leader = replicas.getFirst();
          Integer successor =
              Collections.min(
                  replicas, Comparator.comparing(serverId -> counts.getOrDefault(serverId, 0)));
          if (counts.getOrDefault(leader, 0) > counts.getOrDefault(successor, 0) + 1) {
            Collections.swap(replicas, 0, replicas.indexOf(successor));
            counts.merge(leader, -1, Integer::sum);
            counts.merge(successor, 1, Integer::sum);
          }
        });
  }

  private List<Integer> sortServers(ToLongFunction<Integer> count) {
    Map<Integer, Long> counts =
        conditions.usableServerIds().stream()
            .collect(Collectors.toMap(serverId -> serverId, count::applyAsLong));
    return conditions.usableServerIds().stream()
        .sorted(Comparator.comparing(serverId -> counts.getOrDefault(serverId, 0L)))
        .toList();
  }

  /**
   * Returns the server with the fewest replicas among those that can receive one now, so that a
   * stalled target blocks only its own moves. A busy server in an unused zone is waited for.
   */
  private Optional<Integer> findTarget(int partition, int source) {
    return conditions.usableServerIds().stream()
        .filter(target -> !placement.get(partition).contains(target))
        .min(
            Comparator.comparing((Integer target) -> isZoneShared(partition, source, target))
                .thenComparing(this::isFull)
                .thenComparing(target -> !hasCapacity(target))
                .thenComparingInt(target -> getPartitions(target).size()))
        .filter(this::hasCapacity);
  }

  private boolean isHealthy(int partition) {
    return conditions.usableServerIds().containsAll(placement.get(partition));
  }

  private boolean isFull(int serverId) {
    return conditions.fullServerIds().contains(serverId);
  }

  private boolean hasCapacity(int target) {
    return moveCountsByTarget.getOrDefault(target, 0) < MAX_MOVES_PER_TARGET;
  }

  /** Returns whether a replica other than {@code source} is in the zone of {@code serverId}. */
  private boolean isZoneShared(int partition, int source, int serverId) {
    return placement.get(partition).stream()
        .anyMatch(other -> other != source && getZone(other).equals(getZone(serverId)));
  }

  private long countKnownPeers(int partition, int source, int target) {
    return placement.get(partition).stream()
        .filter(peer ->
            peer != source && !Collections.disjoint(getPartitions(peer), getPartitions(target)))
        .count();
  }

  private String getZone(int serverId) {
    return Objects.requireNonNull(serversById.get(serverId)).zone();
  }

  private SortedSet<Integer> getPartitions(int serverId) {
    return partitionsByServer.computeIfAbsent(serverId, _ -> new TreeSet<>());
  }

  private void moveReplica(int partition, int source, int target) {
    removeReplica(partition, source);
    addReplica(partition, target);
  }

  private void removeReplica(int partition, int source) {
    placement.get(partition).remove(Integer.valueOf(source));
    getPartitions(source).remove(partition);
    shrinkingPartitions.remove(partition);
    movingPartitions.add(partition);
  }

  /** The new replica goes last, so the leadership passes to one that has the data. */
  private void addReplica(int partition, int target) {
    placement.get(partition).add(target);
    getPartitions(target).add(partition);
    movingPartitions.add(partition);
    moveCountsByTarget.merge(target, 1, Integer::sum);
  }
}
