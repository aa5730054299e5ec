package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.SalvagePage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The costs and the space of range deletes. {@link RetentionModelTest} checks the answers. */
final class RangeDeleteTest {
  private static final RowStoreSettings SETTINGS = new RowStoreSettings(16 << 20, 1 << 20, 2, 2);
  private static final int PARCEL = 1;
  private static final long VERSION = 10;

  @TempDir Path directory;
  private final MemoryRunDirectory disk = new MemoryRunDirectory();
  private StoreDriver driver;

  private LocalRowStore openStore(RowStoreSettings settings) throws IOException {
    driver = new StoreDriver(directory, settings, _ -> disk);
    return driver.getStore();
  }

  @AfterEach
  void closeStore() {
    driver.close();
  }

  private RowBlock deleteRange(byte[] upperKey, long version) {
    var range = new RowRange(StoreDriver.createPrefix(PARCEL), null, upperKey, false);
    RowBlock rows = RowBlock.forMutation(RangeKeys.encodeRange(range), null);
    driver.getStore().write(0, List.of(new RowBatch(TABLE_ID, 1, version, rows)));
    return rows;
  }

  private RowPage readParcel() {
    return driver.readPage(0, TestRows.createLookup(PARCEL, 10, false));
  }

  @Test
  void lookupOfADeletedParcelSkipsItsRuns() throws IOException {
    openStore(SETTINGS).write(0, TestRows.createRows(PARCEL, 0, 50_000, 10));
    driver.checkpointStates(Map.of());

    deleteRange(null, VERSION);

    RowPage page = readParcel();
    assertThat(page.rows().rowCount()).isZero();
    assertThat(page.lastKey()).as("a continuation after skipped rows").isNull();
  }

  @Test
  void removalOfARangeDeleteEndsAKnownEmptyRange() throws IOException {
    LocalRowStore store = openStore(SETTINGS);
    store.write(0, TestRows.createRows(PARCEL, 0, 2000, 10));
    RowBlock rangeDelete = deleteRange(StoreDriver.createKey(PARCEL, 1999), VERSION);
    for (int count = 0; count < 20; count++) {
      readParcel();
    }
    assertThat(store.getMetrics().trackedKeyCount()).isOne();

    store.removeKeys(0, TABLE_ID, rangeDelete);

    RowBlock.Reader row = readParcel().rows().createReader();
    assertThat(row.advance()).isTrue();
    assertThat(row.copyKey()).isEqualTo(StoreDriver.createKey(PARCEL, 0));
  }

  @Test
  void growingRangesOfAQueueLeaveItsTail() throws IOException {
    openStore(SETTINGS).write(0, TestRows.createRows(PARCEL, 0, 20_001, 10));
    for (int index = 1; index <= 20_000; index++) {
      deleteRange(StoreDriver.createKey(PARCEL, index), VERSION + index);
    }
    driver.checkpointStates(Map.of());

    RowPage page = driver.readPage(0, TestRows.createLookup(PARCEL, 1, true));

    assertThat(page.rows().rowCount()).isOne();
    assertThat(
            driver
                .readPage(0, RowQuery.forRangeDeletes(TABLE_ID, RowRange.ALL, 100))
                .rows()
                .rowCount())
        .isEqualTo(100);
  }

  /** The consumer deletes each row after it has read it. The range deletes fill 300 blocks. */
  @ParameterizedTest(name = "{0}")
  @EnumSource
  void readOfAQueueSkipsItsOldRangeDeletes(QueueRead read) throws IOException {
    int deletedCount = 50_000;
    openStore(SETTINGS).write(0, TestRows.createRows(PARCEL, 0, deletedCount + 5, 10));
    for (int index = 1; index <= deletedCount; index++) {
      deleteRange(StoreDriver.createKey(PARCEL, index), VERSION + index);
    }
    driver.checkpointStates(Map.of());
    byte[] headKey = StoreDriver.createKey(PARCEL, deletedCount);
    var range =
        new RowRange(
            StoreDriver.createPrefix(PARCEL),
            read == QueueRead.FROM_CURSOR ? headKey : null,
            null,
            read == QueueRead.NEWEST);
    var query = new RowQuery(TABLE_ID, range, 2, false);
    // A read of the head finds no row until a search has passed the hidden ones.
    driver.runUntil(() -> driver.readPage(0, query).rows().rowCount() == 2);

    // Background work reads too, so the least of several counts is that of the look-up.
    long minReadCount = Long.MAX_VALUE;
    for (int count = 0; count < 20; count++) {
      long previousCount = disk.getReadCount();
      assertThat(driver.readPage(0, query).rows().rowCount()).isEqualTo(2);
      minReadCount = Math.min(minReadCount, disk.getReadCount() - previousCount);
    }

    assertThat(minReadCount).isLessThanOrEqualTo(6);
  }

