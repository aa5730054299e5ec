package io.batondb.storage.log;

import static io.batondb.storage.log.LogDriver.SEGMENT_BYTES;
import static io.batondb.storage.log.LogDriver.createAppend;
import static io.batondb.storage.log.LogDriver.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private final MemoryLogDirectory directory = new MemoryLogDirectory(1);

  @Test
  void startUpWritesOneBlock() throws IOException {
    new LogDriver(directory, LogSettings.DEFAULT).close();
    assertThat(directory.getWrittenBytes()).isEqualTo(Frame.BLOCK_BYTES);
  }

  @Test
  void writesWithinMinSyncIntervalShareOneBatchAndOneHandOff() throws IOException {
    LogSettings settings = LogSettings.DEFAULT.withMinSyncInterval(Duration.ofHours(1));
    try (LogDriver driver = new LogDriver(directory, settings)) {
      driver.commitWrite(createAppend(0, 1, 10));
      for (int groupId = 1; groupId <= 50; groupId++) {
        driver.submitWrite(createAppend(groupId, 1, 10));
      }
      assertThat(driver.log.getPendingBytes()).isEqualTo(500);
      driver.submitWrite(createAppend(0, 2, 4 << 20)); // A full batch ends the interval.
      driver.runUntil(() -> driver.getDurableCount() >= 51);
      assertThat(driver.getHandOffCount()).isEqualTo(2);
    }
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.log.getRecoveredLog(0).lastIndex()).as("synced by close").isEqualTo(2);
    }
  }

  @Test
  void groupedWritesShareOneBatch() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.log.groupWrites(() -> {
        for (int groupId = 0; groupId < 10; groupId++) {
          driver.submitWrite(createAppend(groupId, 1, 10));
          LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
      });
      assertThat(driver.awaitWrites()).isTrue();
      assertThat(driver.log.getDurableSequence()).isEqualTo(1);
    }
  }

  @Test
  void gapIsRejectedBeforeItReachesTheDisk() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      assertThatThrownBy(() -> driver.log.write(createAppend(5, 2, 10), () -> {}))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll("firstIndex=2", "groupId=5", "lastIndex=0");
      driver.commitWrite(createAppend(5, 1, 10));
      assertThat(driver.log.getDurableSequence()).isEqualTo(1);
    }
  }

  @Test
  void stateOutlivesFreedSegments() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitWrite(new LogWrite(1, new LogPoint(7, 3), List.of(), new byte[] {42}));
      driver.commitEntries(0, 1, 200, 3000);
      driver.commitBase(0, 200);
      driver.runUntil(() -> directory.listSegments().size() == 1);
      assertThat(driver.readEntries(0, 1, 200, 1000)).isEmpty();
    }
    directory.losePower(0);
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.log.getRecoveredLog(1))
          .usingRecursiveComparison()
          .isEqualTo(new RecoveredLog(new LogPoint(7, 3), List.of(), 7, new byte[] {42}));
      assertThat(driver.log.getDurableSequence()).isEqualTo(202);
    }
  }

  @ParameterizedTest(name = "compacted={0}")
  @ValueSource(booleans = {false, true})
  void resetToOriginDiscardsGroupAndPinsNoSegment(boolean compacted) throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitEntries(0, 1, 100, 3000);
      if (compacted) {
        driver.commitBase(0, 10);
      }
      driver.commitWrite(new LogWrite(0, LogPoint.ORIGIN, List.of(), new byte[0]));
      assertThat(driver.log.getSizeBytes()).isLessThan(SEGMENT_BYTES);
      assertThat(driver.log.findCompactionTargets(0)).isEmpty();
      driver.runUntil(() -> directory.listSegments().size() == 1);
    }
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.log.getRecoveredLog(0))
          .usingRecursiveComparison()
          .isEqualTo(new RecoveredLog(LogPoint.ORIGIN, List.of(), 0, new byte[0]));
      assertThat(driver.log.getSizeBytes()).isEqualTo(Frame.BLOCK_BYTES);
      driver.commitEntries(0, 1, 1, 5);
      assertThat(driver.readEntries(0, 1, 1, 100).getFirst().payload()).hasSize(5);
    }
  }

  @Test
  void rewrittenEntriesPinNoSegmentAndStayReadable() throws IOException {
    List<LogEntry> entries =
        List.of(LogDriver.createEntry(1, 1, 10), LogDriver.createEntry(1, 2, 10));
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitWrite(new LogWrite(1, null, entries, null));
      driver.commitEntries(0, 1, 200, 3000);
      driver.commitBase(0, 200);
      assertThat(driver.log.findCompactionTargets(0)).containsOnlyKeys(1);

      var read = new AtomicReference<List<LogEntry>>();
      var segmentFreed = new CountDownLatch(1);
      directory.delayNextOpenForReading(segmentFreed);
      driver.log.read(1, 1, 2, 1000, read::set);
      driver.runUntil(directory::isOpenDelayed);
      try {
        driver.commitWrite(new LogWrite(1, null, entries, null));
        driver.runUntil(() -> directory.listSegments().size() == 1);
      } finally {
        segmentFreed.countDown();
      }
      driver.runUntil(() -> read.get() != null);
      assertThat(read.get()).usingRecursiveComparison().isEqualTo(entries);
    }
    directory.losePower(0);
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.readRecoveredEntries(1)).usingRecursiveComparison().isEqualTo(entries);
    }
  }

  @Test
  void compactionTargetsAreSufficientAndMinimal() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitEntries(2, 1, 1, 10);
      for (long index = 1; index <= 100; index++) {
        driver.commitEntries(0, index, index, 3000);
        driver.commitEntries(1, index, index, 3000);
      }
      driver.commitEntries(3, 1, 1, 10);
      assertThat(driver.log.findCompactionTargets(driver.log.getSizeBytes())).isEmpty();
      long budgetBytes = driver.log.getSizeBytes() / 2;
      Map<Integer, Long> targets = driver.log.findCompactionTargets(budgetBytes);
      assertThat(targets).containsOnlyKeys(0, 1, 2).containsEntry(2, 1L);
      driver.commitBase(2, 1);
      driver.commitBase(1, targets.get(1));
      driver.commitBase(0, targets.get(0) - 1);
      assertThat(driver.log.findCompactionTargets(budgetBytes)).containsKey(0);
      long sizeBytes = driver.log.getSizeBytes();
      driver.commitBase(0, targets.get(0));
      assertThat(driver.log.getSizeBytes()).isLessThan(sizeBytes);
      // The four writes of a base, and a rotation among them, have added to the log.
      assertThat(driver.log.getSizeBytes())
          .isLessThanOrEqualTo(budgetBytes + 12 * Frame.BLOCK_BYTES);
    }
  }

  @Test
  void restartScansOnlyLastSegment() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitEntries(0, 1, 1000, 3000);
    }
    long readBytes = directory.getReadBytes();
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(directory.getReadBytes() - readBytes).isLessThan(SEGMENT_BYTES);
      assertThat(driver.readRecoveredEntries(0)).hasSize(1000);
    }
  }

  @Test
  void failedSyncIsFatalAndAcknowledgesNothingMore() throws IOException {
    LogDriver driver = new LogDriver(directory, LogSettings.DEFAULT);
    driver.commitEntries(0, 1, 1, 10);
    directory.failNextFileSync();
    driver.submitWrite(createAppend(0, 2, 10));
    driver.submitWrite(createAppend(0, 3, 10));
    assertThat(driver.awaitWrites()).isFalse();
    driver.submitWrite(createAppend(0, 4, 10));
    driver.close();
    assertThat(driver.getFailure()).hasMessage("injected sync failure");
    assertThat(driver.getDurableCount()).isEqualTo(1);
    assertThat(driver.log.getDurableSequence()).isEqualTo(1);
  }

  @Test
  void batchRecoveredFromPageCacheAfterFailedSyncSurvivesPowerLoss() throws IOException {
    try (LogDriver driver = new LogDriver(directory, LogSettings.DEFAULT)) {
      directory.failNextFileSync();
      driver.submitWrite(createAppend(0, 1, 20_000));
      assertThat(driver.awaitWrites()).isFalse();
    }
    directory.restartProcess();
    for (int restart = 0; restart < 2; restart++) {
      try (LogDriver driver = new LogDriver(directory)) {
        assertThat(driver.readRecoveredEntries(0)).hasSize(1);
      }
      directory.losePower(0);
    }
  }

  @Test
  void crashThenPowerLossAtEveryStepOfRecoveryLosesNothing() throws IOException {
    int stepCount = 25;
    for (int crashStep = 0; crashStep < stepCount; crashStep++) {
      for (int powerLossStep = 0; powerLossStep < stepCount; powerLossStep++) {
        MemoryLogDirectory disk = new MemoryLogDirectory(1);
        try (LogDriver driver = new LogDriver(disk)) {
          driver.commitEntries(0, 1, 2, 10);
        }
        crashDuringOpen(disk, crashStep);
        disk.restartProcess();
        crashDuringOpen(disk, powerLossStep);
        disk.losePower(0);
        try (LogDriver driver = new LogDriver(disk)) {
          assertThat(driver.readRecoveredEntries(0)).hasSize(2);
        }
      }
    }
  }

  private static void crashDuringOpen(MemoryLogDirectory disk, int step) {
    disk.injectFault(step, true);
    try {
      new LogDriver(disk).close();
    } catch (IOException e) {
      assertThat(e).hasMessage("injected fault");
    }
  }

  @Test
  void fullDiskDelaysWritesUntilThereIsSpace() throws IOException {
    long lastIndex;
    try (LogDriver driver = new LogDriver(directory)) {
      lastIndex = writeUntilDiskIsFull(driver);

      directory.limitFreeSpace(SEGMENT_BYTES);

      assertThat(driver.awaitWrites()).isTrue();
    }
    directory.losePower(0);
    try (LogDriver restarted = new LogDriver(directory)) {
      assertThat(restarted.readRecoveredEntries(0)).hasSize((int) lastIndex);
    }
  }

  /** Returns the index of the entry whose write the disk has refused repeatedly. */
  private long writeUntilDiskIsFull(LogDriver driver) {
    directory.limitFreeSpace(3 * SEGMENT_BYTES);
    // This prevents spares, whose writes would be refused too.
    directory.reportFullDisk();
    driver.runUntil(() -> driver.log.getFreeDiskBytes() == 0);
    int index = 0;
    while (driver.getDurableCount() == index) {
      int nextIndex = ++index;
      driver.submitWrite(createAppend(0, nextIndex, 3000));
      driver.runUntil(
          () -> driver.getDurableCount() == nextIndex || directory.getRefusedWriteCount() > 1);
    }
    assertThat(driver.getFailure()).isNull();
    return index;
  }

  @Test
  void closeOnAFullDiskLosesNoAcknowledgedWrite() throws IOException {
    LogDriver driver = new LogDriver(directory);
    writeUntilDiskIsFull(driver);
    driver.close();
    assertThat(driver.getFailure()).isNull();
    directory.losePower(0.5);
    directory.limitFreeSpace(SEGMENT_BYTES);
    try (LogDriver restarted = new LogDriver(directory)) {
      assertThat(restarted.readRecoveredEntries(0))
          .hasSizeGreaterThanOrEqualTo(driver.getDurableCount());
    }
  }

  /** An open bug: see journal/full-disk-halts-flush.md. */
  @Test
  @Tag("expected-failure")
  void logOpensOnADiskWithoutAFreeByte() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      writeUntilDiskIsFull(driver);
    }
    directory.limitFreeSpace(0);

    assertThatThrownBy(() -> new LogDriver(directory).close())
        .as("an expected failure; remove the mark if the bug is fixed")
        .matches(FullDiskRetry::isCausedByFullDisk);
  }

  @Test
  void sparesGiveUpTheSpaceThatAFlushNeeds() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitEntries(0, 1, 300, 3000);
      driver.commitBase(0, 300);
      driver.runUntil(() -> countSpareBytes(driver) >= 4L * SEGMENT_BYTES);
      directory.limitFreeSpace(0);

      driver.log.setMinFreeDiskBytes(100L * SEGMENT_BYTES);

      driver.runUntil(() ->
          directory.getUsableBytes() >= 3L * SEGMENT_BYTES
              && countSpareBytes(driver) == SEGMENT_BYTES);
      assertThat(directory.listFiles()).filteredOn(name -> name.endsWith(".spare")).hasSize(1);
    }
  }

  private static long countSpareBytes(LogDriver driver) {
    return driver.log.getUsableDiskBytes() - driver.log.getFreeDiskBytes();
  }

  @Test
  void sparesCountAsUsableAndAreWritableOnFullDisk() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitEntries(0, 1, 300, 3000);
      driver.commitBase(0, 300);
      driver.runUntil(() -> directory.listSegments().size() == 1);
    }
    try (LogDriver driver = new LogDriver(directory)) {
      driver.runUntil(() -> directory.listSegments().size() == 1);
      directory.limitFreeSpace(0);
      driver.runUntil(() -> driver.log.getUsableDiskBytes() <= 5L * SEGMENT_BYTES);
      assertThat(driver.log.getUsableDiskBytes()).isGreaterThanOrEqualTo(2L * SEGMENT_BYTES);
      driver.commitEntries(0, 301, 370, 3000);
    }
    directory.limitFreeSpace(SEGMENT_BYTES);
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.readRecoveredEntries(0)).hasSize(70);
    }
  }

  @Test
  void readThatRacesWithRecyclingReturnsRightEntriesOrNone() throws IOException {
    List<LogEntry> results = new ArrayList<>();
    try (LogDriver driver = new LogDriver(directory)) {
      for (long index = 1; index <= 1000; index++) {
        driver.commitEntries(0, index, index, 3000);
        if (index % 50 == 0) {
          for (long fromIndex = index - 49; fromIndex <= index; fromIndex++) {
            driver.log.read(0, fromIndex, index, 1 << 20, results::addAll);
          }
          driver.commitBase(0, index);
        }
      }
      assertThat(driver.readEntries(0, 1, 1, 1)).isEmpty();
    }
    assertThat(results)
        .allMatch(e -> Arrays.equals(e.payload(), createEntry(0, e.index(), 3000).payload()));
  }
}
