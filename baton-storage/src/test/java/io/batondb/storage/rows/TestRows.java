package io.batondb.storage.rows;

import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.TableSchema;
import java.io.File;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Batches and queries of table 1 for the scenario tests. */
final class TestRows {
  static final int TABLE_ID = 1;
  static final RowQuery SCAN = new RowQuery(TABLE_ID, RowRange.ALL, Limits.MAX_PAGE_ROWS, false);

  static final String KEY_COLUMN = "scanned_at";
  static final String VALUE_COLUMN = "updated_at";

  private TestRows() {}

  /**
   * Returns the rule of a table whose partition key is a blob, followed by two timestamps: the sort
   * key and the first other column.
   */
  static ExpiryRule createRule(Duration ttl, @Nullable String ttlColumn) {
    var columns =
        List.of(
            new Column("parcel", ColumnType.BLOB),
            new Column(KEY_COLUMN, ColumnType.TIMESTAMP),
            new Column(VALUE_COLUMN, ColumnType.TIMESTAMP));
    return new RowCodec(new TableSchema(columns, "parcel", List.of(KEY_COLUMN), ttl, ttlColumn))
        .findExpiryRule();
  }

  /** Returns a key whose {@link #KEY_COLUMN} is {@code timeMicros}. */
  static byte[] createTimestampKey(int partitionKey, long timeMicros) {
    return ByteBuffer.allocate(14)
        .put(StoreDriver.createPrefix(partitionKey))
        .putLong(timeMicros ^ Long.MIN_VALUE)
        .array();
  }

  /**
   * Returns a value of {@code byteCount} bytes, at least 9, whose {@link #VALUE_COLUMN} is {@code
   * timeMicros}.
   */
  static byte[] createValue(long timeMicros, int byteCount) {
    return ByteBuffer.allocate(byteCount)
        .put((byte) (Long.BYTES + 1))
        .putLong(timeMicros ^ Long.MIN_VALUE)
        .array();
  }

  /**
   * Returns rows with consecutive sort keys and incompressible values, or deletes if {@code
   * valueBytes} is negative.
   */
  static List<RowBatch> createRows(
      int partitionKey, int firstSortKey, int rowCount, int valueBytes) {
    var random = new SplittableRandom(partitionKey + firstSortKey);
    var rows = new RowBlock.Builder();
    for (int index = 0; index < rowCount; index++) {
      byte[] value = new byte[Math.max(0, valueBytes)];
      random.nextBytes(value);
      rows.add(
          StoreDriver.createKey(partitionKey, firstSortKey + index),
          valueBytes < 0 ? null : value,
          RowBlock.NO_VERSION);
    }
    return List.of(new RowBatch(TABLE_ID, firstSortKey, 1, rows.build()));
  }

  static RowQuery createLookup(int partitionKey, int limit, boolean reverse) {
    return new RowQuery(
        TABLE_ID,
        new RowRange(StoreDriver.createPrefix(partitionKey), null, null, reverse),
        limit,
        false);
  }

  /** Returns the run files in {@code directory}, the largest first. */
  static List<File> listTableFiles(Path directory) {
    return Arrays.stream(directory.toFile().listFiles((_, name) -> RunFiles.isRunFile(name)))
        .map(file -> Map.entry(file, file.length()))
        .sorted(Map.Entry.<File, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  static long sumTableFileBytes(Path directory) {
    return listTableFiles(directory).stream().mapToLong(File::length).sum();
  }
}
