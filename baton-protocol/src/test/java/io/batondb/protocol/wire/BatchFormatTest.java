package io.batondb.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchFormatTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void roundTripsAnyValuesAtAnyBaseTime() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 10_000; trial++) {
      long sequence = drawNumber(random);
      long previous = sequence - drawNumber(random);
      var batch =
          new Batch(
              new ProducerId(
                  ProducerId.Kind.values()[random.nextInt(4)],
                  drawNumber(random),
                  drawNumber(random)),
              previous,
              sequence,
              previous - drawNumber(random),
              (int) drawNumber(random),
              new BatchAttributes(
                  drawNumber(random),
                  drawNumber(random),
                  drawNumber(random),
                  drawNumber(random),
                  drawNumber(random)),
              new RowBlock(new byte[] {1, 2, 3}, 0, 3, random.nextInt(3)),
              drawNumber(random));
      long baseMillis = drawNumber(random);
      ByteBuf buffer = Unpooled.buffer();
      BatchFormat.writeBatch(batch, baseMillis, buffer);
      assertThat(BatchFormat.readBatch(buffer, baseMillis, false))
          .usingRecursiveComparison()
          .isEqualTo(batch);
      assertThat(buffer.isReadable()).isFalse();
    }
  }

  @Test
  void hashPathIsOnTheWireAndNotInTheStream() {
    var attributes = BatchAttributes.forChunk(9, 7, 5);
    var batch =
        new Batch(
            ProducerId.forLoad(1, "a"),
            1,
            2,
            0,
            1,
            attributes.withHashPath(List.of(3L, -4L)),
            RowBlock.EMPTY);
    ByteBuf buffer = Unpooled.buffer();

    BatchFormat.writeBatch(batch, 0, buffer);

    assertThat(BatchFormat.readBatch(buffer, 0, false).attributes()).isEqualTo(batch.attributes());
    assertThat(batch.withVersion(9).attributes()).isEqualTo(attributes);
  }

  private static long drawNumber(SplittableRandom random) {
    return random.nextBoolean() ? random.nextInt(-1, 2) : random.nextLong() >> random.nextInt(64);
  }

  @Test
  void clientsRowHasAShortHeader() {
    var producer = ProducerId.forClient(NOW_MILLIS - 3_600_000, new SplittableRandom(1));
    var batch =
        new Batch(
            producer, 9_999, 10_000, 9_999, 3, RowBlock.forMutation(new byte[32], new byte[168]));
    ByteBuf stored = Unpooled.buffer();
    BatchFormat.writeBatch(batch.withVersion(NOW_MILLIS * 1000 + 900), NOW_MILLIS, stored);
    ByteBuf sent = Unpooled.buffer();
    PartitionFormats.writeWriteRequest(new WriteRequest(1000, 20, 30, batch, 30_000), sent);

    assertThat(stored.readableBytes() - batch.rows().length()).isEqualTo(20);
    assertThat(sent.readableBytes() - batch.rows().length()).isEqualTo(28);
  }

  @Test
  void refusesAFieldThatItDoesNotKnow() {
    ByteBuf buffer = Unpooled.buffer();
    Varints.writeInt(1 << 20, buffer);
    assertThatThrownBy(() -> BatchFormat.readBatch(buffer, 0, false))
        .hasMessageContaining("flags=0x100000");
  }

  @Test
  void fixedHeaderYieldsTheFieldsOfItsKind() {
    assertThat(readFixedAttributes(ProducerId.Kind.CLIENT, 1)).isEqualTo(BatchAttributes.NONE);
    assertThat(readFixedAttributes(ProducerId.Kind.NAMED, 1))
        .isEqualTo(BatchAttributes.forNamedWrite(7));
    assertThat(readFixedAttributes(ProducerId.Kind.LOAD, 1))
        .isEqualTo(BatchAttributes.forChunk(9, 7));
    assertThat(readFixedAttributes(ProducerId.Kind.INBOUND, 1))
        .isEqualTo(BatchAttributes.forLink(7, 0));
    assertThat(readFixedAttributes(ProducerId.Kind.INBOUND, 0))
        .isEqualTo(BatchAttributes.forLink(7, 9));
  }

  private static BatchAttributes readFixedAttributes(ProducerId.Kind kind, int rowCount) {
    ByteBuf buffer = Unpooled.buffer().writeByte(kind.ordinal());
    LongStream.of(2, 3, 4, 5, 6, 7).forEach(buffer::writeLong);
    Batch batch =
        BatchFormat.readFixedBatch(buffer.writeInt(8).writeLong(9).writeInt(rowCount).writeInt(0));
    assertThat(batch)
        .returns(new ProducerId(kind, 2, 3), Batch::producer)
        .returns(4L, Batch::previous)
        .returns(5L, Batch::sequence)
        .returns(6L, Batch::confirmed)
        .returns(8, Batch::tableId)
        .returns(9L, Batch::version);
    return batch.attributes();
  }
}
