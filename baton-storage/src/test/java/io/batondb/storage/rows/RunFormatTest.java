package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.RowRange;
import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Single runs that are large enough to have many blocks, pages and groups of pages. */
final class RunFormatTest {
  private final MemoryRunDirectory disk = new MemoryRunDirectory();
  private final RunFiles files = new RunFiles(disk);
  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<byte[], byte[]> valuesByKey = new TreeMap<>(Arrays::compareUnsigned);

  /** Keys of one partition key differ only at their end. */
  private static byte[] createRowKey(int partitionKey, int sortKey, int keyBytes) {
    return ByteBuffer.allocate(keyBytes)
        .put(StoreDriver.createPrefix(partitionKey))
        .putInt(keyBytes - Integer.BYTES, sortKey)
        .array();
  }

  private Run writeRun(
      int rowCount,
      int partitionKeyCount,
      int keyBytes,
      int maxValueBytes,
      FrameCodec.Compression compression)
      throws IOException {
    for (int index = 0; index < rowCount; index++) {
      byte[] value = new byte[RowFormat.VALUE_HEADER_BYTES + random.nextInt(maxValueBytes + 1)];
      for (int offset = 0; offset < value.length; offset += 7) {
        value[offset] = (byte) random.nextInt();
      }
      valuesByKey.put(
          KeyInterval.from(
                  RowRange.forKey(createRowKey(index % partitionKeyCount, 2 * index, keyBytes)))
              .lower(),
          value);
    }
    var file = new RunFileWriter(files, new FullDiskRetry(), RunFileWriter.Throttle.NONE);
    file.appendBytes(new byte[123], 123);
    var writer = new RunWriter(file);
    writer.startRun(compression);
    var row = new StoredRow();
    for (var entry : valuesByKey.entrySet()) {
      row.wrapKey(entry.getKey(), 0, entry.getKey().length);
      row.wrapValue(entry.getValue(), 0, entry.getValue().length);
      writer.addRow(row);
    }
    Run run = writer.finishRun(RunDescriptor.Label.forFlush(1, false, 0));
    file.finishFile();
    return run;
  }

  private void verifyInterval(Run run, KeyInterval interval, IndexCache cache, int limit)
      throws IOException {
    NavigableMap<byte[], byte[]> selected = valuesByKey.tailMap(interval.lower(), true);
    selected = interval.upper() == null ? selected : selected.headMap(interval.upper(), false);
    RunView.Cursor cursor = new RunView(List.of(run), cache).openCursor(interval, Retention.NONE);
    int count = 0;
    for (var entry : (interval.reverse() ? selected.descendingMap() : selected).entrySet()) {
      if (count++ == limit) {
        return;
      }
      assertThat(cursor.advance()).isTrue();
      StoredRow row = cursor.getRow();
      assertThat(row.compareKey(entry.getKey())).isZero();
      assertThat(ByteBuffer.wrap(row.getValueData(), row.getValueOffset(), row.getValueLength()))
          .isEqualTo(ByteBuffer.wrap(entry.getValue()));
    }
    assertThat(cursor.advance()).isFalse();
  }

  @ParameterizedTest(
      name = "rowCount={0}, partitionKeyCount={1}, keyBytes={2}, maxValueBytes={3}, {4}")
  @CsvSource({
    "1, 1, 10, 0, NONE",
    "60000, 60000, 10, 40, LZ4",
    "40000, 3, 10, 400, ZSTD",
    "4000, 2, 1024, 10, LZ4",
    "300, 1, 5000, 10, LZ4",
    "200, 50, 10, 100000, ZSTD"
  })
  void everyIntervalHasExactlyItsRowsInBothDirections(
      int rowCount,
      int partitionKeyCount,
      int keyBytes,
      int maxValueBytes,
      FrameCodec.Compression compression)
      throws IOException {
    Run run = writeRun(rowCount, partitionKeyCount, keyBytes, maxValueBytes, compression);
    try (var cache = new IndexCache(20 * IndexPage.MAX_BYTES)) {
      verifyInterval(run, KeyInterval.ALL, cache, rowCount);
      verifyInterval(
          run,
          KeyInterval.from(new RowRange(StoreDriver.createPrefix(0), null, null, true)),
          cache,
          rowCount);
      for (int count = 0; count < 500; count++) {
        int partitionKey = random.nextInt(partitionKeyCount + 1);
        int lowerSortKey = random.nextInt(2 * rowCount);
        byte[] lower =
            random.nextBoolean() ? null : createRowKey(partitionKey, lowerSortKey, keyBytes);
        byte[] upper =
            random.nextBoolean()
                ? null
                : createRowKey(partitionKey, lowerSortKey + random.nextInt(300), keyBytes);
        verifyInterval(
            run,
            KeyInterval.from(
                new RowRange(
                    StoreDriver.createPrefix(partitionKey), lower, upper, random.nextBoolean())),
            cache,
            120);
      }
    }
  }

