package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.verification.history.History;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * P3 and P8 on the stream that has survived: it holds each saved write once and in its writer's
 * order. Unlike a read, this also sees a write that was overwritten at once.
 */
public final class StreamCheck {
  private final Map<Receipt, StoredRow> rowsByReceipt = new HashMap<>();
  private final Map<String, Long> positionsByValue = new HashMap<>();

  private StreamCheck() {}

  /** Compares the stream with the history's writes. Call it once everything has caught up. */
  public static void verify(CommittedRows pairRows, CommittedRows thirdRows, History history) {
    var check = new StreamCheck();
    Predicate<StreamRow> isReplayed = LossCheck.selectReplayedRows(thirdRows);
    pairRows.getSurvivingRows().stream()
        .filter(row -> !row.isExported() && !isReplayed.test(row))
        .forEach(check::indexRow);
    check.checkWrites(history.getSurvivingWrites());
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
          ? write.getOutcome() == Write.Outcome.ACKNOWLEDGED && !write.isDelete()
          : write.getOutcome() == Write.Outcome.REFUSED) {
        throw new AssertionError("P3: %s has position=%s in the stream".formatted(write, position));
      }
      if (position != null
          && position
              <= Objects.requireNonNullElse(
                  lastPositions.put(write.getWriter().getName() + " " + write.getKey(), position),
                  0L)) {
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
    if (row == null
        || !RowKey.decodeEntry(row)
            .equals(new RowKey.Entry(write.getKey(), write.isDelete() ? null : write.getValue()))) {
      throw new AssertionError("P3: the receipt of %s points to %s".formatted(write, row));
    }
  }
}
