package io.batondb.verification.simulation.check;

import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.node.Node;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;

/**
 * P3: without a failover, only a last resort or the loss of every copy justifies a report. A
 * recovery, a restore or a discarded witness justifies one report of each cluster: that of its own
 * repair, and that of the other side of a fork.
 */
final class LossCauses {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A replica needs a further record, and a later tick, to notice that its stream continues. */
  private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(1);

  private final SimulatedPair pair;
  private final LongUnaryOperator getLossTime;

  private final List<Crash> crashes = new ArrayList<>();

  /**
   * A replica's restart after a crash, on a disk that is copied, damaged or empty.
   *
   * @param maxPosition an upper bound of the partition's stream at the end of the replica's wait
   * @param emptyGeneration the first generation of the other cluster that can have reported an
   *     empty stream since then, because its data was discarded
   */
  private record Crash(
      ServerInfo server, int partition, long epoch, AtomicLong maxPosition, long emptyGeneration) {}

  /** {@code getLossTime} maps the epoch of a report to the time at which that began. */
  LossCauses(SimulatedPair pair, LongUnaryOperator getLossTime) {
    this.pair = pair;
    this.getLossTime = getLossTime;
    pair.addRestartObserver((server, afterCrash) -> {
      if (afterCrash) {
        recordCrash(server);
      }
    });
  }

  private void recordCrash(SimulatedServer server) {
    String cluster = server.getInfo().cluster();
    String witness = pair.getRoles().getPeer(cluster);
    for (int partition = 0; witness != null && partition < pair.getPartitionCount(); partition++) {
      boolean isMember =
          pair.getTopology().getReplicas(cluster, partition).contains(server.getInfo().id())
              || pair.getLogs().isVoter(pair.getGroup(cluster, partition), server);
      if (isMember && server.getDisk().getImage().isSuspect(partition)) {
        long generation = pair.getTopology().getGeneration(witness);
        boolean empty =
            generation > 1
                && pair.getLogs().getLastPosition(pair.getGroup(witness, partition)) == 0;
        var crash =
            new Crash(
                server.getInfo(),
                partition,
                pair.getRoles().epoch(),
                new AtomicLong(Long.MAX_VALUE),
                empty ? generation : generation + 1);
        crashes.add(crash);
        watchReplica(
            crash,
            server,
            Objects.requireNonNull(server.findNode()),
            pair.getMaxPosition(partition));
      }
    }
  }

  /**
   * Ends the wait of {@code crash} once {@code node} has ended or passed {@code restartPosition}.
   */
  private void watchReplica(Crash crash, SimulatedServer server, Node node, long restartPosition) {
    Runnable endWait = () -> crash.maxPosition().set(pair.getMaxPosition(crash.partition()));
    if (!node.equals(server.findNode())) {
      endWait.run();
      return;
    }
    EventQueue events = Objects.requireNonNull(server.getMachine().findProcess()).getEvents();
    AppliedLog log = node.findLog(crash.partition());
    if (log != null && log.getHead().position() > restartPosition) {
      events.schedule(CONFIRMATION_DELAY, endWait);
    } else {
      events.schedule(POLL_INTERVAL, () -> watchReplica(crash, server, node, restartPosition));
    }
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

  /**
   * Returns whether a majority of the partition's replicas have crashed, and {@code rejoin
   * --discard} has removed their only witness before one of them had seen the stream continue.
   */
  boolean hasDiscardedWitness(LossReport report, int partition) {
    String witness = Objects.requireNonNull(pair.getRoles().getPeer(report.cluster()));
    List<Crash> unwitnessedCrashes =
        crashes.stream()
            .filter(crash ->
                crash.partition() == partition
                    && crash.server().cluster().equals(report.cluster())
                    && crash.emptyGeneration() <= pair.getTopology().getGeneration(witness)
                    && isFirstReport(report, partition, epoch -> epoch > crash.epoch()))
            .toList();
    long cutPosition = report.partitions().get(partition).cutPosition();
    return 2 * unwitnessedCrashes.stream().map(crash -> crash.server().id()).distinct().count()
            > pair.getReplicas(report.cluster(), partition).size()
        && unwitnessedCrashes.stream().anyMatch(crash -> cutPosition <= crash.maxPosition().get());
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
