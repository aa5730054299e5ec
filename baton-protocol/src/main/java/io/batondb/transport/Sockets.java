package io.batondb.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.function.Consumer;

/** Selects epoll where it is available and NIO elsewhere, and sets the socket options. */
public final class Sockets {
  private static final WriteBufferWaterMark SOCKET_WATERMARK =
      new WriteBufferWaterMark(512 << 10, 2 << 20);
  private static final boolean EPOLL = Epoll.isAvailable();
  private static final int CONNECT_TIMEOUT_MILLIS = 5_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  /** At Netty's 16, a server's connection would wait in the kernel behind clients' handshakes. */
  private static final int MAX_ACCEPTS_PER_EVENT = 256;

  private Sockets() {}

  public static IoHandlerFactory createIoHandlerFactory() {
    return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Returns a bootstrap that still needs its group and its handler. */
  public static Bootstrap createBootstrap() {
    return new Bootstrap()
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }

  /** Returns a bootstrap that still needs its groups and its child handler. */
  public static ServerBootstrap createServerBootstrap() {
    // Keepalive reclaims the sockets of peers that disappeared without closing them.
    var bootstrap =
        new ServerBootstrap()
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .handler(AcceptFailureHandler.createInitializer())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_EVENT))
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true);
    if (EPOLL) {
      bootstrap.childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      bootstrap.childOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    }
    return bootstrap;
  }

  static ChannelHandler createInitializer(Consumer<SocketChannel> addHandlers) {
    return new ChannelInitializer<SocketChannel>() {
      @Override
      protected void initChannel(SocketChannel socket) {
        socket.config().setWriteBufferWaterMark(SOCKET_WATERMARK);
        if (EPOLL) {
          SocketTuning.setOptions(socket);
        }
        addHandlers.accept(socket);
      }
    };
  }
}