  enum QueueRead {
    HEAD,
    FROM_CURSOR,
    NEWEST
  }

  /** Enough ranges of one partition key that reads load only some of them at a time. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void partlyLoadedRangeDeletesMatchTheModel(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    var model = new RowModel();
    LocalRowStore store = openStore(SETTINGS);
    for (int step = 1; step <= 600; step++) {
      var rows = new RowBlock.Builder();
      RowRange range = chooseRange(random, 3000, 4, false);
      if (!range.isEmpty()) {
        rows.add(RangeKeys.stampKey(RangeKeys.encodeRange(range), step), null, step);
      }
      for (int count = 0; count < 3; count++) {
        rows.add(chooseKey(random, random.nextInt(1000)), new byte[1], random.nextInt(1, 600));
      }
      var batch = new RowBatch(TABLE_ID, 4L * step, step, rows.build());
      model.writeBatch(batch);
      store.write(0, List.of(batch));
      if (step % 250 == 0) {
        driver.checkpointStates(Map.of());
      }
    }
    for (int count = 0; count < 60; count++) {
      model.checkPages(
          driver,
          (query, onRead) -> store.read(0, query, onRead, StoreDriver::failOnDamage),
          new RowQuery(
              TABLE_ID,
              chooseRange(random, 3, random.nextBoolean() ? 3 : 500, random.nextBoolean()),
              50,
              false));
    }
  }

  /** Some keys are prefixes of others, as the bounds of several columns are. */
  private static byte[] chooseKey(SplittableRandom random, int sortKey) {
    byte[] key = StoreDriver.createKey(PARCEL, sortKey);
    byte[] suffix = new byte[random.nextInt(3)];
    random.nextBytes(suffix);
    return ByteBuffer.allocate(key.length + suffix.length).put(key).put(suffix).array();
  }

  /** Each bound is absent once in {@code unboundedPeriod} times. */
  private static RowRange chooseRange(
      SplittableRandom random, int unboundedPeriod, int maxWidth, boolean reverse) {
    int start = random.nextInt(1000);
    return new RowRange(
        StoreDriver.createPrefix(PARCEL),
        random.nextInt(unboundedPeriod) == 0 ? null : chooseKey(random, start),
        random.nextInt(unboundedPeriod) == 0
            ? null
            : chooseKey(random, start + random.nextInt(maxWidth)),
        reverse);
  }

