package io.batondb.transport;

import io.batondb.protocol.Message;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler.Cancellable;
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
 * <p>Under load it delivers in rounds, so that the requests of a round share one Raft entry per
 * partition, one fsync and one packet per peer. {@link OwnerPacer} sets their interval.
 *
 * <p>While the inbox is full, no client's frame is decoded, and a STREAM socket that delivers a
 * message stops reading. The inbox also has the budgets for the bytes before and after it.
 */
final class Inbox {
  /** What a message costs beyond its size, so that the number of messages is bounded too. */
  static final int MESSAGE_OVERHEAD_BYTES = 512;

  static final long CAPACITY_BYTES = 16 << 20;
  private static final long MIN_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** A received message, or the end of the connection if {@code message} is null. */
  record Event(NettyConnection connection, @Nullable Message message) {}

  private record EventBatch(ArrayDeque<Event> events, long bytes, long queuedAtNanos) {}

  private static final int HEAP_BYTES_PER_FRAME_BYTE = 16;

  /** Leaves a margin above the 3/16 of the heap at which pages are refused. */
  private static final int HEAP_BYTES_PER_RESPONSE_BYTE = 4;

  private final FrameBudget smallFrameBudget;
  private final FrameBudget frameBudget;
  private final FrameBudget streamFrameBudget;
  private final BufferBudget responseBudget;
  private final LoopScheduler owner;
  private final Queue<EventBatch> batches = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> capacityListeners = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();

  private final AtomicBoolean urgentDrainRequested = new AtomicBoolean();

  // Confined to the owner thread.

  private @Nullable Cancellable roundTimer;
  private long roundStartNanos;

  Inbox(LoopScheduler owner, long heapBytes) {
    smallFrameBudget = new FrameBudget(heapBytes / HEAP_BYTES_PER_FRAME_BYTE / 2);
    frameBudget = new FrameBudget(heapBytes / HEAP_BYTES_PER_FRAME_BYTE);
    streamFrameBudget = new FrameBudget(heapBytes / HEAP_BYTES_PER_FRAME_BYTE);
    responseBudget = new BufferBudget(heapBytes / HEAP_BYTES_PER_RESPONSE_BYTE);
    this.owner = owner;
  }

  /** Replication has a budget of its own, so that it never waits for clients. */
  @Nullable FrameBudget findFrameBudget(Lane lane, long frameBytes) {
    if (frameBytes <= FrameBudget.MAX_SMALL_BYTES) {
      return lane == Lane.STREAM ? null : smallFrameBudget;
    }
    return lane == Lane.STREAM ? streamFrameBudget : frameBudget;
  }

  /** Returns whether a client waits for the reservation of a frame. */
  boolean hasWaitingFrame() {
    return frameBudget.hasWaiters() || smallFrameBudget.hasWaiters();
  }

  BufferBudget getResponseBudget() {
    return responseBudget;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  boolean hasCapacity(long bytes) {
    return queuedBytes.get() + bytes <= CAPACITY_BYTES;
  }

  /**
   * Takes ownership of {@code events}. If they are {@code urgent}, the next round starts at once.
   * {@code hasAwaitedRequest} ends a long sleep of the owner.
   */
  void addEvents(ArrayDeque<Event> events, long bytes, boolean urgent, boolean hasAwaitedRequest) {
    boolean large = queuedBytes.addAndGet(bytes) > CAPACITY_BYTES / 16;
    batches.add(new EventBatch(events, bytes, System.nanoTime()));
    if (!requestDrain() && (urgent || large) && urgentDrainRequested.compareAndSet(false, true)) {
      owner.executeAfterSleep(this::startRoundEarly);
    }
    if (large || hasAwaitedRequest) {
      owner.getLoop().shortenSleep();
    }
  }

  private void startRoundEarly() {
    if (roundTimer != null && urgentDrainRequested.get()) {
      roundTimer.cancel();
      startRound();
    }
  }

  /** Runs {@code listener} once, on the owner thread, when the inbox is at most half full. */
  void addCapacityListener(Runnable listener) {
    capacityListeners.add(listener);
    requestDrain();
  }

  /** Starts a round and returns true, unless one is scheduled or in progress. */
  private boolean requestDrain() {
    boolean idle = drainScheduled.compareAndSet(false, true);
    if (idle) {
      owner.executeAfterSleep(this::startRound);
    }
    return idle;
  }

  private void startRound() {
    roundTimer = null;
    urgentDrainRequested.set(false);
    if (batches.isEmpty() && capacityListeners.isEmpty()) {
      drainScheduled.set(false);
      if (!batches.isEmpty() || !capacityListeners.isEmpty()) {
        requestDrain();
      }
      return;
    }
    roundStartNanos = System.nanoTime();
    drainSlice();
  }

  private void drainSlice() {
    long intervalNanos = owner.getBatchIntervalNanos();
    // Each slice makes a Raft entry per partition, so a slow server must not cut its rounds.
    long sliceNanos = Math.max(MIN_SLICE_NANOS, intervalNanos / 2);
    boolean roundComplete = deliverEvents(System.nanoTime() + sliceNanos);
    owner.setMessageDelayNanos(0);
    while (hasCapacity(CAPACITY_BYTES / 2) && !capacityListeners.isEmpty()) {
      capacityListeners.remove().run();
    }
    long delayNanos = roundComplete ? roundStartNanos + intervalNanos - System.nanoTime() : 0;
    if (delayNanos > 0 && !urgentDrainRequested.get()) {
      roundTimer = owner.schedule(Duration.ofNanos(delayNanos), this::startRound);
    } else {
      // A timer runs only after the loop has polled its sockets; a plain task would run before.
      owner.schedule(Duration.ZERO, roundComplete ? this::startRound : this::drainSlice);
    }
  }

  /** Returns whether all events from before the start of the round have been delivered. */
  private boolean deliverEvents(long deadlineNanos) {
    for (EventBatch batch = batches.peek();
        batch != null && batch.queuedAtNanos() - roundStartNanos <= 0;
        batch = batches.peek()) {
      while (!batch.events().isEmpty()) {
        long nowNanos = System.nanoTime();
        if (nowNanos - deadlineNanos > 0) {
          return false;
        }

        owner.setMessageDelayNanos(nowNanos - batch.queuedAtNanos());
        Event event = batch.events().remove();
        event.connection().deliverEvent(event.message());
      }
      batches.remove();
      queuedBytes.addAndGet(-batch.bytes());
    }
    return true;
  }
}
