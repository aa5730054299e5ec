package io.batondb.transport;

import io.batondb.protocol.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The CLIENT and STREAM messages that wait for the owner. The owner takes one time slice of them
 * per loop iteration, so that its timers and its RAFT and CONTROL sockets are served in between.
 *
 * <p>While the inbox is full, a socket that delivers a message stops reading. The inbox therefore
 * holds at most {@link #CAPACITY_BYTES}, the {@link FrameBudget} and one read per socket.
 */
final class Inbox {
  /** What a message costs beyond its size, so that the number of messages is bounded too. */
  static final int MESSAGE_OVERHEAD_BYTES = 512;

  static final long CAPACITY_BYTES = 16 << 20;
  private static final long SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** A received message, or the end of the connection if {@code message} is null. */
  record Event(NettyConnection connection, @Nullable Message message) {}

  private record EventBatch(ArrayDeque<Event> events, long bytes, long queuedAtNanos) {}

  private static final int HEAP_BYTES_PER_FRAME_BYTE = 16;

  private final FrameBudget frameBudget =
      new FrameBudget(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FRAME_BYTE);
  private final LoopScheduler owner;
  private final Queue<EventBatch> batches = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> capacityListeners = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();

  Inbox(LoopScheduler owner) {
    this.owner = owner;
  }

  FrameBudget getFrameBudget() {
    return frameBudget;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  boolean hasCapacity(long bytes) {
    return queuedBytes.get() + bytes <= CAPACITY_BYTES;
  }

  /** Takes ownership of {@code events}, and wakes the owner unless it is already draining. */
  void addEvents(ArrayDeque<Event> events, long bytes) {
    queuedBytes.addAndGet(bytes);
    batches.add(new EventBatch(events, bytes, System.nanoTime()));
    requestDrain();
  }

  /** Runs {@code listener} once, on the owner thread, when the inbox is at most half full. */
  void addCapacityListener(Runnable listener) {
    capacityListeners.add(listener);
    requestDrain();
  }

  private void requestDrain() {
    if (drainScheduled.compareAndSet(false, true)) {
      owner.execute(this::drainSlice);
    }
  }

  private void drainSlice() {
    if (batches.isEmpty() && capacityListeners.isEmpty()) {
      drainScheduled.set(false);
      if (!batches.isEmpty() || !capacityListeners.isEmpty()) {
        requestDrain();
      }
      return;
    }
    deliverEvents(System.nanoTime() + SLICE_NANOS);
    owner.setMessageDelayNanos(0);
    while (hasCapacity(CAPACITY_BYTES / 2) && !capacityListeners.isEmpty()) {
      capacityListeners.remove().run();
    }
    // A timer runs only after the loop has polled its sockets; a plain task would run before.
    owner.schedule(Duration.ZERO, this::drainSlice);
  }

  private void deliverEvents(long deadlineNanos) {
    for (EventBatch batch = batches.peek(); batch != null; batch = batches.peek()) {
      while (!batch.events().isEmpty()) {
        long nowNanos = System.nanoTime();
        if (nowNanos - deadlineNanos > 0) {
          return;
        }
        owner.setMessageDelayNanos(nowNanos - batch.queuedAtNanos());
        Event event = batch.events().remove();
        event.connection().deliverEvent(event.message());
      }
      batches.remove();
      queuedBytes.addAndGet(-batch.bytes());
    }
  }
}
