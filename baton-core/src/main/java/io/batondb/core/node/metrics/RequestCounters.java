package io.batondb.core.node.metrics;

import io.batondb.protocol.ErrorCode;
import java.util.List;

/** The outcomes and latencies of the requests of one {@link RequestKind}. Not thread-safe. */
public final class RequestCounters {
  /** The inclusive upper bounds of the latency buckets. One more bucket has no bound. */
  public static final List<Long> BUCKET_BOUNDS_MICROS =
      List.of(
          250L,
          500L,
          1_000L,
          2_000L,
          3_000L,
          5_000L,
          10_000L,
          20_000L,
          50_000L,
          100_000L,
          250_000L,
          500_000L,
          1_000_000L,
          2_500_000L,
          10_000_000L);

  private long[] failureCounts = new long[ErrorCode.values().length];
  private long[] bucketCounts = new long[BUCKET_BOUNDS_MICROS.size() + 1];
  private long latencySumMicros;
  private long successCount;
  private long rowCount;

  void recordSuccess(int committedRowCount) {
    successCount++;
    rowCount += committedRowCount;
  }

  void recordFailure(ErrorCode code) {
    failureCounts[code.ordinal()]++;
  }

  /** Records one timed request that represents {@code weight} requests. */
  void recordLatency(long micros, int weight) {
    int index = 0;
    while (index < BUCKET_BOUNDS_MICROS.size() && micros > BUCKET_BOUNDS_MICROS.get(index)) {
      index++;
    }
    bucketCounts[index] += weight;
    latencySumMicros += micros * weight;
  }

  RequestCounters createCopy() {
    var copy = new RequestCounters();
    copy.failureCounts = failureCounts.clone();
    copy.bucketCounts = bucketCounts.clone();
    copy.latencySumMicros = latencySumMicros;
    copy.successCount = successCount;
    copy.rowCount = rowCount;
    return copy;
  }

  public long getSuccessCount() {
    return successCount;
  }

  /** Returns the number of acknowledged rows, without those of duplicates. */
  public long getRowCount() {
    return rowCount;
  }

  public long getFailureCount(ErrorCode code) {
    return failureCounts[code.ordinal()];
  }

  /** Returns the count of each bucket by itself, not cumulative. */
  public long[] getBucketCounts() {
    return bucketCounts.clone();
  }

  public long getLatencySumMicros() {
    return latencySumMicros;
  }
}
