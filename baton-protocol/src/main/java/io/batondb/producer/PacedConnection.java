package io.batondb.producer;

import io.batondb.protocol.Caller;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes messages to a connection at most once per interval, so that they share a packet. A message
 * that follows a longer silence is not delayed.
 */
public class PacedConnection implements Connection {
  private static final int MESSAGE_OVERHEAD_BYTES = 128;

  /** A larger batch saves no further packets. */
  private static final int MAX_BATCH_BYTES = 64 << 10;

  /** The {@link SendPacer}'s last window in which this connection had a request. */
  long lastActiveWindow;

  private final Scheduler scheduler;
  private final LongSupplier intervalNanos;
  private final Connection connection;
  private final List<Message> batch = new ArrayList<>();
  private final Runnable flushTask = this::flushBatch;
  private int batchBytes;
  private @Nullable Expiry batchExpiry;
  private Scheduler.@Nullable Cancellable timer;
  private boolean flushImminent;
  private long lastFlushNanos = Long.MIN_VALUE / 2;

  public PacedConnection(Connection connection, Scheduler scheduler, LongSupplier intervalNanos) {
    this.connection = connection;
    this.scheduler = scheduler;
    this.intervalNanos = intervalNanos;
  }

  @Override
  public void send(Message message) {
    if (batch.isEmpty() && intervalNanos.getAsLong() == 0) {
      connection.send(message);
      return;
    }
    batch.add(message);
    batchBytes += estimateBytes(message);
    if (batchBytes >= MAX_BATCH_BYTES) {
      flushBatch();
    } else if (batch.size() == 1) {
      long nowNanos = scheduler.getNanoTime();
      long delayNanos =
          computeDelayNanos(nowNanos - lastFlushNanos, intervalNanos.getAsLong(), nowNanos);
      if (delayNanos > 0) {
        timer = scheduler.schedule(Duration.ofNanos(delayNanos), flushTask);
      } else {
        scheduler.execute(flushTask);
      }
    }
  }

  /** Returns how long a batch waits if its first message follows a flush by {@code silentNanos}. */
  protected long computeDelayNanos(long silentNanos, long intervalNanos, long nowNanos) {
    return intervalNanos - silentNanos;
  }

  /** If {@code message} is still waiting at {@code expiry}, the connection closes without it. */
  public final void sendBefore(Message message, Expiry expiry) {
    if (!batch.isEmpty() || intervalNanos.getAsLong() > 0) {
      batchExpiry = batchExpiry == null ? expiry : batchExpiry.selectEarlier(expiry);
    }
    send(message);
  }

  private static int estimateBytes(Message message) {
    return MESSAGE_OVERHEAD_BYTES
        + (message instanceof Envelope envelope
                && envelope.body() instanceof RelayRequest.Relayable request
            ? request.countPayloadBytes()
            : message.countPageBytes());
  }

  /** Flushes after the events that are already queued, because no further message is expected. */
  public final void expediteFlush() {
    if (cancelTimer()) {
      scheduler.execute(flushTask);
    }
  }

  final int countWaitingMessages() {
    return batch.size();
  }

  private boolean cancelTimer() {
    if (timer == null) {
      return false;
    }
    timer.cancel();
    timer = null;
    return true;
  }

  /**
   * Flushes ahead of the queued events and timers, unless the last flush was within the interval.
   */
  protected final void flushIfIntervalHasPassed() {
    if (!flushImminent
        && !batch.isEmpty()
        && scheduler.getNanoTime() - lastFlushNanos >= intervalNanos.getAsLong()) {
      flushImminent = true;
      scheduler.executeAfterIteration(flushTask);
    }
  }

  private void flushBatch() {
    flushImminent = false;
    cancelTimer();
    if (batch.isEmpty()) {
      return;
    }
    if (batchExpiry != null && batchExpiry.getRemainingNanos(scheduler) <= 0) {
      connection.close();
    } else {
      for (Message message : batch) {
        connection.send(message);
      }
    }
    batch.clear();
    batchBytes = 0;
    batchExpiry = null;
    lastFlushNanos = scheduler.getNanoTime();
    onFlush(lastFlushNanos);
  }

  /** Called when the waiting messages have been passed on. */
  void onFlush(long nowNanos) {}

  @Override
  public boolean isWritable() {
    return connection.isWritable();
  }

  @Override
  public long getQueuedBytes() {
    return batchBytes + connection.getQueuedBytes();
  }

  @Override
  public long getProgressCount() {
    return connection.getProgressCount();
  }

  @Override
  public Caller getCaller() {
    return connection.getCaller();
  }

  @Override
  public Release getPeerRelease() {
    return connection.getPeerRelease();
  }

  @Override
  public void close() {
    flushBatch();
    connection.close();
  }
}
