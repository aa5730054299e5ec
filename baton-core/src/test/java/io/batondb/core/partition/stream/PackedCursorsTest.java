package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedCursorsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** Replicas pack and restart at different moments, and must still give the same answers. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void packedTableAnswersLikeAnUnpackedOne(long seed) {
    var random = new SplittableRandom(seed);
    List<ProducerId> producers =
        IntStream.range(0, 5 << seed)
            .mapToObj(index ->
                index % 4 == 0
                    ? ProducerId.forClient(START_MILLIS + random.nextInt(1 << 24), random)
                    : new ProducerId(
                        ProducerId.Kind.values()[index % 4], random.nextLong(), random.nextLong()))
            .toList();
    var expected = new CursorTable();
    var table = new CursorTable();
    long timeMillis = START_MILLIS;
    for (long position = 1; position <= 10_000; position++) {
      timeMillis += random.nextInt(100_000);
      ProducerId producer = producers.get(random.nextInt(1 + random.nextInt(producers.size())));
      long cursor = expected.getSequence(producer, timeMillis);
      assertThat(table.getSequence(producer, timeMillis)).isEqualTo(cursor);
      Batch retry = createBatch(producer, Math.max(0, cursor - random.nextInt(40)), random);
      if (random.nextInt(4) == 0) {
        assertThat(table.findContentHash(retry)).isEqualTo(expected.findContentHash(retry));
      } else if (random.nextBoolean()) {
        assertThat(table.findReceipt(1, retry)).isEqualTo(expected.findReceipt(1, retry));
      }
      Batch batch = createBatch(producer, cursor, random);
      var release =
          new CursorRelease(
              timeMillis - random.nextInt(1 << 22),
              Set.of(producers.get(2), producers.get(6)),
              timeMillis);
      for (CursorTable target : List.of(expected, table)) {
        target.advance(batch, seed, position, timeMillis);
        if (position % 150 == 0) {
          target.removeExpired(timeMillis);
        } else if (position % 170 == 0) {
          target.applyRelease(release);
        }
      }
      if (random.nextInt(10) == 0) {
        table.packCursors(timeMillis - random.nextInt(500_000));
      } else if (random.nextInt(100) == 0) {
        table = copyTable(table);
        assertThat(table.findLoadVersions(1, position / 2))
            .isEqualTo(expected.findLoadVersions(1, position / 2));
        assertThat(table.getOldestInboundVersion(1, timeMillis))
            .isEqualTo(expected.getOldestInboundVersion(1, timeMillis));
        assertThat(table.getClientCutoffMillis()).isEqualTo(expected.getClientCutoffMillis());
      }
      assertThat(table.getCount(producer.kind())).isEqualTo(expected.getCount(producer.kind()));
    }
  }

  private static Batch createBatch(ProducerId producer, long previous, SplittableRandom random) {
    long contentHash = producer.kind() == ProducerId.Kind.CLIENT ? 0 : random.nextLong();
    return new Batch(
        producer,
        previous,
        previous + 1,
        0,
        random.nextInt(3),
        new BatchAttributes(contentHash, 0, 0, contentHash, 0).restrictTo(producer.kind()),
        RowBlock.EMPTY,
        random.nextLong());
  }

  private static CursorTable copyTable(CursorTable table) {
    ByteBuf root = Unpooled.buffer();
    var parts = new ArrayList<byte[]>();
    table.writeTo(root);
    table.writePacked(root, parts);
    var copy = new CursorTable();
    copy.readFrom(root);
    copy.readPacked(root, parts.iterator());
    return copy;
  }
}
