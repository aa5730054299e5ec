package io.batondb.transport;

import io.batondb.protocol.Address;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.LoopStallClock;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.wire.MessageCodec;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An owner thread with its {@link Scheduler} and its {@link Transport}. All threads are daemons.
 *
 * <p>RAFT and CONTROL sockets are served by the owner loop. CLIENT and STREAM sockets are served by
 * the I/O loops if there are any, and their messages wait in a bounded inbox. COPY sockets have a
 * loop of their own, so that no request waits for the encryption of a page.
 */
public final class NettyRuntime implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

  /** Each client connection has buffers of its own, so their number follows the heap. */
  public static final long MAX_CLIENT_CONNECTION_COUNT =
      Runtime.getRuntime().maxMemory() / (32 << 10);

  private final FrameCodec frames;
  private final TransportSecurity security;
  private final LoopScheduler scheduler;
  private final Inbox inbox;
  private final IoWorker ownerWorker;
  private final IoWorker copyWorker;
  private final List<IoWorker> ioWorkers = new ArrayList<>();
  private final EventLoopGroup ioGroup;
  private final AtomicInteger nextWorkerIndex = new AtomicInteger();
  private final Dialer dialer;
  private @Nullable LoopStallClock stallClock;
  private Acceptor.@Nullable Target gatewayTarget;

  /** Created by the first listener of the binary protocol. */
  private volatile @Nullable Acceptor acceptor;

  /** {@code heapBytes} sizes the budgets of frames and responses. */
  NettyRuntime(
      String threadName,
      MessageCodec codec,
      int ioThreadCount,
      Map<String, String> addressMap,
      TransportSecurity security,
      long heapBytes) {
    this.security = security;
    frames = new FrameCodec(codec);
    scheduler = new LoopScheduler(threadName, /* hasIoLoops= */ ioThreadCount > 0);
    inbox = new Inbox(scheduler, heapBytes);
    ownerWorker = new IoWorker(scheduler.getLoop(), scheduler, inbox);
    if (ioThreadCount == 0) {
      ioGroup = scheduler.getLoop();
      ioWorkers.add(ownerWorker);
      copyWorker = ownerWorker;
    } else {
      ioGroup =
          Loop.createGroup(threadName + "-io", ioThreadCount, scheduler::getBatchIntervalNanos);
      ioGroup.forEach(loop -> ioWorkers.add(new IoWorker((Loop) loop, scheduler, inbox)));
      copyWorker = new IoWorker(new Loop("copy-io"), scheduler, inbox);
    }
    dialer = new Dialer(threadName, addressMap, security);
  }

  /** Creates a runtime without TLS, which dials only loopback addresses. */
  public static NettyRuntime create(
      String threadName, MessageCodec codec, int ioThreadCount, Map<String, String> addressMap) {
    return create(threadName, codec, ioThreadCount, addressMap, TransportSecurity.LOOPBACK_ONLY);
  }

  /**
   * Creates a runtime.
   *
   * @param ioThreadCount the number of I/O loops; 0 serves all sockets on the owner thread
   * @param addressMap replaces an address before it is dialed
   */
  public static NettyRuntime create(
      String threadName,
      MessageCodec codec,
      int ioThreadCount,
      Map<String, String> addressMap,
      TransportSecurity security) {
    if (ioThreadCount < 0) {
      throw BatonException.invalid("ioThreadCount=%d must not be negative", ioThreadCount);
    }
    return new NettyRuntime(
        threadName, codec, ioThreadCount, addressMap, security, Runtime.getRuntime().maxMemory());
  }

  /** Returns the owner's scheduler. It drops tasks once the runtime is closed. */
  public Scheduler getScheduler() {
    return scheduler;
  }

  /**
   * Returns an executor like {@link #getScheduler} for frequent tasks, which wait until a busy
   * owner's next poll cycle even if that is long.
   */
  public Executor getPacedExecutor() {
    return scheduler::executeAfterSleep;
  }

  /**
   * Returns the owner loop's stall clock, which only that loop may read. The first call starts its
   * timer.
   */
  public synchronized LoopStallClock getStallClock() {
    if (stallClock == null) {
      stallClock = LoopStallClock.startClock(scheduler);
    }
    return stallClock;
  }

  public Transport getTransport() {
    return new Transport() {
      @Override
      public Connection connect(String address, Lane lane, ConnectionListener listener) {
        return NettyRuntime.this.connect(address, lane, listener);
      }

      @Override
      public void resolveEndpoints(String address, Consumer<List<String>> onResult) {
        dialer.resolveEndpoints(
            address, endpoints -> scheduler.execute(() -> onResult.accept(endpoints)));
      }

      @Override
      public Set<String> getGrants() {
        return security.getGrants();
      }

      @Override
      public boolean isCertificateExpired() {
        Instant expiry = security.getCertificateExpiry();
        return expiry != null && expiry.isBefore(Instant.now());
      }
    };
  }

  public TransportSecurity getSecurity() {
    return security;
  }

  public EventLoop getOwnerLoop() {
    return scheduler.getLoop();
  }

  /** Sets who receives what escapes an owner task or a listener. The default logs it. */
  public void setFatalHandler(Consumer<Throwable> handler) {
    scheduler.setFatalHandler(handler);
  }

  /**
   * Accepts connections of the binary protocol on {@code address} until the runtime is closed.
   *
   * @throws UncheckedIOException if {@code address} cannot be bound
   */
  public void listen(String address, ConnectionListener listener) {
    listen(address, Address.parse("address", address).resolve(), listener);
  }

  /**
   * Moves each accepted connection of the lane GATEWAY, after its handshake, to the owner thread of
   * {@code gatewayRuntime}. Must precede {@link #listen}. Without it, the lane equals CLIENT.
   */
  public void setGateway(NettyRuntime gatewayRuntime, ConnectionListener listener) {
    gatewayTarget = new Acceptor.Target(gatewayRuntime.ownerWorker, listener);
  }

  /** Like {@link #listen}, on a free loopback port. Returns its address. */
  public String listenOnLoopback(ConnectionListener listener) {
    Channel channel = listen("127.0.0.1:0", new InetSocketAddress(NetUtil.LOCALHOST4, 0), listener);
    return NetUtil.toSocketAddressString((InetSocketAddress) channel.localAddress());
  }

  private synchronized Channel listen(
      String address, InetSocketAddress resolved, ConnectionListener listener) {
    Acceptor current = acceptor == null ? new Acceptor("baton-accept", security, frames) : acceptor;
    acceptor = current;
    Acceptor.Target gateway = gatewayTarget;
    return bind(
        address,
        resolved,
        current.getGroup(),
        current.createInitializer(lane ->
            lane == Lane.GATEWAY && gateway != null
                ? gateway
                : new Acceptor.Target(selectWorker(lane), listener)));
  }

  /**
   * Binds {@code address} for any protocol and serves its sockets on the I/O loops, or on the owner
   * loop if there are none. Blocks, so it must not be called on one of the runtime's threads.
   *
   * @param initializer the sharable handler that every accepted socket starts with
   * @throws UncheckedIOException if {@code address} cannot be bound
   */
  public Channel bind(String address, ChannelHandler initializer) {
    return bind(address, Address.parse("address", address).resolve(), ioGroup, initializer);
  }

  private static Channel bind(
      String address,
      InetSocketAddress resolved,
      EventLoopGroup group,
      ChannelHandler initializer) {
    ChannelFuture binding =
        Sockets.createServerBootstrap()
            .group(group)
            .childHandler(initializer)
            .bind(resolved)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      String message =
          "cannot listen on address=%s: %s".formatted(address, binding.cause().getMessage());
      throw new UncheckedIOException(message, new IOException(message, binding.cause()));
    }
    binding.channel().pipeline().addFirst(DescriptorBudget.PROCESS);
    return binding.channel();
  }

  private IoWorker selectWorker(Lane lane) {
    if (lane == Lane.COPY) {
      return copyWorker;
    }
    return FrameChannel.isOwnerLane(lane)
        ? ownerWorker
        : ioWorkers.get(Math.floorMod(nextWorkerIndex.getAndIncrement(), ioWorkers.size()));
  }

  public long getInboxBytes() {
    return inbox.getQueuedBytes();
  }

  public long getInboxCapacityBytes() {
    return Inbox.CAPACITY_BYTES;
  }

  public int getClientConnectionCount() {
    Acceptor current = acceptor;
    return current == null ? 0 : current.getClientConnectionCount();
  }

  private Connection connect(String address, Lane lane, ConnectionListener listener) {
    IoWorker worker = selectWorker(lane);
    var connection = new NettyConnection(address, lane, null, worker, frames, listener);
    worker.getLoop().runInLoop(() -> dialer.dial(address, worker.getLoop(), connection));
    return connection;
  }

  /** Closes all sockets and stops the threads. Waits for them, unless called on one of them. */
  @Override
  public void close() {
    dialer.close();
    Acceptor current = acceptor;
    List<Loop> loops =
        Stream.concat(
                Stream.concat(Stream.of(ownerWorker, copyWorker), ioWorkers.stream())
                    .map(IoWorker::getLoop),
                current == null ? Stream.empty() : current.getLoops().stream())
            .distinct()
            .toList();
    boolean blocking = loops.stream().noneMatch(Loop::inEventLoop);
    // The owner stops first, so that the I/O loops still write its last output.
    for (Loop loop : loops) {
      loop.executeUnlessShutDown(() ->
          loop.runAfterIteration(
              () -> loop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)));
      if (blocking) {
        loop.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    }
  }
}
