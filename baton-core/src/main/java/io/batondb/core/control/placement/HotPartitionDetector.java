package io.batondb.core.control.placement;

import io.batondb.protocol.cluster.PairStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the partitions whose write rate is far above the average, from their stream positions. */
final class HotPartitionDetector {
  private static final long INTERVAL_MILLIS = 30_000;
  private static final int HOT_LOAD_FACTOR = 3;
  private static final long MIN_HOT_ROWS_PER_SECOND = 2000;
  private static final long MAX_LAG_MILLIS = 2000;

  /** Several times as long as the copy of a replica of 30 GB takes. */
  private static final long MIN_PERSISTENT_MILLIS = 3_600_000;

  private final Map<Integer, Long> measuredPositions = new HashMap<>();
  private final Map<Integer, Long> hotSinceMillis = new TreeMap<>();
  private long measuredAtMillis;

  boolean isDue(long nowMillis) {
    return nowMillis - measuredAtMillis >= INTERVAL_MILLIS;
  }

  /**
   * Keeps the previous result while the Standby lags: a moved replica has no old log, so the
   * Standby could need a snapshot from it.
   *
   * @param hasStandby whether this cluster replicates to another one
   */
  void measureIfDue(
      List<PairStatus.PartitionStatus> partitions, boolean hasStandby, long nowMillis) {
    long elapsedMillis = nowMillis - measuredAtMillis;
    if (!isDue(nowMillis)) {
      return;
    }
    var rates = new TreeMap<Integer, Long>();
    for (PairStatus.PartitionStatus partition : partitions) {
      Long previous = measuredPositions.put(partition.partition(), partition.position());
      rates.put(
          partition.partition(),
          previous == null ? 0 : (partition.position() - previous) * 1000 / elapsedMillis);
    }
    double threshold =
        Math.max(
            MIN_HOT_ROWS_PER_SECOND,
            HOT_LOAD_FACTOR
                * rates.values().stream().mapToLong(Long::longValue).average().orElse(0));
    rates.values().removeIf(rate -> rate < threshold);
    if (!hasStandby || partitions.stream().noneMatch(HotPartitionDetector::isLagging)) {
      hotSinceMillis.keySet().retainAll(rates.keySet());
      rates.keySet().forEach(partition -> hotSinceMillis.putIfAbsent(partition, nowMillis));
    }
    measuredAtMillis = nowMillis;
  }

  private static boolean isLagging(PairStatus.PartitionStatus partition) {
    return partition.lagMillis() == null || partition.lagMillis() > MAX_LAG_MILLIS;
  }

  Set<Integer> getHotPartitions() {
    return hotSinceMillis.keySet();
  }

  /**
   * Returns the partitions that have been hot for so long that a copy of a replica is worthwhile.
   */
  Set<Integer> findPersistentlyHotPartitions() {
    return hotSinceMillis.entrySet().stream()
        .filter(entry -> measuredAtMillis - entry.getValue() >= MIN_PERSISTENT_MILLIS)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
