package io.batondb.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.batondb.transport.security.RefusalLog;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps accepted sockets from taking the file descriptors without which the storage halts. As the
 * first handler of a listener, it counts or closes each new socket. Thread-safe.
 */
@ChannelHandler.Sharable
public final class DescriptorBudget extends ChannelInboundHandlerAdapter {
  /** The budget that all listeners of this process share. */
  public static final DescriptorBudget PROCESS =
      forProcess((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean());

  private static final long MIN_RESERVED_COUNT = 256;
  private static final long RESERVE_DIVISOR = 8;

  /** Counting the open descriptors takes time in proportion to their number. */
  private static final long SAMPLE_INTERVAL_NANOS = 1_000_000_000;

  private final LongSupplier getMaxCount;
  private final LongSupplier countOpenDescriptors;
  private long socketCount;
  private long otherCount;
  private long nextSampleNanos = System.nanoTime();

  /** {@code getMaxCount} is called for each socket, because the limit can change at run time. */
  DescriptorBudget(LongSupplier getMaxCount, LongSupplier countOpenDescriptors) {
    this.getMaxCount = getMaxCount;
    this.countOpenDescriptors = countOpenDescriptors;
  }

  private static DescriptorBudget forProcess(UnixOperatingSystemMXBean system) {
    return new DescriptorBudget(
        system::getMaxFileDescriptorCount, system::getOpenFileDescriptorCount);
  }

  /** Returns why an accepted socket must not serve a client, or null. */
  public @Nullable String findClientRefusal() {
    return findRefusal(/* client= */ true);
  }

  private synchronized @Nullable String findRefusal(boolean client) {
    long maxCount = getMaxCount.getAsLong();
    long reservedCount =
        Math.max(Math.min(MIN_RESERVED_COUNT, maxCount / 4), maxCount / RESERVE_DIVISOR);
    long minFreeCount = client ? reservedCount : reservedCount / 2;
    long nowNanos = System.nanoTime();
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      otherCount = countOpenDescriptors.getAsLong() - socketCount;
    }
    return maxCount - otherCount - socketCount >= minFreeCount
        ? null
        : "the server has openFileCount=%d of maxFileCount=%d, and keeps the rest for its storage; raise its limit on open files (ulimit -n)"
            .formatted(otherCount + socketCount, maxCount);
  }

  private synchronized void addSockets(int count) {
    socketCount += count;
  }

  /** A new socket may be another server's, so it can use half of the reserve. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var socket = (Channel) message;
    addSockets(1);
    String refusal = findRefusal(/* client= */ false);
    if (refusal == null) {
      socket.closeFuture().addListener(future -> addSockets(-1));
      context.fireChannelRead(socket);
    } else {
      // The socket has no event loop yet, so it cannot be closed through its pipeline.
      socket.unsafe().closeForcibly();
      addSockets(-1);
      RefusalLog.logRefusal("closing a new connection: " + refusal);
    }
  }
}
