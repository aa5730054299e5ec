package io.batondb.transport;

import io.batondb.transport.security.RefusalLog;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Starts the TLS handshakes of one loop's clients a few at a time, so that those of other servers
 * need not wait for thousands of them. Confined to that loop. See journal/restart-storm.md.
 */
final class HandshakeQueue {
  static final int MAX_STARTS_PER_ITERATION = 16;

  /** About twice a ClientHello with a post-quantum key share and a session ticket. */
  private static final int MAX_INSPECTED_BYTES = 6 << 10;

  private final EventLoop loop;
  private final long maxUnfinishedCount;
  private final Queue<ChannelHandlerContext> waitingSockets = new ArrayDeque<>();

  /** Each has native buffers, and its peer may have no certificate. */
  private final Set<Channel> unfinishedSockets = new LinkedHashSet<>();

  private final ChannelFutureListener closeListener =
      future -> unfinishedSockets.remove(future.channel());

  /** A handshake beyond {@code maxUnfinishedCount} closes the socket of the oldest. */
  HandshakeQueue(EventLoop loop, long maxUnfinishedCount) {
    this.loop = loop;
    this.maxUnfinishedCount = maxUnfinishedCount;
  }

  /** Returns the handler that precedes TLS on an accepted socket, and then removes itself. */
  ChannelHandler createHandler() {
    return new HelloInspector();
  }

  /** Must be called before {@code socket} moves to another loop. */
  void finishHandshake(Channel socket) {
    unfinishedSockets.remove(socket);
    socket.closeFuture().removeListener(closeListener);
  }

  private void addWaitingSocket(ChannelHandlerContext socket) {
    socket.channel().config().setAutoRead(false);
    if (waitingSockets.isEmpty()) {
      scheduleStarts();
    }
    waitingSockets.add(socket);
  }

  /** A timer runs only after the loop has polled its sockets. */
  private void scheduleStarts() {
    loop.schedule(this::startWaitingHandshakes, 1, TimeUnit.NANOSECONDS);
  }

  private void startWaitingHandshakes() {
    for (int count = 0; count < MAX_STARTS_PER_ITERATION && !waitingSockets.isEmpty(); count++) {
      ChannelHandlerContext socket = waitingSockets.remove();
      if (socket.channel().isOpen()) {
        socket.channel().config().setAutoRead(true);
        startHandshake(socket);
      }
    }
    if (!waitingSockets.isEmpty()) {
      scheduleStarts();
    }
  }

  private void startHandshake(ChannelHandlerContext socket) {
    if (unfinishedSockets.size() >= maxUnfinishedCount) {
      Channel oldest = unfinishedSockets.iterator().next();
      RefusalLog.logRefusal(
          "closing the connection from address=%s: its handshake is the oldest of unfinishedCount=%d"
              .formatted(oldest.remoteAddress(), maxUnfinishedCount));
      finishHandshake(oldest);
      oldest.close();
    }
    unfinishedSockets.add(socket.channel());
    socket.channel().closeFuture().addListener(closeListener);
    socket.pipeline().remove(socket.handler());
  }

  /** Its removal passes the buffered bytes on. */
  private final class HelloInspector extends ByteToMessageDecoder {
    private boolean waiting;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
      if (waiting) {
        return;
      }
      if (!ClientHello.isHandshake(input)) {
        startHandshake(context);
      } else if (input.isReadable(MAX_INSPECTED_BYTES) || ClientHello.hasWholeRecord(input)) {
        waiting = !ClientHello.offersServerProtocol(input);
        if (waiting) {
          addWaitingSocket(context);
        } else {
          startHandshake(context);
        }
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      // The superclass would request another read, which a waiting socket must not get.
    }
  }
}
