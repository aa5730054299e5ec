package io.batondb.core.partition;

import io.batondb.core.peer.MemoryLimits;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.Responder;
import io.batondb.protocol.message.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes that a leader expects to admit within milliseconds, in order of arrival. A refusal
 * would cost a round trip between regions.
 */
final class HeldWrites {
  private static final long MAX_HOLD_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_NEXT_EPOCH_HOLD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long MAX_HELD_BYTES = 8 << 20;

  private final NodeContext context;
  private List<Write> writes = new ArrayList<>();
  private long heldBytes;
  private long firstDeadlineNanos;

  record Write(WriteRequest request, Responder responder, long arrivedAtNanos) {}

  HeldWrites(NodeContext context) {
    this.context = context;
  }

  /** Returns false if {@code write} has timed out, or the queue is full. */
  boolean tryHold(Write write) {
    boolean nextEpoch = write.request().epoch() > context.metadata().getRoles().epoch();
    long deadlineNanos =
        write.arrivedAtNanos() + (nextEpoch ? MAX_NEXT_EPOCH_HOLD_NANOS : MAX_HOLD_NANOS);
    if (heldBytes >= MAX_HELD_BYTES
        || !context.memory().canHold(write.request().batch())
        || context.getNanoTime() >= deadlineNanos) {
      return false;
    }
    firstDeadlineNanos =
        writes.isEmpty() ? deadlineNanos : Math.min(firstDeadlineNanos, deadlineNanos);
    writes.add(write);
    addHeldBytes(MemoryLimits.estimateBytes(write.request().batch()));
    return true;
  }

  private void addHeldBytes(long byteCount) {
    heldBytes += byteCount;
    context.memory().addHeldBytes(byteCount);
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean hasExpiredWrite() {
    return !writes.isEmpty() && context.getNanoTime() >= firstDeadlineNanos;
  }

  List<Write> removeAll() {
    if (writes.isEmpty()) {
      return List.of();
    }
    List<Write> removed = writes;
    writes = new ArrayList<>();
    addHeldBytes(-heldBytes);
    return removed;
  }
}
