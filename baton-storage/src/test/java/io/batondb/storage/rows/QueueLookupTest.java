package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Look-ups of a partition key whose rows lie behind long runs of tombstones or expired rows. */
final class QueueLookupTest {
  /** More than one page may skip, so a page that passes them has not read them. */
  private static final int RUN_LENGTH = 3 * Limits.MAX_PAGE_ROWS;

  @TempDir Path directory;
  private final RowModel model = new RowModel();
  private StoreDriver driver;
  private long version;

  @BeforeEach
  void openStore() throws IOException {
    driver = new StoreDriver(directory, 16 << 20);
  }

  @AfterEach
  void closeStore() {
    driver.close();
  }

  private void writeRows(int firstSortKey, int rowCount, boolean delete) {
    RowBlock rows =
        TestRows.createRows(1, firstSortKey, rowCount, delete ? -1 : 4).getFirst().rows();
    var batch = new RowBatch(TABLE_ID, 0, ++version, rows);
    model.writeBatch(batch);
    driver.getStore().write(0, List.of(batch));
  }

  private List<String> readFirstPage(RowQuery query) {
    return RowModel.formatRows(driver.readPage(0, query).rows());
  }

  private List<String> selectFirstPage(RowQuery query) {
    return model.selectRows(query).stream().limit(query.limit()).toList();
  }

