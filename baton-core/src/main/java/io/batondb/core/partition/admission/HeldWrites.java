package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.MemoryLimits;
import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.message.TimedRequest;
import io.batondb.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The writes that a leader expects to admit within milliseconds. A refusal would cost a round trip
 * between regions.
 *
 * <p>They are released in the order of their deadlines, which is that of their ages if the timeouts
 * are equal. The oldest get a small commit of their own, so that they do not wait for the others in
 * any server or gateway. See journal/backlog-order.md.
 */
final class HeldWrites {
  private static final long MAX_HOLD_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_NEXT_EPOCH_HOLD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_HELD_BYTES = 8 << 20;

  /** Bounds the cost of an insertion when the timeouts differ. */
  private static final int MAX_OVERTAKEN_COUNT = 256;

  /** The sizes of the first slices. The next one takes the rest. */
  private static final int[] SLICE_PERCENTS = {12, 38};

  /** The work on a smaller backlog is too short to delay the oldest writes. */
  private static final int MIN_PACED_COUNT = 48;

  private static final int MIN_SLICE_SIZE = 12;
  private static final int MAX_SLICE_SIZE = 1024;

  /** About one commit of a busy server. */
  private static final long SLICE_INTERVAL_NANOS = Duration.ofMillis(16).toNanos();

  private final ShardContext context;
  private List<Write> writes = new ArrayList<>();

  /** Writes that are no longer held, and wait for their turn. */
  private Deque<Write> releasedWrites = new ArrayDeque<>();

  private long heldBytes;
  private long holdEndNanos;
  private int backlogCount;
  private int sliceCount;
  private long releasedAtNanos;
  private long earliestDeadlineNanos;

  /**
   * The request has waited {@code queuedNanos} for the owner thread before {@code arrivedAtNanos}.
   */
  record Write(WriteRequest request, Responder responder, long queuedNanos, long arrivedAtNanos) {
    long estimateBytes() {
      return MemoryLimits.estimateBytes(request.batch());
    }

    /** Returns when the sender gives up. Without a timeout, it is later than with any timeout. */
    long getDeadlineNanos() {
      int timeoutMillis = request.timeoutMillis();
      return arrivedAtNanos
          - queuedNanos
          + TimeUnit.MILLISECONDS.toNanos(
              timeoutMillis == TimedRequest.NO_TIMEOUT ? Integer.MAX_VALUE : timeoutMillis);
    }

    boolean canOvertake(Write other) {
      return getDeadlineNanos() < other.getDeadlineNanos()
          && !request.batch().producer().equals(other.request.batch().producer());
    }
  }

  HeldWrites(ShardContext context) {
    this.context = context;
  }

  /** Returns false if {@code write} has timed out, or the queue is full. */
  boolean tryHold(Write write) {
    boolean nextEpoch = write.request().epoch() > context.getView().getRoles().epoch();
    long endNanos =
        write.arrivedAtNanos() + (nextEpoch ? MAX_NEXT_EPOCH_HOLD_NANOS : MAX_HOLD_NANOS);
    if (!hasCapacity(write) || context.getNanoTime() >= endNanos) {
      return false;
    }
    holdEndNanos = writes.isEmpty() ? endNanos : Math.min(holdEndNanos, endNanos);
    int index = writes.size();
    int minIndex = Math.max(0, index - MAX_OVERTAKEN_COUNT);
    while (index > minIndex && write.canOvertake(writes.get(index - 1))) {
      index--;
    }
    writes.add(index, write);
    addHeldBytes(write.estimateBytes());
    return true;
  }

  private boolean hasCapacity(Write write) {
    return heldBytes < MAX_HELD_BYTES && context.memory().canHold(write.request().batch());
  }

  private void addHeldBytes(long byteCount) {
    heldBytes += byteCount;
    context.memory().addHeldBytes(byteCount);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean hasExpiredWrite() {
    return !writes.isEmpty() && context.getNanoTime() >= holdEndNanos;
  }

  /** Puts every held write in front of the released ones, which arrived later. */
  void releaseAll() {
    if (!writes.isEmpty()) {
      writes.addAll(releasedWrites);
      releasedWrites = new ArrayDeque<>(writes);
      writes = new ArrayList<>();
      backlogCount = releasedWrites.size();
      sliceCount = 0;
      releasedAtNanos = context.getNanoTime();
    }
  }

  int countReleasedWrites() {
    return releasedWrites.size();
  }

  boolean hasReleasedWrites() {
    return !releasedWrites.isEmpty();
  }

  /**
   * Passes the writes of the next commit to {@code decideWrite}. Those that match {@code isApplied}
   * go to the end instead if they precede the first slice, because the previous leader has usually
   * answered them.
   */
  void takeSlice(Predicate<Write> isApplied, Consumer<Write> decideWrite) {
    int size =
        sliceCount < SLICE_PERCENTS.length
            ? Math.clamp(
                (long) backlogCount * SLICE_PERCENTS[sliceCount] / 100,
                MIN_SLICE_SIZE,
                MAX_SLICE_SIZE)
            : MAX_SLICE_SIZE;
    boolean deferring = sliceCount++ == 0 && backlogCount > size;
    int takenCount = 0;
    for (int remainingCount = releasedWrites.size();
        remainingCount > 0 && takenCount < size && hasReleasedWrites();
        remainingCount--) {
      Write write = removeReleased();
      if (deferring && isApplied.test(write)) {
        addReleased(write);
        continue;
      }
      if (takenCount++ == 0 && sliceCount == 1) {
        earliestDeadlineNanos = write.getDeadlineNanos();
      }
      decideWrite.accept(write);
    }
  }

  /** Passes all released writes to {@code decideWrite}. */
  void takeAll(Consumer<Write> decideWrite) {
    while (hasReleasedWrites()) {
      decideWrite.accept(removeReleased());
    }
  }

  /**
   * Returns the time until the next slice, which must exist. It waits for at most half of the time
   * by which its writes are younger than the oldest one.
   */
  long getSliceDelayNanos() {
    if (sliceCount > SLICE_PERCENTS.length || backlogCount < MIN_PACED_COUNT) {
      return 0;
    }
    long slackNanos = releasedWrites.getFirst().getDeadlineNanos() - earliestDeadlineNanos;
    long offsetNanos = Math.min(sliceCount * SLICE_INTERVAL_NANOS, slackNanos / 2);
    return Math.max(0, releasedAtNanos + offsetNanos - context.getNanoTime());
  }

  /**
   * Queues {@code write} behind the released ones, so that it overtakes none of its producer.
   * Unless it can wait for a slice, as many bytes go to {@code decideWrite}, so that the queue
   * cannot grow.
   */
  void queueBehindReleased(Write write, Consumer<Write> decideWrite) {
    boolean canWait = sliceCount <= SLICE_PERCENTS.length && hasCapacity(write);
    addReleased(write);
    for (long excessBytes = canWait ? 0 : write.estimateBytes(); excessBytes > 0; ) {
      Write oldest = removeReleased();
      excessBytes -= oldest.estimateBytes();
      decideWrite.accept(oldest);
    }
  }

  private void addReleased(Write write) {
    releasedWrites.add(write);
    addHeldBytes(write.estimateBytes());
  }

  private Write removeReleased() {
    Write write = releasedWrites.removeFirst();
    addHeldBytes(-write.estimateBytes());
    return write;
  }
}
