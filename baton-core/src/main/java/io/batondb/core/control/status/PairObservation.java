package io.batondb.core.control.status;

import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input of {@link PairEvaluation}: one server's documents, and the reports that it has
 * received.
 *
 * @param reports by server id, the observer's own included
 */
public record PairObservation(
    RoleRecord roles,
    Topology topology,
    FailoverPolicy failoverPolicy,
    List<Long> openLossEpochs,
    List<InboundLink> links,
    List<LoadRecord> loads,
    long timeMillis,
    Map<Integer, PeerMessage.Report> reports) {

  public static PairObservation fromMetadata(
      MetadataCache metadata, long timeMillis, Map<Integer, PeerMessage.Report> reports) {
    return new PairObservation(
        metadata.getRoles(),
        metadata.getTopology(),
        metadata.getFailoverPolicy(),
        metadata.getRoles().lossEpochs().stream()
            .filter(epoch -> {
              LossReport report = metadata.getClusterView().findLossReport(epoch);
              return report == null || !report.isFinal();
            })
            .toList(),
        metadata.getClusterView().getLinks(),
        metadata.getOpenLoads(),
        timeMillis,
        reports);
  }

  /**
   * Returns the time by which {@code partition} of the Standby has every write that the Active had
   * acknowledged, or null if that is unknown. Any voter's proof counts, because a leader that has
   * restarted has none. The last record's own time may be from clocks that were corrected since.
   */
  public @Nullable Long findReplicatedTimeMillis(PairStatus.PartitionStatus partition) {
    return partition.voterIds().stream()
        .map(reports::get)
        .filter(report -> report != null && !partition.timeAhead())
        .map(PeerMessage.Report::conditions)
        .filter(conditions -> !conditions.replacedPartitions().contains(partition.partition()))
        .map(conditions ->
            conditions.lossEvidence().caughtUpTimesMillis().get(partition.partition()))
        .filter(Objects::nonNull)
        .max(Long::compare)
        .map(millis -> Math.min(millis, partition.timeMillis()))
        .orElse(null);
  }

  public List<PeerMessage.Report> getReports(String cluster) {
    return topology.getServers(cluster).stream()
        .map(server -> reports.get(server.id()))
        .filter(Objects::nonNull)
        .toList();
  }
}
