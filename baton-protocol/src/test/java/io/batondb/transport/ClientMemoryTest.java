package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Address;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.protocol.wire.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the sockets of all clients make a server hold is bounded in sum. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientMemoryTest {
  private static final FrameCodec FRAMES = new FrameCodec(MessageCodec.CLIENT);
  private static final int HEAP_BYTES = 16 << 20;

  private final NettyRuntime runtime =
      new NettyRuntime(
          "test", MessageCodec.CLIENT, 1, Map.of(), TransportSecurity.LOOPBACK_ONLY, HEAP_BYTES);
  private final List<Socket> sockets = new ArrayList<>();
  private final Semaphore closedConnections = new Semaphore(0);
  private String address;

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    runtime.close();
  }

  private void startServer(BiConsumer<Connection, Message> handler) {
    address =
        runtime.listenOnLoopback(
            new ConnectionListener() {
              @Override
              public void onMessage(Connection connection, Message message) {
                handler.accept(connection, message);
              }

              @Override
              public void onClose(Connection connection) {
                closedConnections.release();
              }
            });
  }

  private Socket sendMessages(List<? extends Message> messages) throws IOException {
    ByteBuf buffer = Preface.encode(Lane.CLIENT);
    messages.forEach(message -> FRAMES.encode(message, buffer));
    var socket = new Socket();
    sockets.add(socket);
    socket.setSendBufferSize(1 << 17);
    socket.connect(Address.parse("address", address).resolve());
    socket.getOutputStream().write(ByteBufUtil.getBytes(buffer));
    socket.getInputStream().skipNBytes(Preface.SIZE);
    return socket;
  }

  /** Returns null for a keepalive. */
  private static Message readFrame(Socket socket) throws IOException {
    byte[] header = socket.getInputStream().readNBytes(FrameCodec.HEADER_BYTES);
    byte[] body = socket.getInputStream().readNBytes(ByteBuffer.wrap(header).getInt());
    return FRAMES.decode(Unpooled.wrappedBuffer(header, body), Lane.CLIENT);
  }

  private static Message readMessage(Socket socket) throws IOException {
    Message message = readFrame(socket);
    return message == null ? readMessage(socket) : message;
  }

  private static Message createMessage(int byteCount) {
    return new AdminRequest.AwaitTransition("x".repeat(byteCount));
  }

  @Test
  void unreadResponsesBeyondTheBudgetCloseConnectionsAndAReaderGetsAllOfItsOwn() throws Exception {
    Message document = createMessage(1 << 20);
    startServer((connection, message) -> connection.send(document));
    List<Ping> requests = Collections.nCopies(50, new Ping());
    for (int count = 0; count < 8; count++) {
      sendMessages(requests);
    }
    // A quarter of the heap has room for three encoded documents.
    assertThat(closedConnections.tryAcquire(5, 60, TimeUnit.SECONDS)).isTrue();

    Socket reader = sendMessages(requests);
    for (int count = 0; count < requests.size(); count++) {
      assertThat(readMessage(reader)).isEqualTo(document);
    }
  }

  @Test
  void burstOfSmallFramesStaysWithinTheInboxAndLosesNothing() throws Exception {
    var ownerBlock = new CompletableFuture<Void>();
    startServer((connection, message) -> {
      ownerBlock.join();
      connection.send(new Ping());
    });
    List<Message> requests = Collections.nCopies(3, createMessage(10_000));
    try {
      for (int count = 0; count < 300; count++) {
        sendMessages(requests);
      }
      for (Socket socket : sockets) {
        assertThat(readFrame(socket)).as("the keepalive that follows a read").isNull();
      }
      assertThat(runtime.getInboxBytes()).isLessThan(runtime.getInboxCapacityBytes() + (1 << 20));
    } finally {
      ownerBlock.complete(null);
    }
    for (Socket socket : sockets) {
      for (int count = 0; count < requests.size(); count++) {
        assertThat(readMessage(socket)).isEqualTo(new Ping());
      }
    }
  }

  @Test
  void malformedRequestFailsAloneAndKeepsItsConnection() throws Exception {
    startServer(Connection::send);
    List<Column> columns = List.of(new Column("id", ColumnType.TEXT));
    TableSchema negativeTtl =
        new TableSchema(columns, "id", List.of()).withTtl(Duration.ofSeconds(-1));
    Socket socket =
        sendMessages(
            List.of(
                new Envelope(
                    1, new AdminRequest.CreateTable("a", new TableSchema(columns, "id", null))),
                new Envelope(2, new AdminRequest.CreateTable("a", negativeTtl)),
                new Envelope(3, new Ping())));
    for (String expectedField : List.of("sortKey", "ttl")) {
      var failure = (Failure) ((Envelope) readMessage(socket)).body();
      assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
      assertThat(failure.message()).contains(expectedField);
    }
    assertThat(readMessage(socket)).isEqualTo(new Envelope(3, new Ping()));
  }
}
