package io.batondb.server.http;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;

/**
 * Bounds the estimated memory of all requests and responses in progress. Used only on the gateway's
 * thread.
 */
final class MemoryBudget {
  private static final long MIN_CAPACITY_BYTES = 64 << 20;
  private static final int HEAP_DIVISOR = 8;

  /**
   * Larger reservations leave an eighth of the capacity free, so that uploads cannot starve single
   * rows and health checks.
   */
  private static final long MAX_SMALL_BYTES = 64 << 10;

  private final long capacityBytes;
  private long usedBytes;

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns a budget that has room for at least one request of the largest size. */
  static MemoryBudget forHeap(long heapBytes) {
    return new MemoryBudget(Math.max(MIN_CAPACITY_BYTES, heapBytes / HEAP_DIVISOR));
  }

  long getUsedBytes() {
    return usedBytes;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  /** The share of one request. */
  final class Reservation {
    private long byteCount;

    /** Grows to at least {@code totalBytes}, or throws OVERLOADED. */
    void ensureBytes(long totalBytes) {
      if (totalBytes <= byteCount) {
        return;
      }
      long limitBytes = totalBytes <= MAX_SMALL_BYTES ? capacityBytes : capacityBytes / 8 * 7;
      if (usedBytes - byteCount + totalBytes > limitBytes) {
        throw new BatonException(
            ErrorCode.OVERLOADED,
            "the server's HTTP buffer has no room for %d bytes: usedBytes=%d, limitBytes=%d; retry later"
                .formatted(totalBytes, usedBytes, limitBytes));
      }
      setBytes(totalBytes);
    }

    /** Sets the size without a check, for memory that is allocated already or has been freed. */
    void setBytes(long totalBytes) {
      usedBytes += totalBytes - byteCount;
      byteCount = totalBytes;
    }
  }
}
