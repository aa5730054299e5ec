package io.batondb.cli.proxy;

import io.batondb.protocol.BatonException;
import io.batondb.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Forwards TCP connections under the current {@link NetworkConditions}. Thread-safe. */
final class SiteProxy implements AutoCloseable {
  static final InetAddress LOOPBACK = Inet4Address.ofLiteral("127.0.0.1");

  /** Keeps the kernel from hiding megabytes of backlog from a sender behind a cap or a cut. */
  private static final int RECEIVE_BUFFER_BYTES = 256 << 10;

  private final EventLoopGroup group;
  private final Map<EventLoop, ProxyWorker> workers = new HashMap<>();
  private final Transmitter forward = new Transmitter();
  private final Transmitter reverse = new Transmitter();

  /** Above {@code memoryBudgetBytes} of queued data, only nearly empty connections are read. */
  SiteProxy(NetworkConditions settings, int threadCount, long memoryBudgetBytes) {
    group = new MultiThreadIoEventLoopGroup(threadCount, Sockets.createIoHandlerFactory());
    for (var executor : group) {
      var eventLoop = (EventLoop) executor;
      workers.put(eventLoop, new ProxyWorker(eventLoop, settings, memoryBudgetBytes / threadCount));
    }
  }

  /** Listens for connections from the first site to the second, and returns the bound port. */
  int bindForwardRoute(ProxyConfig.Route route) {
    return bindRoute(route, forward, reverse);
  }

  /** Listens for connections from the second site to the first, and returns the bound port. */
  int bindReverseRoute(ProxyConfig.Route route) {
    return bindRoute(route, reverse, forward);
  }

  /** Returns once every connection follows {@code settings}. */
  synchronized void applySettings(NetworkConditions settings) {
    forward.clearReservations();
    reverse.clearReservations();
    workers.forEach((eventLoop, worker) ->
        eventLoop.submit(() -> worker.applySettings(settings)).syncUninterruptibly());
  }

  private int bindRoute(ProxyConfig.Route route, Transmitter toTarget, Transmitter toClient) {
    Bootstrap targetBootstrap =
        Sockets.createBootstrap()
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .disableResolver()
            .remoteAddress(LOOPBACK, route.targetPort());
    var initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel client) {
            ProxyWorker worker = Objects.requireNonNull(workers.get(client.eventLoop()));
            new ProxyConnection(
                    worker,
                    client,
                    targetBootstrap,
                    new Pipe(worker, toTarget),
                    new Pipe(worker, toClient))
                .start();
          }
        };
    var binding =
        Sockets.createServerBootstrap()
            .group(group)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            .childHandler(initializer)
            .bind(LOOPBACK, route.listenPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw BatonException.invalid(
          "cannot listen on port %d: %s", route.listenPort(), binding.cause().getMessage());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
