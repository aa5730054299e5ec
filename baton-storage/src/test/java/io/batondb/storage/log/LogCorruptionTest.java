package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.LogEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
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

  @ParameterizedTest(name = "offsetInFrame={0}")
  @ValueSource(ints = {0, 20, 100})
  void damagedLastBatchIsDroppedAsTornTail(int offsetInFrame) throws IOException {
    int offset = directory.readFile(segments.getLast()).length - Frame.BLOCK_BYTES;
    directory.flipBit(segments.getLast(), offset + offsetInFrame);
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.readRecoveredEntries(0)).hasSize(ENTRY_COUNT - 1);
      assertThat(driver.log.getDurableSequence()).isEqualTo(ENTRY_COUNT - 1);
    }
  }

  @ParameterizedTest(name = "offset={0}")
  @ValueSource(ints = {0, 40, 4096, 4196, 8192, 8292})
  void damageBeforeLastBatchIsReportedWithFileAndOffset(int offset) {
    directory.flipBit(segments.getLast(), offset);
    assertOpenFails(segments.getLast() + ", offset=" + (offset - offset % Frame.BLOCK_BYTES));
  }

  @ParameterizedTest(name = "segmentIndex={0}")
  @ValueSource(ints = {0, 1, 2, 3})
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
  void damagedIndexDirectoryIsReported() {
    int footerOffset = LogDriver.SEGMENT_BYTES - Frame.BLOCK_BYTES;
    long directoryOffset =
        ByteBuffer.wrap(directory.readFile(segments.get(1)))
            .getLong(footerOffset + Frame.HEADER_BYTES);
    directory.flipBit(segments.get(1), (int) directoryOffset + Frame.HEADER_BYTES + 14);
    assertOpenFails(segments.get(1) + ", offset=" + directoryOffset);
  }

  @Test
  void damagedEntryInSealedSegmentFailsReadAndNextOpen() throws IOException {
    directory.flipBit(segments.getFirst(), Frame.BLOCK_BYTES + 1000);
    try (LogDriver driver = new LogDriver(directory)) {
      assertThat(driver.readEntries(0, 1, 1, 1)).isNull();
      assertThat(driver.getFailure())
          .isInstanceOf(CorruptLogException.class)
          .hasMessageContainingAll(segments.getFirst(), "offset=4153", "index=1");
    }
    directory.losePower(0);
    assertOpenFails("an earlier run found damage");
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
  void randomBitFlipNeverYieldsWrongEntry(long seed) throws IOException {
    Random random = new Random(seed);
    String segment = segments.get(random.nextInt(segments.size()));
    int blockCount = directory.readFile(segment).length / Frame.BLOCK_BYTES;
    int block =
        random.nextBoolean() ? random.nextInt(blockCount) : blockCount - 1 - random.nextInt(5);
    directory.flipBit(segment, block * Frame.BLOCK_BYTES + random.nextInt(100));
    try (LogDriver driver = new LogDriver(directory)) {
      List<LogEntry> entries = driver.readRecoveredEntries(0);
      List<LogEntry> expected =
          LongStream.rangeClosed(1, entries.size())
              .mapToObj(index -> LogDriver.createEntry(0, index, PAYLOAD_BYTES))
              .toList();
      assertThat(GroupModel.describeEntries(entries))
          .isEqualTo(GroupModel.describeEntries(expected));
      if (driver.getFailure() == null) {
        boolean lastBatchDamaged = segment.equals(segments.getLast()) && block == blockCount - 1;
        assertThat(entries).hasSize(lastBatchDamaged ? ENTRY_COUNT - 1 : ENTRY_COUNT);
      } else {
        assertThat(driver.getFailure()).isInstanceOf(CorruptLogException.class);
      }
    } catch (CorruptLogException e) {
      assertThat(e).hasMessageContaining(segment);
    }
  }
}
