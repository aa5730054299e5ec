package io.batondb.core.partition.loss;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.link.TargetPartition;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Writes the rows of earlier reports' exports that one partition's lost tail has back to their own
 * tables, where a replay of those reports finds them. They keep their versions, so a repetition
 * changes nothing.
 */
final class EarlierExports {
  private static final long WINDOW_BYTES = 1 << 20;

  private final ShardContext context;
  private final Router router;
  private final int partition;
  private final Runnable onFailure;
  private final Map<Integer, TargetPartition> targetsByTable = new TreeMap<>();
  private long sequence;

  EarlierExports(ShardContext context, Router router, int partition, Runnable onFailure) {
    this.context = context;
    this.router = router;
    this.partition = partition;
    this.onFailure = onFailure;
  }

  /**
   * Sends those of {@code rows} that belong to exports, and returns the others. {@code onConfirmed}
   * runs after each acknowledgement.
   */
  List<LostRow> divertRows(List<LostRow> rows, Runnable onConfirmed) {
    var otherRows = new ArrayList<LostRow>();
    for (LostRow row : rows) {
      if (!LostRow.isExportTable(row.tableId())) {
        otherRows.add(row);
      } else if (!context.getView().isDropped(row.tableId()) && !isStoredChunk(row)) {
        targetsByTable
            .computeIfAbsent(row.tableId(), this::createTarget)
            .addRow(++sequence, block -> block.add(row.key(), row.value(), row.version()));
      }
    }
    for (TargetPartition target : List.copyOf(targetsByTable.values())) {
      target.endRange(sequence, false);
      target.sendRanges(onConfirmed);
    }
    return otherRows;
  }

  /**
   * A marker of {@link StoredChunkScan} implies that the export has all rows of its load, but these
   * may follow it here, or be missing. Without the marker, the load sends its chunks again.
   */
  private static boolean isStoredChunk(LostRow row) {
    var block = new RowBlock.Builder();
    block.add(row.key(), row.value(), row.version());
    RowBlock.Reader reader = block.build().createReader();
    return reader.advance() && LostRow.decode(reader).isStoredChunk();
  }

  private TargetPartition createTarget(int tableId) {
    return createTarget(context, router, partition, tableId, WINDOW_BYTES, onFailure);
  }

  /** Returns a writer to the export table {@code tableId}, with a new producer id. */
  static TargetPartition createTarget(
      ShardContext context,
      Router router,
      int partition,
      int tableId,
      long windowBytes,
      Runnable onFailure) {
    RandomGenerator random = context.scheduler().getRandom();
    var producer = new ProducerId(ProducerId.Kind.INBOUND, random.nextLong(), random.nextLong());
    return new TargetPartition(
        ProducerPipeline.forProducer(
            router, partition, producer, windowBytes, _ -> onFailure.run()),
        0,
        (rows, _) -> new PartitionWrite(tableId, 0, rows),
        _ -> onFailure.run());
  }

  /** Returns whether the Active has saved every row that was sent. */
  boolean isConfirmed() {
    return targetsByTable.values().stream()
        .allMatch(target -> target.getConfirmedSequence() == Long.MAX_VALUE);
  }

  void close() {
    targetsByTable.values().forEach(TargetPartition::close);
  }
}
