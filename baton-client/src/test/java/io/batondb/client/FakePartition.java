package io.batondb.client;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rows and producer cursors of one partition, which all fake servers share. */
final class FakePartition {
  static final Duration CURSOR_LIFETIME = Duration.ofHours(1);

  /** A row as it entered the stream. */
  record StoredRow(byte[] key, byte[] value, Receipt receipt) {}

  private static final class Cursor {
    final TreeMap<Long, Receipt> receipts = new TreeMap<>();
    long sequence;
    long usedMillis;
  }

  final List<StoredRow> stream = new ArrayList<>();
  final List<Batch> batches = new ArrayList<>();
  private final int partition;
  private final Map<ProducerId, Cursor> cursors = new HashMap<>();
  private final Map<Integer, NavigableMap<byte[], byte[]>> tables = new HashMap<>();

  FakePartition(int partition) {
    this.partition = partition;
  }

  /** Moves every cursor back, as a forced failover may. */
  void rewindCursors(long sequence) {
    cursors.values().forEach(cursor -> cursor.sequence = sequence);
  }

  void clear() {
    stream.clear();
    batches.clear();
    cursors.clear();
    tables.clear();
  }

  Message applyBatch(Batch batch, long epoch, long nowMillis) {
    long expiryMillis = nowMillis - CURSOR_LIFETIME.toMillis();
    boolean isClient = batch.producer().kind() == ProducerId.Kind.CLIENT;
    Cursor cursor = cursors.get(batch.producer());
    if (isClient && (cursor == null ? batch.producer().high() : cursor.usedMillis) < expiryMillis) {
      return new Failure(ErrorCode.UNKNOWN_PRODUCER, "the cursor has expired", epoch, nowMillis);
    }
    long sequence = cursor == null ? 0 : cursor.sequence;
    if (batch.sequence() <= sequence) {
      return new WriteResponse(
          cursor.receipts.getOrDefault(batch.sequence(), new Receipt(epoch, partition, 0, 0)),
          true);
    }
    if (batch.previous() != sequence && batch.previous() != Batch.ANY_PREVIOUS) {
      return new Failure(ErrorCode.SEQUENCE_GAP, "gap", epoch, sequence);
    }
    Receipt receipt = appendRows(batch, epoch);
    cursor = cursors.computeIfAbsent(batch.producer(), producer -> new Cursor());
    cursor.sequence = batch.sequence();
    cursor.usedMillis = nowMillis;
    cursor.receipts.put(batch.sequence(), receipt);
    cursor.receipts.headMap(batch.confirmed(), true).clear();
    if (cursor.receipts.size() > Limits.PRODUCER_WINDOW) {
      cursor.receipts.pollFirstEntry();
    }
    return new WriteResponse(receipt, false);
  }

  private Receipt appendRows(Batch batch, long epoch) {
    batches.add(batch);
    var first = new Receipt(epoch, partition, stream.size() + 1L, batches.size());
    RowBlock.Reader reader = batch.rows().createReader();
    while (reader.advance()) {
      var row =
          new StoredRow(
              reader.copyKey(),
              reader.copyValue(),
              new Receipt(epoch, partition, stream.size() + 1L, first.version()));
      stream.add(row);
      getTable(batch.tableId()).put(row.key(), row.value());
    }
    return first;
  }

  /** Counts tombstones toward the limit, so that pages may be short. */
  ReadResponse readRows(ReadRequest request) {
    RowRange range = request.range();
    NavigableMap<byte[], byte[]> table = getTable(request.tableId());
    List<byte[]> keys =
        (range.reverse() ? table.descendingKeySet() : table.keySet())
            .stream().filter(key -> containsKey(range, key)).limit(request.limit() + 1L).toList();
    var rows = new RowBlock.Builder();
    keys.stream()
        .limit(request.limit())
        .filter(key -> table.get(key) != null)
        .forEach(key -> rows.add(key, table.get(key), 1));
    byte[] lastKey = keys.size() > request.limit() ? keys.get(request.limit() - 1) : null;
    return new ReadResponse(
        new RowPage(rows.build(), lastKey), request.consistency() == Consistency.STALE ? 7 : 0);
  }

  private static boolean containsKey(RowRange range, byte[] key) {
    return (range.prefix() == null
            || Arrays.equals(range.prefix(), Arrays.copyOf(key, RowKeys.getPrefixLength(key, 0))))
        && (range.lowerKey() == null || Arrays.compareUnsigned(key, range.lowerKey()) >= 0)
        && (range.upperKey() == null || Arrays.compareUnsigned(key, range.upperKey()) < 0);
  }

  private NavigableMap<byte[], byte[]> getTable(int tableId) {
    return tables.computeIfAbsent(tableId, id -> new TreeMap<>(Arrays::compareUnsigned));
  }
}
