package io.batondb.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the table with a model that keeps each producer's receipts in a sorted map. */
class CursorTableTest {
  private static final int PARTITION = 3;
  private static final long TIME_MILLIS = 1_800_000_000_000L;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsUnconfirmedReceiptsWithinTheWindow(long seed) {
    var random = new SplittableRandom(seed);
    List<ProducerId> producers =
        Stream.generate(() -> ProducerId.forClient(TIME_MILLIS, random))
            .limit(random.nextInt(1, 40))
            .toList();
    var expected = new HashMap<ProducerId, TreeMap<Long, Receipt>>();
    var table = new CursorTable();
    for (long position = 1; position <= 5000; position++) {
      ProducerId producer = producers.get(random.nextInt(producers.size()));
      TreeMap<Long, Receipt> receipts = expected.computeIfAbsent(producer, _ -> new TreeMap<>());
      long cursor = receipts.isEmpty() ? 0 : receipts.lastKey();
      long confirmed =
          random.nextInt(10 * (int) seed) == 0 ? Math.max(0, cursor - random.nextInt(20)) : 0;
      Batch batch =
          createBatch(producer, cursor, cursor + random.nextInt(1, 3), confirmed)
              .withVersion(random.nextLong());
      table.advance(batch, seed, position, TIME_MILLIS);
      receipts.headMap(confirmed, true).clear();
      receipts.put(batch.sequence(), new Receipt(seed, PARTITION, position, batch.version()));
      if (receipts.size() > Limits.PRODUCER_WINDOW) {
        receipts.pollFirstEntry();
      }
      if (random.nextInt(500) == 0) {
        table = copyThroughEncoding(table);
      }
      for (long sequence = Math.max(1, cursor - 80); sequence <= batch.sequence(); sequence++) {
        assertThat(table.findReceipt(PARTITION, createBatch(producer, 0, sequence, 0)))
            .isEqualTo(receipts.get(sequence));
      }
    }
  }

  private static Batch createBatch(
      ProducerId producer, long previous, long sequence, long confirmed) {
    return new Batch(producer, previous, sequence, confirmed, 0, 1, 0, RowBlock.EMPTY);
  }

  private static CursorTable copyThroughEncoding(CursorTable table) {
    ByteBuf buffer = Unpooled.buffer();
    table.writeTo(buffer);
    var copy = new CursorTable();
    copy.readFrom(buffer);
    assertThat(buffer.isReadable()).isFalse();
    return copy;
  }
}
