package io.batondb.transport;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Transport;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Opens the outgoing sockets of a {@link NettyRuntime}. It resolves host names on its own threads,
 * one for each address that is being resolved, because the lookups of a dead site can take long.
 */
final class Dialer {
  private final Map<String, String> addressMap;
  private final TransportSecurity security;
  private final ExecutorService resolver;
  private final Map<Address, CompletableFuture<List<InetSocketAddress>>> lookups =
      new ConcurrentHashMap<>();

  /** For each name with several IP addresses, the index of the one after the last that failed. */
  private final Map<String, Integer> targetIndexes = new ConcurrentHashMap<>();

  Dialer(String threadName, Map<String, String> addressMap, TransportSecurity security) {
    this.addressMap = Map.copyOf(addressMap);
    this.security = security;
    resolver =
        Executors.newCachedThreadPool(new DefaultThreadFactory(threadName + "-resolver", true));
  }

  /** Connects {@code connection} to {@code endpoint}. Runs on the thread of {@code loop}. */
  void dial(String endpoint, Loop loop, NettyConnection connection) {
    FrameChannel channel = connection.getChannel();
    String[] aliases = endpoint.split(Transport.ENDPOINT_SEPARATOR, -1);
    String address = aliases[0];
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
                  socket
                      .pipeline()
                      .addLast(
                          new PrefaceHandler(
                              new DialedHost(
                                  loop, connection, () -> security.authenticateDialed(socket))));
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
    resolve(aliases[aliases.length - 1])
        .whenComplete((targets, error) ->
            loop.executeUnlessShutDown(() -> {
              if (error == null) {
                connectSocket(socket, address, targets, channel);
              } else {
                channel.handleError(error);
              }
            }));
  }

  private void connectSocket(
      SocketChannel socket, String address, List<InetSocketAddress> targets, FrameChannel channel) {
    int targetIndex = targetIndexes.getOrDefault(address, 0) % targets.size();
    InetSocketAddress target = targets.get(targetIndex);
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
            if (targets.size() > 1) {
              targetIndexes.put(address, targetIndex + 1);
            }
            channel.handleError(future.cause());
          }
        });
  }

  private record DialedHost(
      Loop loop, NettyConnection connection, Supplier<Caller> authenticateServer)
      implements PrefaceHandler.Host {
    @Override
    public void admitLane(Lane lane) {
      if (!connection.getLane().isClient()) {
        connection.setCaller(authenticateServer.get());
      }
    }

    @Override
    public Loop selectLoop(Lane lane) {
      return loop;
    }

    @Override
    public FrameChannel openChannel(Lane lane) {
      return connection.getChannel();
    }

    @Override
    public void onTlsFailure(BatonException failure) {
      connection.getChannel().reportTlsFailure(failure);
    }
  }

  /** See {@link Transport#resolveEndpoints}. {@code onResult} runs on any thread. */
  void resolveEndpoints(String address, Consumer<List<String>> onResult) {
    resolve(address)
        .whenComplete((targets, error) ->
            onResult.accept(
                error != null || targets.size() == 1
                    ? List.of(address)
                    : targets.stream().map(target -> formatEndpoint(address, target)).toList()));
  }

  private static String formatEndpoint(String address, InetSocketAddress target) {
    return address
        + Transport.ENDPOINT_SEPARATOR
        + new Address(NetUtil.toAddressString(target.getAddress()), target.getPort());
  }

  private CompletableFuture<List<InetSocketAddress>> resolve(String address) {
    try {
      Address target = Address.translate(address, addressMap);
      boolean literal =
          NetUtil.isValidIpV4Address(target.host()) || NetUtil.isValidIpV6Address(target.host());
      return literal
          ? CompletableFuture.completedFuture(List.of(target.resolve()))
          : lookups.computeIfAbsent(target, this::startLookup);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<List<InetSocketAddress>> startLookup(Address target) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return target.resolveAll();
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
