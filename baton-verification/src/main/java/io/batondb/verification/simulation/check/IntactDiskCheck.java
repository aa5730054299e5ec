package io.batondb.verification.simulation.check;

import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.LostRow;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * P7 for incomplete exports: each lost row is exported if a server of the report's cluster has
 * applied it, and its disk was never replaced or damaged. If the row has left the log, the last
 * mutation of its key stands for it.
 */
public final class IntactDiskCheck {
  private record Holder(SimulatedServer server, DiskImage image) {
    boolean isIntact() {
      return !server.isRemoved()
          && server.getDisk().getImage().equals(image)
          && !server.getDisk().hasDamage();
    }
  }

  private record ReportPartition(long epoch, int partition) {}

  private final SimulatedPair pair;
  private final CommittedRows rows;
  private final Map<Receipt, Set<Holder>> holdersByRow = new HashMap<>();

  /** The highest first position of the cluster's logs when its report became final. */
  private final Map<ReportPartition, Long> firstLogPositions = new HashMap<>();

  /** Starts to observe {@code pair}. */
  public IntactDiskCheck(SimulatedPair pair, CommittedRows rows) {
    this.pair = pair;
    this.rows = rows;
    pair.addRowObserver((server, partition, row) ->
        holdersByRow
            .computeIfAbsent(server.createReceipt(partition, row), _ -> new HashSet<>())
            .add(new Holder(server, server.getDisk().getImage())));
    pair.addLossObserver(this::recordFirstLogPositions);
    pair.addRestartObserver((server, _) -> removeUnsyncedRows(server));
  }

  /** A replica applies a committed row before its own fsync, which a crash may have prevented. */
  private void removeUnsyncedRows(SimulatedServer server) {
    DiskImage image = server.getDisk().getImage();
    var holder = new Holder(server, image);
    var endPositions = new HashMap<Integer, Long>();
    holdersByRow.forEach((receipt, holders) -> {
      if (holders.contains(holder)
          && receipt.position()
              > endPositions.computeIfAbsent(
                  receipt.partition(),
                  partition ->
                      DurableRange.findEndPosition(image, partition).orElse(Long.MAX_VALUE))) {
        holders.remove(holder);
      }
    });
  }

  private void recordFirstLogPositions(LossReport report) {
    if (report.isFinal()) {
      for (LossReport.Range range : report.partitions()) {
        firstLogPositions.putIfAbsent(
            new ReportPartition(report.epoch(), range.partition()),
            pair.streamAppliedLogs(report.cluster(), range.partition())
                .mapToLong(AppliedLog::getFirstPosition)
                .max()
                .orElse(0));
      }
    }
  }

  /** Call it once every replaced replica is deleted. A later loss of the export does not count. */
  public void verifyExports() {
    for (LossReport report : pair.getLossReports()) {
      if (Boolean.FALSE.equals(report.exportComplete())) {
        List<LostRow> exported = listExportedRows(report.epoch());
        rows.getLostRows(report).stream()
            .filter(row -> isRequired(report, row))
            .forEach(row -> {
              if (row.isExported()) {
                requireRestoredExport(report, row);
              } else if (!isInEarlierExport(report, row)) {
                requireExport(report, row, exported);
              }
            });
      }
    }
  }

  private List<LostRow> listExportedRows(long epoch) {
    return rows.getAllRows().stream()
        .filter(row -> row.row().tableId() == LostRow.getExportTableId(epoch))
        .map(StreamRow::decodeLostRow)
        .toList();
  }

  /**
   * The stored report of an earlier recovery covers the unverified records that its seed has kept.
   * If {@code report} then loses one, it belongs to that earlier export.
   */
  private boolean isInEarlierExport(LossReport report, StreamRow lost) {
    return pair.getLossReports().stream()
        .map(LossReport::epoch)
        .filter(epoch ->
            epoch < report.epoch() && pair.getStoredLossReport(epoch).isLost(lost.getReceipt()))
        .flatMap(epoch -> listExportedRows(epoch).stream())
        .anyMatch(other ->
            other.position() == lost.row().position()
                && other.version() == lost.row().version()
                && Arrays.equals(other.key(), lost.row().key()));
  }

  /** The cut of {@code recover --allow-empty} has no time, and its report has no export. */
  private boolean isRequired(LossReport report, StreamRow row) {
    LossReport.Range range = report.partitions().get(row.partition());
    return range.cutTimeMillis() != 0
        && !OverreportedLosses.isRefetchedAfterRestore(pair, rows, report, row)
        && !pair.isDropped(row.row().tableId())
        && holdersByRow.getOrDefault(row.getReceipt(), Set.of()).stream()
            .anyMatch(holder ->
                holder.server().getInfo().cluster().equals(report.cluster()) && holder.isIntact());
  }

  /** A row of an earlier export returns to its own table, unless it is a stored chunk's marker. */
  private void requireRestoredExport(LossReport report, StreamRow lost) {
    StoredRow row = lost.row();
    if (!lost.decodeLostRow().isStoredChunk()
        && rows.getAllRows().stream()
            .filter(other -> other.epoch() >= report.epoch())
            .map(StreamRow::row)
            .noneMatch(other ->
                other.tableId() == row.tableId()
                    && Arrays.equals(other.key(), row.key())
                    && other.version() >= row.version())) {
      throw new AssertionError(
          "P7: an intact disk had %s, which has not returned to its export after %s"
              .formatted(lost, report));
    }
  }

  private void requireExport(LossReport report, StreamRow lost, List<LostRow> exported) {
    StoredRow row = lost.row();
    boolean mayHaveLeftLog = pair.hasDiscardedEntries(report.cluster()) || isReleased(report, lost);
    if (!(mayHaveLeftLog && isBelowSurvivingRow(report, row))
        && exported.stream()
            .filter(
                other -> other.tableId() == row.tableId() && Arrays.equals(other.key(), row.key()))
            .noneMatch(other ->
                mayHaveLeftLog
                    ? other.version() >= row.version()
                    : other.position() == row.position())) {
      throw new AssertionError(
          "P7: an intact disk had %s, which is not in the export of %s".formatted(lost, report));
    }
  }

  /**
   * Returns whether the other cluster had applied {@code lost}, and a log had then released it. A
   * last resort of that cluster can lower the cut of {@code report} below such a row.
   */
  private boolean isReleased(LossReport report, StreamRow lost) {
    return rows.hasApplied(Objects.requireNonNull(pair.getRoles().getPeer(report.cluster())), lost)
        && lost.row().position()
            <= firstLogPositions.getOrDefault(
                new ReportPartition(report.epoch(), lost.partition()), 0L);
  }

  /** A bulk row below a version from before the cut has never reached the row store. */
  private boolean isBelowSurvivingRow(LossReport report, StoredRow lost) {
    return rows.getTimeline(report.epoch()).stream()
        .filter(other -> other.epoch() < report.epoch())
        .map(StreamRow::row)
        .anyMatch(other ->
            other.tableId() == lost.tableId()
                && Arrays.equals(other.key(), lost.key())
                && other.version() > lost.version());
  }
}
