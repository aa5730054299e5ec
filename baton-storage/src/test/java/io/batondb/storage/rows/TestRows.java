package io.batondb.storage.rows;

import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Batches and queries of table 1 for the scenario tests. */
final class TestRows {
  static final int TABLE_ID = 1;
  static final RowQuery SCAN = new RowQuery(TABLE_ID, RowRange.ALL, Limits.MAX_PAGE_ROWS, false);

  private TestRows() {}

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

  /** Returns the table files in {@code directory}, the largest first. */
  static List<File> listTableFiles(Path directory) {
    return Arrays.stream(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .map(file -> Map.entry(file, file.length()))
        .sorted(Map.Entry.<File, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  static long sumTableFileBytes(Path directory) {
    return listTableFiles(directory).stream().mapToLong(File::length).sum();
  }
}
