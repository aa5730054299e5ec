package io.batondb.verification.simulation.check;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** P7: a replay writes only rows of a loss report, and overwrites nothing newer. */
final class ReplayCheck {
  private ReplayCheck() {}

  /**
   * A replayed row ranks below its lost original, and below every client write that followed that
   * failover. Only to replace a row of a load or link may it have that row's version, which is at
   * most its original's; and then the original has not been sent again.
   */
  static void verify(
      CommittedRows rows,
      List<LossReport> reports,
      Function<LossReport, List<StreamRow>> getReplayableRows,
      Predicate<StreamRow> isReplayed) {
    List<StreamRow> surviving = rows.getSurvivingRows();
    var originals = new HashMap<RowKey.Entry, Long>();
    var originalVersions = new HashMap<RowKey.Entry, Long>();
    for (LossReport report : reports) {
      List<StreamRow> lostRows = getReplayableRows.apply(report);
      lostRows.forEach(row ->
          originalVersions.merge(RowKey.decodeEntry(row.row()), row.row().version(), Math::max));
      var firstVersions = new HashMap<Integer, Long>();
      surviving.stream()
          .filter(row -> row.epoch() >= report.epoch() && !row.kind().isBulk())
          .forEach(row -> firstVersions.merge(row.partition(), row.row().version(), Math::min));
      lostRows.forEach(row ->
          originals.merge(
              RowKey.decodeEntry(row.row()),
              Math.min(
                  row.row().version(), firstVersions.getOrDefault(row.partition(), Long.MAX_VALUE)),
              Math::max));
    }
    var bulkVersions = new HashSet<Map.Entry<String, Long>>();
    var sentPuts = new HashSet<RowKey.Entry>();
    for (StreamRow row : surviving.stream().filter(candidate -> !candidate.isExported()).toList()) {
      RowKey.Entry entry = RowKey.decodeEntry(row.row());
      long version = row.row().version();
      // A higher version may have followed the replay's look-up, and then stays.
      boolean replacesBulkRow =
          bulkVersions.contains(Map.entry(entry.key(), version))
              && version <= originalVersions.getOrDefault(entry, 0L)
              && !sentPuts.contains(entry);
      if (row.kind().isBulk()) {
        bulkVersions.add(Map.entry(entry.key(), version));
      }
      if (!isReplayed.test(row) && entry.value() != null) {
        sentPuts.add(entry);
      }
      if (isReplayed.test(row)
          && !replacesBulkRow
          && version >= originals.getOrDefault(entry, 0L)) {
        throw new AssertionError(
            "P7: the replayed %s was not lost, or can overwrite a newer row".formatted(row));
      }
    }
  }
}
