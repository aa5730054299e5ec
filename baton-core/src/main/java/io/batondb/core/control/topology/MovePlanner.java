package io.batondb.core.control.topology;

import static io.batondb.core.control.topology.ReplicaMap.NO_SOURCE;

import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Plans the next few changes of one cluster's placement. In order, it empties the servers that must
 * be vacated, spreads each partition over zones, adds missing replicas, separates persistently hot
 * partitions, evens out the replicas and then the leaders, and last scatters both over more
 * neighbors.
 */
public final class MovePlanner {
  /**
   * These bound the rate of a rebalance: each new replica is a snapshot or a replay of the log. A
   * server receives from up to a fifth of its cluster at a time, within them.
   */
  private static final int MIN_MOVES_PER_TARGET = 2;

  private static final int MAX_MOVES_PER_TARGET = 8;
  private static final int SERVERS_PER_MOVE = 5;

  /** A server sends this many snapshots at a time. Further moves prefer other senders. */
  private static final int MOVES_PER_SENDER = 2;

  private final ReplicaMap replicas;
  private final Conditions conditions;
  private final int sharedLimit;
  private final int replicaCount;
  private final long zoneCount;
  private final Set<Integer> usableServerIds;
  private final List<Integer> drainingServerIds;
  private final Set<Integer> movingPartitions;

  /** The moving partitions that only have a voter to remove, which a dead server can prevent. */
  private final Set<Integer> shrinkingPartitions = new HashSet<>();

  private final Map<Integer, Integer> moveCountsByTarget = new HashMap<>();
  private final Map<Integer, Integer> moveCountsBySender = new HashMap<>();

