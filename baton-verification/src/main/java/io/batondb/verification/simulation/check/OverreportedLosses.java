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

/**
 * Detects a report that covers rows which the Active keeps. The reports then do not define the
 * surviving stream, which most checks compare with.
 */
public final class OverreportedLosses {
  private final SimulatedPair pair;
  private final CommittedRows rows;

  /** What a rewind has copied since the last rejoin, without table ids and positions. */
  private final Set<StoredRow> copiedRows = new HashSet<>();

  /** The rows that each report of a repair covered when it was committed, by its epoch. */
  private final Map<Long, List<StreamRow>> repairLosses = new HashMap<>();

  private long forkEpoch;
  private boolean detected;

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
      detected |= coversCopiedRows(report) || coversKeptSide(report);
      if (report.cluster().equals(pair.getRoles().getActive())) {
        repairLosses.put(report.epoch(), rows.getLostRows(report));
      }
    });
  }

  private static StoredRow toCopy(StoredRow row) {
    return new StoredRow(0, row.key(), row.value(), row.version(), 0);
  }

  /** A last resort may continue from a cluster whose rewind has rows from beyond its stream. */
  private boolean coversCopiedRows(LossReport report) {
    return pair.getRoles().recoveryVersion() > 0
        && rows.getLostRows(report).stream()
            .anyMatch(row -> copiedRows.contains(toCopy(row.row())));
  }

  /**
   * The cut of a fork is the last position that is known to be shared, and applies to both sides.
   */
  private boolean coversKeptSide(LossReport report) {
    return report.epoch() == forkEpoch
        && !report.isFinal()
        && (pair.hasRecovery(recovery -> report.partitions().get(recovery.partition()).isAffected())
            || rows.getLostRows(report).stream().anyMatch(this::isInActiveLog));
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
  public boolean isDetected() {
    return detected
        || pair.getLogs().hasRevivedEntry()
        || repairLosses.entrySet().stream()
            .anyMatch(loss ->
                loss.getValue().stream().anyMatch(row -> isFetchedLate(loss.getKey(), row)));
  }
}
