package io.batondb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs a listening socket's failures in one line per minute. Netty logs a stack trace for each, and
 * retries by itself.
 */
final class AcceptFailureHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(AcceptFailureHandler.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private long loggedAtNanos = System.nanoTime() - LOG_INTERVAL_NANOS;

  /** Returns the handler for a server bootstrap. */
  static ChannelHandler createInitializer() {
    return new ChannelInitializer<Channel>() {
      @Override
      protected void initChannel(Channel listener) {
        // Netty's acceptor must come first, because it pauses accepting after a failure. It is
        // added by a
        // task that is queued after this method returns.
        listener
            .eventLoop()
            .execute(() ->
                listener
                    .eventLoop()
                    .execute(() -> listener.pipeline().addLast(new AcceptFailureHandler())));
      }
    };
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    long nowNanos = System.nanoTime();
    if (nowNanos - loggedAtNanos >= LOG_INTERVAL_NANOS) {
      loggedAtNanos = nowNanos;
      LOGGER.warn(
          "cannot accept connections on address={}: {}; check the limit on open files (ulimit -n)",
          context.channel().localAddress(),
          cause.getMessage());
    }
  }
}
