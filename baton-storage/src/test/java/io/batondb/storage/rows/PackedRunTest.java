package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RowStoreMetrics;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When small tables share runs, and when those are unpacked. */
final class PackedRunTest {
  private static final RowStoreSettings SETTINGS = new RowStoreSettings(4 << 20, 1 << 20, 2, 2);
  private static final long RESERVE_BYTES = 1 << 20;
  private static final int TABLE_COUNT = 20;
  private static final int ROWS_PER_FLUSH = 10;
  private static final int VALUE_BYTES = 100;
  private static final int UNPACKING_FLUSH_COUNT = 48;
  private static final long TTL_MICROS = 80_000_000;

  @TempDir Path markerDirectory;
  private final MemoryRunDirectory disk = new MemoryRunDirectory();
  private final RowModel model = new RowModel();
  private final SplittableRandom random = new SplittableRandom(1);
  private StoreDriver driver;
  private long nextPosition = 1;

  @BeforeEach
  void openStore() throws IOException {
    driver = new StoreDriver(markerDirectory, SETTINGS, _ -> disk);
  }

  @AfterEach
  void closeStore() {
    driver.close();
  }

  private void restartStore(RowStoreSettings settings) throws IOException {
    driver.close();
    driver = new StoreDriver(markerDirectory, settings, _ -> disk);
  }

  private void writeRows(int tableId, RowBlock rows) {
    var batch = new RowBatch(tableId, nextPosition, nextPosition, rows);
    nextPosition += rows.rowCount();
    model.writeBatch(batch);
    driver.getStore().write(0, List.of(batch));
  }

  /** All tables get the same keys, with different values. */
  private void flushTables(int tableCount, int firstPartitionKey) {
    for (int tableId = 0; tableId < tableCount; tableId++) {
      var rows = new RowBlock.Builder();
      for (int index = 0; index < ROWS_PER_FLUSH; index++) {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        rows.add(
            StoreDriver.createKey(firstPartitionKey + index / 2, index),
            value,
            RowBlock.NO_VERSION);
      }
      writeRows(tableId, rows.build());
    }
    driver.checkpointStates(Map.of());
  }

  private void flushNewKeys(int flushCount) {
    for (int count = 0; count < flushCount; count++) {
      flushTables(TABLE_COUNT, (int) nextPosition);
    }
  }

  private RowStoreMetrics.Disk getMetrics() {
    return driver.getStore().getMetrics().disk();
  }

  private void waitForRunCount(int expectedCount) {
    driver.runUntil(() -> getMetrics().runCount() == expectedCount);
  }

  private void checkTables(int keyspace, RowModel expected) {
    for (int tableId = 0; tableId < TABLE_COUNT; tableId++) {
      for (RowRange range :
          List.of(RowRange.ALL, new RowRange(StoreDriver.createPrefix(1), null, null, true))) {
        expected.checkPages(
            driver,
            (query, onRead) ->
                driver.getStore().read(keyspace, query, onRead, StoreDriver::failOnDamage),
            new RowQuery(tableId, range, 200, true));
      }
    }
  }

  @Test
  void flushWritesOneRunForAllSmallTablesUntilTheyAreUnpacked() throws IOException {
    flushNewKeys(UNPACKING_FLUSH_COUNT - 1);
    restartStore(SETTINGS);
    waitForRunCount(UNPACKING_FLUSH_COUNT - 1);
    checkTables(0, model);

    flushNewKeys(1);

    driver.runUntil(() -> getMetrics().maxWindowRunCount() == 1);
    waitForRunCount(TABLE_COUNT);
    driver.runUntil(() -> disk.getUsedBytes() < nextPosition * 3 * VALUE_BYTES / 2);
    checkTables(0, model);
  }

  @Test
  void fewTablesAndLargeTablesAreNotPacked() {
    flushTables(RunFlush.MIN_PACKED_TABLE_COUNT - 1, 0);
    waitForRunCount(RunFlush.MIN_PACKED_TABLE_COUNT - 1);

    writeRows(0, TestRows.createRows(100, 0, 200, VALUE_BYTES).getFirst().rows());
    flushNewKeys(1);

    waitForRunCount(RunFlush.MIN_PACKED_TABLE_COUNT + 1);
    checkTables(0, model);
  }

