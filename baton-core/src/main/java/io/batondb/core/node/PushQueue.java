package io.batondb.core.node;

import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The subscribers that lack a notification. It serves a few at a time, because a socket write to
 * each of thousands would delay every response by tens of milliseconds.
 */
final class PushQueue {
  static final int BATCH_SIZE = 48;
  static final Duration BATCH_INTERVAL = Duration.ofMillis(5);

  /**
   * After a burst of about 6,000 pushes, as in a series of transfers, the rate is 1,000 a second.
   */
  private static final long SUSTAINED_PUSH_NANOS = Duration.ofMillis(1).toNanos();

  private static final long BURST_NANOS = Duration.ofSeconds(6).toNanos();

  private final Scheduler scheduler;
  private final Consumer<Connection> sendNotification;
  private final SequencedSet<Connection> connections = new LinkedHashSet<>();
  private boolean batchScheduled;

  /** When the pushes so far would have ended at the sustained rate. */
  private long sustainedEndNanos = Long.MIN_VALUE;

  PushQueue(Scheduler scheduler, Consumer<Connection> sendNotification) {
    this.scheduler = scheduler;
    this.sendNotification = sendNotification;
  }

  void addConnection(Connection connection) {
    connections.add(connection);
  }

  /** Returns whether {@code connection} was queued. */
  boolean removeConnection(Connection connection) {
    return !connections.isEmpty() && connections.remove(connection);
  }

  /** Serves the first batch now, unless a batch is scheduled, and the others at intervals. */
  void sendBatches() {
    if (batchScheduled) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    sustainedEndNanos =
        Math.max(sustainedEndNanos, nowNanos - BURST_NANOS)
            + Math.min(BATCH_SIZE, connections.size()) * SUSTAINED_PUSH_NANOS;
    sendToFirst(BATCH_SIZE);
    if (!connections.isEmpty()) {
      batchScheduled = true;
      scheduler.schedule(
          Duration.ofNanos(Math.max(BATCH_INTERVAL.toNanos(), sustainedEndNanos - nowNanos)),
          () -> {
            batchScheduled = false;
            sendBatches();
          });
    }
  }

  void sendToAll() {
    sendToFirst(connections.size());
  }

  private void sendToFirst(int maxCount) {
    for (int count = 0; count < maxCount && !connections.isEmpty(); count++) {
      sendNotification.accept(connections.removeFirst());
    }
  }
}