  private void pollUntilFirstPageIsFull(RowQuery query) {
    driver.runUntil(() -> readFirstPage(query).size() == query.limit());
    assertThat(readFirstPage(query)).isEqualTo(selectFirstPage(query));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedPollPassesTombstonesInOnePageAndSeesAPutAmongThem(boolean reverse) {
    writeRows(0, RUN_LENGTH + 12, false);
    RowQuery query = TestRows.createLookup(1, 10, reverse);
    RowStore.Snapshot snapshot = driver.getStore().openSnapshot(0);
    List<String> snapshotRows = selectFirstPage(query);
    writeRows(6, RUN_LENGTH, true);
    pollUntilFirstPageIsFull(query);

    driver.checkpointStates(Map.of());
    writeRows(RUN_LENGTH / 2, 1, false);
    assertThat(readFirstPage(query)).isEqualTo(selectFirstPage(query));
    RowPage snapshotPage =
        driver.awaitResult(onRead -> snapshot.read(query, onRead, StoreDriver::failOnDamage));
    assertThat(RowModel.formatRows(snapshotPage.rows())).isEqualTo(snapshotRows);
  }

  @Test
  void readThatSeesALaterPutAlsoSeesTheEarlierOneInASkippedRange() {
    writeRows(0, RUN_LENGTH, true);
    writeRows(RUN_LENGTH, 10, false);
    RowQuery query = TestRows.createLookup(1, 10, false);
    pollUntilFirstPageIsFull(query);

    // The read is planned before the puts, and runs after them.
    RowPage page =
        driver.awaitResult(onRead -> {
          driver.getStore().read(0, query, onRead, StoreDriver::failOnDamage);
          writeRows(5, 1, false);
          writeRows(RUN_LENGTH, 1, false);
        });
    assertThat(RowModel.formatRows(page.rows())).isEqualTo(selectFirstPage(query));
  }

  @Test
  void lookupAndItsSearchOutliveTheDropOfTheirTable() {
    writeRows(0, RUN_LENGTH, true);
    RowPage page =
        driver.readPageDuring(
            0,
            TestRows.createLookup(1, 10, false),
            () -> {
              driver.getStore().dropTable(0, TABLE_ID);
              driver.checkpointStates(Map.of());
            });
    assertThat(page.rows().rowCount()).isZero();
    driver.runUntil(() -> TestRows.sumTableFileBytes(directory) < RUN_LENGTH);
  }

  @Test
  void rowsOnBothSidesOfASkippedRangeAreFromOneMoment() {
    writeRows(1, RUN_LENGTH, true);
    writeRows(RUN_LENGTH + 1, 1, false);
    writeRows(0, 1, false);
    RowQuery query = TestRows.createLookup(1, 2, false);
    pollUntilFirstPageIsFull(query);
    for (int attempt = 0; attempt < 50; attempt++) {
      var page = new CompletableFuture<RowPage>();
      driver.getStore().read(0, query, page::complete, StoreDriver::failOnDamage);
      for (int count = 0; count < 2000 && !page.isDone(); count++) {
        // The first row gets each version before the last row does.
        writeRows(0, 1, false);
        version--;
        writeRows(RUN_LENGTH + 1, 1, false);
        driver.runQueuedTasks();
      }
      driver.runUntil(page::isDone);
      List<Long> versions = new ArrayList<>();
      for (RowBlock.Reader row = page.join().rows().createReader(); row.advance(); ) {
        versions.addFirst(row.getVersion(RowBlock.NO_VERSION));
      }
      assertThat(versions).hasSize(2).isSorted();
    }
  }

  @Test
  void repeatedLookupHidesARowWhoseTombstoneWasReclaimedMeanwhile() {
    ExpiryRule rule = TestRows.createRule(Duration.ofSeconds(1), null);
    version = 10_000_000;
    writeRows(0, RUN_LENGTH, true);
    driver.getStore().setRetention(0, TABLE_ID, new Retention(rule, 0, 0));
    driver.checkpointStates(Map.of());
    version = 20_000_000;
    writeRows(RUN_LENGTH, 10, false);
    RowQuery query =
        TestRows.createLookup(1, 10, false).withRetention(new Retention(rule, 10_500_000, 0));
    pollUntilFirstPageIsFull(query);

    RowPage page =
        driver.readPageDuring(
            0,
            query,
            () -> {
              // This put loses against its tombstone, and is flushed to a later window.
              version = 9_900_000;
              writeRows(5, 1, false);
              driver.checkpointStates(Map.of());
              driver.getStore().setRetention(0, TABLE_ID, new Retention(rule, 15_000_000, 0));
              var storedRows = new RowQuery(TABLE_ID, RowRange.ALL, 100, true);
              driver.runUntil(() -> readFirstPage(storedRows).size() < storedRows.limit());
            });
    assertThat(RowModel.formatRows(page.rows())).isEqualTo(selectFirstPage(query));
  }

  @Test
  void expiredRowsReturnWhenTimeIsRepaired() {
    ExpiryRule rule = TestRows.createRule(Duration.ofSeconds(1), null);
    writeRows(0, RUN_LENGTH, false);
    writeRows(RUN_LENGTH, 10, false);
    RowQuery query = TestRows.createLookup(1, 10, false);
    pollUntilFirstPageIsFull(query.withRetention(new Retention(rule, 1_000_001, 0)));

    RowQuery repaired = query.withRetention(new Retention(rule, 1_000_000, 0));
    assertThat(readFirstPage(repaired)).isEqualTo(selectFirstPage(repaired));
  }

  @Test
  void lookupsSeeAPutAmongTombstonesThatHaveBeenCollected() {
    int deleteCount = 8192;
    writeRows(0, deleteCount, true);
    writeRows(deleteCount, 10, false);
    driver.checkpointStates(Map.of());
    driver.getStore().openSnapshot(0);
    driver.getStore().setRetention(0, TABLE_ID, new Retention(null, 0, version));
    RowQuery query = TestRows.createLookup(1, 10, false);
    var withTombstones = new RowQuery(TABLE_ID, query.range(), 10, true);
    driver.runUntil(() -> {
      driver.checkpointStates(Map.of());
      return readFirstPage(withTombstones).equals(selectFirstPage(query));
    });

    assertThat(
            readFirstPage(
                new RowQuery(TABLE_ID, RowRange.forKey(StoreDriver.createKey(1, 1)), 1, false)))
        .isEmpty();
    assertThat(readFirstPage(query)).isEqualTo(selectFirstPage(query));
    writeRows(1, 1, false);
    assertThat(readFirstPage(query)).isEqualTo(selectFirstPage(query));
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Integer.getInteger("baton.rows.seedCount", 3));
  }

