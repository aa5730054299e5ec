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
  void lookupsPassTheDeletesOfASweep() {
    int deleteCount = 2 * FileView.MAX_SKIPPED_ENTRIES;
    writeRows(0, deleteCount, true);
    writeRows(deleteCount, 10, false);
    driver.checkpointStates(Map.of());
    // The snapshot delays the compaction that would remove the deletes.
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
      List<String> expected = model.selectRows(new RowQuery(TABLE_ID, range, 1, false));
      List<String> actual = new ArrayList<>();
      while (range != null) {
        RowPage page =
            driver.readPage(0, new RowQuery(TABLE_ID, range, random.nextInt(1, 20), false));
        actual.addAll(RowModel.formatRows(page.rows()));
        range = page.lastKey() == null ? null : range.resumeAfter(page.lastKey());
      }
      assertThat(actual).as("step=%d", step).isEqualTo(expected);
    }
  }
}
