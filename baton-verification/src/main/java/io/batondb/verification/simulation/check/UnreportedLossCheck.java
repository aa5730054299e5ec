package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.Consistency;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Read;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P1, P3 and P5 for the writes that no report calls lost. It needs no model of the stream, so it
 * holds after every last resort, including one whose report also covers rows that survive.
 */
final class UnreportedLossCheck {
  private record Slot(int partition, long epoch, long position) {}

  private record SafeWrite(Write write, Receipt receipt) {}

  private final Map<Slot, List<StreamRow>> rowsBySlot;
  private final Map<RowKey.Entry, List<StreamRow>> rowsByEntry;
  private final Map<String, List<SafeWrite>> writesByKey = new TreeMap<>();

  /** The rows of loads, links and replays that no report covers. */
  private final Map<String, List<StreamRow>> bulkRowsByKey = new TreeMap<>();

  /** By partition and epoch. */
  private final Map<Integer, NavigableMap<Long, Long>> firstPositions = new HashMap<>();

  /** {@code rows} has every row that a server has applied, even several at one position. */
  UnreportedLossCheck(Collection<StreamRow> rows, List<LossReport> reports, List<Write> writes) {
    rowsBySlot =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row -> new Slot(row.partition(), row.epoch(), row.row().position())));
    rowsByEntry =
        rows.stream()
            .filter(row -> !row.isExported())
            .collect(Collectors.groupingBy(row -> RowKey.decodeEntry(row.row())));
    rows.forEach(row ->
        getFirstPositions(row.partition()).merge(row.epoch(), row.row().position(), Math::min));
    Set<String> keys = writes.stream().map(Write::getKey).collect(Collectors.toSet());
    rows.stream()
        .filter(row -> row.kind().isBulk() && !row.isExported() && row.epoch() > 0)
        .filter(row -> reports.stream().noneMatch(report -> report.isLost(row.getReceipt())))
        .forEach(row ->
            bulkRowsByKey
                .computeIfAbsent(RowKey.decodeEntry(row.row()).key(), _ -> new ArrayList<>())
                .add(row));
    bulkRowsByKey.keySet().retainAll(keys);
    for (Write write : writes) {
      requireCommittedRow(write);
      Receipt receipt = write.getReceipt();
      if (receipt != null
          && write.getWriter().getPath() != WritePath.INBOUND
          && reports.stream().noneMatch(report -> report.isLost(receipt))) {
        writesByKey
            .computeIfAbsent(write.getKey(), _ -> new ArrayList<>())
            .add(new SafeWrite(write, receipt));
      }
    }
  }

  /** A backfill omits an inbound write that a later one has replaced. */
  private void requireCommittedRow(Write write) {
    boolean committed = rowsByEntry.containsKey(StreamCheck.toEntry(write));
    if (committed
        ? write.getOutcome() == Write.Outcome.REFUSED && !write.isDelete()
        : write.getOutcome() == Write.Outcome.ACKNOWLEDGED
            && write.getWriter().getPath() != WritePath.INBOUND) {
      throw new AssertionError("P3: %s has committed=%b".formatted(write, committed));
    }
  }

  private NavigableMap<Long, Long> getFirstPositions(int partition) {
    return firstPositions.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  /** {@code finalValues} has the value of each live row of the Active. */
  void verifyHistory(History history, Map<String, String> finalValues) {
    writesByKey.values().forEach(writes -> writes.forEach(this::checkPosition));
    Stream.concat(writesByKey.keySet().stream(), bulkRowsByKey.keySet().stream())
        .distinct()
        .forEach(key -> checkValue(key, finalValues.get(key), Long.MAX_VALUE, Long.MAX_VALUE));
    for (Read read : history.getReads()) {
      if (read.consistency() == Consistency.STRONG) {
        checkValue(read.key(), read.value(), read.invokedAt(), read.returnedAt());
      }
    }
  }

  /** A second writer, or a stream that has gone back, uses the position again. */
  private void checkPosition(SafeWrite safe) {
    Receipt receipt = safe.receipt();
    List<StreamRow> rows =
        rowsBySlot.get(new Slot(receipt.partition(), receipt.epoch(), receipt.position()));
    if (rows == null
        || getFirstPositions(receipt.partition()).tailMap(receipt.epoch(), false).values().stream()
            .anyMatch(position -> position <= receipt.position())) {
      throw new AssertionError(
          "P3: the stream has continued without %s, which no report covers"
              .formatted(safe.write()));
    }
    rows.forEach(row -> StreamCheck.requireRow(safe.write(), row.row()));
  }

  private void checkValue(String key, @Nullable String value, long invokedAt, long returnedAt) {
    long minVersion =
        writesByKey.getOrDefault(key, List.of()).stream()
            .filter(safe -> safe.write().getReturnedAt() < invokedAt)
            .mapToLong(safe -> safe.receipt().version())
            .reduce(getMaxBulkVersion(key, invokedAt), Math::max);
    if ((value != null || minVersion > 0)
        && rowsByEntry.getOrDefault(new RowKey.Entry(key, value), List.of()).stream()
            .noneMatch(row -> row.row().version() >= minVersion && row.appliedAt() < returnedAt)) {
      throw new AssertionError(
          "P5: key=%s had value=%s at time=%d..%d, after an unreported write of version=%d"
              .formatted(key, value, invokedAt, returnedAt, minVersion));
    }
  }

  private long getMaxBulkVersion(String key, long time) {
    return bulkRowsByKey.getOrDefault(key, List.of()).stream()
        .filter(row -> row.appliedAt() < time)
        .mapToLong(row -> row.row().version())
        .reduce(0, Math::max);
  }
}
