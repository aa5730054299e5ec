package io.batondb.storage.rows;

import static io.batondb.storage.rows.TestRows.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.protocol.schema.RowBlock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Continues imports after a restart, and reads them while they are incomplete. */
final class ImportRestartTest extends RunCopyTestBase {
  private static final int PAGE_BYTES = 300_000;
  private static final int SYNC_BYTES = 8 << 20;

  /** Returns the import that a restart has interrupted, or else a new one. */
  private RunImport continueImport(List<RunInfo> runs, Map<Long, Long> lengthsByRun) {
    RunImport interrupted = receiver.getStore().takeInterruptedImports().get(PARTITION);
    RunImport target =
        interrupted != null ? interrupted : receiver.getStore().openImport(PARTITION);
    assertThat(target.getInterruptedSenderId()).isEqualTo(interrupted == null ? 0 : SENDER_ID);
    target.retainRuns(SENDER_ID, runs.stream().map(RunInfo::id).collect(Collectors.toSet()));
    lengthsByRun.clear();
    if (interrupted != null) {
      receiver
          .<List<RunInfo.Prefix>>awaitResult(
              callback -> target.recoverRuns(runs, callback, StoreDriver::failOnDamage))
          .forEach(prefix -> lengthsByRun.put(prefix.run().id(), prefix.length()));
    }
    return target;
  }

  private List<List<RunInfo.Slice>> splitMissingPages(
      List<RunInfo> runs, Map<Long, Long> lengthsByRun) {
    return splitPages(runs.stream().filter(run -> !lengthsByRun.containsKey(run.id())).toList());
  }

  private static List<List<RunInfo.Slice>> splitRange(RunInfo run, long start, long end) {
    List<List<RunInfo.Slice>> pages = new ArrayList<>();
    for (long offset = start; offset < end; offset += PAGE_BYTES) {
      pages.add(List.of(new RunInfo.Slice(run, offset, (int) Math.min(PAGE_BYTES, end - offset))));
    }
    return pages;
  }

  /** Without a power loss, the disk keeps all that was written. */
  private void killReceiver() throws IOException {
    receiver.close();
    receiver = new StoreDriver(receiverDirectory, SETTINGS, _ -> receiverDisk);
  }

