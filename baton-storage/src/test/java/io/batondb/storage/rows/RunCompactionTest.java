package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** When the store rewrites runs, and when it must not. */
final class RunCompactionTest {
  private static final long RESERVE_BYTES = 64 << 10;
  private static final RowStoreSettings SETTINGS =
      new RowStoreSettings(4 << 20, 1 << 20, 2, 2).withDiskReserve(RESERVE_BYTES);
  private static final long TTL_MICROS = 80_000_000;
  private static final ExpiryRule RULE =
      TestRows.createRule(Duration.ofNanos(1000 * TTL_MICROS), null);

  @TempDir Path markerDirectory;
  private final MemoryRunDirectory disk = new MemoryRunDirectory();
  private StoreDriver driver;

  enum Erasure {
    DELETE,
    DELETE_AND_PUT,
    REMOVAL,
    DROP,
    EXPIRY
  }

  private LocalRowStore openStore(RowStoreSettings settings) throws IOException {
    driver = new StoreDriver(markerDirectory, settings, _ -> disk);
    return driver.getStore();
  }

  @AfterEach
  void closeStore() {
    driver.close();
  }

  private void writeRows(int keyspace, long version, RowBlock rows) {
    driver.getStore().write(keyspace, List.of(new RowBatch(TABLE_ID, version, version, rows)));
  }

  private static RowBlock createRows(int partitionKey, int rowCount, int valueBytes) {
    return TestRows.createRows(partitionKey, 0, rowCount, valueBytes).getFirst().rows();
  }

  private void waitForRunCount(int expectedCount) {
    driver.runUntil(() -> driver.getStore().getMetrics().disk().runCount() == expectedCount);
  }

  @Test
  void snapshotKeepsItsWindowsAndMergesTheRunsOfEach() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    for (int page = 0; page < 30; page++) {
      for (int window = 0; window < WindowWriter.WINDOWS_PER_TTL; window++) {
        writeRows(
            0,
            TTL_MICROS + 1 + window * TTL_MICROS / WindowWriter.WINDOWS_PER_TTL,
            createRows(8 * page + window, 20, 100));
      }
      store.setRetention(0, TABLE_ID, new Retention(RULE, 0, 0));
      driver.checkpointStates(Map.of());
    }

    store.setRetention(0, TABLE_ID, new Retention(RULE, 2 * TTL_MICROS, 0));
    driver.runUntil(() ->
        store.getMetrics().disk().maxWindowRunCount() <= 2
            && store.getMetrics().disk().runCount() >= 8);
    assertThat(driver.readPage(0, TestRows.SCAN).rows().rowCount()).isEqualTo(30 * 8 * 20);