  @Test
  void lookupReadsOneBlockIfTheRunHasItsKeyAndAlmostNeverOtherwise() throws IOException {
    int keyCount = 10_000;
    Run run = writeRun(4 * keyCount, keyCount, 10, 200, FrameCodec.Compression.LZ4);
    try (var cache = new IndexCache(1 << 20)) {
      List<Long> readCounts = new ArrayList<>();
      for (int firstKey : new int[] {0, 0, keyCount}) {
        long previousCount = disk.getReadCount();
        for (int key = firstKey; key < firstKey + keyCount; key++) {
          verifyInterval(
              run,
              KeyInterval.from(
                  new RowRange(StoreDriver.createPrefix(key), null, null, key % 2 == 0)),
              cache,
              9);
        }
        readCounts.add(disk.getReadCount() - previousCount);
      }
      assertThat(readCounts.get(1)).isBetween((long) keyCount, keyCount * 101L / 100);
      assertThat(readCounts.get(2)).isLessThan(keyCount / 50);
    }
  }

  @Test
  void concurrentLookupsAreRightWhileTheyEvictEachOthersPages() throws IOException {
    Run run = writeRun(30_000, 30_000, 10, 10, FrameCodec.Compression.LZ4);
    try (var cache = new IndexCache(2 * IndexPage.MAX_BYTES)) {
      IntStream.range(0, 30_000)
          .parallel()
          .forEach(key -> {
            try {
              verifyInterval(
                  run,
                  KeyInterval.from(new RowRange(StoreDriver.createPrefix(key), null, null, false)),
                  cache,
                  9);
            } catch (IOException failure) {
              throw new AssertionError(failure);
            }
          });
    }
  }

  @Test
  void bytesOfARunAreValidAtAnyOffsetOfAnyFile() throws IOException {
    Run run = writeRun(5000, 100, 10, 400, FrameCodec.Compression.ZSTD);
    byte[] contents = new byte[(int) run.getSizeBytes()];
    run.readBytes(0, contents, contents.length);
    try (var file = new RunFileWriter(files, new FullDiskRetry(), RunFileWriter.Throttle.NONE);
        var cache = new IndexCache(1 << 20)) {
      file.appendBytes(contents, contents.length);
      file.finishFile();
      verifyInterval(
          new Run(run.getDescriptor(), file.getOrCreateFile(), 0), KeyInterval.ALL, cache, 5000);
    }
  }

  @ParameterizedTest(name = "sortKey={0}")
  @CsvSource({"4", "5"})
  void keyThatIsNotAscendingIsRejected(int sortKey) throws IOException {
    var writer =
        new RunWriter(new RunFileWriter(files, new FullDiskRetry(), RunFileWriter.Throttle.NONE));
    writer.startRun(FrameCodec.Compression.NONE);
    writer.addRow(createTombstone(5));
    assertThatThrownBy(() -> writer.addRow(createTombstone(sortKey)))
        .hasMessageContaining("must be above previousKey");
  }

  private static StoredRow createTombstone(int sortKey) {
    byte[] key = KeyInterval.from(RowRange.forKey(StoreDriver.createKey(1, sortKey))).lower();
    var row = new StoredRow();
    row.wrapKey(key, 0, key.length);
    return row.createTombstone(1, 1);
  }
}
