package io.batondb.core.partition.snapshot;

import io.batondb.core.message.SnapshotCursor;
import io.batondb.core.partition.ShardContext;
import java.time.Duration;

/** Decides how many pages a sender may be ahead of one replica's disk and rate. */
final class FetchWindow {
  /** With pages of the default size 8 MiB, which is 120 MB/s at a round trip of 70 ms. */
  private static final int MAX_PAGE_COUNT = 32;

  private static final int MIN_PAGE_COUNT = 2;

  /** Each request costs both owner threads a message, so it allows this part of the window. */
  private static final int STEPS_PER_WINDOW = 4;

  private final ShardContext context;
  private final CopyThrottle throttle;
  private final Runnable onOpened;

  /** The received pages that keep their part of the window until they fit the rate. */
  private int throttledPageCount;

  FetchWindow(ShardContext context, CopyThrottle throttle, Runnable onOpened) {
    this.context = context;
    this.throttle = throttle;
    this.onOpened = onOpened;
  }

  void recordPage(int byteCount) {
    Duration delay =
        throttle.reservePage(
            CopyThrottle.Direction.RECEIVED, byteCount, Long.MAX_VALUE, context.getNanoTime());
    if (!delay.isZero()) {
      throttledPageCount++;
      context
          .scheduler()
          .schedule(
              delay,
              () -> {
                throttledPageCount--;
                onOpened.run();
              });
    }
  }

  /**
   * Returns the number of the first page that must not be sent, which is at least {@code
   * pageLimit}, its previous value.
   *
   * @param cursor the next page to arrive
   * @param pendingPageCount the pages that wait for the disk
   */
  long computePageLimit(SnapshotCursor cursor, long pageLimit, int pendingPageCount) {
    if (cursor.isHeader()) {
      return Math.max(pageLimit, cursor.pageNumber() + 1);
    }
    // The windows of all copies take at most a quarter of the memory for log entries.
    long windowBytes =
        context.settings().cacheBytes() / 4 / Math.max(1, context.copyReservations().getCount());
    int pageCount =
        Math.clamp(
            windowBytes / context.settings().getSnapshotPageBytes(),
            MIN_PAGE_COUNT,
            MAX_PAGE_COUNT);
    long nextLimit =
        cursor.pageNumber() + pageCount - Math.max(throttledPageCount, pendingPageCount);
    boolean senderWaits = cursor.pageNumber() >= pageLimit;
    return senderWaits || nextLimit - pageLimit >= pageCount / STEPS_PER_WINDOW
        ? Math.max(pageLimit, nextLimit)
        : pageLimit;
  }
}
