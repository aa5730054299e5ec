package io.batondb.verification.simulation.workload;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.StoredRow;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that a pair has applied, with the times of their records: what a restore and a change
 * feed must give.
 */
public final class RowTimeline {
  private record TimedRow(StoredRow row, long timeMillis) {}

  private final SimulatedPair pair;
  private final long[] startPositions;
  private final Map<Receipt, TimedRow> rowsByReceipt = new LinkedHashMap<>();

  /** Starts to observe {@code pair}. */
  public RowTimeline(SimulatedPair pair) {
    this.pair = pair;
    startPositions =
        IntStream.range(0, pair.getPartitionCount()).mapToLong(pair::getMaxPosition).toArray();
    pair.addRowObserver(this::recordRow);
  }

  private void recordRow(SimulatedServer server, int partition, StoredRow row) {
    long epoch = server.getEpochAt(partition, row.position());
    rowsByReceipt.computeIfAbsent(
        new Receipt(epoch, partition, row.position(), row.version()),
        _ -> {
          DurableRange range =
              pair.getLogs()
                  .findCommittedRange(
                      server.getGroup(partition),
                      row.position(),
                      candidate ->
                          candidate.epoch() == epoch
                              && candidate.record() != null
                              && !candidate.record().getBatches().isEmpty());
          if (range != null && range.record() != null) {
            return new TimedRow(row, range.record().getTimeMillis());
          }
          if (row.position() > startPositions[partition]) {
            throw new AssertionError(
                "server=%s has applied %s in partition=%d without a committed record"
                    .formatted(server, row, partition));
          }
          // A restart applies rows from before this observer again, whose records may be gone.
          return null;
        });
  }

  /** Returns the values by key of a table with {@link RowKey#SCHEMA}, without the lost writes. */
  public Map<String, String> computeValues(int tableId, long timeMillis) {
    var values = new TreeMap<String, String>();
    streamSurvivors(tableId)
        .filter(entry -> entry.getValue().timeMillis() <= timeMillis)
        .map(entry -> entry.getValue().row())
        .sorted(Comparator.comparingLong(StoredRow::version).thenComparingLong(StoredRow::position))
        .map(RowKey::decodeEntry)
        .forEach(entry -> values.compute(entry.key(), (_, _) -> entry.value()));
    return values;
  }

  /** Returns the table's writes that are not lost, by partition and then by position. */
  public List<String> listChanges(int tableId) {
    return listChanges(tableId, _ -> true);
  }

  /** Like {@link #listChanges(int)}, for some partitions. */
  public List<String> listChanges(int tableId, IntPredicate includesPartition) {
    return streamSurvivors(tableId)
        .filter(entry -> includesPartition.test(entry.getKey().partition()))
        .sorted(
            Map.Entry.comparingByKey(
                Comparator.comparingInt(Receipt::partition).thenComparingLong(Receipt::position)))
        .map(entry ->
            describeChange(
                entry.getKey().partition(),
                entry.getKey().position(),
                entry.getKey().version(),
                RowKey.decodeEntry(entry.getValue().row())))
        .toList();
  }

  public static String describeChange(
      int partition, long position, long version, RowKey.Entry entry) {
    return "partition=%d, position=%d, version=%d: %s"
        .formatted(partition, position, version, entry);
  }

  private Stream<Map.Entry<Receipt, TimedRow>> streamSurvivors(int tableId) {
    List<LossReport> reports = pair.getLossReports();
    return rowsByReceipt.entrySet().stream()
        .filter(entry -> entry.getValue().row().tableId() == tableId)
        .filter(entry -> reports.stream().noneMatch(report -> report.isLost(entry.getKey())));
  }
}
