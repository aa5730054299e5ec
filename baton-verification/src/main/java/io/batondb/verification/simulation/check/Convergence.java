package io.batondb.verification.simulation.check;

import io.batondb.core.common.TimeSource;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The conditions of a deployment that has caught up. Every server must be running. */
public final class Convergence {
  private Convergence() {}

  /**
   * Returns whether every replica of every cluster has exactly the rows, tombstones and versions of
   * the surviving stream. The replicas of {@code exemptPartitions} are not compared.
   */
  public static boolean hasEqualReplicas(
      SimulatedPair pair, CommittedRows committed, Set<Integer> exemptPartitions) {
    List<StreamRow> stream = committed.getSurvivingRows();
    return IntStream.range(0, pair.getPartitionCount())
        .filter(partition -> !exemptPartitions.contains(partition))
        .allMatch(partition ->
            hasRowsOnEveryReplica(
                pair,
                partition,
                selectLastRows(stream.stream().filter(row -> row.partition() == partition))));
  }

  /** Like {@link #hasEqualReplicas}, but compares the replicas only with each other. */
  public static boolean hasAgreeingReplicas(SimulatedPair pair) {
    return IntStream.range(0, pair.getPartitionCount())
        .allMatch(partition -> {
          List<StoredRow> expected =
              pair.getReplicas(pair.getRoles().getOwner(), partition)
                  .getFirst()
                  .findRows(partition);
          return expected != null && hasRowsOnEveryReplica(pair, partition, expected);
        });
  }

  private static boolean hasRowsOnEveryReplica(
      SimulatedPair pair, int partition, Collection<StoredRow> expected) {
    return pair.getClusters().stream()
        .flatMap(cluster -> pair.getReplicas(cluster, partition).stream())
        .map(server -> server.findRows(partition))
        .allMatch(rows -> rows != null && removePositions(rows).equals(removePositions(expected)));
  }

  /** A row that a snapshot or a rewind has copied has no position. */
  private static Set<StoredRow> removePositions(Collection<StoredRow> rows) {
    return rows.stream().map(StoredRow::withoutPosition).collect(Collectors.toSet());
  }

  private static Map<Long, Long> countRowsByVersion(Stream<StreamRow> rows) {
    return rows.collect(Collectors.groupingBy(row -> row.row().version(), Collectors.counting()));
  }

  /**
   * Returns whether {@code target} has applied as many inbound rows of each version as {@code
   * source} has rows. A direct write to {@code target} can have the version of a pending row.
   */
  public static boolean hasReceivedInboundRows(CommittedRows source, CommittedRows target) {
    Map<Long, Long> receivedCounts =
        countRowsByVersion(
            target.getSurvivingRows().stream()
                .filter(row -> row.kind() == ProducerId.Kind.INBOUND));
    return countRowsByVersion(source.getSurvivingRows().stream()).entrySet().stream()
        .allMatch(sent -> receivedCounts.getOrDefault(sent.getKey(), 0L) >= sent.getValue());
  }

  /**
   * Returns whether {@code target} has received the last version and value of each key of {@code
   * source}.
   */
  public static boolean hasBackfilledRows(CommittedRows source, CommittedRows target) {
    // Exports and replays are inbound rows too, so the target may have further ones.
    return target.getSurvivingRows().stream()
        .filter(row -> row.kind() == ProducerId.Kind.INBOUND)
        .map(row -> toLinkContent(row.row()))
        .collect(Collectors.toSet())
        .containsAll(
            selectLastRows(source.getSurvivingRows().stream()).stream()
                .map(Convergence::toLinkContent)
                .toList());
  }

  /** A link preserves neither the table id nor the position. */
  private static StoredRow toLinkContent(StoredRow row) {
    return new StoredRow(0, row.key(), row.value(), row.version(), 0);
  }

  /** Returns, for each table and key, the last of {@code rows} with the highest version. */
  private static Collection<StoredRow> selectLastRows(Stream<StreamRow> rows) {
    return rows.map(StreamRow::row)
        .collect(
            Collectors.toMap(
                row -> List.<Object>of(row.tableId(), ByteBuffer.wrap(row.key())),
                row -> row,
                (stored, added) -> added.version() >= stored.version() ? added : stored))
        .values();
  }

  /**
   * Returns how long {@code target} must refuse the last row of {@code source}, whose version is
   * ahead of its agreed time. That takes wrong clocks in a majority of the witnesses of either. The
   * result is at most what the offsets that were injected into {@code machines} explain.
   */
  public static Duration computeInboundDelay(
      CommittedRows source, SimulatedPair target, List<Machine> machines) {
    long maxSkewMicros =
        2 * machines.stream().mapToLong(Machine::getMaxClockOffsetMicros).max().orElseThrow();
    long maxVersion =
        source.getSurvivingRows().stream().mapToLong(row -> row.row().version()).max().orElse(0);
    long minTimeMicros =
        target.getServers().stream()
            .map(server -> Objects.requireNonNull(server.findNode()).findClock())
            .mapToLong(clock -> Objects.requireNonNull(clock).getTimeMicros())
            .min()
            .orElseThrow();
    return Duration.of(
        Math.clamp(maxVersion - minTimeMicros - TimeSource.MAX_SKEW_MICROS, 0, maxSkewMicros),
        ChronoUnit.MICROS);
  }

  /** Returns the value of each live row on the preferred leaders of {@code cluster}. */
  public static Map<String, String> exportValues(SimulatedPair pair, String cluster) {
    var values = new TreeMap<String, String>();
    for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
      for (StoredRow row :
          Objects.requireNonNull(
              pair.getReplicas(cluster, partition).getFirst().findRows(partition))) {
        RowKey.Entry entry = LostRow.isExportTable(row.tableId()) ? null : RowKey.decodeEntry(row);
        if (entry != null && entry.value() != null) {
          values.put(entry.key(), entry.value());
        }
      }
    }
    return values;
  }
}
