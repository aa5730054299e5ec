package io.batondb.bench.load;

import io.batondb.bench.check.Findings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What some generator processes have measured and found.
 *
 * @param checkedWriteCount the acknowledged writes of all paths, including those of the warm-up
 * @param cpuMicros the CPU time of the processes during the measurement
 * @param inboundDrainMillis how long after the end the inbound link had delivered its last row
 */
public record WorkerResult(
    Map<RequestKind, Measurement> measurements,
    Map<Findings.Kind, Long> findingCounts,
    List<String> examples,
    long checkedWriteCount,
    long cpuMicros,
    long inboundDrainMillis,
    SlowWrites slowWrites) {
  private static final int MAX_EXAMPLE_COUNT = 20;

  public Measurement getMeasurement(RequestKind kind) {
    return measurements.getOrDefault(kind, Measurement.EMPTY);
  }

  public long getFindingCount(Findings.Kind kind) {
    return findingCounts.getOrDefault(kind, 0L);
  }

  public WorkerResult merge(WorkerResult other) {
    return new WorkerResult(
        mergeMaps(measurements, other.measurements, Measurement::merge),
        mergeMaps(findingCounts, other.findingCounts, Long::sum),
        Stream.concat(examples.stream(), other.examples.stream())
            .distinct()
            .limit(MAX_EXAMPLE_COUNT)
            .toList(),
        checkedWriteCount + other.checkedWriteCount,
        cpuMicros + other.cpuMicros,
        Math.max(inboundDrainMillis, other.inboundDrainMillis),
        slowWrites.merge(other.slowWrites));
  }

  private static <K, V> Map<K, V> mergeMaps(
      Map<K, V> first, Map<K, V> second, BinaryOperator<V> mergeValues) {
    var merged = new HashMap<>(first);
    second.forEach((key, value) -> merged.merge(key, value, mergeValues));
    return merged;
  }
}