  /** A move of a replica to a given target, with what decides between such moves. */
  private record Candidate(
      int partition,
      int source,
      boolean surplus,
      boolean senderBusy,
      int addedExcess,
      int addedNeighborCount,
      long sourceCount) {}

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
    usableServerIds = Set.copyOf(conditions.usableServerIds());
    replicaCount = Placement.getReplicaCount(topology, cluster);
    drainingServerIds = topology.drainingServerIds();
    replicas = new ReplicaMap(topology.getServers(cluster), topology.getPlacement(cluster));
    zoneCount = usableServerIds.stream().map(replicas::getZoneIndex).distinct().count();
    sharedLimit =
        replicas.computeSharedLimit(conditions.usableServerIds(), topology.partitionCount());
    movingPartitions = new HashSet<>(conditions.joiningServerIds().keySet());
    movingPartitions.stream()
        .filter(
            partition -> conditions.joiningServerIds().getOrDefault(partition, List.of()).isEmpty())
        .forEach(shrinkingPartitions::add);
    conditions
        .joiningServerIds()
        .forEach((partition, serverIds) ->
            serverIds.forEach(serverId -> countMove(partition, serverId)));
  }

  /**
   * Returns the next placement of {@code cluster}, which equals the current one if nothing should
   * move now.
   */
  public static List<List<Integer>> planPlacement(
      Topology topology, String cluster, Conditions conditions) {
    var planner = new MovePlanner(topology, cluster, conditions);
    for (int senderLimit : List.of(1, MOVES_PER_SENDER, Integer.MAX_VALUE)) {
      planner.repairPartitions(senderLimit);
    }
    planner.addMissingReplicas();
    planner.spreadReplicas(
        conditions.persistentlyHotPartitions()::contains,
        conditions.persistentlyHotPartitions()::contains);
    planner.spreadReplicas(_ -> true, partition -> !conditions.hotPartitions().contains(partition));
    planner.spreadLeaders(
        conditions.hotPartitions()::contains, conditions.hotPartitions()::contains);
    planner.spreadLeaders(_ -> true, partition -> !conditions.hotPartitions().contains(partition));
    List<List<Integer>> next = planner.replicas.copyPlacement();
    return next.equals(topology.getPlacement(cluster))
            && planner.canScatter()
            && planner.tryScatter()
        ? planner.replicas.copyPlacement()
        : next;
  }

  /** Scattering is never urgent, so it waits until nothing else moves, is down or lacks space. */
  private boolean canScatter() {
    return conditions.usableServerIds().size() > Placement.MAX_RING_SIZE
        && movingPartitions.isEmpty()
        && conditions.fullServerIds().isEmpty()
        && IntStream.range(0, replicas.getPartitionCount()).allMatch(this::isHealthy);
  }

  private boolean tryScatter() {
    Set<Integer> hotPartitions = conditions.hotPartitions();
    return new ScatterPlanner(replicas, conditions.usableServerIds(), hotPartitions).planWave()
        || LeaderPlanner.tryScatterLeaders(
            replicas, sharedLimit, partition -> !hotPartitions.contains(partition));
  }

  /** Skips the partitions whose sender has {@code senderLimit} moves already. */
  private void repairPartitions(int senderLimit) {
    for (int index = 0; index < replicas.getPartitionCount(); index++) {
      int partition = index;
      for (int source : List.copyOf(replicas.getReplicas(partition)).reversed()) {
        if (getSenderMoveCount(partition, source) >= senderLimit) {
          continue;
        }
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
        if (drainingServerIds.contains(source)
            && replicas.getReplicas(partition).size() > replicaCount) {
          removeReplica(partition, source);
        } else if (vacated || replicas.isZoneShared(partition, source, source)) {
          findTarget(partition, source)
              .filter(target -> vacated || !replicas.isZoneShared(partition, source, target))
              .ifPresent(target -> moveReplica(partition, source, target));
        }
      }
    }
  }

  /** A partition gets its missing replicas together, because two voters tolerate no failure. */
  private void addMissingReplicas() {
    for (int index = 0; index < replicas.getPartitionCount(); index++) {
      int partition = index;
      if (!movingPartitions.contains(partition) || shrinkingPartitions.contains(partition)) {
        for (int count = replicas.getReplicas(partition).size(); count < replicaCount; count++) {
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
        serverId -> replicas.getPartitions(serverId).stream().filter(counted).count();
    var counts = new HashMap<Integer, Long>();
    conditions
        .usableServerIds()
        .forEach(serverId -> counts.put(serverId, count.applyAsLong(serverId)));
    ToLongFunction<Integer> getCount = serverId -> counts.getOrDefault(serverId, 0L);
    boolean emptierTargetBusy = false;
    for (int target :
        conditions.usableServerIds().stream().sorted(Comparator.comparingLong(getCount)).toList()) {
      while (hasCapacity(target) && !isFull(target)) {
        Optional<Candidate> best = findMove(target, getCount, movable, emptierTargetBusy);
        if (best.isEmpty()) {
          break;
        }
        moveReplica(best.get().partition(), best.get().source(), target);
        counts.put(target, count.applyAsLong(target));
        counts.put(best.get().source(), count.applyAsLong(best.get().source()));
      }
      emptierTargetBusy |= !hasCapacity(target);
    }
  }

  /**
   * Prefers the target's existing neighbors up to the limit, so that batches form on each
   * connection.
   *
   * @param emptierTargetBusy whether a server with fewer replicas can take no further move now. A
   *     {@code target} at or above the mean then gets none, because it would later pass one on.
   */
  private Optional<Candidate> findMove(
      int target,
      ToLongFunction<Integer> count,
      Predicate<Integer> movable,
      boolean emptierTargetBusy) {
    var candidates = new ArrayList<Candidate>();
    for (int source : conditions.usableServerIds()) {
      long sourceCount = count.applyAsLong(source);
      if (sourceCount <= count.applyAsLong(target) + 1) {
        continue;
      }
      double mean = computeZoneMean(source, target, count);
      if (emptierTargetBusy && count.applyAsLong(target) >= mean) {
        continue;
      }
      // A source below the mean would later need a replica back.
      boolean surplus = sourceCount > mean;
      for (int partition : replicas.getPartitions(source)) {
        if (movable.test(partition)
            && !movingPartitions.contains(partition)
            && replicas.canMove(partition, source, target)
            && isHealthy(partition)) {
          candidates.add(
              new Candidate(
                  partition,
                  source,
                  surplus,
                  getSenderMoveCount(partition, source) >= MOVES_PER_SENDER,
                  replicas.computeAddedExcess(partition, source, target, sharedLimit),
                  replicas.countAddedNeighbors(partition, source, target),
                  sourceCount));
        }
      }
    }
    return candidates.stream()
        .min(
            Comparator.comparing((Candidate candidate) -> !candidate.surplus())
                .thenComparingLong(candidate -> candidate.surplus() ? 0 : -candidate.sourceCount())
                .thenComparing(Candidate::senderBusy)
                .thenComparingInt(Candidate::addedExcess)
                .thenComparingInt(Candidate::addedNeighborCount)
                .thenComparingLong(candidate -> -candidate.sourceCount()));
  }

  /**
   * Returns the mean count of the usable servers in the zones of two servers. With more zones than
   * replicas, the zones even out too, so it is the mean of all.
   */
  private double computeZoneMean(int firstId, int secondId, ToLongFunction<Integer> count) {
    return conditions.usableServerIds().stream()
        .filter(serverId ->
            zoneCount > Placement.REPLICA_COUNT
                || replicas.getZoneIndex(serverId) == replicas.getZoneIndex(firstId)
                || replicas.getZoneIndex(serverId) == replicas.getZoneIndex(secondId))
        .mapToLong(count)
        .average()
        .orElse(0);
  }

  private void spreadLeaders(Predicate<Integer> counted, Predicate<Integer> movable) {
    LeaderPlanner.spreadLeaders(
        replicas,
        counted,
        movable.and(partition -> !movingPartitions.contains(partition) && isHealthy(partition)));
  }

  /**
   * Returns the server with the fewest replicas among those that can receive one now, so that a
   * stalled target blocks only its own moves. A busy server in an unused zone is waited for.
   */
  private Optional<Integer> findTarget(int partition, int source) {
    return conditions.usableServerIds().stream()
        .filter(target -> !replicas.getReplicas(partition).contains(target))
        .min(
            Comparator.comparing(
                    (Integer target) -> replicas.isZoneShared(partition, source, target))
                .thenComparing(this::isFull)
                .thenComparing(target -> !hasCapacity(target))
                .thenComparingInt(target -> replicas.getPartitions(target).size())
                .thenComparingInt(
                    target -> replicas.countAddedNeighbors(partition, source, target)))
        .filter(this::hasCapacity);
  }

  private boolean isHealthy(int partition) {
    return usableServerIds.containsAll(replicas.getReplicas(partition));
  }

  private boolean isFull(int serverId) {
    return conditions.fullServerIds().contains(serverId);
  }

  private boolean hasCapacity(int target) {
    return moveCountsByTarget.getOrDefault(target, 0)
        < Math.clamp(
            usableServerIds.size() / SERVERS_PER_MOVE, MIN_MOVES_PER_TARGET, MAX_MOVES_PER_TARGET);
  }

  private int getSenderMoveCount(int partition, int source) {
    return moveCountsBySender.getOrDefault(replicas.getSenderId(partition, source), 0);
  }

  private void countMove(int partition, int target) {
    moveCountsByTarget.merge(target, 1, Integer::sum);
    moveCountsBySender.merge(replicas.getSenderId(partition, target), 1, Integer::sum);
  }

  private void moveReplica(int partition, int source, int target) {
    removeReplica(partition, source);
    addReplica(partition, target);
  }

  private void removeReplica(int partition, int source) {
    replicas.removeReplica(partition, source);
    shrinkingPartitions.remove(partition);
    movingPartitions.add(partition);
  }

  private void addReplica(int partition, int target) {
    replicas.addReplica(partition, target);
    movingPartitions.add(partition);
    countMove(partition, target);
  }
}
