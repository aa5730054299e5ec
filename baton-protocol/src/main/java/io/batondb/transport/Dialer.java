package io.batondb.transport;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.runtime.Lane;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Opens the outgoing sockets of a {@link NettyRuntime}. It resolves host names on its own threads,
 * one for each address that is being resolved, because the lookups of a dead site can take long.
 */
final class Dialer {
  private final Map<String, String> addressMap;
  private final TransportSecurity security;
  private final ExecutorService resolver;
  private final Map<Address, CompletableFuture<InetSocketAddress>> lookups =
      new ConcurrentHashMap<>();

  Dialer(String threadName, Map<String, String> addressMap, TransportSecurity security) {
    this.addressMap = Map.copyOf(addressMap);
    this.security = security;
    resolver =
        Executors.newCachedThreadPool(new DefaultThreadFactory(threadName + "-resolver", true));
  }

  /** Connects {@code channel} to {@code address}. Runs on the thread of {@code loop}. */
  void dial(String address, Loop loop, FrameChannel channel) {
    if (loop.isShuttingDown()) {
      channel.closeSocket();
      return;
    }
    ChannelFuture registration =
        Sockets.createBootstrap()
            .group(loop)
            .handler(
                Sockets.createInitializer(socket -> {
                  // The certificate must name the server's own address, not that of a proxy in the
                  // address map.
                  security.secureDialed(socket, address);
                  socket.pipeline().addLast(new PrefaceHandler(new DialedHost(loop, channel)));
                }))
            .register();
    // On the loop's own thread, registration completes inside the call.
    if (!registration.isSuccess()) {
      channel.closeSocket();
      return;
    }
    var socket = (SocketChannel) registration.channel();
    channel.startWriting(socket);
    // Always a new task, so that the listener is never called inside Transport.connect.
    resolve(address)
        .whenComplete((target, error) ->
            loop.executeUnlessShutDown(() -> {
              if (error == null) {
                connectSocket(socket, address, target, channel);
              } else {
                channel.handleError(error);
              }
            }));
  }

  private void connectSocket(
      SocketChannel socket, String address, InetSocketAddress target, FrameChannel channel) {
    try {
      if (!target.isUnresolved()) {
        security.requireAllowed(
            "address", Address.translate(address, addressMap), target.getAddress());
      }
    } catch (BatonException e) {
      channel.handleError(e);
      return;
    }

    socket
        .connect(target)
        .addListener(future -> {
          if (!future.isSuccess()) {
            channel.handleError(future.cause());
          }
        });
  }

  private record DialedHost(Loop loop, FrameChannel channel) implements PrefaceHandler.Host {
    @Override
    public Loop admitLane(Lane lane) {
      return loop;
    }

    @Override
    public FrameChannel openChannel(Lane lane) {
      return channel;
    }

    @Override
    public void onTlsFailure(BatonException failure) {
      channel.reportTlsFailure(failure);
    }
  }

  private CompletableFuture<InetSocketAddress> resolve(String address) {
    try {
      Address target = Address.translate(address, addressMap);
      boolean literal =
          NetUtil.isValidIpV4Address(target.host()) || NetUtil.isValidIpV6Address(target.host());
      return literal
          ? CompletableFuture.completedFuture(target.resolve())
          : lookups.computeIfAbsent(target, this::startLookup);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<InetSocketAddress> startLookup(Address target) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return target.resolve();
          } finally {
            lookups.remove(target);
          }
        },
        resolver);
  }

  void close() {
    resolver.shutdownNow();
  }
}
