package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogCorruptionTest {
  private static final int ENTRY_COUNT = 95;
  private static final int PAYLOAD_BYTES = 3000;

  private final MemoryLogDirectory directory = new MemoryLogDirectory(1);
  private List<String> segments;

  /** Writes one block per batch: three sealed segments, and the last with several batches. */
  @BeforeEach
  void writeLog() throws IOException {
    // This prevents spares, whose timing would change the segment boundaries.
    directory.reportFullDisk();
    try (LogDriver driver = new LogDriver(directory)) {
      driver.commitEntries(0, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    }
    segments = directory.listSegments();
    assertThat(segments).hasSize(4);
  }

  private void assertOpenFails(String expectedMessage) {
    assertThatThrownBy(() -> new LogDriver(directory))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining(expectedMessage);
  }

  private void invertBytes(String segment, int offset, int byteCount) {
    directory.editFile(
        segment,
        bytes -> {
          for (int index = offset; index < offset + byteCount; index++) {
            bytes[index] ^= (byte) 0xff;
          }
          return bytes;
        });
  }

  private static boolean hasDamagedBatch(LogDriver driver) {
    return driver.log.hasDamagedBatch();
  }

  /** Returns the indexes that the log reports as damaged, and requires all others to be intact. */
  private static List<Long> findDamagedIndexes(LogDriver driver) {
    List<Long> damagedIndexes = new ArrayList<>();
    driver.log.setDamageListener((_, index) -> damagedIndexes.add(index));
    for (long index = 1; index <= driver.log.getRecoveredLog(0).lastIndex(); index++) {
      List<LogEntry> entries = driver.readEntries(0, index, index, 1);
      if (entries.isEmpty()) {
        assertThat(damagedIndexes.getLast()).isGreaterThanOrEqualTo(index);
        index = damagedIndexes.getLast();
      } else {
        assertThat(GroupModel.describeEntries(entries))
            .isEqualTo(
                GroupModel.describeEntries(
                    List.of(LogDriver.createEntry(0, index, PAYLOAD_BYTES))));
      }
    }
    return damagedIndexes;
  }

  private void assertRecovers(int expectedLastIndex, List<Long> expectedDamagedIndexes)
      throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.log.getRecoveredLog(0).lastIndex()).isEqualTo(expectedLastIndex);
      assertThat(driver.log.getDurableSequence()).isEqualTo(expectedLastIndex);
      assertThat(hasDamagedBatch(driver)).isEqualTo(expectedLastIndex < ENTRY_COUNT);
      assertThat(findDamagedIndexes(driver)).isEqualTo(expectedDamagedIndexes);
    }
  }

  @ParameterizedTest(name = "offsetInFrame={0}")
  @ValueSource(ints = {0, 8, 20, 40, 100})
  void damagedLastBatchIsDroppedAndReportedAtEachStart(int offsetInFrame) throws IOException {
    int offset = directory.readFile(segments.getLast()).length - Frame.BLOCK_BYTES;
    invertBytes(segments.getLast(), offset + offsetInFrame, 2);
    assertRecovers(ENTRY_COUNT - 1, List.of());
    directory.losePower(0);
    assertRecovers(ENTRY_COUNT - 1, List.of());
  }

  @ParameterizedTest(name = "offset={0}")
  @ValueSource(ints = {0, 40, 4096, 8192, 8228, 8240})
  void flippedBitOutsideTheEntriesCostsNothing(int offset) throws IOException {
    directory.flipBit(segments.getLast(), offset);
    assertRecovers(ENTRY_COUNT, List.of());
  }

  @ParameterizedTest(name = "byteCount={0}")
  @ValueSource(ints = {1, 512})
  void damagedPayloadBeforeLastBatchCostsOnlyItsEntry(int byteCount) throws IOException {
    int length = directory.readFile(segments.getLast()).length;
    invertBytes(segments.getLast(), length - 2 * Frame.BLOCK_BYTES + 100, byteCount);
    assertRecovers(ENTRY_COUNT, List.of(ENTRY_COUNT - 1L));
    assertRecovers(ENTRY_COUNT, List.of(ENTRY_COUNT - 1L));
  }

  /** At the last offset, the damage is in an entry's term. */
  @ParameterizedTest(name = "offset={0}")
  @ValueSource(ints = {0, 40, 4096, 8192, 8228, 8262})
  void damageThatHidesItsGroupsIsReportedWithFileAndOffset(int offset) {
    invertBytes(segments.getLast(), offset, 2);
    assertOpenFails(segments.getLast() + ", offset=" + (offset - offset % Frame.BLOCK_BYTES));
  }

  @Test
  void missingFirstSegmentCostsOnlyItsEntries() throws IOException {
    directory.delete(segments.getFirst());
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(findDamagedIndexes(driver))
          .singleElement()
          .matches(index -> index < ENTRY_COUNT / 3);
    }
  }

  @ParameterizedTest(name = "segmentIndex={0}")
  @ValueSource(ints = {1, 2, 3})
  void missingSegmentIsReported(int segmentIndex) throws IOException {
    directory.delete(segments.get(segmentIndex));
    assertOpenFails(segments.get(segmentIndex) + ", offset=0: the segment is missing");
  }

  @Test
  void segmentUnderAnotherNameIsReported() {
    directory.editFile(segments.get(1), _ -> directory.readFile(segments.getFirst()));
    assertOpenFails("segmentNumber=1");
  }

  @Test
  void truncatedSealedSegmentIsReported() {
    directory.editFile(segments.get(1), bytes -> Arrays.copyOf(bytes, 100));
    assertOpenFails(segments.get(1));
  }

  @Test
  void damagedIndexDirectoryIsRebuilt() throws IOException {
    int footerOffset = LogDriver.SEGMENT_BYTES - Frame.BLOCK_BYTES;
    long directoryOffset =
        ByteBuffer.wrap(directory.readFile(segments.get(1)))
            .getLong(footerOffset + Frame.HEADER_BYTES);
    invertBytes(segments.get(1), (int) directoryOffset + Frame.HEADER_BYTES + 14, 2);
    assertRecovers(ENTRY_COUNT, List.of());
  }

  @Test
  void damagedEntryInSealedSegmentFailsOnlyItsOwnReads() throws IOException {
    directory.flipBit(segments.getFirst(), Frame.BLOCK_BYTES + 1000);
    assertRecovers(ENTRY_COUNT, List.of(1L));
    directory.losePower(0);
    assertRecovers(ENTRY_COUNT, List.of(1L));
  }

  @Test
  void unreadableSectorFailsOnlyTheReadsThatNeedIt() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      directory.failReads(segments.getFirst(), Frame.BLOCK_BYTES + 1000);

      assertThat(findDamagedIndexes(driver)).containsExactly(1L);
      // This read is long enough to prefetch its region, which has the sector.
      assertThat(driver.readEntries(0, 2, 20, Integer.MAX_VALUE)).hasSize(19);
    }
  }

  @Test
  void unreadableIndexCostsOnlyItsSegment() throws IOException {
    try (LogDriver driver = new LogDriver(directory)) {
      directory.failReads(segments.getFirst(), LogDriver.SEGMENT_BYTES - Frame.BLOCK_BYTES);

      assertThat(findDamagedIndexes(driver))
          .isNotEmpty()
          .allMatch(index -> index < ENTRY_COUNT / 3);
    }
  }

  @ParameterizedTest(name = "offsetInFrame={0}")
  @ValueSource(ints = {0, 1000})
  void unreadableLastBatchIsDroppedAndReported(int offsetInFrame) throws IOException {
    int offset = directory.readFile(segments.getLast()).length - Frame.BLOCK_BYTES;
    directory.failReads(segments.getLast(), offset + offsetInFrame);
    assertRecovers(ENTRY_COUNT - 1, List.of());
  }

  @Test
  void unreadableBlocksThatMayHideTwoBatchesAreCorruption() {
    int length = directory.readFile(segments.getLast()).length;
    directory.failReads(segments.getLast(), length - Frame.BLOCK_BYTES);
    directory.failReads(segments.getLast(), length - 2 * Frame.BLOCK_BYTES);
    assertOpenFails("more than one batch");
  }

  @Test
  void unreadableEarlierBatchIsCorruption() {
    directory.failReads(segments.getLast(), Frame.BLOCK_BYTES);
    assertOpenFails("is invalid, but sequence=");
  }

  @Test
  void unreadableIndexAndUnusedBlockCostNothingAtStart() throws IOException {
    int length = directory.readFile(segments.getLast()).length;
    directory.editFile(
        segments.getLast(), bytes -> Arrays.copyOf(bytes, length + 4 * Frame.BLOCK_BYTES));
    directory.failReads(segments.getLast(), length + Frame.BLOCK_BYTES);
    // Recovery writes the index again, directly after the batches.
    directory.failReads(segments.getFirst(), LogDriver.SEGMENT_BYTES - Frame.BLOCK_BYTES);
    assertRecovers(ENTRY_COUNT, List.of());
  }

  /** A recycled segment keeps old row values, which can have any bytes. */
  @Test
  void staleBytesThatResembleAHeaderOfAnotherVersionAreIgnored() throws IOException {
    directory.editFile(
        segments.getLast(),
        bytes -> {
          var extended =
              ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + 3 * Frame.BLOCK_BYTES));
          for (int offset = bytes.length; offset < extended.limit(); offset += Frame.BLOCK_BYTES) {
            ByteBuffer header = extended.slice(offset, Frame.HEADER_BYTES);
            new Frame(Frame.Kind.BATCH, offset, 7, 1, 0, 0).writeHeader(header);
            header.putShort(4, (short) 99).putInt(32, Frame.computeChecksum(header.slice(0, 32)));
          }
          return extended.array();
        });

    assertRecovers(ENTRY_COUNT, List.of());
  }

  @Test
  void unknownFormatVersionIsNotReportedAsCorruption() {
    directory.editFile(
        segments.getLast(),
        bytes -> {
          ByteBuffer header = ByteBuffer.wrap(bytes).putShort(4, (short) 2);
          header.putInt(32, Frame.computeChecksum(header.slice(0, 32)));
          return bytes;
        });
    assertThatThrownBy(() -> new LogDriver(directory))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("formatVersion=2");
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("io.batondb.storage.log.LogModelTest#generateSeeds")
  void randomBitFlipNeverYieldsWrongEntryAndCostsAtMostOne(long seed) throws IOException {
    Random random = new Random(seed);
    String segment = segments.get(random.nextInt(segments.size()));
    int blockCount = directory.readFile(segment).length / Frame.BLOCK_BYTES;
    int block =
        random.nextBoolean() ? random.nextInt(blockCount) : blockCount - 1 - random.nextInt(5);
    directory.flipBit(segment, block * Frame.BLOCK_BYTES + random.nextInt(100));
    try (LogDriver driver = new LogDriver(directory)) {
      long droppedCount = ENTRY_COUNT - driver.log.getRecoveredLog(0).lastIndex();
      boolean lastBatchDamaged = segment.equals(segments.getLast()) && block == blockCount - 1;
      assertThat(droppedCount).isBetween(0L, lastBatchDamaged ? 1L : 0L);
      assertThat(hasDamagedBatch(driver)).isEqualTo(droppedCount > 0);
      assertThat(findDamagedIndexes(driver).size() + droppedCount).isLessThanOrEqualTo(1);
    }
  }
}
