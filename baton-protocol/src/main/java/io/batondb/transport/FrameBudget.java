package io.batondb.transport;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the large requests that all clients are sending, or the decompressed frames of the STREAM
 * lane. A socket reserves the length in a frame's header before it reads the body, which meanwhile
 * waits in the kernel and in the client. Waiting sockets are served in order. Thread-safe.
 */
final class FrameBudget {
  /** Frames up to this size need no reservation. */
  static final int MAX_UNRESERVED_BYTES = 64 << 10;

  private final long capacityBytes;
  private final Set<Reservation> waiting = new LinkedHashSet<>();
  private long usedBytes;

  /** One frame's share. It is granted at most once. */
  static final class Reservation {
    private final long byteCount;
    private final Runnable onGranted;

    /** {@code onGranted} runs on any thread, and only if the reservation had to wait. */
    Reservation(long byteCount, Runnable onGranted) {
      this.byteCount = byteCount;
      this.onGranted = onGranted;
    }
  }

  /** The last reservation may exceed {@code capacityBytes}, so that every frame can get one. */
  FrameBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Grants {@code reservation} and returns true, or queues it. */
  synchronized boolean acquire(Reservation reservation) {
    if (usedBytes >= capacityBytes) {
      waiting.add(reservation);
      return false;
    }
    usedBytes += reservation.byteCount;
    return true;
  }

  /** Ends {@code reservation}, whether it is granted or still waits. */
  synchronized void release(Reservation reservation) {
    if (!waiting.remove(reservation)) {
      usedBytes -= reservation.byteCount;
    }
    for (var iterator = waiting.iterator(); iterator.hasNext() && usedBytes < capacityBytes; ) {
      Reservation next = iterator.next();
      iterator.remove();
      usedBytes += next.byteCount;
      next.onGranted.run();
    }
  }

  synchronized boolean hasWaiters() {
    return !waiting.isEmpty();
  }
}
