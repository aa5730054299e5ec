package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.SCAN;
import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static io.batondb.storage.rows.TestRows.createLookup;
import static io.batondb.storage.rows.TestRows.createRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalRowStoreTest {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int NEIGHBOR_COUNT = 8;

  @TempDir Path directory;

  private StoreDriver driver;
  private LocalRowStore store;

  @BeforeEach
  void openStore() throws IOException {
    driver = new StoreDriver(directory, BUFFER_BYTES);
    store = driver.getStore();
  }

  @AfterEach
  void closeStore() {
    driver.close();
  }

  private void restartStore() throws IOException {
    closeStore();
    openStore();
  }

  @Test
  void pageEndsWithTheRowThatReachesTheByteLimit() {
    store.write(0, createRows(1, 0, 5, Limits.MAX_PAGE_BYTES / 3));
    RowPage page = driver.readPage(0, SCAN);
    assertThat(page.rows().rowCount()).isEqualTo(3);
    assertThat(page.lastKey()).isEqualTo(StoreDriver.createKey(1, 2));
  }

  @Test
  void longRunOfTombstonesYieldsAnEmptyPageWithASuccessor() {
    store.write(0, createRows(1, 0, 15_000, -1));
    store.write(0, createRows(1, 15_000, 1, 10));
    RowPage first = driver.readPage(0, SCAN);
    assertThat(first.rows().rowCount()).isZero();
    RowPage second =
        driver.readPage(
            0, new RowQuery(TABLE_ID, RowRange.ALL.resumeAfter(first.lastKey()), 10, false));
    assertThat(second.rows().rowCount()).isOne();
    assertThat(second.lastKey()).isNull();
  }

  @Test
  void minPositionSkipsOlderRowsInBoundedPagesAndReturnsPositions() throws IOException {
    RowBlock unchanged = createRows(1, 0, 70_000, 1).getFirst().rows();
    RowBlock changed = createRows(1, 70_000, 3, -1).getFirst().rows();
    store.write(
        0,
        List.of(
            new RowBatch(TABLE_ID, 1, 5, unchanged),
            new RowBatch(TABLE_ID, 0, 5, changed, List.of(90_000L, 7L, 80_000L))));
    driver.checkpointStates(Map.of());
    restartStore();
    RowPage first =
        driver.readPage(0, new RowQuery(TABLE_ID, RowRange.ALL, 10, true, Retention.NONE, 80_000));
    assertThat(first.rows().rowCount()).isZero();
    RowPage second =
        driver.readPage(
            0,
            new RowQuery(
                TABLE_ID,
                RowRange.ALL.resumeAfter(first.lastKey()),
                10,
                true,
                Retention.NONE,
                80_000));
    assertThat(second.positions()).containsExactly(90_000L, 80_000L);
    assertThat(second.rows().rowCount()).isEqualTo(2);
    assertThat(second.lastKey()).isNull();
  }

  @Test
  void backlogLeavesRoomForMoreWritesAndEndsWithoutACheckpoint() {
    int writtenCount = 0;
    for (; !store.isBacklogged(); writtenCount++) {
      store.write(0, createRows(writtenCount, 0, 1, 1000));
    }
    store.write(0, createRows(writtenCount, 0, BUFFER_BYTES / 4000, 1000));

    assertThat(store.isOverloaded()).isFalse();
    driver.runUntil(() -> !store.isBacklogged());
  }

  @Test
  void overloadLastsUntilBuffersAreFlushed() {
    int writtenCount = 0;
    for (; !store.isOverloaded(); writtenCount++) {
      store.write(0, createRows(writtenCount, 0, 1, 1000));
    }
    assertThat(writtenCount * 1000).isBetween(2 * BUFFER_BYTES, 3 * BUFFER_BYTES);
    assertThat(store.isCheckpointDue()).isTrue();
    driver.checkpointStates(Map.of());
    assertThat(store.isOverloaded()).isFalse();
    assertThat(store.isCheckpointDue()).isFalse();
  }

  @Test
  void readsThatRaceWithWritesSeeAllEarlierRowsWithoutGaps() {
    int stepCount = 4000;
    var responseCount = new AtomicInteger();
    for (int step = 0; step < stepCount; step++) {
      int writtenCount = (step + 1) * 50;
      store.write(0, createRows(1, step * 50, 50, 20));
      store.read(
          0,
          createLookup(1, 50, true),
          page -> {
            List<Integer> sortKeys = new ArrayList<>();
            for (RowBlock.Reader reader = page.rows().createReader(); reader.advance(); ) {
              sortKeys.add(ByteBuffer.wrap(reader.copyKey()).getInt(6));
            }
            assertThat(sortKeys).hasSize(50);
            assertThat(sortKeys.getFirst())
                .isGreaterThanOrEqualTo(writtenCount - 1)
                .isEqualTo(sortKeys.getLast() + 49);
            responseCount.incrementAndGet();
          },
          StoreDriver::failOnDamage);
      driver.runQueuedTasks();
      int minimumResponseCount = step - 64;
      driver.runUntil(() -> !store.isOverloaded() && responseCount.get() >= minimumResponseCount);
    }
    driver.runUntil(() -> responseCount.get() == stepCount);
  }

  @Test
  void queuedReadKeepsAFlushedBufferFromBeingRecycled() throws InterruptedException {
    List<RowBatch> rows = TestRows.createRows(1, 0, 500, 1000);
    store.write(0, rows);
    List<String> expected = RowModel.formatRows(driver.readPage(0, SCAN).rows());
    store.checkpointStates(Map.of(), () -> store.write(1, TestRows.createRows(2, 0, 500, 1000)));
    // The read takes the buffer, and is dispatched after the flush's completion and the next write.
    driver.awaitQueuedTask();
    assertThat(RowModel.formatRows(driver.readPage(0, SCAN).rows()))
        .hasSize(500)
        .isEqualTo(expected);
  }

  @Test
  void dropBecomesDurableOnlyWithTheNextCheckpoint() throws IOException {
    store.write(0, createRows(1, 0, 10, 10));
    driver.checkpointStates(Map.of());
    store.dropKeyspace(0);
    assertThat(store.isCheckpointDue()).isTrue();
    store.write(0, createRows(2, 0, 4000, 1000));
    driver.runUntil(() -> !store.isOverloaded());
    restartStore();
    assertThat(driver.readPage(0, SCAN).rows().rowCount()).isEqualTo(10);
    driver.runUntil(() -> TestRows.sumTableFileBytes(directory) < 100_000);
    store.dropKeyspace(0);
    driver.checkpointStates(Map.of());
    restartStore();
    assertThat(driver.readPage(0, SCAN).rows().rowCount()).isZero();
  }

  @Test
  void droppedRowsFreeTheirSpaceAfterTheLastSnapshot() {
    store.write(0, createRows(1, 0, 900, 1000));
    store.write(1, createRows(1, 0, 10, 10));
    RowStore.Snapshot snapshot = store.openSnapshot(0);
    store.dropTable(0, TABLE_ID);
    driver.checkpointStates(Map.of());
    driver.checkpointStates(Map.of());
    assertThat(
            driver
                .<RowPage>awaitResult(
                    callback -> snapshot.read(SCAN, callback, StoreDriver::failOnDamage))
                .rows()
                .rowCount())
        .isEqualTo(900);
    snapshot.release();
    driver.runUntil(() -> TestRows.sumTableFileBytes(directory) < 100_000);
    assertThat(driver.readPage(1, SCAN).rows().rowCount()).isEqualTo(10);
  }

  @Test
  void droppedRowsFreeTheirSpaceAfterASnapshotOfAnotherKeyspace() {
    store.write(0, createRows(1, 0, 900, 1000));
    store.write(1, createRows(1, 0, 10, 10));
    driver.checkpointStates(Map.of());
    RowStore.Snapshot snapshot = store.openSnapshot(1);
    store.dropKeyspace(0);
    for (int checkpointIndex = 0; checkpointIndex < 5; checkpointIndex++) {
      driver.checkpointStates(Map.of());
    }
    assertThat(
            driver
                .<RowPage>awaitResult(
                    callback -> snapshot.read(SCAN, callback, StoreDriver::failOnDamage))
                .rows()
                .rowCount())
        .isEqualTo(10);
    snapshot.release();
    driver.runUntil(() -> TestRows.sumTableFileBytes(directory) < 100_000);
  }

  @Test
  void droppedSegmentFreesItsSpaceInASharedFile() {
    for (int keyspace = 0; keyspace < NEIGHBOR_COUNT; keyspace++) {
      store.write(keyspace, createRows(1, 0, 10, 10));
    }
    store.write(NEIGHBOR_COUNT, createRows(1, 0, 900, 1000));
    driver.checkpointStates(Map.of());
    store.dropKeyspace(NEIGHBOR_COUNT);
    driver.checkpointStates(Map.of());

    driver.runUntil(() -> TestRows.sumTableFileBytes(directory) < 100_000);
    assertThat(driver.readPage(0, SCAN).rows().rowCount()).isEqualTo(10);
  }

  @Test
  void collectedTombstonesFreeTheSpaceOfTheirRows() {
    store.write(0, createRows(1, 0, 900, 1000));
    driver.checkpointStates(Map.of());
    var deletes = new RowBatch(TABLE_ID, 1000, 2, createRows(1, 0, 890, -1).getFirst().rows());
    store.write(0, List.of(deletes));
    driver.checkpointStates(Map.of());
    store.setRetention(0, TABLE_ID, new Retention(null, 0, 3));

    driver.runUntil(() -> TestRows.sumTableFileBytes(directory) < 100_000);
    assertThat(driver.readPage(0, SCAN).rows().rowCount()).isEqualTo(10);
  }

  @Test
  void compactionKeepsTheHighestVersionAndBoundsTheFileCount() {
    byte[] key = StoreDriver.createKey(1, 0);
    int checkpointCount = 150;
    for (int version = checkpointCount; version > 0; version--) {
      var rows = new RowBlock.Builder();
      rows.add(key, new byte[version], version);
      store.write(0, List.of(new RowBatch(TABLE_ID, checkpointCount - version, 1, rows.build())));
      driver.checkpointStates(Map.of(0, new byte[1]));
    }
    driver.runUntil(() -> TestRows.listTableFiles(directory).size() <= 30);
    assertThat(RowModel.formatRows(driver.readPage(0, SCAN).rows()))
        .singleElement()
        .asString()
        .contains("@%d=%d:".formatted(checkpointCount, checkpointCount));
  }

  @Test
  void contractViolationsAreRejected() {
    store.checkpointStates(Map.of(), () -> {});
    assertThatThrownBy(() -> store.checkpointStates(Map.of(), () -> {}))
        .hasMessageContaining("in progress");
    RowStore.Snapshot snapshot = store.openSnapshot(7);
    snapshot.release();
    assertThatThrownBy(() -> snapshot.read(SCAN, _ -> {}, StoreDriver::failOnDamage))
        .hasMessageContaining("keyspace=7");
    assertThatThrownBy(() -> new RowStoreSettings(0, 1, 1, 1))
        .hasMessageContaining("bufferBytes=0");
  }
}
