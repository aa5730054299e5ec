package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.SalvagePage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SalvageReaderTest {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int KEY_COUNT = 4000;
  private static final int FILE_COUNT = 2;
  private static final RowStoreSettings NO_COMPACTION =
      new RowStoreSettings(BUFFER_BYTES, 8 << 20, 2, 2).withDiskReserve(1L << 60);
  private static final HexFormat HEX = HexFormat.of();

  @TempDir Path directory;

  /**
   * The version of each row, or the negated version of its delete, by its ordered key in
   * hexadecimal.
   */
  private final NavigableMap<String, Long> expectedVersions = new TreeMap<>();

  @ParameterizedTest(name = "partitionKeyCount={0}")
  @ValueSource(ints = {1, 2, 7, 100, 1000, KEY_COUNT})
  void everyRowOutsideTheReportedGapsIsSalvagedWithItsLastVersion(int partitionKeyCount)
      throws IOException {
    var random = new SplittableRandom(partitionKeyCount);
    // Without free space, the store merges no file.
    try (var driver = new StoreDriver(directory, NO_COMPACTION)) {
      for (int version = 1; version <= FILE_COUNT; version++) {
        writeRandomRows(driver, random, partitionKeyCount, version);
        driver.checkpointStates(Map.of());
      }
    }
    for (File file : TestRows.listTableFiles(directory).subList(0, FILE_COUNT)) {
      byte[] contents = Files.readAllBytes(file.toPath());
      random.ints(2, 0, contents.length * 9 / 10).forEach(offset -> contents[offset] ^= 1);
      Files.write(file.toPath(), contents);
    }

    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      writeRandomRows(driver, random, partitionKeyCount, FILE_COUNT + 1);
      int liveRowCount = expectedVersions.size();
      var versions = new TreeMap<String, Long>();
      for (byte[] key = new byte[Long.BYTES]; key != null; ) {
        SalvagePage page = readPage(driver, key);
        for (RowBlock.Reader row = page.rows().createReader(); row.advance(); ) {
          long version = row.isDelete() ? -row.getVersion(0) : row.getVersion(0);
          assertThat(versions.put(formatKey(row.copyKey()), version)).isNull();
        }
        key = page.nextKey();
        if (page.gapKey() != null) {
          expectedVersions
              .subMap(HEX.formatHex(page.gapKey()), key == null ? "g" : HEX.formatHex(key))
              .clear();
        }
      }

      assertThat(versions).isEqualTo(expectedVersions);
      assertThat(versions.size()).isBetween(liveRowCount * 8 / 10, liveRowCount - 1);
    }
  }

  @Test
  void rowThatWasRemovedFromADamagedRunIsNotSalvaged() throws IOException {
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      writeRandomRows(driver, new SplittableRandom(1), 1, 1);
      driver.checkpointStates(Map.of());
    }
    File file = TestRows.listTableFiles(directory).getFirst();
    byte[] contents = Files.readAllBytes(file.toPath());
    contents[100] ^= 1;
    Files.write(file.toPath(), contents);
    var keys = new RowBlock.Builder();
    for (int index = 0; index < KEY_COUNT; index++) {
      keys.add(StoreDriver.createKey(0, index), null, RowBlock.NO_VERSION);
    }

    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      driver.getStore().removeKeys(0, 1, keys.build());
      driver.checkpointStates(Map.of());
      assertThat(countSalvagedRows(driver)).isZero();
    }
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(countSalvagedRows(driver)).isZero();
    }
  }

  private static int countSalvagedRows(StoreDriver driver) {
    int rowCount = 0;
    for (byte[] key = new byte[Long.BYTES]; key != null; ) {
      SalvagePage page = readPage(driver, key);
      rowCount += page.rows().rowCount();
      key = page.nextKey();
    }
    return rowCount;
  }

  private void writeRandomRows(
      StoreDriver driver, SplittableRandom random, int partitionKeyCount, long version) {
    var rows = new RowBlock.Builder();
    random
        .ints(KEY_COUNT, 0, KEY_COUNT)
        .distinct()
        .forEach(index -> {
          byte[] key = StoreDriver.createKey(index % partitionKeyCount, index);
          if (random.nextInt(10) == 0) {
            rows.add(key, null, version);
            expectedVersions.put(formatKey(key), -version);
          } else {
            var value = new byte[200];
            random.nextBytes(value);
            rows.add(key, value, version);
            expectedVersions.put(formatKey(key), version);
          }
        });
    driver
        .getStore()
        .write(0, List.of(new RowBatch(1, version * KEY_COUNT, version, rows.build())));
  }

  private static String formatKey(byte[] key) {
    return HEX.toHexDigits(RowKeys.hashPartitionKey(key, 0)) + HEX.formatHex(key);
  }

  private static SalvagePage readPage(StoreDriver driver, byte[] fromKey) {
    var pages = new ArrayList<SalvagePage>();
    driver
        .getStore()
        .salvagePage(0, new SalvageQuery(1, fromKey, null, Retention.NONE), pages::add);
    driver.runUntil(() -> !pages.isEmpty());
    return pages.getFirst();
  }
}
