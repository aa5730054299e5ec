package io.batondb.verification.simulation.check;

import io.batondb.core.message.PartitionRecovery;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * P3: without a failover, only a last resort or the loss of every copy justifies a report. A
 * recovery, a restore or a discarded witness justifies one report of each cluster: that of its own
 * repair, and that of the other side of a fork.
 */
final class LossCauses {
  private final SimulatedPair pair;
  private final LongUnaryOperator getLossTime;

  /** When each cluster last went Offline. */
  private final Map<String, OfflineStart> offlineStarts = new HashMap<>();

  private record OfflineStart(long epoch, long generation) {}

  /** {@code getLossTime} maps the epoch of a report to the time at which that began. */
  LossCauses(SimulatedPair pair, LongUnaryOperator getLossTime) {
    this.pair = pair;
    this.getLossTime = getLossTime;
    pair.addRoleObserver((previous, next) -> {
      for (String cluster : pair.getClusters()) {
        if (next.getRole(cluster) == Role.OFFLINE && previous.getRole(cluster) != Role.OFFLINE) {
          long generation = pair.getTopology().getGeneration(cluster);
          offlineStarts.put(cluster, new OfflineStart(previous.epoch(), generation));
        }
      }
    });
  }

  /** Call it when {@code report} is created without a failover. */
  void requireCause(LossReport report, int partition) {
    if (pair.getReplicas(report.cluster(), partition).size() > 1
        && !hasDiscardedWitness(report, partition)
        && !hasUnreportedRestore(report, partition)
        && !hasUnreportedRecovery(report, partition, _ -> true)) {
      throw new AssertionError(
          "P3: partition=%d has had no failover, recovery or restore since its last report, but is in %s"
              .formatted(partition, report));
    }
  }

  /** Returns whether a recovery has replaced replicas that may have rows of {@code report}. */
  boolean hasReplacedReplicas(LossReport report, int partition) {
    return hasUnreportedRecovery(
        report,
        partition,
        recovery ->
            recovery.cluster().equals(report.cluster())
                && (recovery.owner() || recovery.epoch() >= report.epoch()));
  }

  /** After a crash of the Active, {@code rejoin --discard} removes its only witness. */
  boolean hasDiscardedWitness(LossReport report, int partition) {
    String witness = Objects.requireNonNull(pair.getRoles().getPeer(report.cluster()));
    OfflineStart start = offlineStarts.get(witness);
    return start != null
        && pair.getTopology().getGeneration(witness) > start.generation()
        && isFirstReport(report, partition, epoch -> epoch > start.epoch());
  }

  private boolean hasUnreportedRestore(LossReport report, int partition) {
    return pair.getClusters().stream()
        .flatMap(pair::streamRestores)
        .anyMatch(restore ->
            isFirstReport(
                report,
                partition,
                epoch -> getLossTime.applyAsLong(epoch) >= restore.restoredAtNanos()));
  }

  private boolean hasUnreportedRecovery(
      LossReport report, int partition, Predicate<PartitionRecovery> condition) {
    return pair.hasRecovery(recovery ->
        recovery.partition() == partition
            && condition.test(recovery)
            && isFirstReport(report, partition, epoch -> epoch > recovery.epoch()));
  }

  /** {@code followsCause} selects the epochs of the reports that have followed the cause. */
  private boolean isFirstReport(LossReport report, int partition, LongPredicate followsCause) {
    return pair.getLossReports().stream()
        .filter(other -> other.epoch() < report.epoch() && followsCause.test(other.epoch()))
        .filter(other -> other.cluster().equals(report.cluster()))
        .noneMatch(other -> other.partitions().get(partition).isAffected());
  }
}
