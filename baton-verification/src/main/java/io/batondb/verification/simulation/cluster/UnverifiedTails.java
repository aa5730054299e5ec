package io.batondb.verification.simulation.cluster;

import io.batondb.protocol.cluster.LossReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recovery keeps the records of a restarted seed that it cannot verify, and reports them as
 * possibly lost. The checks require them to survive, so they get the cut at which the stream
 * continues.
 */
final class UnverifiedTails {
  private UnverifiedTails() {}

  /**
   * Runs at the commit of {@code report}. Only a repair creates one that is final from the start.
   */
  static LossReport excludeFrom(LossReport report, SimulatedPair pair) {
    if (!report.isFinal()
        || pair.getLossReports().stream().anyMatch(known -> known.epoch() == report.epoch())) {
      return report;
    }
    return report.withTails(
        report.partitions().stream()
            .map(range ->
                new LossReport.Tail(
                    null, false, List.of(), findEndPosition(report.cluster(), range, pair), 0))
            .toList());
  }

  private static @Nullable Long findEndPosition(
      String cluster, LossReport.Range range, SimulatedPair pair) {
    boolean unverified =
        range.isAffected()
            && pair.hasRecovery(recovery ->
                recovery.cluster().equals(cluster)
                    && recovery.partition() == range.partition()
                    && recovery.seed().verifiedPosition() == range.cutPosition());
    return unverified
        ? pair.getLogs().getLastPosition(pair.getGroup(cluster, range.partition()))
        : null;
  }
}
