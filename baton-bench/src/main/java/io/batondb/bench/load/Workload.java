package io.batondb.bench.load;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What to offer. Rates are per second, and may be {@link #MAX_RATE}.
 *
 * @param concurrency the requests in flight for each rate that is {@link #MAX_RATE}
 * @param preloadRowCount the rows to write before the run, so that reads find some
 * @param ttl the table's time to live, or null if rows never expire
 */
public record Workload(
    int clientCount,
    double clientRate,
    double bulkRate,
    double inboundRate,
    double httpRate,
    double readRate,
    int concurrency,
    int preloadRowCount,
    KeyMix keyMix,
    @Nullable Duration ttl) {
  /** A closed loop: each answer triggers the next request. */
  public static final double MAX_RATE = Double.POSITIVE_INFINITY;

  /**
   * The percentages of client requests that go to hot parcels and to shared keys. The rest go to
   * ordinary parcels. {@code unknownPercent} of all look-ups are of parcels without rows.
   */
  public record KeyMix(int hotParcelCount, int hotPercent, int sharedPercent, int unknownPercent) {}

  /** Returns part {@code index} of {@code count} equal parts. */
  public Workload getShare(int index, int count) {
    return new Workload(
        divideEvenly(clientCount, index, count),
        clientRate / count,
        bulkRate / count,
        inboundRate / count,
        httpRate / count,
        readRate / count,
        Math.max(1, divideEvenly(concurrency, index, count)),
        divideEvenly(preloadRowCount, index, count),
        keyMix,
        ttl);
  }

  private static int divideEvenly(int total, int index, int count) {
    return total / count + (index < total % count ? 1 : 0);
  }
}
