package io.batondb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Starts the TLS handshakes of one loop's clients a few at a time, so that those of other servers
 * need not wait for thousands of them. Confined to that loop. See journal/restart-storm.md.
 */
final class HandshakeQueue {
  /** A server offers this application protocol. It only sets the order, and grants nothing. */
  static final String SERVER_PROTOCOL = "batondb-server";

  static final int MAX_STARTS_PER_ITERATION = 16;

  private static final byte[] SERVER_PROTOCOL_BYTES =
      SERVER_PROTOCOL.getBytes(StandardCharsets.US_ASCII);
  private static final int HANDSHAKE_RECORD_TYPE = 22;
  private static final int RECORD_LENGTH_OFFSET = 3;
  private static final int RECORD_HEADER_BYTES = 5;

  /** About twice a ClientHello with a post-quantum key share and a session ticket. */
  private static final int MAX_INSPECTED_BYTES = 6 << 10;

  private static final long RETRY_DELAY_MILLIS = 1;

  private final EventLoop loop;
  private final BooleanSupplier isPoolBacklogged;
  private final Queue<ChannelHandlerContext> waitingSockets = new ArrayDeque<>();
  private boolean startScheduled;

  /** No client's handshake starts while {@code isPoolBacklogged} holds. */
  HandshakeQueue(EventLoop loop, BooleanSupplier isPoolBacklogged) {
    this.loop = loop;
    this.isPoolBacklogged = isPoolBacklogged;
  }

  /** Returns the handler that precedes TLS on an accepted socket, and then removes itself. */
  ChannelHandler createHandler() {
    return new HelloInspector();
  }

  private void addSocket(ChannelHandlerContext socket) {
    socket.channel().config().setAutoRead(false);
    waitingSockets.add(socket);
    if (!startScheduled) {
      scheduleStart(0);
    }
  }

  /** A timer runs only after the loop has polled its sockets. */
  private void scheduleStart(long delayMillis) {
    startScheduled = true;
    loop.schedule(this::startHandshakes, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void startHandshakes() {
    startScheduled = false;
    int startCount = 0;
    while (startCount < MAX_STARTS_PER_ITERATION
        && !waitingSockets.isEmpty()
        && !isPoolBacklogged.getAsBoolean()) {
      ChannelHandlerContext socket = waitingSockets.remove();
      if (socket.channel().isOpen()) {
        startCount++;
        socket.channel().config().setAutoRead(true);
        socket.pipeline().remove(socket.handler());
      }
    }
    if (!waitingSockets.isEmpty()) {
      scheduleStart(startCount == MAX_STARTS_PER_ITERATION ? 0 : RETRY_DELAY_MILLIS);
    }
  }

  /** Its removal passes the buffered bytes on. */
  private final class HelloInspector extends ByteToMessageDecoder {
    private boolean waiting;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
      if (waiting) {
        return;
      }
      if (input.getByte(input.readerIndex()) != HANDSHAKE_RECORD_TYPE
          || ByteBufUtil.indexOf(Unpooled.wrappedBuffer(SERVER_PROTOCOL_BYTES), input) >= 0) {
        context.pipeline().remove(this);
      } else if (input.isReadable(MAX_INSPECTED_BYTES) || hasWholeRecord(input)) {
        waiting = true;
        addSocket(context);
      }
    }

    private boolean hasWholeRecord(ByteBuf input) {
      return input.isReadable(RECORD_HEADER_BYTES)
          && input.isReadable(
              RECORD_HEADER_BYTES
                  + input.getUnsignedShort(input.readerIndex() + RECORD_LENGTH_OFFSET));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      // The superclass would request another read, which a waiting socket must not get.
    }
  }
}
