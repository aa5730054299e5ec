package io.batondb.core.control.status;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.PairStatus.PartitionStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The partitions whose leadership may have moved during a poll. Servers report at different times,
 * so the old leader may have stepped down before its report, and the new one been elected after its
 * own. A large pair nearly always has such a partition.
 */
final class MovingLeaders {
  private MovingLeaders() {}

  /**
   * Returns the servers to poll again: the replicas of each partition that has no reported leader,
   * or an unknown lag beside known ones, although all its replicas have reported.
   */
  static Set<Integer> findReplicaServerIds(PairObservation observation) {
    var serverIds = new TreeSet<Integer>();
    for (String cluster : observation.roles().roles().keySet()) {
      var latestStatuses = new HashMap<Integer, PartitionStatus>();
      observation.getReports(cluster).stream()
          .flatMap(report -> report.partitions().stream())
          .forEach(status ->
              latestStatuses.merge(status.partition(), status, MovingLeaders::selectLater));
      boolean isAnyLagKnown =
          latestStatuses.values().stream().anyMatch(status -> status.lagMillis() != null);
      for (int partition = 0; partition < observation.topology().partitionCount(); partition++) {
        PartitionStatus status = latestStatuses.get(partition);
        if (status == null || (isAnyLagKnown && status.lagMillis() == null)) {
          List<Integer> replicaIds = observation.topology().getReplicas(cluster, partition);
          if (observation.reports().keySet().containsAll(replicaIds)) {
            serverIds.addAll(replicaIds);
          }
        }
      }
    }
    return serverIds;
  }

  private static PartitionStatus selectLater(PartitionStatus first, PartitionStatus second) {
    return first.term() < second.term() ? second : first;
  }

  /**
   * Returns {@code earlier} with the reports of {@code later}. Each keeps the partitions that its
   * server has passed on in between, because their new leaders may not have been polled again.
   */
  static Map<Integer, PeerMessage.Report> mergeReports(
      Map<Integer, PeerMessage.Report> earlier, Map<Integer, PeerMessage.Report> later) {
    var merged = new TreeMap<>(earlier);
    later.forEach((serverId, report) -> merged.merge(serverId, report, MovingLeaders::mergeReport));
    return merged;
  }

  private static PeerMessage.Report mergeReport(
      PeerMessage.Report earlier, PeerMessage.Report later) {
    Set<Integer> ledPartitions =
        later.partitions().stream().map(PartitionStatus::partition).collect(Collectors.toSet());
    return new PeerMessage.Report(
        later.requestId(),
        later.server(),
        Stream.concat(
                later.partitions().stream(),
                earlier.partitions().stream()
                    .filter(status -> !ledPartitions.contains(status.partition())))
            .toList(),
        later.links(),
        later.problems(),
        later.conditions(),
        later.heartbeatAge());
  }
}
