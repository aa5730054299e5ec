package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private static final int HANDSHAKE_RECORD_TYPE = 22;

  private final EmbeddedChannel timers = new EmbeddedChannel();
  private boolean poolBacklogged;
  private final HandshakeQueue queue = new HandshakeQueue(timers.eventLoop(), () -> poolBacklogged);

  @BeforeEach
  void freezeTime() {
    timers.freezeTime();
  }

  private static ByteBuf encodeHello(String protocol) {
    byte[] body = ("extensions " + protocol).getBytes(StandardCharsets.US_ASCII);
    return Unpooled.buffer()
        .writeByte(HANDSHAKE_RECORD_TYPE)
        .writeShort(0x0301)
        .writeShort(body.length)
        .writeBytes(body);
  }

  private EmbeddedChannel acceptSocket(ByteBuf input) {
    var socket = new EmbeddedChannel(queue.createHandler());
    socket.writeInbound(input);
    return socket;
  }

  private static boolean isStarted(EmbeddedChannel socket) {
    return !socket.inboundMessages().isEmpty();
  }

  private void runTimers() {
    timers.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    timers.runScheduledPendingTasks();
  }

  @Test
  void serverAndPlaintextOvertakeWaitingClients() {
    poolBacklogged = true;
    EmbeddedChannel client = acceptSocket(encodeHello("none"));
    runTimers();

    assertThat(isStarted(acceptSocket(encodeHello(HandshakeQueue.SERVER_PROTOCOL)))).isTrue();
    assertThat(isStarted(acceptSocket(Preface.encode(Lane.CLIENT)))).isTrue();
    assertThat(isStarted(client)).isFalse();
    assertThat(client.config().isAutoRead()).isFalse();

    poolBacklogged = false;
    runTimers();
    assertThat(client.<ByteBuf>readInbound()).isEqualTo(encodeHello("none"));
    assertThat(client.config().isAutoRead()).isTrue();
  }

  @Test
  void helloOfAServerMayArriveInParts() {
    ByteBuf hello = encodeHello(HandshakeQueue.SERVER_PROTOCOL);
    EmbeddedChannel server = acceptSocket(hello.readRetainedSlice(3));
    server.writeInbound(hello.readRetainedSlice(hello.readableBytes() - 2));
    assertThat(isStarted(server)).isFalse();

    server.writeInbound(hello);

    assertThat(server.<ByteBuf>readInbound())
        .isEqualTo(encodeHello(HandshakeQueue.SERVER_PROTOCOL));
  }

  @Test
  void everyOpenClientStartsOnceThePoolHasCapacity() {
    poolBacklogged = true;
    acceptSocket(encodeHello("none")).close();
    List<EmbeddedChannel> clients =
        Stream.generate(() -> acceptSocket(encodeHello("none")))
            .limit(3 * HandshakeQueue.MAX_STARTS_PER_ITERATION)
            .toList();
    runTimers();
    assertThat(clients).noneMatch(HandshakeQueueTest::isStarted);

    poolBacklogged = false;
    runTimers();

    assertThat(clients).allMatch(HandshakeQueueTest::isStarted);
  }
}
