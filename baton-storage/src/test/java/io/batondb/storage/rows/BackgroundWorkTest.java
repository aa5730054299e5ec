package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Compactions, scans and estimates on one family, with a simulated amount of free space. */
@Timeout(120)
final class BackgroundWorkTest {
  private static final long SEGMENT_ID = 8;
  private static final long RESERVE_BYTES = 64 << 10;

  @TempDir Path directory;
  private final AtomicLong freeBytes = new AtomicLong(1L << 40);
  private final SplittableRandom random = new SplittableRandom(1);
  private RowFiles files;
  private Family family;

  @BeforeEach
  void openFiles() throws IOException, RocksDBException {
    RocksLibrary.loadLibrary();
    files =
        new RowFiles(
            new StoreDirectory(directory),
            new RowStoreSettings(1 << 20, 8 << 20, 2, 2).withDiskReserve(RESERVE_BYTES),
            freeBytes::get);
    family = files.getOrCreateFamily(FamilyName.forPermanentRows(SEGMENT_ID));
  }

  @AfterEach
  void closeFiles() {
    files.close();
  }

  /** Ingests consecutive keys of one partition key, as deletes if {@code valueBytes} is 0. */
  private void ingestRows(int firstKey, int rowCount, int valueBytes)
      throws IOException, RocksDBException {
    ingestRows(SEGMENT_ID, firstKey, rowCount, valueBytes);
  }

