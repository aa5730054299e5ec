package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuplicateCheckTest {
  private static final ProducerId SCANNER = ProducerId.forName("scanner");

  private CursorTable cursors = new CursorTable();
  private long timeMillis = 1_800_000_000_000L;

  /** The model keeps the hashes of the last batches in a sorted map. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void onlyARecentSequenceWithItsOwnContentIsARetry(long seed) {
    var random = new SplittableRandom(seed);
    var expectedHashes = new TreeMap<Long, Long>();
    for (long cursor = 1; cursor < 600; cursor += random.nextInt(1, 4)) {
      long hash = random.nextLong(1, 4);
      commitBatch(cursor, hash);
      expectedHashes.put(cursor, hash);
      if (expectedHashes.size() > Limits.PRODUCER_WINDOW) {
        expectedHashes.pollFirstEntry();
      }
      if (random.nextInt(20) == 0) {
        reopenCursors();
      }
      for (long sequence = Math.max(1, cursor - 100); sequence <= cursor; sequence++) {
        long sentHash = random.nextLong(1, 4);
        Long committedHash = expectedHashes.get(sequence);
        if (committedHash != null && committedHash == sentHash) {
          assertThat(findRefusal(sequence, sentHash)).isNull();
        } else {
          assertThat(findRefusal(sequence, sentHash))
              .hasMessageContainingAll(
                  committedHash == null ? "cannot be verified" : "other content",
                  "a sequence above " + (cursor - 1));
        }
      }
    }
  }

  @Test
  void storedCursorWithoutHashesOpensAndVerifiesNoRetry() {
    commitBatch(1, 0);
    commitBatch(2, 0);
    reopenCursors();
    commitBatch(3, 7);
    assertThat(findRefusal(1, 7)).hasMessageContaining("cannot be verified");
    assertThat(findRefusal(2, 7)).hasMessageContaining("cannot be verified");
    assertThat(findRefusal(3, 7)).isNull();
  }

  @Test
  void reservationExpiresAfterADayAlthoughItsProducerIsBusy() {
    commitBatch(1, 7);
    timeMillis += TimeUnit.HOURS.toMillis(23);
    commitBatch(2, 8);
    assertThat(findRefusal(1, 7)).isNull();
    timeMillis += TimeUnit.HOURS.toMillis(2);
    assertThat(findRefusal(1, 7)).hasMessageContaining("cannot be verified");
    assertThat(findRefusal(2, 8)).isNull();
  }

  private void commitBatch(long sequence, long contentHash) {
    cursors.advance(
        createBatch(sequence, contentHash).withVersion(timeMillis * 1000), 1, sequence, timeMillis);
  }

  private @Nullable BatonException findRefusal(long sequence, long contentHash) {
    return DuplicateCheck.findRefusal(cursors, createBatch(sequence, contentHash), timeMillis);
  }

  private void reopenCursors() {
    ByteBuf buffer = Unpooled.buffer();
    cursors.writeTo(buffer);
    cursors = new CursorTable();
    cursors.readFrom(buffer);
  }

  private static Batch createBatch(long sequence, long contentHash) {
    return new Batch(
        SCANNER,
        Batch.ANY_PREVIOUS,
        sequence,
        0,
        1,
        BatchAttributes.forNamedWrite(contentHash),
        RowBlock.EMPTY);
  }
}
