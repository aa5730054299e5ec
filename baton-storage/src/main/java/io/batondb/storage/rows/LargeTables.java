package io.batondb.storage.rows;

import io.batondb.protocol.schema.ExpiryRule;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The few tables that get {@linkplain WindowLayout#createDedicated dedicated windows}, whose shards
 * are flushed and compacted in parallel. The set is not checkpointed: the first flush of a table
 * finds its size again. Only the flush thread changes it, between flushes.
 */
final class LargeTables {
  /** A large table has at least the inverse of this as its share of the store. */
  private static final int MAX_TABLE_COUNT = 4;

  private static final int MIN_SIZE_IN_BUFFERS = 4;
  private static final int SAMPLE_ROWS_PER_BUFFER = 4;

  /** No table is added from this count on, because each new family rewrites the options of all. */
  private static final int MAX_FAMILY_COUNT = 512;

  private final RowFiles files;
  private final long minBytes;

  /** The table that was last the largest of a flush comes last. */
  private final SequencedSet<Integer> tableIds = new LinkedHashSet<>();

  LargeTables(RowFiles files, long bufferBytes) {
    this.files = files;
    minBytes = MIN_SIZE_IN_BUFFERS * bufferBytes;
  }

  /** Returns the windows for the rows of {@code input}, or null if they are permanent. */
  @Nullable WindowLayout findLayout(FlushInput input) {
    ExpiryRule rule = input.findWindowRule();
    if (rule == null) {
      return null;
    }
    return tableIds.contains(input.tableId())
        ? WindowLayout.createDedicated(input.segmentId(), rule)
        : WindowLayout.createShared(rule);
  }

  /** Examines the table with windows that has the most bytes in {@code inputs}. */
  void updateTables(List<FlushInput> inputs) throws RocksDBException {
    Map<Integer, Long> bytesByTable = estimateTableBytes(inputs);
    int tableId = 0;
    long maxBytes = -1;
    for (FlushInput input : inputs) {
      long byteCount = bytesByTable.getOrDefault(input.tableId(), 0L);
      if (byteCount > maxBytes && input.findWindowRule() != null) {
        tableId = input.tableId();
        maxBytes = byteCount;
      }
    }
    if (maxBytes >= 0 && (tableIds.contains(tableId) || isLarge(tableId, inputs))) {
      tableIds.addLast(tableId);
      if (tableIds.size() > MAX_TABLE_COUNT) {
        tableIds.removeFirst();
      }
    }
  }

  /** Samples rows, because the tables of a keyspace share its buffer. */
  private static Map<Integer, Long> estimateTableBytes(List<FlushInput> inputs) {
    Map<Integer, Long> bytesByTable = new HashMap<>();
    var scratch = new StoredRow();
    for (WriteBuffer buffer : inputs.stream().map(FlushInput::buffer).distinct().toList()) {
      RowArena arena = buffer.getArena();
      for (int count = 0; count < SAMPLE_ROWS_PER_BUFFER; count++) {
        int row = ThreadLocalRandom.current().nextInt(arena.getRowCount());
        long rowBytes = arena.loadRow(row, scratch).getByteCount();
        bytesByTable.merge(
            arena.getTableId(row),
            rowBytes * arena.getRowCount() / SAMPLE_ROWS_PER_BUFFER,
            Long::sum);
      }
    }
    return bytesByTable;
  }

  /** Extrapolates from one segment, because hash partitioning gives all a similar size. */
  private boolean isLarge(int tableId, List<FlushInput> inputs) throws RocksDBException {
    if (!tableIds.isEmpty() && files.listFamilies().size() >= MAX_FAMILY_COUNT) {
      return false;
    }
    List<FlushInput> tableInputs =
        inputs.stream().filter(input -> input.tableId() == tableId).toList();
    long segmentId = tableInputs.getFirst().segmentId();
    byte[] start = RowFormat.createSegmentStart(segmentId);
    byte[] end = RowFormat.createSegmentStart(segmentId + 1);
    long segmentBytes =
        files.findFamilies(segmentId).stream()
            .mapToLong(family -> files.estimateBytes(family, start, end))
            .sum();
    return segmentBytes * tableInputs.size()
        >= Math.max(minBytes, files.getTotalBytes() / MAX_TABLE_COUNT);
  }
}
