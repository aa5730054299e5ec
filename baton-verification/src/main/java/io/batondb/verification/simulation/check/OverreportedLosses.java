package io.batondb.verification.simulation.check;

import io.batondb.core.port.RowBatch;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the partitions in which a report covers rows that the Active keeps. The reports do not
 * define their surviving stream, which most checks compare with.
 */
public final class OverreportedLosses {
  private final SimulatedPair pair;
  private final CommittedRows rows;

  /** What a rewind has copied since the last rejoin, without table ids and positions. */
  private final Set<StoredRow> copiedRows = new HashSet<>();

  /** The rows that each report of a repair covered when it was committed, by its epoch. */
  private final Map<Long, List<StreamRow>> repairLosses = new HashMap<>();

  private final Set<Integer> partitions = new TreeSet<>();
  private long forkEpoch;

  /** Starts to observe {@code pair}. */
  public OverreportedLosses(SimulatedPair pair, Network network, CommittedRows rows) {
    this.pair = pair;
    this.rows = rows;
    network.addObserver((_, destination, message) -> {
      if (message instanceof Envelope envelope
          && envelope.body() instanceof LookupResponse response
          && pair.findServer(destination) != null) {
        StoredRow.parseBatch(RowBatch.copyAt(0, response.rows(), 0))
            .forEach(row -> copiedRows.add(toCopy(row)));
      }
    });
    pair.addRoleObserver((previous, next) -> {
      if (!next.roles().containsValue(Role.OFFLINE)) {
        copiedRows.clear();
      } else if (previous.getActive() != null && next.epoch() > previous.epoch()) {
        forkEpoch = next.epoch();
      }
    });
    pair.addLossObserver(report -> {
      checkCopiedRows(report);
      checkKeptSide(report);
      addPartitions(
          rows.getLostRows(report), row -> isRefetchedAfterRestore(pair, rows, report, row));
      if (report.cluster().equals(pair.getRoles().getActive())) {
        repairLosses.put(report.epoch(), rows.getLostRows(report));
      }
    });
  }

  /**
   * A disk from the period that a cluster's restore has erased returns with entries that its group
   * lacks. It reports them, also if the group has fetched the same records from the Standby.
   */
  static boolean isRefetchedAfterRestore(
      SimulatedPair pair, CommittedRows rows, LossReport report, StreamRow row) {
    LossReport.Range range = report.partitions().get(row.partition());
    return range.kept() != null
        && range.kept().epoch() == null
        && pair.getClusters().stream().allMatch(cluster -> rows.hasApplied(cluster, row))
        && pair.streamRestores(report.cluster())
            .anyMatch(restore -> restore.hasErased(row.appliedAt()));
  }

  private static StoredRow toCopy(StoredRow row) {
    return new StoredRow(0, row.key(), row.value(), row.version(), 0);
  }

  /** A last resort may continue from a cluster whose rewind has rows from beyond its stream. */
  private void checkCopiedRows(LossReport report) {
    if (pair.getRoles().recoveryVersion() > 0) {
      addPartitions(rows.getLostRows(report), row -> copiedRows.contains(toCopy(row.row())));
    }
  }

  private void addPartitions(List<StreamRow> lostRows, Predicate<StreamRow> isKept) {
    lostRows.stream().filter(isKept).forEach(row -> partitions.add(row.partition()));
  }

  /**
   * The cut of a fork is the last position that is known to be shared, and applies to both sides.
   */
  private void checkKeptSide(LossReport report) {
    if (report.epoch() == forkEpoch && !report.isFinal()) {
      report.partitions().stream()
          .filter(range ->
              range.isAffected()
                  && pair.hasRecovery(recovery -> recovery.partition() == range.partition()))
          .forEach(range -> partitions.add(range.partition()));
      addPartitions(rows.getLostRows(report), this::isInActiveLog);
    }
  }

  private boolean isInActiveLog(StreamRow row) {
    return pair.getLogs()
            .findCommittedRange(
                pair.getGroup(pair.getRoles().getOwner(), row.partition()),
                row.row().position(),
                range ->
                    range.epoch() == row.epoch()
                        && range.record() != null
                        && !range.record().getBatches().isEmpty())
        != null;
  }

  /** A repair still fetches the records that the other cluster offers after the report. */
  private boolean isFetchedLate(long reportEpoch, StreamRow row) {
    return pair.getClusters().stream().allMatch(cluster -> rows.hasApplied(cluster, row))
        && pair.streamAppliedLogs(pair.getRoles().getOwner(), row.partition())
            .anyMatch(log ->
                log.getHead().role().epoch() >= reportEpoch
                    && log.getState().getSharedLimit(row.epoch()) >= row.row().position());
  }

  /** Call it once every partition has continued after its last report. */
  public Set<Integer> findPartitions() {
    IntStream.range(0, pair.getPartitionCount())
        .filter(pair.getLogs()::hasRevivedEntry)
        .forEach(partitions::add);
    repairLosses.forEach(
        (epoch, lostRows) -> addPartitions(lostRows, row -> isFetchedLate(epoch, row)));
    return Set.copyOf(partitions);
  }
}
