package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two stores on disks with faults, and the steps of a copy between them. */
abstract class RunCopyTestBase {
  private static final int SEED_COUNT = 8;
  static final int PARTITION = 7;
  static final int SENDER_ID = 3;
  static final int LIVE = 0;
  static final int STAGED = 1;
  private static final int FEW_TABLE_COUNT = 3;
  static final long GRACE = 20;
  static final RowStoreSettings SETTINGS =
      new RowStoreSettings(48 << 10, 1 << 20, 2, 3, 0, Duration.ofDays(1), Duration.ofMillis(200));

  @TempDir Path senderDirectory;
  @TempDir Path receiverDirectory;
  final MemoryRunDirectory senderDisk = new MemoryRunDirectory();
  final MemoryRunDirectory receiverDisk = new MemoryRunDirectory();
  final RowModel model = new RowModel();
  SplittableRandom random = new SplittableRandom(1);
  StoreDriver sender;
  StoreDriver receiver;
  int tableCount = FEW_TABLE_COUNT;
  long nextPosition = 1;
  long clock = GRACE;

  /** Tombstones below this version may have been collected. */
  private long horizon;

  static LongStream generateSeeds() {
    return ModelSeeds.generateSeeds(SEED_COUNT);
  }

  @BeforeEach
  void openStores() throws IOException {
    sender = new StoreDriver(senderDirectory, SETTINGS, _ -> senderDisk);
    receiver = new StoreDriver(receiverDirectory, SETTINGS, _ -> receiverDisk);
  }

  @AfterEach
  void closeStores() {
    sender.close();
    receiver.close();
  }

  private RowBatch createBatch() {
    var rows = new RowBlock.Builder();
    clock++;
    for (int count = random.nextInt(1, 40); count > 0; count--) {
      byte[] value = new byte[random.nextInt(random.nextInt(200) == 0 ? 40_000 : 200)];
      random.nextBytes(value);
      rows.add(
          StoreDriver.createKey(random.nextInt(60), random.nextInt(8)),
          random.nextInt(4) == 0 ? null : value,
          clock - random.nextLong(GRACE));
    }
    if (random.nextInt(3) == 0) {
      int partitionKey = random.nextInt(60);
      var range =
          new RowRange(
              StoreDriver.createPrefix(partitionKey),
              StoreDriver.createKey(partitionKey, random.nextInt(4)),
              StoreDriver.createKey(partitionKey, 4 + random.nextInt(5)),
              false);
      rows.add(
          RangeKeys.stampKey(RangeKeys.encodeRange(range), nextPosition),
          null,
          clock - random.nextLong(GRACE));
    }
    var batch = new RowBatch(1 + random.nextInt(tableCount), nextPosition, clock, rows.build());
    nextPosition += batch.rows().rowCount();
    return batch;
  }

  /** Deletes are rare, because a table with one is not packed in a flush with a range delete. */
  private RowBatch createSingleRowBatch(int tableId) {
    byte[] key = StoreDriver.createKey(random.nextInt(60), random.nextInt(8));
    byte[] value = random.nextInt(40) == 0 ? null : new byte[random.nextInt(50)];
    return new RowBatch(
        tableId, nextPosition++, clock - random.nextLong(GRACE), RowBlock.forMutation(key, value));
  }

  void writeRows(int batchCount, StoreDriver... drivers) {
    for (int count = 0; count < batchCount; count++) {
      List<RowBatch> batches = new ArrayList<>(List.of(createBatch()));
      for (int tableId = 1; tableCount > FEW_TABLE_COUNT && tableId <= tableCount; tableId++) {
        batches.add(createSingleRowBatch(tableId));
      }
      batches.forEach(model::writeBatch);
      for (StoreDriver driver : drivers) {
        driver.getStore().write(LIVE, batches);
        if (random.nextInt(5) == 0) {
          driver.checkpointStates(Map.of());
        }
      }
    }
  }

  /** Like a rewind, gives each key of a lost tail its earlier state, which is to be absent. */
  void writeAndRemoveTail(StoreDriver driver) {
    var rows = new RowBlock.Builder();
    for (int sortKey = 100; sortKey < 120; sortKey++) {
      rows.add(StoreDriver.createKey(random.nextInt(60), sortKey), new byte[50], clock);
    }
    RowBlock tail = rows.build();
    driver.getStore().write(LIVE, List.of(new RowBatch(TABLE_ID, nextPosition + 50, clock, tail)));
    driver.checkpointStates(Map.of());
    driver.getStore().removeKeys(LIVE, TABLE_ID, tail);
  }

