package io.batondb.client;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A connection to a {@link FakeServer}, with a delay and a bandwidth. Each direction is ordered.
 */
final class FakeConnection implements Connection {
  private final Scheduler scheduler;
  private final FakeServer server;
  private final ConnectionListener listener;
  private final Deque<Runnable> upstream = new ArrayDeque<>();
  private final Deque<Runnable> downstream = new ArrayDeque<>();
  private long upstreamIdleNanos;
  private long progressCount;
  private boolean closed;

  FakeConnection(Scheduler scheduler, FakeServer server, ConnectionListener listener) {
    this.scheduler = scheduler;
    this.server = server;
    this.listener = listener;
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    long byteCount =
        message instanceof Envelope envelope && envelope.body() instanceof WriteRequest write
            ? write.batch().estimateEncodedSize()
            : 0;
    long nowNanos = scheduler.getNanoTime();
    upstreamIdleNanos =
        Math.max(upstreamIdleNanos, nowNanos) + byteCount * 1_000_000_000L / server.bytesPerSecond;
    server.maxQueuedBytes = Math.max(server.maxQueuedBytes, getQueuedBytes());
    deliverLater(
        upstream,
        server.oneWayDelay.plusNanos(upstreamIdleNanos - nowNanos),
        () -> server.receiveMessage(this, message));
  }

  void sendToClient(Message message) {
    deliverLater(
        downstream,
        server.oneWayDelay,
        () -> {
          if (!closed) {
            progressCount++;
            listener.onMessage(this, message);
          }
        });
  }

  private void deliverLater(Deque<Runnable> direction, Duration delay, Runnable delivery) {
    direction.add(delivery);
    scheduler.schedule(delay, () -> direction.removeFirst().run());
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public long getQueuedBytes() {
    long queuedNanos = Math.max(0, upstreamIdleNanos - scheduler.getNanoTime());
    return (long) (queuedNanos / 1e9 * server.bytesPerSecond);
  }

  @Override
  public long getProgressCount() {
    // The server sends keepalives while a request is arriving.
    return scheduler.getNanoTime() < upstreamIdleNanos ? ++progressCount : progressCount;
  }

  @Override
  public boolean isWritable() {
    return !closed;
  }

  /** Requests on their way still reach the server, but their responses are lost. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      scheduler.execute(() -> listener.onClose(this));
    }
  }

  @Override
  public Caller getCaller() {
    return Caller.UNRESTRICTED;
  }
}