  private void ingestRows(long segmentId, int firstKey, int rowCount, int valueBytes)
      throws IOException, RocksDBException {
    try (TableWriter file = files.createFile()) {
      if (segmentId != SEGMENT_ID) {
        // A flush writes all segments of a shard to one file.
        file.addEntry(TableWriter.Operation.MERGE, createKey(SEGMENT_ID, 0), new byte[1]);
      }
      for (int index = firstKey; index < firstKey + rowCount; index++) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        file.addEntry(
            valueBytes == 0 ? TableWriter.Operation.DELETE : TableWriter.Operation.MERGE,
            createKey(segmentId, index),
            value);
      }
      family.getSegmentIds().add(segmentId);
      files.ingestFile(family, file);
    }
  }

  private static byte[] createKey(long segmentId, int index) {
    return ByteBuffer.allocate(20).putLong(segmentId).putLong(7).putInt(index).array();
  }

  private void setFreeBytes(long byteCount) {
    freeBytes.set(byteCount);
    files.getCompactionSpace().enforceBudget(files.getDatabase());
  }

  @ParameterizedTest(name = "urgent={0}")
  @ValueSource(booleans = {false, true})
  void fullCompactionStartsOnlyIfItsOutputFits(boolean urgent) throws Exception {
    for (int run = 0; run < 4; run++) {
      ingestRows(0, 1000, 1000);
    }
    setFreeBytes(2_000_000);
    assertThat(files.getManualCompactions().compactFamily(family, 0, urgent)).isFalse();
    assertThat(files.getSizeBytes(family)).isGreaterThan(4_000_000);

    assertThat(files.getManualCompactions().compactFamily(family, 3_000_000, urgent)).isTrue();
    assertThat(files.getSizeBytes(family)).isLessThan(1_100_000);
  }

  /** An open bug: see journal/dropped-table-frees-no-full-disk.md. */
  @Test
  @Tag("expected-failure")
  void deletedHalfOfAFamilyIsFreedAtTheReserve() throws Exception {
    ingestRows(0, 2000, 1000);
    ingestRows(0, 1000, 0);
    setFreeBytes(RESERVE_BYTES);

    var _ = files.getManualCompactions().compactFamily(family, 1_000_000, true);

    long sizeBytes = files.getSizeBytes(family);
    assertThatThrownBy(() -> assertThat(sizeBytes).as("sizeBytes").isLessThan(1_100_000))
        .as("an expected failure; remove the mark if the bug is fixed")
        .hasMessageContaining("sizeBytes");
  }

  @Test
  void outputOfACompactionOfADroppedFamilyIsDeleted() throws Exception {
    ingestRows(0, 10, 1000);
    // Like the output of an ended compaction, it has a used number, and is in no version.
    Path output = Files.write(directory.resolve("000002.sst"), new byte[1000]);

    try (var workers = new Workers(Runnable::run, _ -> {}, new StoreDirectory(directory))) {
      FileView view = files.openView();
      new SpaceReclaimer(files, workers, () -> files.closeView(view))
          .deleteSegments(List.of(SEGMENT_ID));
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
      while (Files.exists(output) && System.nanoTime() < deadlineNanos) {
        Thread.sleep(10);
      }
    }

    assertThat(output).doesNotExist();
  }

  /** An open bug: see journal/dropped-table-frees-no-full-disk.md. */
  @Test
  @Tag("expected-failure")
  void discardedSnapshotBesideLiveRowsIsFreedNearTheReserve() throws Exception {
    long stagedId = SEGMENT_ID + FamilyName.SHARD_COUNT;
    ingestRows(0, 1000, 1000);
    for (int flush = 0; flush < 4; flush++) {
      ingestRows(stagedId, 250 * flush, 250, 1000);
    }
    setFreeBytes(2 * RESERVE_BYTES);

    try (var workers = new Workers(Runnable::run, _ -> {}, new StoreDirectory(directory))) {
      new SpaceReclaimer(files, workers, () -> {}).deleteSegments(List.of(stagedId));
    }
    var _ = files.getManualCompactions().compactFamily(family, family.getGarbageBytes(), true);

    long sizeBytes = files.getSizeBytes(family);
    assertThatThrownBy(() -> assertThat(sizeBytes).as("sizeBytes").isLessThan(1_100_000))
        .as("an expected failure; remove the mark if the bug is fixed")
        .hasMessageContaining("sizeBytes");
  }

  @Test
  void smallRunsAreMergedIfTheAutomaticCompactionDoesNotFit() throws Exception {
    setFreeBytes(3_000_000);
    int runCount = RocksOptions.SORTED_RUN_TARGET + RocksOptions.MIN_MERGE_WIDTH;
    for (int run = 0; run < runCount; run++) {
      ingestRows(0, 100, 1000);
      setFreeBytes(3_000_000);
    }
    assertThat(files.listTableFiles(family)).hasSize(runCount);

    assertThat(files.getManualCompactions().mergeSmallestRuns(family)).isTrue();
    assertThat(files.listTableFiles(family))
        .hasSizeLessThanOrEqualTo(runCount - RocksOptions.MIN_MERGE_WIDTH + 1);
  }

  @ParameterizedTest(name = "urgent={0}")
  @ValueSource(booleans = {false, true})
  void runningCompactionIsAbortedWhenOtherWritersTakeItsSpace(boolean urgent) throws Exception {
    // The rate limit makes this compaction last two seconds.
    ingestRows(0, 64_000, 1000);
    ingestRows(0, 1, 1000);
    var compaction =
        new FutureTask<>(() -> files.getManualCompactions().compactFamily(family, 0, urgent));
    Thread.ofPlatform().start(compaction);
    while (!compaction.isDone() && TestRows.listTableFiles(directory).size() == 2) {
      Thread.sleep(1);
    }
    setFreeBytes(RESERVE_BYTES);
    assertThat(compaction.get()).isFalse();
    assertThat(TestRows.listTableFiles(directory)).hasSize(2);

    files.checkCompactions();
    ingestRows(0, 64_000, 0);
    setFreeBytes(1L << 40);
    assertThat(files.getManualCompactions().compactFamily(family, 0, urgent)).isTrue();
    assertThat(files.getSizeBytes(family)).isZero();
  }

  @Test
  void automaticFullCompactionReleasesExactlyItsSpace() throws Exception {
    for (int run = 0; run < RocksOptions.SORTED_RUN_TARGET; run++) {
      ingestRows(0, 200, 1000);
    }
    while (files.listTableFiles(family).size() > RocksOptions.MIN_MERGE_WIDTH
        || files.getDatabase().getLongProperty("rocksdb.num-running-compactions") > 0) {
      Thread.sleep(1);
    }
    ingestRows(0, 1000, 1000);

    long neededBytes = files.getSizeBytes(family) + 2 * RESERVE_BYTES;
    // The leak counts from its second measurement.
    setFreeBytes(neededBytes - 100_000);
    setFreeBytes(neededBytes - 100_000);
    assertThat(files.getManualCompactions().compactFamily(family, 0, true)).isFalse();
    setFreeBytes(neededBytes + 100_000);
    assertThat(files.getManualCompactions().compactFamily(family, 0, true)).isTrue();
  }

  /** The measurement of the leak lowers RocksDB's space limit to the size of the files. */
  @Test
  void flushAboveTheSpaceLimitStopsNoWrites(@TempDir Path otherDirectory) throws Exception {
    var handles = new ArrayList<ColumnFamilyHandle>();
    try (var options = new RocksOptions(new RowStoreSettings(1 << 20, 8 << 20, 2, 2));
        RocksDB database = options.openDatabase(otherDirectory, handles);
        var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions()) {
      options.getReservationLeak().setLimit(1);

      for (int count = 0; count < 3; count++) {
        database.deleteRange(writeOptions, new byte[] {1}, new byte[] {2});
        database.flush(flushOptions);
        assertThat(options.getFileManager().isMaxAllowedSpaceReached()).isTrue();
      }

      assertThat(database.getLongProperty("rocksdb.background-errors")).isZero();
      handles.forEach(ColumnFamilyHandle::close);
    }
  }

  @Test
  void scanLeavesALongRunOfDeletesToTheReclaimThread() throws Exception {
    int deleteCount = 3 * ScanCursor.MAX_SKIPPED_ENTRIES;
    ingestRows(0, deleteCount + 2, 20);
    ingestRows(1, deleteCount, 0);
    Deque<Workers.Task> reclaimTasks = new ArrayDeque<>();
    List<Integer> keys = new ArrayList<>();
    SegmentScan.RowVisitor visitor = row -> keys.add(ByteBuffer.wrap(row.copyRowKey()).getInt());
    var scan = new SegmentScan(files, reclaimTasks::add, SEGMENT_ID);

    while (!scan.isSeeking() && !scan.isComplete()) {
      scan.readChunk(family, Long.MAX_VALUE, visitor);
    }
    assertThat(keys).containsExactly(0);

    reclaimTasks.remove().run();
    while (!scan.isComplete()) {
      scan.readChunk(family, Long.MAX_VALUE, visitor);
    }
    assertThat(keys).containsExactly(0, deleteCount + 1);
  }

  @ParameterizedTest(name = "valueBytes={0}")
  @ValueSource(ints = {20, 200})
  void estimateFindsTheVersionsThatACompactionKeptForAView(int valueBytes) throws Exception {
    // As in a store, a view precedes all rows. Otherwise they would have sequence number 0.
    files.openView();
    ingestRows(0, 5000, 200);
    FileView view = files.openView();
    ingestRows(0, 5000, valueBytes);
    assertThat(files.getManualCompactions().compactFamily(family, 0, true)).isTrue();
    files.closeView(view);
    assertThat(files.listTableFiles(family)).hasSize(1);
    long garbageBytes =
        new GarbageSampler(files, List.of(family), family)
            .estimateGarbage(128 << 10)
            .garbageBytes();
    assertThat((double) garbageBytes / files.getSizeBytes(family)).isBetween(0.45, 0.9);
  }

  @Test
  void estimateIsZeroForAppendsAndFindsOverwritesInPartOfOnePartitionKey() throws Exception {
    var sampler = new GarbageSampler(files, List.of(family), family);
    for (int run = 0; run < 3; run++) {
      ingestRows(run * 10_000, 10_000, 200);
    }
    assertThat(sampler.estimateGarbage(128 << 10)).isEqualTo(GarbageSampler.Estimate.NONE);

    ingestRows(20_000, 10_000, 200);
    assertThat(
            (double) sampler.estimateGarbage(128 << 10).garbageBytes() / files.getSizeBytes(family))
        .isBetween(0.22, 0.28);
  }

  @Test
  void fewDeletesOfLargeRowsAreSampledOnceTheEstimateIsOld() throws Exception {
    ingestRows(0, 8, 1_000_000);
    ingestRows(8, 20_000, 20);
    var nowNanos = new AtomicLong();
    try (var workers = new Workers(Runnable::run, _ -> {}, new StoreDirectory(directory))) {
      var monitor = new GarbageMonitor(files, workers, nowNanos::get);
      monitor.createSamplingTask().run();
      ingestRows(0, 8, 0);

      nowNanos.addAndGet(GarbageMonitor.MAX_ESTIMATE_AGE.toNanos());

      assertThat(monitor.isSamplingDue()).isTrue();
      monitor.createSamplingTask().run();
      assertThat(monitor.hasExcessGarbage()).isTrue();
      nowNanos.addAndGet(GarbageMonitor.MAX_ESTIMATE_AGE.toNanos());
      assertThat(monitor.isSamplingDue()).as("without further writes").isFalse();
    }
  }

  @Test
  void flushWaitsWhileOtherFilesFillTheDisk() throws Exception {
    var failure = new AtomicReference<Throwable>();
    var ownerTasks = new LinkedBlockingQueue<Runnable>();
    var durable = new AtomicBoolean();
    setFreeBytes(0);
    try (var workers = new Workers(ownerTasks::add, failure::set, new StoreDirectory(directory))) {
      StoreMetadata metadata = files.recoverMetadata();
      new FamilyEngine(files, workers, metadata, RowStoreSettings.forHeap(16 << 20))
          .startFlush(List.of(), 0, metadata, () -> durable.set(true));
      assertThat(ownerTasks.poll(300, TimeUnit.MILLISECONDS)).isNull();

      freeBytes.set(1L << 40);

      while (!durable.get()) {
        ownerTasks.take().run();
      }
    }
    assertThat(failure).hasNullValue();
  }
}