  /** Their entries need several passes. Each range deletes two rows of three. */
  @ParameterizedTest(name = "reverse={0}")
  @ValueSource(booleans = {false, true})
  void manyDisjointRangesAreAllApplied(boolean reverse) throws IOException {
    int rangeCount = 2 * RangeDeletes.MAX_ENTRY_COUNT;
    LocalRowStore store = openStore(SETTINGS);
    store.write(0, TestRows.createRows(PARCEL, 0, 3 * rangeCount, 0));
    var rangeDeletes = new RowBlock.Builder();
    for (int index = 0; index < rangeCount; index++) {
      var range =
          new RowRange(
              StoreDriver.createPrefix(PARCEL),
              StoreDriver.createKey(PARCEL, 3 * index),
              StoreDriver.createKey(PARCEL, 3 * index + 2),
              false);
      rangeDeletes.add(RangeKeys.encodeRange(range), null, VERSION + index);
    }
    store.write(0, List.of(new RowBatch(TABLE_ID, 1, 0, rangeDeletes.build())));
    driver.checkpointStates(Map.of());

    List<Integer> sortKeys = new ArrayList<>();
    for (RowRange range = TestRows.createLookup(PARCEL, 1, reverse).range(); range != null; ) {
      RowPage page = driver.readPage(0, new RowQuery(TABLE_ID, range, 10_000, false));
      for (RowBlock.Reader row = page.rows().createReader(); row.advance(); ) {
        sortKeys.add(ByteBuffer.wrap(row.copyKey()).getInt(row.getKeyLength() - Integer.BYTES));
      }
      range = page.lastKey() == null ? null : range.resumeAfter(page.lastKey());
    }

    assertThat(reverse ? sortKeys.reversed() : sortKeys)
        .isEqualTo(IntStream.range(0, rangeCount).mapToObj(index -> 3 * index + 2).toList());
  }

  @Test
  void keyIsReadAsATombstoneOfTheRangeDeleteThatOutranksIt() throws IOException {
    openStore(SETTINGS).write(0, TestRows.createRows(PARCEL, 0, 1, 10));
    deleteRange(StoreDriver.createKey(PARCEL, 2), VERSION);

    for (int sortKey = 0; sortKey < 3; sortKey++) {
      byte[] key = StoreDriver.createKey(PARCEL, sortKey);
      var query =
          new RowQuery(TABLE_ID, RowRange.forKey(key), 1, true)
              .withRangeMode(RowQuery.RangeMode.AS_TOMBSTONE);
      assertThat(RowModel.formatRows(driver.readPage(0, query).rows()))
          .isEqualTo(
              sortKey < 2 ? List.of(HexFormat.of().formatHex(key) + "@10=deleted") : List.of());
    }
  }

  /** The value is too small a share of its window for the rule on garbage. */
  @Test
  void rowsAndThenTheRangeDeleteLeaveTheFilesBelowTheHorizon() throws IOException {
    byte[] secret = new byte[16];
    new SplittableRandom(7).nextBytes(secret);
    LocalRowStore store = openStore(SETTINGS.withErasureDelay(Duration.ofMillis(400)));
    store.write(
        0,
        List.of(
            new RowBatch(
                TABLE_ID, 1, 1, RowBlock.forMutation(StoreDriver.createKey(PARCEL, 0), secret))));
    store.write(0, TestRows.createRows(2, 0, 1000, 100));
    deleteRange(null, VERSION);
    driver.checkpointStates(Map.of());
    long cleanedAtNanos = System.nanoTime() + Duration.ofMillis(600).toNanos();
    driver.runUntil(() -> System.nanoTime() > cleanedAtNanos);
    assertThat(disk.containsBytes(secret)).as("the row that a rewind may need").isTrue();

    store.setRetention(0, TABLE_ID, new Retention(null, 0, VERSION + 1));

    var rangeDeletes = RowQuery.forRangeDeletes(TABLE_ID, RowRange.ALL, 1);
    driver.runUntil(() -> driver.readPage(0, rangeDeletes).rows().rowCount() == 0);
    assertThat(readParcel().rows().rowCount()).isZero();
    driver.runUntil(() -> !disk.containsBytes(secret));
  }

  @Test
  void salvageHasBothOrNeitherOfARangeDeleteAndItsRows() throws IOException {
    openStore(SETTINGS).write(0, TestRows.createRows(PARCEL, 0, 5, 10));
    deleteRange(null, VERSION);
    driver.checkpointStates(Map.of());

    assertThat(countSalvagedRows(VERSION)).isEqualTo(6);
    assertThat(countSalvagedRows(VERSION + 1)).isZero();
  }

  private int countSalvagedRows(long horizon) {
    var query =
        new SalvageQuery(TABLE_ID, new byte[Long.BYTES], null, new Retention(null, 0, horizon));
    SalvagePage page =
        driver.awaitResult(callback -> driver.getStore().salvagePage(0, query, callback));
    return page.rows().rowCount();
  }
}
