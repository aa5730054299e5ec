package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  private static final int MAX_UNFINISHED_COUNT = 100;

  private final EmbeddedChannel timers = new EmbeddedChannel();
  private final HandshakeQueue queue = new HandshakeQueue(timers.eventLoop(), MAX_UNFINISHED_COUNT);

  @BeforeEach
  void freezeTime() {
    timers.freezeTime();
  }

  /** Returns the first record of the JDK's client. */
  private static ByteBuf encodeHello(String... protocols) {
    try {
      SSLEngine engine = SSLContext.getDefault().createSSLEngine();
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setApplicationProtocols(protocols);
      engine.setSSLParameters(parameters);
      ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
      engine.wrap(ByteBuffer.allocate(0), output);
      return Unpooled.copiedBuffer(output.flip());
    } catch (NoSuchAlgorithmException | SSLException e) {
      throw new AssertionError(e);
    }
  }

  private EmbeddedChannel acceptSocket(ByteBuf input) {
    var socket = new EmbeddedChannel(queue.createHandler());
    socket.writeInbound(input);
    return socket;
  }

  private static boolean isStarted(EmbeddedChannel socket) {
    return !socket.inboundMessages().isEmpty();
  }

  private void runIteration() {
    timers.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    timers.runScheduledPendingTasks();
  }

  @Test
  void serverAndPlaintextOvertakeWaitingClients() {
    ByteBuf hello = encodeHello();
    EmbeddedChannel client = acceptSocket(hello.copy());

    assertThat(isStarted(acceptSocket(encodeHello(ClientHello.SERVER_PROTOCOL)))).isTrue();
    assertThat(isStarted(acceptSocket(Preface.encode(Lane.CLIENT)))).isTrue();
    assertThat(isStarted(acceptSocket(encodeHello("h2")))).isFalse();
    assertThat(isStarted(client)).isFalse();
    assertThat(client.config().isAutoRead()).isFalse();

    runIteration();
    assertThat(client.<ByteBuf>readInbound()).isEqualTo(hello);
    assertThat(client.config().isAutoRead()).isTrue();
  }

  @Test
  void helloOfAServerMayArriveInParts() {
    ByteBuf hello = encodeHello(ClientHello.SERVER_PROTOCOL);
    ByteBuf expected = hello.copy();
    EmbeddedChannel server = acceptSocket(hello.readBytes(3));
    server.writeInbound(hello.readBytes(hello.readableBytes() - 2));
    assertThat(isStarted(server)).isFalse();

    server.writeInbound(hello);

    assertThat(server.<ByteBuf>readInbound()).isEqualTo(expected);
  }

  @Test
  void truncatedHelloIsNoServers() {
    ByteBuf hello = encodeHello(ClientHello.SERVER_PROTOCOL);
    int nameOffset =
        hello.toString(StandardCharsets.ISO_8859_1).indexOf(ClientHello.SERVER_PROTOCOL);
    for (int length = 0; length < nameOffset + ClientHello.SERVER_PROTOCOL.length(); length++) {
      assertThat(ClientHello.offersServerProtocol(hello.slice(0, length))).isFalse();
    }
  }

  @Test
  void eachIterationStartsAFewClients() {
    List<EmbeddedChannel> clients =
        Stream.generate(() -> acceptSocket(encodeHello()))
            .limit(HandshakeQueue.MAX_STARTS_PER_ITERATION + 2)
            .toList();

    runIteration();
    assertThat(clients)
        .filteredOn(HandshakeQueueTest::isStarted)
        .isEqualTo(clients.subList(0, HandshakeQueue.MAX_STARTS_PER_ITERATION));

    clients.get(HandshakeQueue.MAX_STARTS_PER_ITERATION).close();
    runIteration();
    assertThat(isStarted(clients.get(clients.size() - 1))).isTrue();
  }

  @Test
  void oldestUnfinishedHandshakeIsClosedAtTheLimit() {
    ByteBuf hello = encodeHello(ClientHello.SERVER_PROTOCOL);
    EmbeddedChannel finished = acceptSocket(hello.copy());
    queue.finishHandshake(finished);
    EmbeddedChannel oldest = acceptSocket(hello.copy());
    acceptSocket(hello.copy()).close();
    List<EmbeddedChannel> others =
        Stream.generate(() -> acceptSocket(hello.copy())).limit(MAX_UNFINISHED_COUNT - 1).toList();
    assertThat(oldest.isOpen()).isTrue();

    acceptSocket(hello);

    assertThat(oldest.isOpen()).isFalse();
    assertThat(finished.isOpen()).isTrue();
    assertThat(others).allMatch(EmbeddedChannel::isOpen);
  }
}
