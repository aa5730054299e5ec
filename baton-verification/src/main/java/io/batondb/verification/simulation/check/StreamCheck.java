package io.batondb.verification.simulation.check;

import io.batondb.protocol.Receipt;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.WritePath;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * P8 and P9 on the rows that the servers apply: a position holds the same row on every replica of
 * both clusters, across restarts, and the streams hold each write once and in its writer's order.
 * Unlike a read, this also sees a write that was overwritten at once.
 */
public final class StreamCheck {
  private final List<NavigableMap<Long, StoredRow>> streams = new ArrayList<>();

  /** Starts to observe {@code pair}. */
  public StreamCheck(SimulatedPair pair) {
    for (int partition = 0; partition < pair.getPartitionCount(); partition++) {
      streams.add(new TreeMap<>());
    }
    pair.addRowObserver(this::recordRow);
  }

  private void recordRow(int partition, StoredRow row) {
    StoredRow previous = streams.get(partition).putIfAbsent(row.position(), row);
    if (previous != null && !previous.equals(row)) {
      throw new AssertionError(
          "P9: partition=%d has applied both %s and %s".formatted(partition, previous, row));
    }
  }

  /** Returns the number of rows, deletes included, that have been applied with each version. */
  public Map<Long, Long> countRowsByVersion() {
    return streams.stream()
        .flatMap(stream -> stream.values().stream())
        .collect(Collectors.groupingBy(StoredRow::version, Collectors.counting()));
  }

  /**
   * Compares the streams with {@code writes}, which are in each writer's order. Call it once
   * everything has caught up.
   */
  public void verify(List<Write> writes) {
    Map<String, Long> positionsByValue = indexPuts();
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
        checkReceipt(write, receipt);
      }
    }
  }

  private Map<String, Long> indexPuts() {
    var positionsByValue = new HashMap<String, Long>();
    streams.forEach(stream ->
        stream.forEach((position, row) -> {
          String value = RowKey.decodeEntry(row).value();
          Long previous = value == null ? null : positionsByValue.put(value, position);
          if (previous != null) {
            throw new AssertionError(
                "P8: value=%s is in the stream at positions %d and %d"
                    .formatted(value, previous, position));
          }
        }));
    return positionsByValue;
  }

  private void checkReceipt(Write write, Receipt receipt) {
    StoredRow row = streams.get(receipt.partition()).get(receipt.position());
    var expected = new RowKey.Entry(write.getKey(), write.isDelete() ? null : write.getValue());
    if (row == null
        || row.version() != receipt.version()
        || !RowKey.decodeEntry(row).equals(expected)) {
      throw new AssertionError("P3: the receipt of %s points to %s".formatted(write, row));
    }
  }
}