    store.setRetention(0, TABLE_ID, new Retention(RULE, 5 * TTL_MICROS / 2, 0));
    driver.runUntil(() -> driver.readPage(0, TestRows.SCAN).rows().rowCount() == 30 * 4 * 20);
  }

  /** Such rows may be in no synced log. The compaction's manifest must not list them either. */
  @Test
  void flushWithoutACheckpointDoesNotSurviveACrash() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, TTL_MICROS, createRows(1, 10, 10));
    store.setRetention(0, TABLE_ID, new Retention(RULE, 0, 0));
    writeRows(1, 1, createRows(1, 10, 10));
    driver.checkpointStates(Map.of());
    writeRows(1, 2, createRows(2, 6, 1 << 20));
    driver.runUntil(() -> store.getMetrics().bufferedBytes() == 0);
    store.setRetention(0, TABLE_ID, new Retention(RULE, 3 * TTL_MICROS, 0));
    driver.runUntil(() -> driver.readPage(0, TestRows.SCAN).rows().rowCount() == 0);
    assertThat(driver.readPage(1, TestRows.createLookup(2, 1, false)).rows().rowCount()).isOne();
    driver.close();

    openStore(SETTINGS);

    assertThat(driver.readPage(1, TestRows.createLookup(2, 1, false)).rows().rowCount()).isZero();
    assertThat(driver.readPage(1, TestRows.SCAN).rows().rowCount()).isEqualTo(10);
  }

  @Test
  void idleTableDoesNotKeepTheFileOfItsFlush() throws IOException {
    openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 1, 10));
    writeRows(1, 1, createRows(1, 500, 1000));
    driver.checkpointStates(Map.of());
    writeRows(1, 2, createRows(1, 500, 10));
    driver.checkpointStates(Map.of());

    driver.runUntil(() -> disk.getUsedBytes() < 30_000);

    assertThat(driver.readPage(0, TestRows.SCAN).rows().rowCount()).isOne();
  }

  @Test
  void fewDeletesOfLargeRowsAmongManySmallOnesAreFound() throws IOException {
    openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 20_000, 10));
    writeRows(0, 1, createRows(2, 8, 500_000));
    driver.checkpointStates(Map.of());
    writeRows(0, 2, createRows(2, 8, -1));
    driver.checkpointStates(Map.of());

    driver.runUntil(() -> disk.getUsedBytes() < 1_000_000);
  }

  /** The cache for index pages has 1 MiB. */
  @ParameterizedTest(name = "rowCount={0}")
  @CsvSource({"200, false", "2000, true"})
  void onlyTheCompactionsOfALargeStoreBypassThePageCache(int rowCount, boolean expectedUncached)
      throws IOException {
    openStore(SETTINGS);
    for (int version = 1; version <= 2; version++) {
      writeRows(0, version, createRows(1, rowCount, 1000));
      driver.checkpointStates(Map.of());
    }

    driver.runUntil(() -> disk.getUsedBytes() < 1200L * rowCount);

    assertThat(disk.getUncachedReadCount() > 0).isEqualTo(expectedUncached);
    assertThat(driver.readPage(0, TestRows.createLookup(1, 5, false)).rows().rowCount())
        .isEqualTo(5);
  }

  @Test
  void removalsAreDroppedOnceAllRunsHaveAppliedThem() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 100, 100));
    driver.checkpointStates(Map.of());
    store.removeKeys(0, TABLE_ID, createRows(1, 50, 0));
    driver.checkpointStates(Map.of());

    driver.runUntil(() -> disk.getUsedBytes() < 8000);
    waitForRunCount(1);

    assertThat(driver.readPage(0, TestRows.SCAN).rows().rowCount()).isEqualTo(50);
  }

  @Test
  void compactionStartsOnlyIfItsOutputFits() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 1000, 1000));
    driver.checkpointStates(Map.of());
    disk.setCapacityBytes(disk.getUsedBytes() + 1_500_000);
    writeRows(0, 2, createRows(1, 1000, 1000));
    driver.checkpointStates(Map.of());
    driver.runUntil(() -> store.getMetrics().disk().garbageBytes() > 900_000);
    driver.checkpointStates(Map.of());
    assertThat(store.getMetrics().disk().runCount()).isEqualTo(2);

    // Less than the input suffices, because half of it is garbage.
    disk.setCapacityBytes(disk.getUsedBytes() + 1_300_000);

    waitForRunCount(1);
  }

  @Test
  void runningCompactionIsAbortedWhenOtherWritersTakeItsSpaceAndRepeatedLater() throws IOException {
    long reserveBytes = 1 << 20;
    LocalRowStore store = openStore(SETTINGS.withDiskReserve(reserveBytes));
    var abortedBytes = new AtomicLong();
    disk.setWriteListener(() -> {
      if (Thread.currentThread().getName().startsWith("rows-compact")
          && abortedBytes.compareAndSet(0, disk.getUsedBytes())) {
        // The rest of the output would fit, but only within the reserve.
        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes);
        while (store.getFreeDiskBytes() > reserveBytes) {
          LockSupport.parkNanos(1_000_000);
        }
      }
    });
    for (int version = 1; version <= 2; version++) {
      writeRows(0, version, createRows(1, 600, 1000));
      driver.checkpointStates(Map.of());
    }

    driver.runUntil(() -> disk.getUsedBytes() < abortedBytes.get());
    assertThat(disk.getUsedBytes())
        .as("both inputs, and no output")
        .isBetween(1_200_000L, 1_300_000L);

    disk.setCapacityBytes(Long.MAX_VALUE);
    driver.runUntil(() -> disk.getUsedBytes() < 700_000);
  }

  @Test
  void smallRunsAreMergedBesideACompactionThatDoesNotFit() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 1000, 1000));
    driver.checkpointStates(Map.of());
    disk.setCapacityBytes(disk.getUsedBytes() + 1_500_000);
    writeRows(0, 2, createRows(1, 1000, 1000));
    for (int flush = 0; flush < 40; flush++) {
      writeRows(0, 2, createRows(2 + flush, 1, 10));
      driver.checkpointStates(Map.of());
    }

    driver.runUntil(
        () -> store.getMetrics().disk().runCount() <= 12 && disk.listFiles().size() <= 13);

    assertThat(disk.getUsedBytes()).isGreaterThan(2_000_000);
  }

  /** Both segments are small enough to be sampled whole, the larger one first. */
  @Test
  void estimateCountsOverwrittenRowsAndNoAppendedOnes() throws IOException {
    LocalRowStore store = openStore(SETTINGS.withDiskReserve(Long.MAX_VALUE));
    disk.setCapacityBytes(1 << 30);
    writeRows(0, 1, createRows(1, 30, 1000));
    writeRows(1, 1, createRows(1, 30, 1000));
    driver.checkpointStates(Map.of());
    writeRows(0, 2, createRows(2, 30, 1000));
    writeRows(1, 2, createRows(1, 10, 1000));
    driver.checkpointStates(Map.of());

    driver.runUntil(() -> store.getMetrics().disk().garbageBytes() > 0);

    assertThat(store.getMetrics().disk().garbageBytes()).isBetween(9500L, 11_000L);
  }

  @Test
  void discardedSnapshotBesideLiveRowsIsFreedAtTheReserve() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 1000, 1000));
    driver.checkpointStates(Map.of());
    for (int flush = 0; flush < 4; flush++) {
      writeRows(0, 1, createRows(2 + flush, 1, 10));
      writeRows(1, 1, createRows(flush, 250, 1000));
      driver.checkpointStates(Map.of());
    }
    disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES);

    store.dropKeyspace(1);
    driver.checkpointStates(Map.of());

    driver.runUntil(() -> disk.getUsedBytes() < 1_100_000);
  }

  /** An open bug: see journal/dropped-table-frees-no-full-disk.md. */
  @Test
  @Tag("expected-failure")
  void deletedHalfOfARunIsFreedAtTheReserve() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, 1, createRows(1, 2000, 1000));
    driver.checkpointStates(Map.of());
    disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES);
    writeRows(0, 2, createRows(1, 1000, -1));
    driver.checkpointStates(Map.of());
    driver.runUntil(
        () -> store.getMetrics().disk().garbageBytes() > 0 || disk.getUsedBytes() < 1_100_000);
    driver.checkpointStates(Map.of());

    assertThatThrownBy(() -> assertThat(disk.getUsedBytes()).as("usedBytes").isLessThan(1_100_000))
        .as("an expected failure; remove the mark if the bug is fixed")
        .hasMessageContaining("usedBytes");
  }

  @Test
  void flushesSlowDownWhileCompactionIsBehind() throws IOException {
    LocalRowStore store = openStore(SETTINGS.withDiskReserve(Long.MAX_VALUE));
    disk.setCapacityBytes(1 << 30);
    int excessRunCount = 2;
    for (int flush = 0; flush < RunEngine.MAX_UNDELAYED_RUN_COUNT + excessRunCount; flush++) {
      writeRows(0, 1, createRows(flush, 1, 10));
      driver.checkpointStates(Map.of());
    }
    waitForRunCount(RunEngine.MAX_UNDELAYED_RUN_COUNT + excessRunCount);
    long startNanos = System.nanoTime();

    driver.checkpointStates(Map.of());

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(100));
    assertThat(store.getMetrics().disk().compactionBudgetBytes()).isZero();
  }

  /** The value is too small a share of its file and window for any other rule. */
  @ParameterizedTest
  @EnumSource
  void erasedValueLeavesTheFilesAlsoAcrossARestart(Erasure erasure) throws IOException {
    byte[] secret = new byte[16];
    new SplittableRandom(7).nextBytes(secret);
    byte[] key = StoreDriver.createKey(9, 0);
    LocalRowStore store = openStore(SETTINGS);
    writeRows(0, TTL_MICROS, RowBlock.forMutation(key, secret));
    writeRows(erasure == Erasure.DROP ? 1 : 0, TTL_MICROS + 2, createRows(1, 1000, 100));
    store.setRetention(0, TABLE_ID, new Retention(RULE, 0, 0));
    driver.checkpointStates(Map.of());
    switch (erasure) {
      case DELETE, DELETE_AND_PUT ->
          writeRows(0, 3 * TTL_MICROS / 2, RowBlock.forMutation(key, null));
      case REMOVAL -> store.removeKeys(0, TABLE_ID, RowBlock.forMutation(key, null));
      case DROP -> store.dropKeyspace(0);
      case EXPIRY -> {}
    }
    if (erasure == Erasure.DELETE_AND_PUT) {
      writeRows(0, 3 * TTL_MICROS / 2 + 1, RowBlock.forMutation(key, new byte[1]));
    }
    driver.checkpointStates(Map.of());
    driver.close();
    assertThat(disk.containsBytes(secret)).isTrue();

    store = openStore(SETTINGS.withErasureDelay(Duration.ofMillis(400)));
    if (erasure == Erasure.EXPIRY) {
      store.setRetention(0, TABLE_ID, new Retention(RULE, 2 * TTL_MICROS + 1, 0));
    }

    driver.runUntil(() -> !disk.containsBytes(secret));
  }
}
