package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * P3 and P8 on the stream that has survived: it holds each saved write once and in its writer's
 * order. Unlike a read, this also sees a write that was overwritten at once.
 */
public final class StreamCheck {
  private final Map<Receipt, StoredRow> rowsByReceipt = new HashMap<>();
  private final Map<String, Long> positionsByValue = new HashMap<>();

  private final Set<String> skippedValues = new HashSet<>();

  private final Set<SkippedLoad> skippedLoads = new HashSet<>();

  /** A load whose cursor a replay has asked {@code partition} to move. */
  private record SkippedLoad(int partition, long version) {}

  /** Starts to observe {@code network}. */
  public StreamCheck(Network network) {
    network.addObserver((_, _, message) -> {
      if (message instanceof Envelope(_, SkipRequest skip)) {
        skippedLoads.add(new SkippedLoad(skip.partition(), skip.version()));
      }
    });
  }

  /**
   * Compares the stream with the history's writes. Call it once everything has caught up.
   *
   * @param backfillTime the time from which the inbound link may have sent the last row of each key
   *     again, in place of the rows before it. The history then checks its final values.
   */
  public void verify(
      CommittedRows pairRows, CommittedRows thirdRows, History history, OptionalLong backfillTime) {
    rowsByReceipt.clear();
    positionsByValue.clear();
    skippedValues.clear();
    Predicate<StreamRow> isReplayed = LossCheck.selectReplayedRows(thirdRows);
    var backfilledValues = new HashSet<@Nullable String>();
    for (StreamRow row : pairRows.getSurvivingRows()) {
      if (row.isExported() || isReplayed.test(row)) {
        continue;
      }
      if (row.kind() == ProducerId.Kind.INBOUND
          && row.appliedAt() >= backfillTime.orElse(Long.MAX_VALUE)) {
        backfilledValues.add(RowKey.decodeEntry(row.row()).value());
      } else {
        indexRow(row);
      }
    }
    indexSkippedValues(pairRows, isReplayed);
    List<Write> writes = history.getSurvivingWrites();
    checkWrites(
        backfillTime.isEmpty() ? writes : excludeBackfilledWrites(writes, backfilledValues));
  }

  /** Removes each key's inbound writes after the last one that has preceded the backfill. */
  private List<Write> excludeBackfilledWrites(
      List<Write> writes, Set<@Nullable String> backfilledValues) {
    var retained = new ArrayList<Write>();
    var deliveredKeys = new HashSet<String>();
    for (Write write : writes.reversed()) {
      if (write.getOutcome() == Write.Outcome.REFUSED
          && backfilledValues.contains(write.getValue())) {
        throw new AssertionError("P3: the link has delivered " + write);
      }
      if (positionsByValue.containsKey(write.getValue())) {
        deliveredKeys.add(formatWriterKey(write));
      }
      if (write.getWriter().getPath() != WritePath.INBOUND
          || deliveredKeys.contains(formatWriterKey(write))) {
        retained.add(write);
      }
    }
    return retained.reversed();
  }

  private static String formatWriterKey(Write write) {
    return write.getWriter().getName() + " " + write.getKey();
  }

  /**
   * A load's chunk is acknowledged without its rows after a replay. That must have written each row
   * or a later one, at most one version lower, unless the key had a higher version.
   */
  private void indexSkippedValues(CommittedRows rows, Predicate<StreamRow> isReplayed) {
    var coveredVersions = new HashMap<String, Long>();
    rows.getSurvivingRows().stream()
        .filter(row -> !row.isExported())
        .forEach(row ->
            coveredVersions.merge(
                RowKey.decodeEntry(row.row()).key(),
                row.row().version() + (isReplayed.test(row) ? 1 : -1),
                Math::max));
    for (StreamRow row : rows.getAllRows()) {
      if (row.kind() == ProducerId.Kind.LOAD
          && skippedLoads.contains(new SkippedLoad(row.partition(), row.row().version()))) {
        RowKey.Entry entry = RowKey.decodeEntry(row.row());
        if (entry.value() != null
            && row.row().version() <= coveredVersions.getOrDefault(entry.key(), 0L)) {
          skippedValues.add(entry.value());
        }
      }
    }
  }

  private void indexRow(StreamRow row) {
    rowsByReceipt.put(row.getReceipt(), row.row());
    String value = RowKey.decodeEntry(row.row()).value();
    Long previous = value == null ? null : positionsByValue.put(value, row.row().position());
    if (previous != null) {
      throw new AssertionError(
          "P8: value=%s is in the stream at positions %d and %d"
              .formatted(value, previous, row.row().position()));
    }
  }

  private void checkWrites(List<Write> writes) {
    var lastPositions = new HashMap<String, Long>();
    for (Write write : writes) {
      Long position = positionsByValue.get(write.getValue());
      if (position == null
          ? write.getOutcome() == Write.Outcome.ACKNOWLEDGED
              && !write.isDelete()
              && !skippedValues.contains(write.getValue())
          : write.getOutcome() == Write.Outcome.REFUSED) {
        throw new AssertionError("P3: %s has position=%s in the stream".formatted(write, position));
      }
      if (position != null
          && position
              <= Objects.requireNonNullElse(
                  lastPositions.put(formatWriterKey(write), position), 0L)) {
        throw new AssertionError(
            "P8: %s at position=%d has overtaken an earlier write of its writer"
                .formatted(write, position));
      }
      Receipt receipt = write.getReceipt();
      if (receipt != null && write.getWriter().getPath() != WritePath.INBOUND) {
        requireRow(write, rowsByReceipt.get(receipt));
      }
    }
  }

  /** Requires that {@code row}, to which a receipt of {@code write} points, is that write. */
  static void requireRow(Write write, @Nullable StoredRow row) {
    if (row == null || !RowKey.decodeEntry(row).equals(toEntry(write))) {
      throw new AssertionError("P3: the receipt of %s points to %s".formatted(write, row));
    }
  }

  static RowKey.Entry toEntry(Write write) {
    return new RowKey.Entry(write.getKey(), write.isDelete() ? null : write.getValue());
  }
}
