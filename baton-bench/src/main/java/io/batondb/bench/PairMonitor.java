package io.batondb.bench;

import io.batondb.bench.load.Measurement;
import io.batondb.bench.load.Timeline;
import io.batondb.cli.PairSession;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * Samples the pair's status during the measurement: its replication lag, and the CPU time of its
 * servers.
 */
final class PairMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * The result of the samples.
   *
   * @param serverCoreCount the mean number of cores that the servers of both clusters used
   * @param unknownLagSampleCount the samples that failed, or in which a partition's lag was unknown
   */
  record Samples(double serverCoreCount, Percentiles lagMillis, long unknownLagSampleCount) {}

  private final PairSession session;
  private final Histogram lagMicros = Measurement.createHistogram();
  private final Map<String, Long> cpuMicrosByServer = new HashMap<>();
  private long usedCpuMicros;
  private long unknownLagSampleCount;

  PairMonitor(PairSession session) {
    this.session = session;
  }

  /** Returns at the end of the measurement. */
  Samples collectSamples(Timeline timeline) throws InterruptedException {
    Timeline.sleepUntil(timeline.measureNanos());
    long firstNanos = System.nanoTime();
    long lastNanos = firstNanos;
    takeSample();
    do {
      Timeline.sleepUntil(
          lastNanos + Math.min(SAMPLE_INTERVAL_NANOS, timeline.endNanos() - lastNanos));
      lastNanos = System.nanoTime();
      takeSample();
    } while (!timeline.isAfterEnd(lastNanos));
    return new Samples(
        usedCpuMicros * 1000.0 / (lastNanos - firstNanos),
        Percentiles.fromMicros(lagMicros),
        unknownLagSampleCount);
  }

  private void takeSample() throws InterruptedException {
    try {
      PairStatus status = session.getStatus();
      status.clusters().values().stream()
          .flatMap(cluster -> cluster.servers().stream())
          .filter(PairStatus.ServerStatus::reachable)
          .forEach(this::addCpuTime);
      if (status.lagMillis() != null) {
        lagMicros.recordValue(Math.max(0, status.lagMillis()) * 1000);
      } else {
        unknownLagSampleCount++;
      }
    } catch (BatonException _) {
      unknownLagSampleCount++;
    }
  }

  private void addCpuTime(PairStatus.ServerStatus server) {
    Long previousMicros = cpuMicrosByServer.put(server.name(), server.cpuMicros());
    if (previousMicros != null) {
      // A lower value means that the server has restarted.
      usedCpuMicros +=
          server.cpuMicros() >= previousMicros
              ? server.cpuMicros() - previousMicros
              : server.cpuMicros();
    }
  }
}
