package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.SCAN;
import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static io.batondb.storage.rows.TestRows.createLookup;
import static io.batondb.storage.rows.TestRows.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.schema.RowPage;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Flipped bits in a store whose keyspaces share the file of one flush. */
final class RowDamageTest {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int KEYSPACE_COUNT = 24;
  private static final int ROW_COUNT = 200;
  private static final int VALUE_BYTES = 200;

  @TempDir Path directory;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("rows.damageSeeds", 30));
  }

  /** Returns the rows of each keyspace. */
  private List<Object> createStore() throws IOException {
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        driver.getStore().write(keyspace, createRows(keyspace, 0, ROW_COUNT, VALUE_BYTES));
      }
      driver.checkpointStates(Map.of(0, new byte[] {7}));
      List<Object> rows = new ArrayList<>();
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        rows.add(RowModel.formatRows(driver.readPage(keyspace, SCAN).rows()));
      }
      return rows;
    }
  }

  private static void flipBit(File file, long offset, int bit) throws IOException {
    try (var contents = new RandomAccessFile(file, "rw")) {
      contents.seek(offset);
      int value = contents.read();
      contents.seek(offset);
      contents.write(value ^ (1 << bit));
    }
  }

  private File damageMiddleOfLargestFile() throws IOException {
    File file = TestRows.listTableFiles(directory).getFirst();
    flipBit(file, file.length() / 2, 0);
    return file;
  }

  private static List<Integer> listDamagedKeyspaces(StoreDriver driver) {
    return IntStream.range(0, KEYSPACE_COUNT).filter(driver.getStore()::isDamaged).boxed().toList();
  }

  /** Requires each keyspace to return exactly its expected rows, or to be reported as damaged. */
  private static void verifyReads(StoreDriver driver, List<Object> expectedRows) {
    for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
      for (boolean reverse : List.of(false, true)) {
        Optional<RowPage> page =
            driver.findPage(keyspace, createLookup(keyspace, 2 * ROW_COUNT, reverse));
        if (page.isEmpty()) {
          assertThat(driver.getStore().isDamaged(keyspace)).isTrue();
        } else if (reverse) {
          assertThat(page.get().rows().rowCount()).isEqualTo(ROW_COUNT);
        } else {
          assertThat((Object) RowModel.formatRows(page.get().rows()))
              .isEqualTo(expectedRows.get(keyspace));
        }
      }
    }
  }

  /** Replaces the damaged keyspaces as a snapshot does, until none is left. */
  private static void replaceDamagedKeyspaces(StoreDriver driver) {
    for (int keyspace : listDamagedKeyspaces(driver)) {
      driver.getStore().dropKeyspace(keyspace);
      driver.getStore().write(keyspace, createRows(keyspace, 0, ROW_COUNT, VALUE_BYTES));
    }
    driver.checkpointStates(Map.of());
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void flippedBitInAnyFileNeverYieldsAWrongAnswer(long seed) throws IOException {
    List<Object> expectedRows = createStore();
    var random = new SplittableRandom(seed);
    List<File> candidates;
    try (Stream<Path> files = Files.list(directory)) {
      candidates = files.sorted().map(Path::toFile).filter(file -> file.length() > 0).toList();
    }
    File file = candidates.get(random.nextInt(candidates.size()));
    // The index, the filter and the footer are at the end.
    long span = random.nextBoolean() ? file.length() : Math.min(file.length(), 1500);
    flipBit(file, file.length() - 1 - random.nextLong(span), random.nextInt(Byte.SIZE));

    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(driver.getStore().getRecoveredState(0)).containsExactly(7);
      verifyReads(driver, expectedRows);
      assertThat(listDamagedKeyspaces(driver).size()).isLessThanOrEqualTo(1);
      replaceDamagedKeyspaces(driver);
      verifyReads(driver, expectedRows);
      assertThat(listDamagedKeyspaces(driver)).isEmpty();
    } catch (CorruptRowStoreException e) {
      assertThat(file.length()).as("the size of a metadata file, after %s", e).isLessThan(1 << 16);
    }
  }

  @Test
  void damagedFileStaysUntilItsKeyspaceIsReplacedAndItsNeighborsKeepTheirRows() throws IOException {
    List<Object> expectedRows = createStore();
    File file = damageMiddleOfLargestFile();
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      verifyReads(driver, expectedRows);
      assertThat(listDamagedKeyspaces(driver)).hasSize(1);
      driver.checkpointStates(Map.of());
    }
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      assertThat(listDamagedKeyspaces(driver)).hasSize(1);
      assertThat(file).exists();
      replaceDamagedKeyspaces(driver);
      verifyReads(driver, expectedRows);
      compactUntil(driver, () -> !file.exists());
      verifyReads(driver, expectedRows);
      assertThat(listDamagedKeyspaces(driver)).isEmpty();
    }
    assertThat(directory).isDirectoryNotContaining("glob:**damaged*");
  }

  @Test
  void compactionFindsTheDamagedKeyspaceWithoutARead() throws IOException {
    List<Object> expectedRows = createStore();
    File file = damageMiddleOfLargestFile();
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      compactUntil(driver, () -> !listDamagedKeyspaces(driver).isEmpty());
      replaceDamagedKeyspaces(driver);
      driver.runUntil(() -> !file.exists());
      verifyReads(driver, expectedRows);
      assertThat(listDamagedKeyspaces(driver)).isEmpty();
    }
  }

  @Test
  void scrubFindsTheDamagedKeyspaceWithoutAReadOrAWrite() throws IOException {
    List<Object> expectedRows = createStore();
    File file = damageMiddleOfLargestFile();
    var settings =
        new RowStoreSettings(BUFFER_BYTES, 8 << 20, 2, 2, 0, Duration.ZERO, Duration.ofDays(1));

    try (var driver = new StoreDriver(directory, settings)) {
      driver.runUntil(() -> !listDamagedKeyspaces(driver).isEmpty());

      assertThat(listDamagedKeyspaces(driver)).hasSize(1);
      replaceDamagedKeyspaces(driver);
      driver.runUntil(() -> !file.exists());
      verifyReads(driver, expectedRows);
      assertThat(listDamagedKeyspaces(driver)).isEmpty();
    }
  }

  @Test
  void removedRowDoesNotReturnFromADamagedFile() throws IOException {
    createStore();
    File file = damageMiddleOfLargestFile();
    try (var driver = new StoreDriver(directory, BUFFER_BYTES)) {
      IntStream.range(0, KEYSPACE_COUNT).forEach(keyspace -> driver.findPage(keyspace, SCAN));
      replaceDamagedKeyspaces(driver);
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        driver
            .getStore()
            .removeKeys(keyspace, TABLE_ID, createRows(keyspace, 0, 1, 0).getFirst().rows());
      }
      driver.checkpointStates(Map.of());
      driver.runUntil(() -> !file.exists());
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        assertThat(driver.readPage(keyspace, SCAN).rows().rowCount()).isEqualTo(ROW_COUNT - 1);
      }
    }
  }

  /** Flushes unchanged rows to every keyspace, which makes the store merge them. */
  private static void compactUntil(StoreDriver driver, BooleanSupplier condition) {
    driver.runUntil(() -> {
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        driver.getStore().write(keyspace, createRows(keyspace, 0, ROW_COUNT, VALUE_BYTES));
      }
      driver.checkpointStates(Map.of());
      return condition.getAsBoolean();
    });
  }
}
