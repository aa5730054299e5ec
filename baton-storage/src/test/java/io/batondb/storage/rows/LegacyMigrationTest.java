package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.SCAN;
import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.SalvagePage;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** The conversion of format version 2. {@code DataFixtureTest} converts the releases' own files. */
final class LegacyMigrationTest {
  private static final RowStoreSettings SETTINGS = new RowStoreSettings(1 << 20, 8 << 20, 2, 2);
  private static final int KEYSPACE_COUNT = LegacyStoreWriter.KEYSPACE_COUNT;
  private static final int ROW_COUNT = 400;
  private static final long WINDOW_END_MICROS = 2_000_000;
  private static final String WINDOW = "rows-8-1000-" + WINDOW_END_MICROS;

  @TempDir Path directory;
  private final List<RowModel> models =
      Stream.generate(RowModel::new).limit(KEYSPACE_COUNT).toList();

  /** Each keyspace has rows in two families, with overwrites, tombstones and removed keys. */
  @BeforeEach
  void writeLegacyStore() throws IOException, RocksDBException {
    try (var writer = new LegacyStoreWriter(directory)) {
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        writeRows(
            writer,
            "rows-" + keyspace,
            keyspace,
            5,
            TestRows.createRows(1, 0, ROW_COUNT, 300 - keyspace));
        writeRows(writer, "rows-" + keyspace, keyspace, 4, TestRows.createRows(1, 0, 20, 10));
        writeRows(writer, WINDOW, keyspace, 6, TestRows.createRows(1, 10, 20, -1));
        writeRows(writer, WINDOW, keyspace, 6, TestRows.createRows(2, 0, 20, 50));
        RowBlock removedKeys = TestRows.createRows(1, 100, 5, -1).getFirst().rows();
        writer.removeKeys("rows-" + keyspace, keyspace, removedKeys);
        models.get(keyspace).removeKeys(TABLE_ID, removedKeys);
      }
      // No checkpoint lists this segment.
      writer.writeRows(WINDOW, KEYSPACE_COUNT, TestRows.createRows(1, 0, 10, 10).getFirst());
      writer.writeCheckpoint(Map.of(0, new byte[] {1}, -7, new byte[100_000]));
    }
  }

  private void writeRows(
      LegacyStoreWriter writer, String familyName, int keyspace, long version, List<RowBatch> rows)
      throws RocksDBException {
    var batch = new RowBatch(TABLE_ID, version * ROW_COUNT, version, rows.getFirst().rows());
    writer.writeRows(familyName, keyspace, batch);
    models.get(keyspace).writeBatch(batch);
  }

  private List<File> listLegacyTables() {
    return Stream.of(directory.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .sorted(Comparator.comparingLong(File::length).reversed())
        .toList();
  }

  private void verifyKeyspace(StoreDriver driver, int keyspace) {
    models
        .get(keyspace)
        .checkPages(
            driver,
            (query, onRead) ->
                driver.getStore().read(keyspace, query, onRead, StoreDriver::failOnDamage),
            new RowQuery(TABLE_ID, RowRange.ALL, 300, true));
  }

  private void verifyMigratedStore() throws IOException {
    verifyMigratedStore(LocalRunDirectory::new);
  }

  private void verifyMigratedStore(LocalRowStore.DirectoryOpener opener) throws IOException {
    try (var driver = new StoreDriver(directory, SETTINGS, opener)) {
      assertThat(driver.getStore().getRecoveredStateKeys()).containsOnly(0, -7);
      assertThat(driver.getStore().getRecoveredState(0)).containsExactly(1);
      assertThat(driver.getStore().listTables(KEYSPACE_COUNT)).isEmpty();
      // A new segment must not get the id of a migrated one.
      driver.getStore().write(9, TestRows.createRows(1, 0, 1, 1));
      for (int keyspace = 0; keyspace < KEYSPACE_COUNT; keyspace++) {
        verifyKeyspace(driver, keyspace);
      }
      assertThat(driver.getStore().getRecoveredState(-7)).hasSize(100_000);
    }
    assertThat(directory.toFile().list()).noneMatch(LegacyStore::isLegacyFile);
  }

  @Test
  void rowsAndStatesSurviveAndTheOldFilesAreDeleted() throws IOException {
    verifyMigratedStore();
    verifyMigratedStore();
  }

  /** Each attempt ends one operation later than the previous one, and continues from its files. */
  @Test
  void crashAtEachOperationLosesNothingAndNeedsTheSpaceOfOneFamily() throws IOException {
    long legacyBytes = listLegacyTables().stream().mapToLong(File::length).sum();
    int crashCount = 0;
    while (!tryOpen(crashCount)) {
      crashCount++;
      long rowBytes =
          TestRows.sumTableFileBytes(directory)
              + listLegacyTables().stream().mapToLong(File::length).sum();
      assertThat(rowBytes).isLessThan(legacyBytes * 7 / 4);
    }
    assertThat(crashCount).isGreaterThan(10);
    verifyMigratedStore();
  }

  private boolean tryOpen(int operationCount) throws IOException {
    var remainingCount = new AtomicInteger(operationCount);
    LocalRowStore.DirectoryOpener opener =
        path -> {
          var target = new LocalRunDirectory(path);
          return (RunDirectory)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {RunDirectory.class},
                  (_, method, arguments) -> {
                    if (method.getName().matches("createFile|renameFile|deleteFile|sync")
                        && remainingCount.getAndDecrement() <= 0) {
                      throw new IOException("injected crash");
                    }
                    try {
                      return method.invoke(target, arguments);
                    } catch (InvocationTargetException failure) {
                      throw failure.getCause();
                    }
                  });
        };
    try (var _ = new StoreDriver(directory, SETTINGS, opener)) {
      return true;
    } catch (IOException failure) {
      assertThat(failure).hasMessageContaining("injected crash");
      return false;
    }
  }

  /**
   * The new files lose any part of what was not synced, while each deletion of an old file is
   * durable at once. That is the worst order.
   */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void powerLossAtAnyOperationLosesNothing(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    var disk = new MemoryRunDirectory();
    LocalRowStore.DirectoryOpener opener =
        path -> new SplitRunDirectory(disk, new LocalRunDirectory(path));
    boolean opened = false;
    for (int operationCount = 3 * seed; !opened; operationCount += random.nextInt(12)) {
      disk.schedulePowerLoss(operationCount);
      try (var _ = new StoreDriver(directory, SETTINGS, opener)) {
        opened = true;
      } catch (IOException failure) {
        assertThat(failure).hasMessageContaining("injected power loss");
      }
      disk.restorePower(random);
    }
    verifyMigratedStore(opener);
  }

  /** What a power loss leaves of RocksDB's changes since the previous operation on the runs. */
  enum LegacyOutcome {
    ALL_CHANGES,
    /** RocksDB does not sync its directory after a deletion. */
    NO_DELETIONS,
    /** No rename or deletion, and a part of the bytes of each append. */
    TORN_APPENDS
  }

  /** Each loss hits a new copy of the old store, so that no operation is skipped. */
  @ParameterizedTest
  @EnumSource
  @Tag("extended")
  void powerLossAtEachOperationOfEitherStoreLosesNothing(LegacyOutcome outcome) throws IOException {
    var random = new SplittableRandom(outcome.ordinal());
    Map<String, byte[]> originalFiles = readLegacyFiles();
    int operationCount = 0;
    for (boolean opened = false; !opened; operationCount++) {
      replaceLegacyFiles(originalFiles);
      var disk = new MemoryRunDirectory();
      var previousFiles = new AtomicReference<>(originalFiles);
      disk.setOperationListener(() -> previousFiles.set(readLegacyFiles()));
      LocalRowStore.DirectoryOpener opener =
          path -> new SplitRunDirectory(disk, new LocalRunDirectory(path));
      disk.schedulePowerLoss(operationCount);
      try (var _ = new StoreDriver(directory, SETTINGS, opener)) {
        opened = true;
      } catch (IOException failure) {
        assertThat(failure).hasMessageContaining("injected power loss");
      }
      disk.setOperationListener(() -> {});
      disk.restorePower(random);
      Map<String, byte[]> files = readLegacyFiles();
      switch (outcome) {
        case ALL_CHANGES -> {}
        case NO_DELETIONS -> previousFiles.get().forEach(files::putIfAbsent);
        case TORN_APPENDS -> files = tearAppends(previousFiles.get(), files, random);
      }
      replaceLegacyFiles(files);

      verifyMigratedStore(opener);
    }
    assertThat(operationCount).isGreaterThan(40);
  }

  private static Map<String, byte[]> tearAppends(
      Map<String, byte[]> previousFiles, Map<String, byte[]> files, SplittableRandom random) {
    Map<String, byte[]> tornFiles = new TreeMap<>(previousFiles);
    files.forEach((name, bytes) -> {
      int previousLength = previousFiles.getOrDefault(name, new byte[0]).length;
      if (bytes.length > previousLength && !name.equals(LegacyStore.CURRENT_FILE)) {
        tornFiles.put(name, Arrays.copyOf(bytes, random.nextInt(previousLength, bytes.length)));
      }
    });
    return tornFiles;
  }

  private Map<String, byte[]> readLegacyFiles() {
    Map<String, byte[]> files = new TreeMap<>();
    for (String name : directory.toFile().list((_, name) -> LegacyStore.isLegacyFile(name))) {
      try {
        files.put(name, Files.readAllBytes(directory.resolve(name)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return files;
  }

  private void replaceLegacyFiles(Map<String, byte[]> files) throws IOException {
    for (String name : directory.toFile().list((_, name) -> LegacyStore.isLegacyFile(name))) {
      Files.delete(directory.resolve(name));
    }
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Files.write(directory.resolve(file.getKey()), file.getValue());
    }
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 20);
  }

  /** Has the files of format version 2 in {@code legacy}, and all others in {@code runs}. */
  private record SplitRunDirectory(RunDirectory runs, RunDirectory legacy) implements RunDirectory {
    @Override
    public OpenFile createFile(String name) throws IOException {
      return runs.createFile(name);
    }

    @Override
    public OpenFile openFile(String name) throws IOException {
      return runs.openFile(name);
    }

    @Override
    public OpenFile openFileForWriting(String name) throws IOException {
      return runs.openFileForWriting(name);
    }

    @Override
    public List<String> listFiles() throws IOException {
      return Stream.concat(runs.listFiles().stream(), legacy.listFiles().stream()).toList();
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
      runs.renameFile(sourceName, targetName);
    }

    @Override
    public void deleteFile(String name) throws IOException {
      (LegacyStore.isLegacyFile(name) ? legacy : runs).deleteFile(name);
    }

    @Override
    public void sync() throws IOException {
      runs.sync();
    }

    @Override
    public long getUsableBytes() {
      return runs.getUsableBytes();
    }

    @Override
    public void close() throws IOException {
      legacy.close();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void transientReadErrorRepeatsTheCopyAndDamagesNothing() throws IOException {
    var disk = new MemoryRunDirectory();
    var failedFileCount = new AtomicInteger();
    disk.setWriteListener(() -> {
      disk.setWriteListener(() -> {});
      failedFileCount.set(ReadErrors.failReadsOfOpenFiles(directory, ".sst"));
    });

    verifyMigratedStore(path -> new SplitRunDirectory(disk, new LocalRunDirectory(path)));

    assertThat(failedFileCount.get()).isPositive();
  }

  @Test
  void windowsExpireAsBefore() throws IOException {
    try (var driver = new StoreDriver(directory, SETTINGS)) {
      driver
          .getStore()
          .setRetention(
              0,
              TABLE_ID,
              new Retention(
                  TestRows.createRule(Duration.ofSeconds(1), null), WINDOW_END_MICROS, 0));
      driver.runUntil(
          () -> driver.readPage(0, TestRows.createLookup(2, 100, false)).rows().rowCount() == 0);
      verifyKeyspace(driver, 1);
    }
  }

  @ParameterizedTest(name = "share={0}")
  @ValueSource(doubles = {0, 0.5, 0.95})
  void damagedBlockCostsOnlyItsRowsAndStaysAGap(double share) throws IOException {
    Path table = listLegacyTables().getFirst().toPath();
    byte[] contents = Files.readAllBytes(table);
    contents[(int) (share * contents.length)] ^= 1;
    Files.write(table, contents);
    new StoreDriver(directory, SETTINGS).close();

    try (var driver = new StoreDriver(directory, SETTINGS)) {
      assertThat(driver.getStore().isDamaged(0)).isTrue();
      verifyKeyspace(driver, 1);
      List<String> rows = new ArrayList<>();
      int gapCount = 0;
      for (byte[] key = new byte[Long.BYTES]; key != null; ) {
        var query = new SalvageQuery(TABLE_ID, key, null, Retention.NONE);
        SalvagePage page =
            driver.awaitResult(callback -> driver.getStore().salvagePage(0, query, callback));
        rows.addAll(RowModel.formatRows(page.rows()));
        gapCount += page.gapKey() == null ? 0 : 1;
        key = page.nextKey();
      }
      List<String> expected =
          models.getFirst().selectRows(new RowQuery(TABLE_ID, RowRange.ALL, 1, true));
      assertThat(gapCount).isOne();
      assertThat(rows)
          .isSubsetOf(expected)
          .hasSizeBetween(expected.size() - 40, expected.size() - 1);
    }
  }

  @Test
  void missingFileDamagesOnlyItsKeyspace() throws IOException {
    Files.delete(listLegacyTables().getFirst().toPath());
    try (var driver = new StoreDriver(directory, SETTINGS)) {
      assertThat(driver.findPage(0, SCAN)).isEmpty();
      verifyKeyspace(driver, 1);
    }
  }

  @Test
  void markerOfAFailedRemovalStillPreventsASalvage() throws IOException {
    Files.writeString(
        directory.resolve("damaged-segment-" + LegacyStoreWriter.getSegmentId(0)),
        "failed removal: checksum");
    try (var driver = new StoreDriver(directory, SETTINGS)) {
      var query = new SalvageQuery(TABLE_ID, new byte[Long.BYTES], null, Retention.NONE);
      SalvagePage page =
          driver.awaitResult(callback -> driver.getStore().salvagePage(0, query, callback));
      assertThat(page.rows().rowCount()).isZero();
      assertThat(page.gapKey()).isNotNull();
    }
  }

  /** A failed sync of RocksDB's MANIFEST leaves the file's record, and only its staging link. */
  @ParameterizedTest(name = "tableIndex={0}")
  @ValueSource(ints = {0, 3, 16})
  void fileThatAFailedIngestionHasDeletedIsRestored(int tableIndex) throws IOException {
    Path stagingFile =
        Files.move(listLegacyTables().get(tableIndex).toPath(), directory.resolve("flush-5.tmp"));
    Files.write(directory.resolve("flush-4.tmp"), new byte[(int) Files.size(stagingFile)]);
    verifyMigratedStore();
  }

  @ParameterizedTest(name = "completedOperationCount={0}")
  @ValueSource(ints = {0, 20})
  void lossOfTheOldMetadataIsCorruptionUntilTheMigrationHasEnded(int operationCount)
      throws IOException {
    assertThat(tryOpen(operationCount)).isFalse();
    Files.delete(directory.resolve(LegacyStore.CURRENT_FILE));
    assertThatThrownBy(() -> new StoreDriver(directory, SETTINGS))
        .isInstanceOf(CorruptRowStoreException.class)
        .hasMessageContaining("CURRENT");
  }

  @Test
  void unknownColumnFamilyIsRefusedAndKept() throws IOException, RocksDBException {
    try (var writer = new LegacyStoreWriter(directory)) {
      writer.writeRows("other", 0, TestRows.createRows(1, 0, 1, 1).getFirst());
    }
    List<File> tables = listLegacyTables();
    assertThatThrownBy(() -> new StoreDriver(directory, SETTINGS))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("name=other");
    assertThat(tables).allMatch(File::exists);
  }
}
