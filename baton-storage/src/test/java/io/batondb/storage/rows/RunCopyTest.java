package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.protocol.schema.RowBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Copies runs between two stores, and compares the result with {@link RowModel}. */
final class RunCopyTest extends RunCopyTestBase {
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void copiesAndIncrementsMatchTheModel(long seed) throws IOException {
    random = new SplittableRandom(seed);
    writeRows(60, sender);
    writeAndRemoveTail(sender);
    RowStore.Snapshot snapshot = openSnapshot();
    RowModel expected = model.createCopy();
    long minPosition = nextPosition;
    writeRows(10, sender);
    copyRuns(snapshot, 0, LIVE);
    assertReceiverMatches(expected);

    for (int round = 0; round < 4; round++) {
      writeRows(random.nextInt(60), sender);
      copyRuns(openSnapshot(), minPosition, STAGED);
      receiver.checkpointStates(Map.of());
      mergeIncrement();
      if (random.nextBoolean()) {
        receiver.checkpointStates(Map.of());
      }
      if (random.nextBoolean()) {
        cutReceiverPower();
        mergeIncrement();
      }
      receiver.getStore().dropKeyspace(STAGED);
      assertReceiverMatches(model);

      writeRows(random.nextInt(60), sender, receiver);
      writeAndRemoveTail(random.nextBoolean() ? sender : receiver);
      collectTombstones(receiver);
      assertReceiverMatches(model);
      minPosition = nextPosition;
    }
    cutReceiverPower();
    assertReceiverMatches(model);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void powerLossLeavesAllRowsOfACopyOrNone(long seed) throws IOException {
    random = new SplittableRandom(seed);
    writeRows(40, sender);
    for (int operationCount = 0;
        receiver.getStore().getRecoveredState(0) == null;
        operationCount += 1 + random.nextInt(4)) {
      assertReceiverMatches(new RowModel());
      receiver.getStore().takeInterruptedImports().values().forEach(RunImport::close);
      // Only the manifest remains.
      receiver.runUntil(() -> receiverDisk.getUsedBytes() < 1000);
      receiverDisk.schedulePowerLoss(operationCount);
      try {
        copyRuns(openSnapshot(), 0, LIVE);
        receiver.checkpointStates(Map.of(0, new byte[1]));
      } catch (IllegalStateException failure) {
        assertThat(failure).hasRootCauseMessage("injected power loss");
      }
      cutReceiverPower();
    }
    assertReceiverMatches(model);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void copiesAndIncrementsOfPackedRunsMatchTheModel(long seed) throws IOException {
    tableCount = 2 * RunFlush.MIN_PACKED_TABLE_COUNT;
    sender.close();
    // With the short erasure delay of the other tests, few packed runs would last until a copy.
    sender =
        new StoreDriver(
            senderDirectory,
            seed % 2 == 0 ? SETTINGS : SETTINGS.withErasureDelay(Duration.ofDays(1)),
            _ -> senderDisk);
    copiesAndIncrementsMatchTheModel(seed);
  }

  @Test
  void incrementOmitsAnOldRowWhoseTombstoneIsInASkippedRun() {
    byte[] key = StoreDriver.createKey(1, 1);
    var put = new RowBatch(TABLE_ID, 1, 1, RowBlock.forMutation(key, new byte[1]));
    var delete = new RowBatch(TABLE_ID, 2, 2, RowBlock.forMutation(key, null));
    var later =
        new RowBatch(
            TABLE_ID, 3, 3, RowBlock.forMutation(StoreDriver.createKey(2, 2), new byte[1]));
    sender.getStore().write(LIVE, List.of(delete));
    sender.checkpointStates(Map.of());
    sender.getStore().write(LIVE, List.of(put, later));
    model.writeBatch(later);

    assertThat(copyRuns(openSnapshot(), 3, STAGED)).hasSize(1);
    mergeIncrement();

    assertReceiverMatches(model);
  }

  @Test
  void mergeOfAnIncrementWritesOnlyManifests() {
    // Without deletes, no compaction is due.
    RowBatch earlier = TestRows.createRows(1, 1, 10, 100).getFirst();
    receiver.getStore().write(LIVE, List.of(earlier));
    model.writeBatch(earlier);
    RowBatch batch = TestRows.createRows(1, 1000, 2000, 100).getFirst();
    sender.getStore().write(LIVE, List.of(batch));
    model.writeBatch(batch);
    copyRuns(openSnapshot(), 1000, STAGED);
    receiver.checkpointStates(Map.of());
    long usedBytes = receiverDisk.getUsedBytes();
    var peakBytes = new AtomicLong(usedBytes);
    receiverDisk.setWriteListener(
        () -> peakBytes.accumulateAndGet(receiverDisk.getUsedBytes(), Math::max));

    mergeIncrement();
    receiver.getStore().dropKeyspace(STAGED);
    receiver.checkpointStates(Map.of());

    assertThat(usedBytes).isGreaterThan(200_000);
    assertThat(peakBytes.get() - usedBytes).isLessThan(2000);
    assertReceiverMatches(model);
  }

  @Test
  void incrementReadsNoUnchangedRun() {
    sender.getStore().write(LIVE, TestRows.createRows(1, 1, 200, 100));
    sender.checkpointStates(Map.of());
    sender.getStore().write(LIVE, TestRows.createRows(1, 1000, 5, 100));

    assertThat(listRuns(openSnapshot(), 1000))
        .singleElement()
        .matches(run -> run.sizeBytes() < 1000 && containsRun(run));
  }

  private boolean containsRun(RunInfo run) {
    return listRuns(openSnapshot(), 0).stream().anyMatch(other -> other.id() == run.id());
  }

  @Test
  void mergedRowsEndAKnownRunOfTombstones() {
    receiver.getStore().write(LIVE, TestRows.createRows(1, 1, 5000, -1));
    RowQuery lookup = TestRows.createLookup(1, 1, false);
    receiver.runUntil(() -> {
      receiver.readPage(LIVE, lookup);
      return receiver.getStore().getMetrics().trackedKeyCount() > 0;
    });
    RowBlock row = RowBlock.forMutation(StoreDriver.createKey(1, 7), new byte[1]);
    sender.getStore().write(LIVE, List.of(new RowBatch(TABLE_ID, 9000, 2, row)));

    copyRuns(openSnapshot(), 9000, STAGED);
    mergeIncrement();

    assertThat(receiver.readPage(LIVE, lookup).rows().rowCount()).isEqualTo(1);
  }

  @Test
  void incompleteRunContinuesFromTheNextSnapshot() {
    RowBatch batch = TestRows.createRows(1, 1, 200, 100).getFirst();
    sender.getStore().write(LIVE, List.of(batch));
    model.writeBatch(batch);
    RowStore.Snapshot first = openSnapshot();
    List<List<RunInfo.Slice>> pages = splitPages(listRuns(first, 0));
    RunImport target = receiver.getStore().openImport(PARTITION);
    copyPages(first, target, pages.subList(0, 2));
    first.release();

    RowStore.Snapshot second = openSnapshot();
    List<RunInfo> runs = listRuns(second, 0);
    target.retainRuns(SENDER_ID, Set.of(runs.getFirst().id()));
    copyPages(second, target, pages.subList(2, pages.size()));
    addRuns(target, runs, LIVE);

    assertReceiverMatches(model);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void receiverDiscardsARunWithAFlippedBit(long seed) {
    random = new SplittableRandom(seed);
    writeRows(30, sender);
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    List<List<RunInfo.Slice>> pages = splitPages(runs);
    int flippedIndex = random.nextInt(pages.size());
    RunImport target = receiver.getStore().openImport(PARTITION);
    List<Long> corruptIds = new ArrayList<>();
    for (int index = 0; index < pages.size(); index++) {
      byte[] data = readPage(snapshot, pages.get(index)).orElseThrow();
      data[random.nextInt(data.length)] ^= (byte) (index == flippedIndex ? 4 : 0);
      corruptIds.addAll(storePage(target, pages.get(index), data).orElseThrow());
    }
    assertThat(corruptIds).hasSize(1);

    copyPages(
        snapshot,
        target,
        splitPages(runs.stream().filter(run -> corruptIds.contains(run.id())).toList()));
    addRuns(target, runs, LIVE);
    assertReceiverMatches(model);
  }

  @Test
  void receiverRefusesAnIncompleteCopyAndAnyFlippedBitOfADescriptor() {
    writeRows(1, sender);
    List<RunInfo> runs = listRuns(openSnapshot(), 0);
    RunImport target = receiver.getStore().openImport(PARTITION);
    assertThat(syncRuns(target, runs)).contains(CopyFailure.DAMAGED);

    byte[] descriptor = runs.getFirst().descriptor();
    for (int index = 0; index < descriptor.length; index++) {
      descriptor[index] ^= 1;
      assertThat(target.isValid(runs.getFirst())).as("index=%d", index).isFalse();
      descriptor[index] ^= 1;
    }
  }

  @Test
  void senderFindsItsOwnFlippedBit() {
    sender.getStore().write(LIVE, TestRows.createRows(1, 1, 200, 100));
    RowStore.Snapshot snapshot = openSnapshot();
    List<List<RunInfo.Slice>> pages = splitPages(listRuns(snapshot, 0));
    senderDisk.flipBit(random);

    // The receiver has all earlier pages from another snapshot.
    assertThat(readPage(snapshot, pages.getLast())).isEmpty();
    assertThat(sender.getStore().isDamaged(LIVE)).isTrue();
  }

  /** Such a segment may have a gap, which would read as absent rows without the marker. */
  @Test
  void segmentWithADamageMarkerIsRefusedAlthoughItsChecksumsMatch() throws IOException {
    sender.getStore().write(LIVE, TestRows.createRows(1, 1, 10, 100));
    sender.checkpointStates(Map.of());
    sender.close();
    Files.writeString(senderDirectory.resolve("damaged-segment-" + (1L << 32)), "a gap");
    sender = new StoreDriver(senderDirectory, SETTINGS, _ -> senderDisk);
    assertThat(sender.getStore().isDamaged(LIVE)).isTrue();

    assertThat(tryListRuns(openSnapshot(), 0)).isEqualTo(CopyFailure.DAMAGED);
    assertThat(tryListRuns(openSnapshot(), 100)).isEqualTo(CopyFailure.DAMAGED);
  }

  @Test
  void fullDiskOfTheReceiverEndsTheImportAndIsFreed() {
    sender.getStore().write(LIVE, TestRows.createRows(1, 1, 3000, 100));
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    long usedBytes = receiverDisk.getUsedBytes();
    receiverDisk.setCapacityBytes(usedBytes + 10_000);
    RunImport target = receiver.getStore().openImport(PARTITION);
    for (List<RunInfo.Slice> page : splitPages(runs)) {
      var _ = storePage(target, page, readPage(snapshot, page).orElseThrow());
    }

    assertThat(syncRuns(target, runs)).contains(CopyFailure.NO_SPACE);
    target.close();
    receiver.runUntil(() -> receiverDisk.getUsedBytes() == usedBytes);
  }

  @Test
  void fullDiskOfTheSenderRefusesOnlyAnIncrementThatRewritesARun() {
    sender.getStore().write(LIVE, TestRows.createRows(1, 1, 200, 100));
    sender.checkpointStates(Map.of());
    long usedBytes = senderDisk.getUsedBytes();
    senderDisk.setCapacityBytes(usedBytes + 1000);
    RowStore.Snapshot snapshot = openSnapshot();

    assertThat(tryListRuns(snapshot, 100)).isEqualTo(CopyFailure.NO_SPACE);
    assertThat(listRuns(snapshot, 0)).hasSize(1);
    sender.runUntil(() -> senderDisk.getUsedBytes() == usedBytes);
  }
}
