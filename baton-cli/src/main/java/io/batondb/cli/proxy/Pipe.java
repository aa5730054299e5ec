package io.batondb.cli.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one connection. Data and the close pass in order: through the delay, then
 * through the bandwidth cap. While the link is cut or the destination is slow they stay queued, and
 * a full queue stops reading from the source.
 */
final class Pipe {
  /** The heap cost of a queued segment. */
  private static final int SEGMENT_OVERHEAD_BYTES = 160;

  /**
   * What a pipe may hold when the memory budget is exhausted, so that small messages still pass.
   */
  private static final int GUARANTEED_MEMORY_BYTES = 16 << 10;

  /** One read from the source, or its close if {@code data} is null. */
  private record Segment(long sequence, @Nullable ByteBuf data, int memoryBytes) {}

  private final ProxyWorker worker;
  private final Transmitter transmitter;
  private final Runnable deliverTask = this::deliverSegments;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>(4);
  private @Nullable Channel source;
  private @Nullable Channel destination;
  private long queuedBytes;
  private long memoryBytes;

  /** The bytes that may be written once {@link #transmitTimer} has fired. */
  private int reservedBytes;

  private @Nullable Future<?> transmitTimer;

  Pipe(ProxyWorker worker, Transmitter transmitter) {
    this.worker = worker;
    this.transmitter = transmitter;
  }

  void setSource(Channel channel) {
    source = channel;
  }

  void setDestination(Channel channel) {
    destination = channel;
    deliverSegments();
  }

  /** Takes ownership of {@code data}. */
  void addData(ByteBuf data) {
    queuedBytes += data.readableBytes();
    addSegment(data, data.capacity() + SEGMENT_OVERHEAD_BYTES);
    updateReadInterest();
  }

  void addClose() {
    addSegment(null, SEGMENT_OVERHEAD_BYTES);
  }

  private void addSegment(@Nullable ByteBuf data, int segmentMemoryBytes) {
    segments.add(
        new Segment(worker.getDelayQueue().addTask(deliverTask), data, segmentMemoryBytes));
    memoryBytes += segmentMemoryBytes;
    worker.chargeMemory(segmentMemoryBytes);
  }

  /** Cancels a reservation that was timed for the previous bandwidth. */
  void onSettingsChange() {
    if (transmitTimer != null) {
      transmitTimer.cancel(false);
      transmitTimer = null;
    }
    reservedBytes = 0;
    deliverSegments();
  }

  void discardSegments() {
    while (!segments.isEmpty()) {
      ByteBuf data = removeFirstSegment();
      if (data != null) {
        queuedBytes -= data.readableBytes();
        data.release();
      }
    }
  }

  /** Writes whatever has passed the delay and the bandwidth cap. */
  void deliverSegments() {
    Channel channel = destination;
    if (channel != null && !worker.getSettings().cut()) {
      boolean written = false;
      while (canDeliver(channel)) {
        written |= writeFirstSegment(channel);
      }
      if (written) {
        channel.flush();
      }
    }
    updateReadInterest();
  }

  private boolean canDeliver(Channel channel) {
    return transmitTimer == null
        && !segments.isEmpty()
        && worker.getDelayQueue().hasExpired(segments.getFirst().sequence)
        // A closed destination drops the data. Waiting for it could block the source for ever.
        && (channel.isWritable() || !channel.isOpen());
  }

  /** Returns false if the segment must wait for the transmitter. */
  private boolean writeFirstSegment(Channel channel) {
    ByteBuf data = segments.getFirst().data;
    if (data == null) {
      removeFirstSegment();
      channel.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      return true;
    }
    int byteCount = data.readableBytes();
    if (worker.getSettings().bitsPerSecond() != NetworkConditions.UNLIMITED) {
      if (reservedBytes == 0 && !reserveQuantum()) {
        return false;
      }
      byteCount = Math.min(byteCount, reservedBytes);
      reservedBytes -= byteCount;
    }
    queuedBytes -= byteCount;
    if (byteCount < data.readableBytes()) {
      channel.write(data.readRetainedSlice(byteCount));
    } else {
      removeFirstSegment();
      channel.write(data);
    }
    return true;
  }

  /** Returns whether the reserved bytes may be written at once. */
  private boolean reserveQuantum() {
    NetworkConditions settings = worker.getSettings();
    reservedBytes = countDeliverableBytes(Transmitter.computeQuantumBytes(settings));
    long waitNanos = transmitter.reserveBytes(reservedBytes, settings.bitsPerSecond());
    if (waitNanos > 0) {
      transmitTimer =
          worker.getEventLoop().schedule(this::onTransmitted, waitNanos, TimeUnit.NANOSECONDS);
    }
    return waitNanos <= 0;
  }

  private void onTransmitted() {
    transmitTimer = null;
    deliverSegments();
  }

  private int countDeliverableBytes(int limit) {
    int byteCount = 0;
    for (Segment segment : segments) {
      if (byteCount >= limit
          || segment.data == null
          || !worker.getDelayQueue().hasExpired(segment.sequence)) {
        break;
      }
      byteCount += segment.data.readableBytes();
    }
    return Math.min(byteCount, limit);
  }

  private @Nullable ByteBuf removeFirstSegment() {
    Segment segment = segments.removeFirst();
    memoryBytes -= segment.memoryBytes;
    worker.chargeMemory(-segment.memoryBytes);
    return segment.data;
  }

  private void updateReadInterest() {
    if (source != null) {
      boolean hasMemory = worker.hasFreeMemory() || memoryBytes < GUARANTEED_MEMORY_BYTES;
      source.config().setAutoRead(hasMemory && queuedBytes < worker.computeWindowBytes());
    }
  }
}
