package io.batondb.protocol.net;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.runtime.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the peer's preface and moves the socket to the loop that serves its lane. */
final class PrefaceHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrefaceHandler.class);
  private static final long TIMEOUT_SECONDS = 30;

  private final Function<Lane, Loop> selectLoop;
  private final Function<Lane, FrameChannel> openChannel;
  private final ByteBuf received = Unpooled.buffer(Preface.SIZE);

  /**
   * @param openChannel called on the selected loop; returns a channel that has started writing
   */
  PrefaceHandler(Function<Lane, Loop> selectLoop, Function<Lane, FrameChannel> openChannel) {
    this.selectLoop = selectLoop;
    this.openChannel = openChannel;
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
    if (received.readerIndex() > 0 || !received.isReadable(Preface.SIZE)) {
      return;
    }
    var socket = (SocketChannel) context.channel();
    Lane lane;
    try {
      lane = Preface.decode(received);
    } catch (BatonException e) {
      // The lane is unknown, so the refusal is sent on the CLIENT lane, which every peer can
      // decode.
      startFrames(socket, Lane.CLIENT, e);
      return;
    }
    Loop loop = selectLoop.apply(lane);
    if (loop.inEventLoop()) {
      startFrames(socket, lane, null);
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
                    startFrames(socket, lane, null);
                  }
                }));
  }

  private void startFrames(SocketChannel socket, Lane lane, @Nullable BatonException refusal) {
    FrameChannel channel = openChannel.apply(lane);
    channel.startReading(socket, lane);
    socket.pipeline().remove(this);
    socket.flush();
    if (refusal != null) {
      channel.handleError(refusal);
    }
    socket.pipeline().fireChannelRead(received);
    socket.config().setAllowHalfClosure(false);
    if (socket.isInputShutdown()) {
      channel.closeSocket();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOGGER.debug(
        "address={} failed before its preface: {}",
        context.channel().remoteAddress(),
        error.toString());
    context.close();
  }
}
