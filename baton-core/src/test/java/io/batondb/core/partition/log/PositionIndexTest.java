package io.batondb.core.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.raft.LogEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PositionIndexTest {
  @ParameterizedTest
  @ValueSource(ints = {40_000, 300_000, 8_000_000})
  void logOfAnyLengthCanBeTruncatedWithinOnePercent(int entryCount) {
    var random = new SplittableRandom(entryCount);
    var positions = new PositionIndex();
    byte[] payload = new byte[200];
    long position = 0;
    for (int index = 1; index <= entryCount; index++) {
      position += random.nextInt(1, 20);
      positions.addEntry(new LogEntry(index, 1, LogEntry.Type.COMMAND, payload), position);
    }
    ByteBuf checkpointed = Unpooled.buffer();
    positions.writeTo(checkpointed);
    assertThat(checkpointed.readableBytes()).isLessThan(17 << 10);
    int step = entryCount / 100;
    for (long index = step; index < entryCount; index += step) {
      assertThat(positions.findCeilingIndex(index)).isBetween(index, index + step);
      assertThat(positions.truncate(index)).isBetween(index - step, index);
    }
  }
}
