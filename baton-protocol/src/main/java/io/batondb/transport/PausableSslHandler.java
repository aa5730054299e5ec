package io.batondb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;

/**
 * Leaves the next TLS record, and the end of the input, undecoded while it is paused. Netty closes
 * both directions at a {@code close_notify}, so that must wait for the response to every request
 * before it.
 */
public final class PausableSslHandler extends SslHandler {
  private boolean paused;
  private boolean decoding;
  private boolean inputEnded;

  /** Unlike that of {@link SslContext#newHandler}, this engine decodes one record at a time. */
  PausableSslHandler(ChannelHandlerContext context, SslContext sslContext, Executor taskExecutor) {
    super(sslContext.newEngine(context.alloc()), taskExecutor);
  }

  public boolean hasUndecodedInput() {
    return actualReadableBytes() > 0;
  }

  /** Returns whether the peer has shut down its output, even if that event is still deferred. */
  public boolean hasInputEnded() {
    return inputEnded;
  }

  public void setPaused(boolean paused) {
    this.paused = paused;
  }

  /** Decodes the input that has waited. Within a read, the read's own loop does that. */
  public void resumeDecoding(ChannelHandlerContext context) {
    if (!paused && !decoding && (inputEnded || hasUndecodedInput())) {
      try {
        channelRead(context, Unpooled.EMPTY_BUFFER);
      } catch (Exception e) {
        context.fireExceptionCaught(e);
      }
    }
  }

  /** The superclass also calls this after each task of the handshake. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    boolean wasDecoding = decoding;
    decoding = true;
    try {
      super.channelRead(context, message);
    } finally {
      decoding = wasDecoding;
    }
    passEndOfInput(context);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws SSLException {
    if (!paused) {
      super.decode(context, input, messages);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (paused) {
      // The superclass would also request another read, which defeats backpressure.
      context.fireChannelReadComplete();
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      passEndOfInput(context);
    } else {
      super.userEventTriggered(context, event);
    }
  }

  /** The superclass discards what it has not decoded. An incomplete handshake times out. */
  private void passEndOfInput(ChannelHandlerContext context) throws Exception {
    if (inputEnded && !paused && !decoding && handshakeFuture().isDone()) {
      // Nothing is decoded after this event.
      decoding = true;
      super.userEventTriggered(context, ChannelInputShutdownEvent.INSTANCE);
    }
  }
}
