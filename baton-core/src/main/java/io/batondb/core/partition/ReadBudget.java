package io.batondb.core.partition;

import io.batondb.core.common.Responder;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.schema.RowRange;
import java.time.Duration;

/**
 * Bounds the reads that all partitions of a server have accepted, by their memory and their delay.
 */
public final class ReadBudget {
  /** What a read costs beyond its keys. */
  private static final long READ_OVERHEAD_BYTES = 512;

  private static final long MIN_CAPACITY_BYTES = 16 << 20;

  /** Larger reads leave a quarter of the capacity to the others. */
  private static final long MAX_SMALL_BYTES = 64 << 10;

  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A few slow reads are no backlog. */
  static final int MAX_DELAYED_COUNT = 64;

  private final long capacityBytes;
  private final StoreQueue lookups = new StoreQueue();
  private final StoreQueue scans = new StoreQueue();
  private long usedBytes;

  public ReadBudget(long capacityBytes) {
    this.capacityBytes = Math.max(MIN_CAPACITY_BYTES, capacityBytes);
  }

  /**
   * Counts a read that holds {@code heldBytes} until the returned responder has sent its response.
   *
   * @throws BatonException OVERLOADED if it does not fit
   */
  public Responder reserveRead(long heldBytes, Responder responder) {
    if (usedBytes >= (heldBytes > MAX_SMALL_BYTES ? capacityBytes / 4 * 3 : capacityBytes)) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "the server's reads in progress take usedBytes=%d of capacityBytes=%d"
              .formatted(usedBytes, capacityBytes));
    }
    usedBytes += READ_OVERHEAD_BYTES + heldBytes;
    return responder.mapResponse(response -> {
      usedBytes -= READ_OVERHEAD_BYTES + heldBytes;
      return response;
    });
  }

  /** Returns the queue in which the row store serves {@code range}. */
  public StoreQueue getQueue(RowRange range) {
    return range.prefix() == null ? scans : lookups;
  }

  /** A read in a {@link StoreQueue}. It is its own list node, so its removal needs no search. */
  public static final class QueuedRead {
    private final long startNanos;
    private QueuedRead previous = this;
    private QueuedRead next = this;

    private QueuedRead(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /** The reads that one thread pool of the row store has not answered. */
  public static final class StoreQueue {
    /** Precedes the oldest read, and follows the newest. */
    private final QueuedRead sentinel = new QueuedRead(0);

    private int readCount;

    /** Returns the argument of {@link #removeRead}, or throws OVERLOADED during a backlog. */
    public QueuedRead addRead(long nowNanos) {
      int delayedCount = 0;
      for (QueuedRead read = sentinel.next;
          delayedCount < readCount && nowNanos - read.startNanos > MAX_DELAY_NANOS;
          read = read.next) {
        if (++delayedCount == MAX_DELAYED_COUNT) {
          throw new BatonException(
              ErrorCode.OVERLOADED,
              "the server's disk is over a second behind, with readCount=" + readCount);
        }
      }
      var read = new QueuedRead(nowNanos);
      read.previous = sentinel.previous;
      read.next = sentinel;
      read.previous.next = read;
      sentinel.previous = read;
      readCount++;
      return read;
    }

    /** Must be called once for each result of {@link #addRead}. */
    public void removeRead(QueuedRead read) {
      read.previous.next = read.next;
      read.next.previous = read.previous;
      // A removed read in the old generation would otherwise keep all later ones alive.
      read.previous = read;
      read.next = read;
      readCount--;
    }
  }
}
