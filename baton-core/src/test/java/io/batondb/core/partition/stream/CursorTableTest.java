package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorTableTest {
  private static final int PARTITION = 3;
  private static final int CHUNK_COUNT = 100;
  private static final long TIME_MILLIS = 1_800_000_000_000L;

  /** Compares the table with a model that keeps each producer's receipts in a sorted map. */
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

  @Test
  void storedBatchMayContinueAnExpiredCursorButNotSkipALiveOne() {
    ProducerId producer = ProducerId.forClient(TIME_MILLIS, new SplittableRandom(1));
    long laterMillis = TIME_MILLIS + 2 * producer.kind().getRetentionMillis();
    var table = new CursorTable();
    table.advance(createBatch(producer, 0, 1, 0), 1, 1, TIME_MILLIS);

    table.advance(createBatch(producer, 1, 2, 0), 1, 2, laterMillis);

    assertThat(table.getSequence(producer, laterMillis)).isEqualTo(2);
    assertThatThrownBy(() -> table.advance(createBatch(producer, 3, 4, 0), 1, 3, laterMillis))
        .hasMessageContaining("does not continue cursor=2");
  }

  @Test
  void contentHashesSurviveEncodingAndEndWithTheirCursor() {
    ProducerId load = ProducerId.forLoad(1, "load");
    var table = new CursorTable();
    for (long sequence = 1; sequence <= CHUNK_COUNT; sequence++) {
      table.advance(createChunk(load, sequence, -sequence), 1, sequence, TIME_MILLIS);
      table = copyThroughEncoding(table);
    }
    for (long sequence = 1; sequence <= CHUNK_COUNT; sequence++) {
      assertThat(table.hasOtherContent(createChunk(load, sequence, -sequence))).isFalse();
      assertThat(table.hasOtherContent(createChunk(load, sequence, 0))).isFalse();
      assertThat(table.hasOtherContent(createChunk(load, sequence, 7))).isTrue();
    }
    assertThat(table.hasOtherContent(createChunk(load, CHUNK_COUNT + 1, 7))).isFalse();

    long expiredAtMillis = TIME_MILLIS + load.kind().getRetentionMillis() + 1;
    table.advance(createChunk(load, 1, 7), 1, CHUNK_COUNT + 1, expiredAtMillis);
    table = copyThroughEncoding(table);
    assertThat(table.hasOtherContent(createChunk(load, 1, -1))).isTrue();
    assertThat(table.hasOtherContent(createChunk(load, 2, 7))).isFalse();
  }

  /** The expected checksum comes from the first release, whose servers exchange this encoding. */
  @Test
  void encodingEqualsThatOfTheFirstRelease() {
    var random = new Random(1);
    var table = new CursorTable();
    var checksum = new CRC32C();
    long timeMillis = TIME_MILLIS;
    for (long position = 1; position <= 50_000; position++) {
      int index = random.nextInt(1 + random.nextInt(200));
      boolean isLoad = index % 3 == 1;
      ProducerId producer =
          isLoad ? ProducerId.forLoad(1, "load" + index) : ProducerId.forName("name" + index);
      timeMillis += random.nextInt(60_000);
      long cursor = table.getSequence(producer, timeMillis);
      long confirmed = random.nextInt(50) == 0 ? Math.max(0, cursor - random.nextInt(5)) : 0;
      long contentHash = isLoad ? random.nextLong() : 0;
      table.advance(
          new Batch(
              producer,
              cursor,
              cursor + 1,
              confirmed,
              index,
              new BatchAttributes(contentHash, 0, 0, contentHash, 0).restrictTo(producer.kind()),
              RowBlock.EMPTY,
              random.nextLong()),
          1,
          position,
          timeMillis);
      if (position % 1000 == 0) {
        table.removeExpired(timeMillis);
      }
      if (position % 700 == 0) {
        table = copyThroughEncoding(table);
      }
      if (position % 300 == 0) {
        checksum.update(encodeTable(table).nioBuffer());
      }
    }
    assertThat(checksum.getValue()).isEqualTo(4_145_939_929L);
  }

  private static Batch createChunk(ProducerId load, long sequence, long contentHash) {
    return new Batch(
        load,
        sequence - 1,
        sequence,
        sequence - 1,
        1,
        BatchAttributes.forChunk(1, contentHash),
        RowBlock.EMPTY,
        1);
  }

  private static ByteBuf encodeTable(CursorTable table) {
    ByteBuf buffer = Unpooled.buffer();
    table.writeTo(buffer);
    return buffer;
  }

  private static Batch createBatch(
      ProducerId producer, long previous, long sequence, long confirmed) {
    return new Batch(producer, previous, sequence, confirmed, 1, RowBlock.EMPTY);
  }

  private static CursorTable copyThroughEncoding(CursorTable table) {
    ByteBuf buffer = encodeTable(table);
    var copy = new CursorTable();
    copy.readFrom(buffer);
    assertThat(buffer.isReadable()).isFalse();
    return copy;
  }
}
