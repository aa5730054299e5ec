package io.batondb.transport;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the large or the small requests that all clients are sending, or the decompressed frames
 * of the STREAM lane. A socket reserves the length in a frame's header before it reads the body,
 * which meanwhile waits in the kernel and in the client. Waiting sockets are served in order.
 * Thread-safe.
 */
final class FrameBudget {
  /** Frames and reads up to this size need no reservation. */
  static final int MAX_UNRESERVED_BYTES = 1 << 10;

  /** Frames up to this size never wait for larger ones. */
  static final int MAX_SMALL_BYTES = 64 << 10;

  private final long capacityBytes;
  private final Set<Reservation> waiting = new LinkedHashSet<>();
  private long usedBytes;
  private long extendedBytes;
  private volatile boolean hasWaiters;

  /** One frame's share. It is granted at most once. */
  static final class Reservation {
    private final long byteCount;
    private final Runnable onGranted;
    private boolean extended;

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
      hasWaiters = true;
      return false;
    }
    usedBytes += reservation.byteCount;
    return true;
  }

  /**
   * Returns whether the granted {@code reservation} may outlast its timeout. About half of the
   * capacity may, so that slow senders finish in turn, and never all, so that they block no fast
   * one.
   */
  synchronized boolean tryExtend(Reservation reservation) {
    if (!reservation.extended
        && extendedBytes < capacityBytes / 2
        && extendedBytes + reservation.byteCount < capacityBytes) {
      reservation.extended = true;
      extendedBytes += reservation.byteCount;
    }
    return reservation.extended;
  }

  /** Ends {@code reservation}, whether it is granted or still waits. */
  synchronized void release(Reservation reservation) {
    if (reservation.extended) {
      extendedBytes -= reservation.byteCount;
    }
    if (!waiting.remove(reservation)) {
      usedBytes -= reservation.byteCount;
    }
    for (var iterator = waiting.iterator(); iterator.hasNext() && usedBytes < capacityBytes; ) {
      Reservation next = iterator.next();
      iterator.remove();
      usedBytes += next.byteCount;
      next.onGranted.run();
    }
    hasWaiters = !waiting.isEmpty();
  }

  /** Takes no lock, because every read of a client's socket calls it. */
  boolean hasWaiters() {
    return hasWaiters;
  }
}