  /** The searches for the ends of runs continue during the writes. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void skippingNeverChangesAnAnswer(long seed) {
    var random = new SplittableRandom(seed);
    int keyCount = 16 * PageReader.LONG_RUN_ROWS;
    writeRows(0, keyCount, true);
    for (int step = 0; step < 1000; step++) {
      for (int count = random.nextInt(3); count > 0; count--) {
        boolean delete = random.nextBoolean();
        writeRows(
            random.nextInt(keyCount),
            delete ? random.nextInt(1, keyCount / 4) : random.nextInt(1, 3),
            delete);
      }
      if (random.nextInt(50) == 0) {
        driver.checkpointStates(Map.of());
      }
      var range =
          new RowRange(
              StoreDriver.createPrefix(1),
              random.nextBoolean() ? null : StoreDriver.createKey(1, random.nextInt(keyCount)),
              random.nextBoolean() ? null : StoreDriver.createKey(1, random.nextInt(keyCount)),
              random.nextBoolean());
      checkRange(range, Retention.NONE, random);
    }
  }

  private void checkRange(RowRange wholeRange, Retention retention, SplittableRandom random) {
    List<String> actual = new ArrayList<>();
    for (RowRange range = wholeRange; range != null; ) {
      RowPage page =
          driver.readPage(
              0, new RowQuery(TABLE_ID, range, random.nextInt(1, 20), false, retention));
      actual.addAll(RowModel.formatRows(page.rows()));
      range = page.lastKey() == null ? null : range.resumeAfter(page.lastKey());
    }
    assertThat(actual)
        .isEqualTo(model.selectRows(new RowQuery(TABLE_ID, wholeRange, 1, false, retention)));
  }

  /** Versions arrive in any order, as from loads and links. Each change overlaps a look-up. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void skippingSurvivesRemovalsDropsSnapshotsAndTimeRepairs(long seed) {
    var random = new SplittableRandom(seed);
    int keyCount = 8 * PageReader.LONG_RUN_ROWS;
    ExpiryRule rule = TestRows.createRule(Duration.ofSeconds(1), null);
    long timeMicros = 100_000_000;
    for (int step = 0; step < 300; step++) {
      timeMicros += random.nextInt(20) == 0 ? -500_000 : 50_000;
      version = timeMicros - random.nextInt(1000) * 1000L + step;
      RowQuery query =
          TestRows.createLookup(1, keyCount, random.nextBoolean())
              .withRetention(new Retention(rule, timeMicros, 0));
      RowStore.Snapshot snapshot = step % 10 == 0 ? driver.getStore().openSnapshot(0) : null;
      List<String> earlierRows = selectFirstPage(query);
      RowPage page = driver.readPageDuring(0, query, () -> applyRandomChange(random, keyCount));
      if (page.lastKey() == null) {
        assertThat(RowModel.formatRows(page.rows()))
            .isIn(List.of(earlierRows, selectFirstPage(query)));
      }
      checkRange(query.range(), query.retention(), random);
      if (snapshot != null) {
        RowPage snapshotPage =
            driver.awaitResult(onRead -> snapshot.read(query, onRead, StoreDriver::failOnDamage));
        assertThat(RowModel.formatRows(snapshotPage.rows())).isEqualTo(earlierRows);
        snapshot.release();
      }
    }
    assertThat(driver.getStore().getMetrics().trackedKeyCount()).isPositive();
  }

  private void applyRandomChange(SplittableRandom random, int keyCount) {
    int firstSortKey = random.nextInt(keyCount);
    int rowCount = random.nextBoolean() ? 1 : random.nextInt(1, keyCount / 2);
    int choice = random.nextInt(50);
    if (choice == 0) {
      model.dropTable(TABLE_ID);
      driver.getStore().dropTable(0, TABLE_ID);
    } else if (choice < 10) {
      RowBlock keys = TestRows.createRows(1, firstSortKey, rowCount, -1).getFirst().rows();
      model.removeKeys(TABLE_ID, keys);
      driver.getStore().removeKeys(0, TABLE_ID, keys);
    }
    if (random.nextInt(5) > 0) {
      writeRows(firstSortKey, rowCount, random.nextInt(3) > 0);
    }
    if (random.nextInt(choice == 0 ? 2 : 20) == 0) {
      driver.checkpointStates(Map.of());
    }
  }

  /** With more ranges than the cache holds, so that it also discards some. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void putInsideASkippedRangeInvalidatesTheVersion(long seed) {
    var random = new SplittableRandom(seed);
    var ranges = new EmptyRanges();
    for (int step = 0; step < 2000; step++) {
      EmptyRanges.Version skipped = ranges.getVersion();
      ranges.startSearch();
      ranges.addRange(createInterval(random.nextInt(100), random.nextInt(1, 4)));
      KeyInterval put = createInterval(random.nextInt(100), 1);
      ranges.recordPut(put);
      assertThat(ranges.getVersion().intervals()).noneMatch(put::overlaps);
      if (ranges.isValid(skipped)) {
        assertThat(skipped.intervals()).as("step=%d", step).noneMatch(put::overlaps);
      }
    }
  }

  private static KeyInterval createInterval(int firstSortKey, int keyCount) {
    return KeyInterval.from(
        new RowRange(
            StoreDriver.createPrefix(1),
            StoreDriver.createKey(1, firstSortKey),
            StoreDriver.createKey(1, firstSortKey + keyCount),
            false));
  }
}
