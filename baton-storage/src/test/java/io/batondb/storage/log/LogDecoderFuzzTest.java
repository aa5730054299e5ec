package io.batondb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import io.batondb.raft.RecoveredLog;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Gives the decoders mutated input, as if the frame checksum had missed the damage. */
class LogDecoderFuzzTest {
  private static final long SALT = 7;

  private final Random random = new Random(1);

  @Test
  void recordDecoderRejectsMalformedInput() {
    GroupModel group = GroupModel.EMPTY;
    for (int i = 0; i < 100; i++) {
      LogWrite write = group.generateWrite(3, random);
      group = group.applyWrite(write);
      fuzzDecoder(
          write,
          (int) RecordCodec.computeRecordBytes(write),
          target -> RecordCodec.writeRecord(target, SALT, write),
          source -> RecordCodec.readRecord(source, SALT));
    }
  }

  @Test
  void entryChecksumCoversSaltGroupAndIndex() {
    LogWrite write = LogDriver.createAppend(3, 9, 10);
    ByteBuffer buffer = ByteBuffer.allocate((int) RecordCodec.computeRecordBytes(write));
    RecordCodec.writeRecord(buffer, SALT, write);
    buffer.position(RecordCodec.computePrefixBytes(write));
    assertThat(RecordCodec.readEntry(buffer.slice(), SALT, 3, 9).index()).isEqualTo(9);
    assertThatThrownBy(() -> RecordCodec.readEntry(buffer.slice(), SALT + 1, 3, 9))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> RecordCodec.readEntry(buffer.slice(), SALT, 4, 9))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> RecordCodec.readEntry(buffer.slice(), SALT, 3, 8))
        .hasMessageContaining("checksum");
  }

  @Test
  void checkpointDecoderRejectsMalformedInput() {
    RecoveredLog log =
        new RecoveredLog(new LogPoint(4, 1), List.of(new LogPoint(5, 2)), 9, new byte[] {1, 2});
    Checkpoint checkpoint = new Checkpoint(6, Map.of(1, log, 2, RecoveredLog.EMPTY));
    fuzzDecoder(
        checkpoint, checkpoint.computeEncodedBytes(), checkpoint::writeTo, Checkpoint::readFrom);
  }

  @Test
  void indexDecodersRejectMalformedInput() {
    SegmentIndex index = new SegmentIndex(6, Map.of(1, new SegmentIndex.TableReference(5, 8192)));
    fuzzDecoder(index, index.computeEncodedBytes(), index::writeTo, SegmentIndex::readFrom);
    EntryTable table = new EntryTable();
    table.putEntry(5, 4153, 30);
    table.putEntry(6, 4183, 17);
    fuzzDecoder(
        table.copyRange(5, 6, 100),
        table.computeEncodedBytes(),
        table::writeTo,
        EntryTable::readFrom);
  }

  private void fuzzDecoder(
      Object expected,
      int byteCount,
      Consumer<ByteBuffer> encoder,
      Function<ByteBuffer, ?> decoder) {
    byte[] encoded = new byte[byteCount];
    encoder.accept(ByteBuffer.wrap(encoded));
    assertThat((Object) decoder.apply(ByteBuffer.wrap(encoded)))
        .usingRecursiveComparison()
        .isEqualTo(expected);
    for (int i = 0; i < 300; i++) {
      byte[] mutated =
          Arrays.copyOf(encoded, random.nextBoolean() ? byteCount : 1 + random.nextInt(byteCount));
      for (int j = random.nextInt(4); j >= 0; j--) {
        mutated[random.nextInt(Math.min(mutated.length, 100))] = (byte) random.nextInt();
      }
      try {
        assertThat((Object) decoder.apply(ByteBuffer.wrap(mutated))).isNotNull();
      } catch (RuntimeException e) {
        assertThat(e)
            .isInstanceOfAny(IllegalArgumentException.class, BufferUnderflowException.class);
      }
    }
  }
}
