package io.batondb.transport;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Release;
import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the peer's preface and moves the socket to the loop that serves its lane. */
final class PrefaceHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrefaceHandler.class);
  private static final long TIMEOUT_SECONDS = 30;

  /** The side of the connection: the one that has accepted, or the one that has dialed. */
  interface Host {
    /** Throws a {@link BatonException} if the peer may not use {@code lane}. */
    void admitLane(Lane lane);

    /** Returns the loop that is to serve the socket. Called once. */
    Loop selectLoop(Lane lane);

    /** Called on that loop. Returns a channel that has started writing. */
    FrameChannel openChannel(Lane lane);

    void onTlsFailure(BatonException failure);
  }

  private final Host host;
  private final ByteBuf received = Unpooled.buffer(Preface.SIZE);

  PrefaceHandler(Host host) {
    this.host = host;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.channel().flush();
    var timer =
        context
            .executor()
            .schedule(
                () -> {
                  if (!context.isRemoved()) {
                    context.close();
                  }
                },
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    context.channel().closeFuture().addListener(future -> timer.cancel(false));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var input = (ByteBuf) message;
    received.writeBytes(input);
    input.release();
    if (received.readerIndex() > 0 || !Preface.isDecodable(received)) {
      return;
    }
    Preface preface;
    BatonException refusal = null;
    try {
      preface = Preface.decode(received);
      host.admitLane(preface.lane());
    } catch (BatonException e) {
      // The refusal is sent on the CLIENT lane, which every peer can decode.
      preface = new Preface(Lane.CLIENT, Release.CURRENT);
      refusal = e;
    }
    moveSocket(context, preface, refusal);
  }

  private void moveSocket(
      ChannelHandlerContext context, Preface preface, @Nullable BatonException refusal) {
    var socket = (SocketChannel) context.channel();
    Loop loop = host.selectLoop(preface.lane());
    if (loop.inEventLoop()) {
      startFrames(context, preface, refusal);
      return;
    }
    // The end of the stream must not close the socket before its frames have been delivered.
    socket.config().setAutoRead(false).setAllowHalfClosure(true);
    socket
        .deregister()
        .addListener(deregistration ->
            loop.register(socket)
                .addListener(registration -> {
                  if (registration.isSuccess()) {
                    startFrames(context, preface, refusal);
                  }
                }));
  }

  private void startFrames(
      ChannelHandlerContext context, Preface preface, @Nullable BatonException refusal) {
    var socket = (SocketChannel) context.channel();
    FrameChannel channel = host.openChannel(preface.lane());
    channel.startReading(socket, preface);
    socket.pipeline().remove(this);
    socket.flush();
    if (refusal != null) {
      channel.handleError(refusal);
    }
    // Not from the head of the pipeline, because TLS has decrypted these bytes already.
    context.fireChannelRead(received).fireChannelReadComplete();
    socket.config().setAllowHalfClosure(false);
    if (socket.isInputShutdown()) {
      channel.closeSocket();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
      exceptionCaught(context, handshake.cause());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    BatonException failure = TlsHandlers.findTlsFailure(error);
    if (failure != null) {
      host.onTlsFailure(failure);
    }
    LOGGER.debug(
        "address={} failed before its preface: {}",
        context.channel().remoteAddress(),
        error.toString());
    context.close();
  }
}