  @Test
  void rarelyWrittenTableDoesNotKeepThePackedRunsOfTheOthers() {
    flushNewKeys(1);
    for (int count = 1; count < UNPACKING_FLUSH_COUNT; count++) {
      flushTables(TABLE_COUNT - 1, (int) nextPosition);
    }

    driver.runUntil(() -> getMetrics().maxWindowRunCount() == 1);
    waitForRunCount(TABLE_COUNT);
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void droppedTableLeavesTheFilesAndDoesNotReturnWithItsId(boolean restarts) throws IOException {
    byte[] secret = new byte[16];
    random.nextBytes(secret);
    writeRows(3, RowBlock.forMutation(StoreDriver.createKey(1, 99), secret));
    flushNewKeys(2);
    RowStore.Snapshot snapshot = driver.getStore().openSnapshot(0);
    driver.getStore().dropTable(0, 3);
    model.dropTable(3);
    flushNewKeys(1);
    checkTables(0, model);
    assertThat(disk.containsBytes(secret)).isTrue();

    if (restarts) {
      restartStore(SETTINGS);
    } else {
      snapshot.release();
    }

    driver.runUntil(() -> !disk.containsBytes(secret));
    checkTables(0, model);
  }

  @Test
  void deletedValueLeavesTheFilesWithinTheErasureDelay() throws IOException {
    byte[] secret = new byte[16];
    random.nextBytes(secret);
    byte[] key = StoreDriver.createKey(1, 99);
    writeRows(3, RowBlock.forMutation(key, secret));
    flushNewKeys(1);
    writeRows(3, RowBlock.forMutation(key, null));
    flushNewKeys(1);
    assertThat(disk.containsBytes(secret)).isTrue();

    restartStore(SETTINGS.withErasureDelay(Duration.ofMillis(400)));

    driver.runUntil(() -> !disk.containsBytes(secret));
    checkTables(0, model);
  }

  @Test
  void overwrittenRowsAreFreedBeforeTheUsualUnpacking() {
    for (int count = 0; count < UNPACKING_FLUSH_COUNT / 2; count++) {
      flushTables(TABLE_COUNT, 0);
    }

    driver.runUntil(() -> disk.getUsedBytes() < nextPosition * VALUE_BYTES * 3 / 4);
    checkTables(0, model);
  }

  @Test
  void unpackedRowsExpireWithTheirWindows() {
    ExpiryRule rule = TestRows.createRule(Duration.ofNanos(1000 * TTL_MICROS), null);
    flushNewKeys(1);
    setRetentions(new Retention(rule, 0, 0));
    flushNewKeys(UNPACKING_FLUSH_COUNT - 1);
    // The metrics may still be those of the first flush, which has one packed run.
    driver.runUntil(() -> {
      RowStoreMetrics.Disk metrics = getMetrics();
      return metrics.runCount() >= TABLE_COUNT && metrics.maxWindowRunCount() == 1;
    });
    // No compaction fits, so only a window can be dropped.
    disk.setCapacityBytes(disk.getUsedBytes() + 10_000);

    setRetentions(new Retention(rule, 2 * TTL_MICROS, 0));

    waitForRunCount(0);
  }

  private void setRetentions(Retention retention) {
    IntStream.range(0, TABLE_COUNT)
        .forEach(tableId -> driver.getStore().setRetention(0, tableId, retention));
  }

  @Test
  void copyAndIncrementHaveOneRunPerTable() {
    flushNewKeys(3);
    RowBlock removedKeys = RowBlock.forMutation(StoreDriver.createKey(1, 0), null);
    driver.getStore().removeKeys(0, 2, removedKeys);
    model.removeKeys(2, removedKeys);
    assertThat(copyRuns(0, 1)).hasSize(TABLE_COUNT + 1);
    checkTables(1, model);
    long minPosition = nextPosition;
    flushTables(TABLE_COUNT, 1);

    List<RunInfo> increment = copyRuns(minPosition, 2);
    mergeKeyspace(2, 1);

    assertThat(increment)
        .hasSize(TABLE_COUNT)
        .allMatch(run -> run.sizeBytes() < 2 * ROWS_PER_FLUSH * VALUE_BYTES);
    checkTables(1, model);
  }

  @ParameterizedTest(name = "minPosition={0}")
  @ValueSource(longs = {0, 1})
  void senderWithoutSpaceSendsItsPackedRows(long minPosition) throws IOException {
    flushNewKeys(3);
    restartStore(SETTINGS.withDiskReserve(RESERVE_BYTES));
    disk.setCapacityBytes(disk.getUsedBytes());

    Copy copy = readCopy(minPosition);

    disk.setCapacityBytes(Long.MAX_VALUE);
    importCopy(copy, 1);
    checkTables(1, model);
  }

  @Test
  void incrementLeavesTheReserve() throws IOException {
    flushTables(/* tableCount= */ 1, 1);
    disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES);
    restartStore(SETTINGS.withDiskReserve(RESERVE_BYTES));
    RowStore.Snapshot snapshot = driver.getStore().openSnapshot(0);

    Object result =
        driver.awaitResult(
            callback -> snapshot.listRuns(ROWS_PER_FLUSH / 2, callback::accept, callback::accept));

    assertThat(result).isEqualTo(CopyFailure.NO_SPACE);
  }

