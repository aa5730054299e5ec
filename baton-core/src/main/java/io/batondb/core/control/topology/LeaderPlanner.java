package io.batondb.core.control.topology;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Chooses the preferred leaders among the replicas. That copies no data. */
final class LeaderPlanner {
  private record Pair(int leaderId, int followerId) {}

  private LeaderPlanner() {}

  /** Changes {@code movable} leaders, to even out the servers' numbers of {@code counted} ones. */
  static void spreadLeaders(
      ReplicaMap replicas, Predicate<Integer> counted, Predicate<Integer> movable) {
    Map<Integer, Integer> counts = countLeaders(replicas, counted);
    for (int partition : listPartitions(replicas, movable)) {
      List<Integer> serverIds = replicas.getReplicas(partition);
      Integer leader = serverIds.getFirst();
      Integer successor =
          Collections.min(
              serverIds, Comparator.comparing(serverId -> counts.getOrDefault(serverId, 0)));
      if (counts.getOrDefault(leader, 0) > counts.getOrDefault(successor, 0) + 1) {
        Collections.swap(serverIds, 0, serverIds.indexOf(successor));
        counts.merge(leader, -1, Integer::sum);
        counts.merge(successor, 1, Integer::sum);
      }
    }
  }

  /**
   * Chooses all {@code movable} leaders again if a server leads most of the partitions that it
   * shares with a neighbor, which would then get too many of its leaderships. Returns whether that
   * was so, and no longer is; otherwise the caller discards {@code replicas}.
   */
  static boolean tryScatterLeaders(
      ReplicaMap replicas, int sharedLimit, Predicate<Integer> movable) {
    List<Integer> partitions = listPartitions(replicas, movable);
    if (isScattered(replicas, sharedLimit, partitions)) {
      return false;
    }
    var pairCounts = new HashMap<Pair, Integer>();
    Map<Integer, Integer> counts = countLeaders(replicas, movable.negate());
    for (int partition : partitions) {
      List<Integer> serverIds = replicas.getReplicas(partition);
      Map<Integer, Integer> costs = new HashMap<>();
      for (int leaderId : serverIds) {
        int pairSum =
            serverIds.stream()
                .mapToInt(id -> pairCounts.getOrDefault(new Pair(leaderId, id), 0))
                .sum();
        costs.put(leaderId, pairSum + counts.getOrDefault(leaderId, 0));
      }
      serverIds.sort(
          Comparator.comparing((Integer id) -> costs.getOrDefault(id, 0)).thenComparing(id -> id));
      addPairs(serverIds, pairCounts);
      counts.merge(serverIds.getFirst(), 1, Integer::sum);
    }
    List<List<Integer>> previous;
    do {
      previous = replicas.copyPlacement();
      spreadLeaders(replicas, _ -> true, movable);
    } while (!previous.equals(replicas.copyPlacement()));
    return isScattered(replicas, sharedLimit, partitions);
  }

  private static boolean isScattered(
      ReplicaMap replicas, int sharedLimit, List<Integer> partitions) {
    var pairCounts = new HashMap<Pair, Integer>();
    partitions.forEach(partition -> addPairs(replicas.getReplicas(partition), pairCounts));
    return pairCounts.values().stream().allMatch(count -> count <= sharedLimit * 2 / 3 + 1);
  }

  private static void addPairs(List<Integer> serverIds, Map<Pair, Integer> pairCounts) {
    for (int followerId : serverIds.subList(1, serverIds.size())) {
      pairCounts.merge(new Pair(serverIds.getFirst(), followerId), 1, Integer::sum);
    }
  }

  private static Map<Integer, Integer> countLeaders(
      ReplicaMap replicas, Predicate<Integer> counted) {
    var counts = new HashMap<Integer, Integer>();
    listPartitions(replicas, counted)
        .forEach(
            partition -> counts.merge(replicas.getReplicas(partition).getFirst(), 1, Integer::sum));
    return counts;
  }

  private static List<Integer> listPartitions(ReplicaMap replicas, Predicate<Integer> filter) {
    return IntStream.range(0, replicas.getPartitionCount()).boxed().filter(filter).toList();
  }
}
