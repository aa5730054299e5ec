package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.LostRow;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

  private final SimulatedPair pair;
  private final CommittedRows rows;
  private final Map<Receipt, Set<Holder>> holdersByRow = new HashMap<>();

  /** Starts to observe {@code pair}. */
  public IntactDiskCheck(SimulatedPair pair, CommittedRows rows) {
    this.pair = pair;
    this.rows = rows;
    pair.addRowObserver((server, partition, row) ->
        holdersByRow
            .computeIfAbsent(server.createReceipt(partition, row), _ -> new HashSet<>())
            .add(new Holder(server, server.getDisk().getImage())));
  }

  /** Call it once every replaced replica is deleted. A later loss of the export does not count. */
  public void verifyExports() {
    for (LossReport report : pair.getLossReports()) {
      if (Boolean.FALSE.equals(report.exportComplete())) {
        List<LostRow> exported =
            rows.getAllRows().stream()
                .filter(row -> row.row().tableId() == LostRow.getExportTableId(report.epoch()))
                .map(StreamRow::decodeLostRow)
                .toList();
        rows.getLostRows(report).stream()
            .filter(row -> isRequired(report, row))
            .forEach(row -> {
              if (row.isExported()) {
                requireRestoredExport(report, row);
              } else {
                requireExport(report, row, exported);
              }
            });
      }
    }
  }

  /** The cut of {@code recover --allow-empty} has no time, and its report has no export. */
  private boolean isRequired(LossReport report, StreamRow row) {
    return report.partitions().get(row.partition()).cutTimeMillis() != 0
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
    boolean mayHaveLeftLog = pair.hasDiscardedEntries(report.cluster());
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