  /** Gives the sender one run of about 20 MB. */
  private void writeLargeRun() throws IOException {
    sender.close();
    sender = new StoreDriver(senderDirectory, 256 << 20);
    var rows = new RowBlock.Builder();
    for (int index = 0; index < 1000; index++) {
      byte[] value = new byte[20_000];
      random.nextBytes(value);
      rows.add(StoreDriver.createKey(index, 0), value, clock);
    }
    var batch = new RowBatch(TABLE_ID, 1, clock, rows.build());
    model.writeBatch(batch);
    sender.getStore().write(LIVE, List.of(batch));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void copyMatchesTheModelAfterRestartsFlippedBitsAndFullDisks(long seed) throws IOException {
    random = new SplittableRandom(seed);
    writeRows(80, sender);
    Map<Long, Long> lengthsByRun = new HashMap<>();
    int keptRunCount = 0;
    for (int round = 0; round < 40; round++) {
      RowStore.Snapshot snapshot = openSnapshot();
      List<RunInfo> runs = listRuns(snapshot, 0);
      RunImport target = continueImport(runs, lengthsByRun);
      keptRunCount += lengthsByRun.size();
      List<List<RunInfo.Slice>> pages = splitMissingPages(runs, lengthsByRun);
      copyUntilAFault(snapshot, target, pages.subList(0, random.nextInt(pages.size() + 1)));
      snapshot.release();
      writeRows(random.nextInt(2), sender);
    }
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    RunImport target = continueImport(runs, lengthsByRun);
    copyPages(snapshot, target, splitMissingPages(runs, lengthsByRun));
    addRuns(target, runs, LIVE);
    receiver.checkpointStates(Map.of());
    cutReceiverPower();

    assertThat(keptRunCount).isPositive();
    assertThat(receiver.getStore().takeInterruptedImports()).isEmpty();
    assertReceiverMatches(model);
  }

  private void copyUntilAFault(
      RowStore.Snapshot snapshot, RunImport target, List<List<RunInfo.Slice>> pages)
      throws IOException {
    int fault = random.nextInt(4);
    if (fault == 0) {
      receiverDisk.schedulePowerLoss(random.nextInt(30));
    } else if (fault == 1) {
      receiverDisk.setCapacityBytes(receiverDisk.getUsedBytes() + random.nextInt(60_000));
    }
    try {
      for (List<RunInfo.Slice> page : pages) {
        var _ = storePage(target, page, readPage(snapshot, page).orElseThrow());
      }
    } catch (IllegalStateException failure) {
      assertThat(failure).hasRootCauseMessage("injected power loss");
    }
    receiverDisk.setCapacityBytes(Long.MAX_VALUE);
    if (fault == 0) {
      cutReceiverPower();
      return;
    }
    receiver.close();
    if (fault == 2) {
      flipBit(name -> !name.equals(Manifest.FILE_NAME));
    }
    killReceiver();
  }

  private void flipBit(Predicate<String> isCandidate) throws IOException {
    List<String> names = receiverDisk.listFiles().stream().filter(isCandidate).toList();
    if (names.isEmpty()) {
      return;
    }
    try (RunDirectory.OpenFile file =
        receiverDisk.openFileForWriting(names.get(random.nextInt(names.size())))) {
      if (file.getSize() > 0) {
        long offset = random.nextLong(Math.min(file.getSize(), SYNC_BYTES));
        var data = ByteBuffer.allocate(1);
        file.read(data, offset);
        file.write(data.put(0, (byte) (data.get(0) ^ 1)).flip(), offset);
        file.sync();
      }
    }
  }

  @Test
  void largeRunContinuesAtItsLastSyncAfterEachPowerLoss() throws IOException {
    writeLargeRun();
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    RunInfo run = runs.getFirst();
    Map<Long, Long> lengthsByRun = new HashMap<>();
    RunImport target = continueImport(runs, lengthsByRun);
    long offset = 0;
    for (int syncCount = 1; syncCount <= 2; syncCount++) {
      copyPages(snapshot, target, splitRange(run, offset, offset + SYNC_BYTES + 2_000_000));
      cutReceiverPower();
      target = continueImport(runs, lengthsByRun);
      offset = (long) syncCount * SYNC_BYTES;
      assertThat(lengthsByRun).isEqualTo(Map.of(run.id(), offset));
    }

    copyPages(snapshot, target, splitRange(run, offset, run.sizeBytes()));
    addRuns(target, runs, LIVE);

    assertReceiverMatches(model);
  }

  @Test
  void flippedBitInTheKeptStartOfARunIsFoundAtItsEnd() throws IOException {
    writeLargeRun();
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    RunInfo run = runs.getFirst();
    copyPages(snapshot, continueImport(runs, new HashMap<>()), splitRange(run, 0, 10_000_000));
    receiver.close();
    flipBit(RunFiles::isRunFile);
    killReceiver();
    RunImport target = continueImport(runs, new HashMap<>());
    List<List<RunInfo.Slice>> pages = splitRange(run, SYNC_BYTES, run.sizeBytes());

    copyPages(snapshot, target, pages.subList(0, pages.size() - 1));

    byte[] data = readPage(snapshot, pages.getLast()).orElseThrow();
    assertThat(storePage(target, pages.getLast(), data)).contains(List.of(run.id()));
  }

  @Test
  void restartOnAFullDiskDeletesTheImport() throws IOException {
    writeRows(40, sender);
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    copyPages(snapshot, continueImport(runs, new HashMap<>()), splitPages(runs));
    receiverDisk.setCapacityBytes(receiverDisk.getUsedBytes());

    killReceiver();

    assertThat(receiver.getStore().takeInterruptedImports()).isEmpty();
    assertThat(receiverDisk.getUsedBytes()).isLessThan(1000);
  }

  @Test
  void outdatedIndexTakesNoFileOfTheManifest() throws IOException {
    // With the short erasure delay, a compaction could take the file out of the manifest.
    receiver.close();
    receiver =
        new StoreDriver(
            receiverDirectory, new RowStoreSettings(48 << 10, 1 << 20, 2, 3), _ -> receiverDisk);
    writeRows(40, sender);
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    RunImport target = continueImport(runs, new HashMap<>());
    copyPages(snapshot, target, splitPages(runs));
    String name =
        receiverDisk.listFiles().stream()
            .filter(file -> file.endsWith(".import"))
            .findAny()
            .orElseThrow();
    receiverDisk.renameFile(name, "hidden");
    addRuns(target, runs, LIVE);
    receiver.checkpointStates(Map.of());
    receiver.close();
    receiverDisk.renameFile("hidden", name);

    killReceiver();

    assertThat(receiver.getStore().takeInterruptedImports()).isEmpty();
    assertThat(receiverDisk.listFiles()).doesNotContain(name);
    assertReceiverMatches(model);
  }

  private Optional<byte[]> readImport(RunImport source, List<RunInfo.Slice> page) {
    return receiver.awaitResult(callback ->
        source.readRuns(
            page,
            data -> callback.accept(Optional.of(data)),
            () -> callback.accept(Optional.empty())));
  }

  @ParameterizedTest(name = "large={0}")
  @ValueSource(booleans = {false, true})
  void importHasEachStoredPageAndNoLaterOne(boolean large) throws IOException {
    if (large) {
      writeLargeRun();
      receiver.close();
      receiver = new StoreDriver(receiverDirectory, SETTINGS);
    } else {
      writeRows(60, sender);
    }
    RowStore.Snapshot snapshot = openSnapshot();
    List<RunInfo> runs = listRuns(snapshot, 0);
    List<List<RunInfo.Slice>> pages =
        large ? splitRange(runs.getFirst(), 0, runs.getFirst().sizeBytes()) : splitPages(runs);
    RunImport target = continueImport(runs, new HashMap<>());

    for (int index = 0; index < pages.size(); index++) {
      assertThat(readImport(target, pages.get(index))).isEmpty();
      copyPages(snapshot, target, pages.subList(index, index + 1));
      for (List<RunInfo.Slice> page :
          List.of(pages.get(random.nextInt(index + 1)), pages.get(index))) {
        assertThat(readImport(target, page).orElseThrow())
            .isEqualTo(readPage(snapshot, page).orElseThrow());
      }
    }
  }
}
