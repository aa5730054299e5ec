package io.batondb.core.control.detector;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Spreads the partitions of one server over the other replicas. It uses only the placement, so all
 * servers choose the same successors without a message.
 */
public final class SuccessorPlan {
  private SuccessorPlan() {}

  /**
   * Returns, by partition, the replica with the fewest leaderships once {@code leavingServerId} has
   * none, or 0 if the partition has no replica on that server or no other one.
   */
  public static int[] assignSuccessors(List<List<Integer>> placement, int leavingServerId) {
    var leaderCounts = new HashMap<Integer, Integer>();
    placement.forEach(replicas -> leaderCounts.merge(replicas.getFirst(), 1, Integer::sum));
    int[] successorIds = new int[placement.size()];
    IntStream.range(0, placement.size())
        .filter(partition -> placement.get(partition).contains(leavingServerId))
        .boxed()
        // The server normally leads only the partitions that prefer it.
        .sorted(Comparator.comparing(index -> placement.get(index).getFirst() != leavingServerId))
        .forEachOrdered(partition ->
            placement.get(partition).stream()
                .filter(serverId -> serverId != leavingServerId)
                .min(Comparator.comparing(serverId -> leaderCounts.getOrDefault(serverId, 0)))
                .ifPresent(serverId -> {
                  successorIds[partition] = serverId;
                  leaderCounts.merge(serverId, 1, Integer::sum);
                }));
    return successorIds;
  }
}