  void collectTombstones(StoreDriver driver) {
    driver.checkpointStates(Map.of());
    horizon = clock - GRACE;
    for (int tableId = 1; tableId <= tableCount; tableId++) {
      driver.getStore().setRetention(LIVE, tableId, new Retention(null, 0, horizon));
    }
  }

  Object tryListRuns(RowStore.Snapshot snapshot, long minPosition) {
    return sender.awaitResult(
        callback -> snapshot.listRuns(minPosition, callback::accept, callback::accept));
  }

  List<RunInfo> listRuns(RowStore.Snapshot snapshot, long minPosition) {
    return ((List<?>) tryListRuns(snapshot, minPosition))
        .stream().map(RunInfo.class::cast).toList();
  }

  /** Returns pages of random sizes, some of which span runs. */
  List<List<RunInfo.Slice>> splitPages(List<RunInfo> runs) {
    List<List<RunInfo.Slice>> pages = new ArrayList<>();
    for (RunInfo run : runs) {
      for (long offset = 0; offset < run.sizeBytes(); ) {
        if (offset > 0 || pages.isEmpty() || random.nextBoolean()) {
          pages.add(new ArrayList<>());
        }
        int length = (int) Math.min(run.sizeBytes() - offset, random.nextInt(1, 6000));
        pages.getLast().add(new RunInfo.Slice(run, offset, length));
        offset += length;
      }
    }
    return pages;
  }

  /** Returns nothing if the sender reports damage. */
  Optional<byte[]> readPage(RowStore.Snapshot snapshot, List<RunInfo.Slice> page) {
    return sender.awaitResult(callback ->
        snapshot.readRuns(
            page,
            data -> callback.accept(Optional.of(data)),
            () -> callback.accept(Optional.empty())));
  }

  /** Returns the ids of the corrupt runs, or nothing if the disk is full. */
  Optional<List<Long>> storePage(RunImport target, List<RunInfo.Slice> page, byte[] data) {
    return receiver.awaitResult(callback ->
        target.appendBytes(
            page,
            data,
            corruptIds -> callback.accept(Optional.of(corruptIds)),
            () -> callback.accept(Optional.empty())));
  }

  void copyPages(RowStore.Snapshot snapshot, RunImport target, List<List<RunInfo.Slice>> pages) {
    for (List<RunInfo.Slice> page : pages) {
      assertThat(storePage(target, page, readPage(snapshot, page).orElseThrow()))
          .contains(List.of());
    }
  }

  Optional<CopyFailure> syncRuns(RunImport target, List<RunInfo> runs) {
    return receiver.awaitResult(callback ->
        target.syncRuns(
            runs,
            () -> callback.accept(Optional.empty()),
            failure -> callback.accept(Optional.of(failure))));
  }

  void addRuns(RunImport target, List<RunInfo> runs, int keyspace) {
    assertThat(syncRuns(target, runs)).isEmpty();
    receiver.<Boolean>awaitResult(
        callback -> target.addRuns(keyspace, () -> callback.accept(true)));
  }

  List<RunInfo> copyRuns(RowStore.Snapshot snapshot, long minPosition, int keyspace) {
    List<RunInfo> runs = listRuns(snapshot, minPosition);
    RunImport target = receiver.getStore().openImport(PARTITION);
    assertThat(runs).allMatch(target::isValid);
    copyPages(snapshot, target, splitPages(runs));
    snapshot.release();
    addRuns(target, runs, keyspace);
    return runs;
  }

  RowStore.Snapshot openSnapshot() {
    return sender.getStore().openSnapshot(LIVE);
  }

  void mergeIncrement() {
    receiver.<Boolean>awaitResult(
        callback -> receiver.getStore().mergeKeyspace(STAGED, LIVE, () -> callback.accept(true)));
  }

  void assertReceiverMatches(RowModel expected) {
    for (int tableId = 1; tableId <= tableCount; tableId++) {
      var retention = new Retention(null, 0, horizon);
      var lookup = new RowRange(StoreDriver.createPrefix(random.nextInt(60)), null, null, false);
      for (RowQuery query :
          List.of(
              new RowQuery(tableId, RowRange.ALL, 20, true, retention),
              new RowQuery(tableId, lookup, Limits.MAX_PAGE_ROWS, false, retention))) {
        expected.checkPages(
            receiver,
            (page, onRead) ->
                receiver.getStore().read(LIVE, page, onRead, StoreDriver::failOnDamage),
            query);
      }
    }
  }

  void cutReceiverPower() throws IOException {
    receiverDisk.schedulePowerLoss(0);
    receiver.close();
    receiverDisk.restorePower(random);
    receiver = new StoreDriver(receiverDirectory, SETTINGS, _ -> receiverDisk);
  }
}
