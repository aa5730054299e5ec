package io.batondb.storage.rows.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.schema.RowKeys;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.table.TableWriter.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

/**
 * Checks the files with RocksDB as their reader, so an upgrade that changes the format fails here.
 */
final class TableWriterTest {
  private static final int FILE_COUNT = 5;

  static {
    RocksDB.loadLibrary();
  }

  @TempDir Path directory;
  private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
  private final Statistics statistics = new Statistics();
  private final BloomFilter filter = new BloomFilter();
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setDisableAutoCompactions(true)
          .setParanoidFileChecks(true)
          .setStatistics(statistics)
          .setMergeOperatorName("max")
          .useFixedLengthPrefixExtractor(TableWriter.PREFIX_BYTES)
          .setTableFormatConfig(
              new BlockBasedTableConfig().setFilterPolicy(filter).setWholeKeyFiltering(false));
  private RocksDB database;

  @BeforeEach
  void openDatabase() throws RocksDBException {
    database = RocksDB.open(options, directory.toString());
  }

  @AfterEach
  void closeDatabase() {
    database.close();
    options.close();
    filter.close();
    statistics.close();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void ingestedFilesMatchTheModelBeforeAndAfterCompaction(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    int maxEntryCount = 1 << (seed + 2);
    for (int index = 0; index < FILE_COUNT; index++) {
      SortedSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
      for (int count = 1 + random.nextInt(maxEntryCount); count > 0; count--) {
        byte[] prefix = createPrefix(random.nextInt(maxEntryCount / 2));
        byte[] key =
            Arrays.copyOf(
                prefix, prefix.length + random.nextInt(random.nextInt(50) == 0 ? 400 : 3));
        Arrays.fill(key, prefix.length, key.length, (byte) random.nextInt(-1, 3));
        keys.add(key);
      }
      ingestFile(keys, random);
    }
    checkContent();
    database.close();
    openDatabase();
    checkContent();
    database.compactRange();
    checkContent();
  }

  @Test
  void filterRejectsAlmostAllAbsentPrefixes() throws Exception {
    int prefixCount = 20_000;
    SortedSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    IntStream.range(0, prefixCount).forEach(number -> keys.add(createPrefix(number)));
    ingestFile(keys, new SplittableRandom(1));
    for (int number = prefixCount; number < 2 * prefixCount; number++) {
      assertThat(database.get(createPrefix(number))).isNull();
    }
    assertThat(statistics.getTickerCount(TickerType.BLOOM_FILTER_PREFIX_USEFUL))
        .isGreaterThan(prefixCount * 98 / 100);
  }

  @Test
  void checksumDetectsADamagedBlock() throws Exception {
    Path path = directory.resolve("damaged.tmp");
    try (var writer = new TableWriter(path, new FullDiskRetry())) {
      writer.addEntry(Operation.PUT, createPrefix(1), new byte[100]);
      writer.finishFile();
    }
    byte[] content = Files.readAllBytes(path);
    content[10] ^= 1;
    Files.write(path, content);
    try (var reader = new SstFileReader(options)) {
      reader.open(path.toString());
      assertThatThrownBy(reader::verifyChecksum).hasMessageContaining("checksum mismatch");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0123456789abcdef-5", "0123456789abcdef-4", "0123456789abcdef-", "short"})
  void keyThatIsShortOrNotAscendingIsRejected(String key) throws IOException {
    try (var writer = new TableWriter(directory.resolve("unordered.tmp"), new FullDiskRetry())) {
      writer.addDelete("0123456789abcdef-5".getBytes(StandardCharsets.US_ASCII));
      assertThatThrownBy(() -> writer.addDelete(key.getBytes(StandardCharsets.US_ASCII)))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("must be above previousKey=");
    }
  }

  @Test
  void emptyFileIsRejected() throws IOException {
    try (var writer = new TableWriter(directory.resolve("empty.tmp"), new FullDiskRetry())) {
      assertThatThrownBy(writer::finishFile).hasMessageContaining("has no entry");
    }
  }

  /** Every byte of the prefix takes all values, because the filter's hash must match RocksDB's. */
  private static byte[] createPrefix(int number) {
    return ByteBuffer.allocate(TableWriter.PREFIX_BYTES)
        .putLong(RowKeys.mixBits(number / 100))
        .putLong(RowKeys.mixBits(number))
        .array();
  }

  private void ingestFile(SortedSet<byte[]> keys, SplittableRandom random) throws Exception {
    try (var writer = new TableWriter(directory.resolve("next.tmp"), new FullDiskRetry());
        var ingestion = new IngestExternalFileOptions()) {
      boolean compressible = random.nextBoolean();
      for (byte[] key : keys) {
        Operation operation = Operation.values()[random.nextInt(Operation.values().length)];
        int maxLength = random.nextInt(500) == 0 ? 400_000 : 200;
        byte[] value = new byte[operation == Operation.DELETE ? 0 : random.nextInt(maxLength)];
        random.nextBytes(value);
        Arrays.fill(value, compressible ? value.length / 2 : value.length, value.length, (byte) 0);
        writer.addEntry(operation, key, value);
        switch (operation) {
          case DELETE -> model.remove(key);
          case PUT -> model.put(key, value);
          case MERGE -> model.merge(key, value, BinaryOperator.maxBy(Arrays::compareUnsigned));
        }
      }
      database.ingestExternalFile(
          List.of(writer.finishFile().toString()),
          ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
    }
  }

  private void checkContent() throws RocksDBException {
    database.verifyChecksum();
    try (var scanOptions = new ReadOptions().setTotalOrderSeek(true);
        var lookupOptions = new ReadOptions().setPrefixSameAsStart(true);
        RocksIterator scan = database.newIterator(scanOptions);
        RocksIterator lookup = database.newIterator(lookupOptions)) {
      scan.seekToFirst();
      for (Map.Entry<byte[], byte[]> expected : model.entrySet()) {
        checkEntry(scan, expected);
        scan.next();
        lookup.seek(expected.getKey());
        checkEntry(lookup, expected);
        lookup.seekForPrev(expected.getKey());
        checkEntry(lookup, expected);
      }
      scan.status();
      assertThat(scan.isValid()).isFalse();
    }
  }

  private static void checkEntry(RocksIterator iterator, Map.Entry<byte[], byte[]> expected) {
    assertThat(iterator.isValid()).isTrue();
    assertThat(iterator.key()).isEqualTo(expected.getKey());
    assertThat(iterator.value()).isEqualTo(expected.getValue());
  }
}
