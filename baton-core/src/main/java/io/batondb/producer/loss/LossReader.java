package io.batondb.producer.loss;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pages through one partition of a loss report's export, marks each row, and optionally replays the
 * missing ones.
 *
 * <p>A key is marked once the next key begins, which may be on a later page.
 */
final class LossReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private final ActivePartition partition;
  private final @Nullable LossReplayer replayer;
  private final NavigableMap<Integer, List<LostKey>> keysByTable = new TreeMap<>();
  private final List<MarkedRow> markedRows = new ArrayList<>();
  private @Nullable RowRange remainingRange = RowRange.ALL;
  private @Nullable LostKey openKey;

  LossReader(ActivePartition partition, boolean replay) {
    this.partition = partition;
    replayer = replay ? new LossReplayer(partition) : null;
  }

  boolean hasNextPage() {
    return remainingRange != null;
  }

  /** Passes the next rows, possibly none, to {@code onRows}. Only one call may be in progress. */
  void readPage(Consumer<List<MarkedRow>> onRows) {
    partition.readExport(
        partition.epoch(),
        Objects.requireNonNull(remainingRange),
        (rows, nextRange) -> {
          remainingRange = nextRange;
          markedRows.clear();
          rows.forEach(this::addRow);
          if (nextRange == null) {
            closeKey();
          }
          markNextTable(onRows);
        });
  }

  private void addRow(LostRow row) {
    if (openKey != null && openKey.hasKeyOf(row)) {
      markedRows.add(
          new MarkedRow(
              partition.range().partition(),
              partition.catalog().findTable(row.tableId()),
              openKey.addRow(row),
              MarkedRow.State.SUPERSEDED,
              0));
    } else {
      closeKey();
      openKey = new LostKey(row, partition.range().activationVersion());
    }
  }

  private void closeKey() {
    if (openKey != null) {
      keysByTable
          .computeIfAbsent(openKey.getWinner().tableId(), _ -> new ArrayList<>())
          .add(openKey);
    }
  }

  private void markNextTable(Consumer<List<MarkedRow>> onRows) {
    Map.Entry<Integer, List<LostKey>> keys = keysByTable.pollFirstEntry();
    if (keys == null) {
      onRows.accept(
          markedRows.stream()
              .sorted(Comparator.comparingLong(marked -> marked.row().position()))
              .toList());
      return;
    }
    markKeys(
        keys.getValue(),
        partition.router().computeDeadline(partition.timeout()),
        rows -> {
          markedRows.addAll(rows);
          markNextTable(onRows);
        });
  }

  private void markKeys(List<LostKey> keys, long deadlineNanos, Consumer<List<MarkedRow>> onRows) {
    LossMarker.markKeys(
        partition,
        keys,
        rows -> {
          if (replayer == null) {
            onRows.accept(rows);
            return;
          }
          replayer.replayRows(
              rows,
              committed -> {
                if (committed) {
                  onRows.accept(rows);
                } else {
                  scheduleMarking(keys, deadlineNanos, onRows);
                }
              });
        });
  }

  /** A load or link has sent a lost batch again since {@code keys} were marked. */
  private void scheduleMarking(
      List<LostKey> keys, long deadlineNanos, Consumer<List<MarkedRow>> onRows) {
    if (partition.router().getScheduler().getNanoTime() < deadlineNanos) {
      partition
          .router()
          .getScheduler()
          .schedule(RETRY_DELAY, () -> markKeys(keys, deadlineNanos, onRows));
    } else {
      partition
          .onFailure()
          .accept(
              new BatonException(
                  ErrorCode.UNAVAILABLE,
                  "a load or link kept resending lost rows of partition=%d for timeout=%s; run the replay again"
                      .formatted(partition.range().partition(), partition.timeout())));
    }
  }
}
