package io.batondb.server.http;

import io.batondb.core.common.ResourceUsage;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;

/**
 * Bounds the estimated memory of all requests and responses in progress. A request reserves the
 * decoded size of each thing before it allocates it. Thread-safe.
 */
final class MemoryBudget {
  private static final long MIN_CAPACITY_BYTES = 64 << 20;
  private static final int HEAP_DIVISOR = 8;

  /**
   * Is kept for admitted requests that grow as they are decoded, which new ones would otherwise
   * starve. With it, the smallest budget fits 16 MiB of JSON with 100,000 rows.
   */
  private static final long GROWTH_BYTES = 48 << 20;

  /**
   * Larger reservations leave an eighth of the capacity free, so that uploads cannot starve single
   * rows and health checks.
   */
  static final int MAX_SMALL_BYTES = 64 << 10;

  private final long capacityBytes;
  private final long requestLimitBytes;
  private long usedBytes;
  private long largeBytes;

  MemoryBudget(long capacityBytes) {
    this(capacityBytes, capacityBytes);
  }

  /** Admitted requests may exceed the capacity, up to {@code requestLimitBytes} together. */
  private MemoryBudget(long capacityBytes, long requestLimitBytes) {
    this.capacityBytes = capacityBytes;
    this.requestLimitBytes = requestLimitBytes;
  }

  /** Returns a budget that has room for at least one request of the largest size. */
  static MemoryBudget forHeap(long heapBytes) {
    long capacityBytes = Math.max(MIN_CAPACITY_BYTES, heapBytes / HEAP_DIVISOR);
    return new MemoryBudget(capacityBytes, capacityBytes / 8 * 7 + GROWTH_BYTES);
  }

  ResourceUsage getUsage() {
    return new ResourceUsage("http_memory_bytes", getUsedBytes(), capacityBytes);
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  private synchronized void growReservation(long previousBytes, long nextBytes) {
    if (nextBytes > requestLimitBytes) {
      throw new BatonException(
          ErrorCode.TOO_LARGE,
          "the decoded request needs more than the %d bytes that this server's heap gives one request (an absent column takes a byte in each row); send fewer rows at a time"
              .formatted(requestLimitBytes));
    }
    long largeLimitBytes = capacityBytes / 8 * 7;
    long totalBytes = usedBytes - previousBytes + nextBytes;
    boolean fits;
    if (nextBytes <= MAX_SMALL_BYTES) {
      fits = totalBytes <= capacityBytes + Math.max(0, largeBytes - largeLimitBytes);
    } else if (previousBytes <= MAX_SMALL_BYTES && largeBytes > 0) {
      fits = totalBytes <= largeLimitBytes;
    } else {
      fits = largeBytes - previousBytes + nextBytes <= requestLimitBytes;
    }
    if (!fits) {
      throw createOverloadError(nextBytes);
    }
    resizeReservation(previousBytes, nextBytes);
  }

  /**
   * Throws OVERLOADED if a finished response must be dropped. Responses have a margin above all
   * requests, so that the status and the metrics are served during uploads.
   */
  synchronized void admitResponse(long byteCount) {
    if (byteCount > MAX_SMALL_BYTES && usedBytes > requestLimitBytes + capacityBytes / 4) {
      throw createOverloadError(byteCount);
    }
  }

  private BatonException createOverloadError(long byteCount) {
    return new BatonException(
        ErrorCode.OVERLOADED,
        "the server's HTTP buffer has no room for %d bytes: usedBytes=%d, capacityBytes=%d; retry later"
            .formatted(byteCount, usedBytes, capacityBytes));
  }

  private synchronized void resizeReservation(long previousBytes, long nextBytes) {
    usedBytes += nextBytes - previousBytes;
    largeBytes += countLargeBytes(nextBytes) - countLargeBytes(previousBytes);
  }

  private static long countLargeBytes(long byteCount) {
    return byteCount > MAX_SMALL_BYTES ? byteCount : 0;
  }

  /** The share of one request. One thread uses it at a time. */
  final class Reservation {
    private long byteCount;

    /**
     * Grows to at least {@code totalBytes}.
     *
     * @throws BatonException OVERLOADED if that may fit later, TOO_LARGE if it never will
     */
    void ensureBytes(long totalBytes) {
      if (totalBytes > byteCount) {
        growReservation(byteCount, totalBytes);
        byteCount = totalBytes;
      }
    }

    /** Like {@link #ensureBytes}, for {@code addedBytes} more. */
    void addBytes(long addedBytes) {
      ensureBytes(byteCount + addedBytes);
    }

    /** Sets the size without a check, for memory that is allocated already or has been freed. */
    void setBytes(long totalBytes) {
      resizeReservation(byteCount, totalBytes);
      byteCount = totalBytes;
    }
  }
}