  @Test
  void incrementReadsNoPackedRunBelowItsPosition() {
    int oldRunCount = 20;
    flushNewKeys(oldRunCount);
    long minPosition = nextPosition;
    flushNewKeys(1);
    long readCount = disk.getReadCount();

    assertThat(readCopy(minPosition).runs()).hasSize(TABLE_COUNT);

    assertThat(disk.getReadCount() - readCount).isLessThan((long) oldRunCount * TABLE_COUNT);
  }

  private record Copy(List<RunInfo> runs, Map<RunInfo.Slice, byte[]> dataBySlice) {}

  private List<RunInfo> copyRuns(long minPosition, int targetKeyspace) {
    Copy copy = readCopy(minPosition);
    importCopy(copy, targetKeyspace);
    return copy.runs();
  }

  /** Reads the first halves of all runs and then the second ones, so each run is opened twice. */
  private Copy readCopy(long minPosition) {
    RowStore.Snapshot snapshot = driver.getStore().openSnapshot(0);
    List<RunInfo> runs =
        driver.awaitResult(
            callback -> snapshot.listRuns(minPosition, callback, _ -> StoreDriver.failOnDamage()));
    Map<RunInfo.Slice, byte[]> dataBySlice = new HashMap<>();
    for (int half = 0; half < 2; half++) {
      for (RunInfo run : runs) {
        RunInfo.Slice slice = splitRun(run).get(half);
        dataBySlice.put(
            slice,
            driver.awaitResult(callback ->
                snapshot.readRuns(List.of(slice), callback, StoreDriver::failOnDamage)));
      }
    }
    snapshot.release();
    return new Copy(runs, dataBySlice);
  }

  private static List<RunInfo.Slice> splitRun(RunInfo run) {
    int halfBytes = (int) run.sizeBytes() / 2;
    return List.of(
        new RunInfo.Slice(run, 0, halfBytes),
        new RunInfo.Slice(run, halfBytes, (int) run.sizeBytes() - halfBytes));
  }

  private void importCopy(Copy copy, int targetKeyspace) {
    List<RunInfo> runs = copy.runs();
    RunImport target = driver.getStore().openImport(0);
    for (RunInfo run : runs) {
      for (RunInfo.Slice slice : splitRun(run)) {
        target.appendBytes(
            List.of(slice), copy.dataBySlice().get(slice), _ -> {}, StoreDriver::failOnDamage);
      }
    }
    driver.<Boolean>awaitResult(callback ->
        target.syncRuns(
            runs,
            () -> target.addRuns(targetKeyspace, () -> callback.accept(true)),
            _ -> StoreDriver.failOnDamage()));
  }

  private void mergeKeyspace(int sourceKeyspace, int targetKeyspace) {
    driver.<Boolean>awaitResult(callback ->
        driver
            .getStore()
            .mergeKeyspace(sourceKeyspace, targetKeyspace, () -> callback.accept(true)));
  }

  @Test
  void mergedKeyspaceKeepsThePackedRowsOfItsDroppedSource() throws IOException {
    flushNewKeys(3);
    mergeKeyspace(0, 1);
    driver.getStore().dropKeyspace(0);
    checkTables(1, model);
    driver.checkpointStates(Map.of());

    restartStore(SETTINGS);

    checkTables(1, model);
  }

  @Test
  void scrubberReportsDamageToAPackedRunThatNobodyReads() throws IOException {
    flushNewKeys(1);
    driver.close();
    disk.flipBit(
        disk.listFiles().stream().filter(RunFiles::isRunFile).findFirst().orElseThrow(), 10_000);

    restartStore(
        new RowStoreSettings(4 << 20, 1 << 20, 2, 2, 0, Duration.ZERO, Duration.ofDays(1)));

    driver.runUntil(() ->
        markerDirectory.toFile().list((_, name) -> name.startsWith("damaged-segment-")).length
            == TABLE_COUNT);
  }
}
