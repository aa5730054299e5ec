package io.batondb.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RestoreRowsRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageCodecTest {
  private static final MessageCodec CODEC = MessageCodec.CLIENT;
  private static final int CATALOG_ID = 8;

  @Test
  void roundTripsEveryMessageType() {
    var messages = new RandomMessages(1);
    assertThat(RandomMessages.TYPES)
        .contains(WriteRequest.class, Topology.class, AdminRequest.GetStatus.class);
    for (Class<?> type : RandomMessages.TYPES) {
      for (int trial = 0; trial < 20; trial++) {
        Message body = messages.createMessage(type);
        Message message = trial % 2 == 0 ? body : new Envelope(trial, body);
        byte[] data = encode(message);
        Message decoded = decode(data);
        Arrays.fill(data, (byte) 0); // The result must not share memory with the input.
        assertThat(decoded).usingRecursiveComparison().isEqualTo(message);
      }
    }
  }

  @Test
  void refusesRequestsThatWouldExpandInTheHeap() {
    byte[] lookup = encode(new LookupRequest(0, 1, Collections.nCopies(100_000, new byte[0])));
    assertThatThrownBy(() -> decode(lookup)).hasMessageContaining("Token count");

    byte[] update =
        encode(
            new LeaderUpdate(1, Collections.nCopies(100_000, new LeaderUpdate.Leadership(0, 1))));
    assertThatThrownBy(() -> CODEC.decodeFromClient(Unpooled.wrappedBuffer(update)))
        .hasMessageContaining("LeaderUpdate has 1200008 bytes; the limit is 1048576");

    var row = new RestoreRowsRequest.Row(new byte[1024], new byte[1024], 1);
    byte[] largest =
        encode(new RestoreRowsRequest(0, 1, Collections.nCopies(LookupRequest.MAX_KEYS, row)));
    assertThat(CODEC.decodeFromClient(Unpooled.wrappedBuffer(largest)))
        .isInstanceOf(RestoreRowsRequest.class);
  }

  @Test
  void keepsTheEncodingOfAWriteRequestWithEveryField() {
    var producer = new ProducerId(ProducerId.Kind.LOAD, 4, 5);
    var rows = new RowBlock(new byte[] {0, 13, 14, 0}, 1, 2, 12);
    var batch = new Batch(producer, 6, 9, 1, 10, new BatchAttributes(16, 17, 18, 19, 20), rows, 11);
    assertThat(
            HexFormat.of()
                .formatHex(encode(new Envelope(255, new WriteRequest(1, 2, 3, batch, 15)))))
        .isEqualTo(
            "0001ff01"
                + "0014010f010203"
                + "fa1f08%016x090a060a1816%016x%016x%016x%016x%016x020d0e"
                    .formatted(5, 16, 17, 18, 19, 20));
  }

  @Test
  void keepsTheEncodingOfAClientsWriteRequest() {
    var producer = new ProducerId(ProducerId.Kind.CLIENT, 4, 5);
    var batch = new Batch(producer, 6, 7, 6, 10, new RowBlock(new byte[] {0, 13, 14, 0}, 1, 2, 1));
    assertThat(HexFormat.of().formatHex(encode(new WriteRequest(1, 2, 3, batch))))
        .isEqualTo("001400010203" + "0008%016x070a020d0e".formatted(5));
  }

  @Test
  void keepsTheEncodingOfADeadlineThroughAGateway() {
    var producer = new ProducerId(ProducerId.Kind.CLIENT, 4, 5);
    var batch = new Batch(producer, 6, 7, 6, 10, new RowBlock(new byte[] {0, 13, 14, 0}, 1, 2, 1));
    WriteRequest forwarded =
        new WriteRequest(1, 1, 3, batch, 20, 127).withEpoch(2).withTimeoutMillis(15);
    assertThat(HexFormat.of().formatHex(encode(forwarded)))
        .isEqualTo("0014030f7f010203" + "0008%016x070a020d0e".formatted(5));
  }

  @Test
  void rejectsEveryTruncationAndExtension() {
    var messages = new RandomMessages(2);
    for (Class<?> type : RandomMessages.TYPES) {
      byte[] data = encode(new Envelope(1, messages.createMessage(type)));
      for (int length = 0; length <= data.length + 1; length++) {
        byte[] resized = Arrays.copyOf(data, length);
        if (length != data.length) {
          assertThatThrownBy(() -> decode(resized)).isInstanceOf(BatonException.class);
        }
      }
    }
  }

  @Test
  void mutatedInputIsRejectedOrDecodesWithoutNulls() {
    var messages = new RandomMessages(3);
    var random = new SplittableRandom(3);
    int[] extremeLengths = {-1, Integer.MIN_VALUE, Integer.MAX_VALUE, 0, 1 << 30};
    int rejectedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] data = encode(messages.createMessage());
      if (data.length > Integer.BYTES && random.nextBoolean()) {
        int length = extremeLengths[random.nextInt(extremeLengths.length)];
        ByteBuffer.wrap(data).putInt(random.nextInt(data.length - 3), length);
      } else {
        data[random.nextInt(data.length)] = (byte) random.nextInt();
      }
      Message decoded;
      try {
        decoded = decode(data);
      } catch (BatonException e) {
        rejectedCount++;
        continue;
      }
      NullChecker.requireNoNulls("message", decoded);
    }
    assertThat(rejectedCount).isBetween(1_000, 19_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          null                                                         | message
          {"tables": []}                                               | pairId
          {"pairId": "p", "tables": [null]}                            | tables
          {"pairId": "p", "tables": [{"id": 1, "name": "t"}]}          | schema
          """)
  void rejectsNullInNonNullComponent(String json, String component) {
    ByteBuf buffer = Unpooled.buffer().writeShort(CATALOG_ID);
    WireFields.writeString(json, buffer);
    assertThatThrownBy(() -> CODEC.decode(buffer))
        .isInstanceOf(BatonException.class)
        .hasMessageContaining("malformed Catalog: " + component + " is missing");
  }

  @Test
  void rejectsUnknownTypeAndNestedEnvelope() {
    assertThatThrownBy(() -> decode(new byte[] {0, 99})).hasMessageContaining("typeId=99");
    ByteBuf nested =
        Unpooled.buffer()
            .writeShort(1)
            .writeByte(7)
            .writeBytes(encode(new Envelope(8, new Ping())));
    assertThatThrownBy(() -> CODEC.decode(nested)).hasMessageContaining("typeId=1");
  }

  @Test
  void registersAdditionalTypesUnderUnusedIds() {
    record Extension(String name, @Nullable String note) implements Message {}
    MessageCodec codec = MessageCodec.createBuilder().addJson(100, Extension.class).build();
    ByteBuf buffer = Unpooled.buffer();
    codec.encode(new Extension("a", null), buffer);
    assertThat(codec.decode(buffer)).isEqualTo(new Extension("a", null));
    assertThatThrownBy(() -> MessageCodec.createBuilder().addJson(CATALOG_ID, Extension.class))
        .hasMessageContaining("id=8");
  }

  private static byte[] encode(Message message) {
    ByteBuf buffer = Unpooled.buffer();
    CODEC.encode(message, buffer);
    return ByteBufUtil.getBytes(buffer);
  }

  private static Message decode(byte[] data) {
    return CODEC.decode(Unpooled.wrappedBuffer(data));
  }
}
