package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Address;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.wire.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends seeded byte streams, fragmented and damaged, to a runtime that echoes messages. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrameChannelTest {
  private static final FrameCodec FRAMES = new FrameCodec(MessageCodec.CLIENT);
  private static final int TRIAL_COUNT = 200;

  private final NettyRuntime runtime =
      NettyRuntime.create("test", MessageCodec.CLIENT, 1, Map.of());
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final String address = TestPorts.allocateAddress();

  @BeforeEach
  void startEchoServer() {
    runtime.setFatalHandler(fatalErrors::add);
    runtime.listen(
        address,
        new ConnectionListener() {
          @Override
          public void onMessage(Connection connection, Message message) {
            connection.send(message);
            if (message instanceof Ping) {
              connection.close();
            }
          }

          @Override
          public void onClose(Connection connection) {}
        });
  }

  @AfterEach
  void stopEchoServer() {
    runtime.close();
    assertThat(fatalErrors).isEmpty();
  }

  /** Returns requests that end with the ping at which the server closes. */
  private static List<Message> generateMessages(Random random) {
    var messages = new ArrayList<Message>();
    for (int count = random.nextInt(20); count > 0; count--) {
      messages.add(
          new Envelope(
              random.nextLong(),
              new AdminRequest.AwaitTransition("x".repeat(random.nextInt(500)))));
    }
    messages.add(new Ping());
    return messages;
  }

  private static byte[] encodeStream(Lane lane, List<Message> messages) {
    ByteBuf buffer = Preface.encode(lane);
    messages.forEach(message -> FRAMES.encode(message, buffer));
    return ByteBufUtil.getBytes(buffer);
  }

  private byte[] exchangeBytes(byte[] request, Random random, boolean endOutput)
      throws IOException {
    try (var socket = new Socket()) {
      socket.connect(Address.parse("address", address).resolve());
      socket.setTcpNoDelay(true);
      for (int offset = 0; offset < request.length; ) {
        int length =
            1 + random.nextInt(Math.min(request.length - offset, random.nextBoolean() ? 4 : 4_000));
        socket.getOutputStream().write(request, offset, length);
        offset += length;
      }
      if (endOutput) {
        socket.shutdownOutput();
      }
      return removeKeepalives(socket.getInputStream().readAllBytes());
    }
  }

  private static byte[] removeKeepalives(byte[] stream) {
    var format = HexFormat.of().withPrefix(":");
    byte[] keepalive = ByteBufUtil.getBytes(FrameCodec.encodeKeepalive(Unpooled.buffer()));
    return format.parseHex(format.formatHex(stream).replace(format.formatHex(keepalive), ""));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CLIENT", "RAFT"})
  void fragmentationDoesNotChangeTheMessages(Lane lane) throws IOException {
    for (int seed = 0; seed < TRIAL_COUNT; seed++) {
      var random = new Random(seed);
      byte[] stream = encodeStream(lane, generateMessages(random));
      assertThat(exchangeBytes(stream, random, false)).as("seed=" + seed).isEqualTo(stream);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CLIENT", "RAFT"})
  void flippedBitNeverYieldsAnotherMessage(Lane lane) throws IOException {
    for (int seed = 0; seed < TRIAL_COUNT; seed++) {
      var random = new Random(seed);
      List<Message> sent = generateMessages(random);
      byte[] stream = encodeStream(lane, sent);
      stream[Preface.SIZE + random.nextInt(stream.length - Preface.SIZE)] ^=
          (byte) (1 << random.nextInt(8));
      ByteBuf response = Unpooled.wrappedBuffer(exchangeBytes(stream, random, true));
      assertThat(Preface.decode(response).lane()).isEqualTo(lane);
      for (int index = 0; response.isReadable(); index++) {
        Message message = FRAMES.decode(response, lane);
        if (message instanceof Failure) {
          assertThat(response.isReadable()).as("seed=" + seed).isFalse();
        } else {
          assertThat(message)
              .as("seed=" + seed)
              .isInstanceOf(Envelope.class)
              .isEqualTo(sent.get(index));
        }
      }
    }
  }

  @Test
  void uncompressedBytesOnTheStreamLaneCloseTheConnection() throws IOException {
    var random = new Random(1);
    byte[] response =
        exchangeBytes(
            encodeStream(Lane.STREAM, Collections.nCopies(10, new Ping())), random, false);
    assertThat(new String(response, StandardCharsets.ISO_8859_1))
        .contains("unexpected block identifier");
  }
}
