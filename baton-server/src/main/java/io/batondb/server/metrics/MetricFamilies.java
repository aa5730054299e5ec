package io.batondb.server.metrics;

import io.batondb.core.common.LatencyHistogram;
import io.batondb.core.common.ResourceUsage;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/** Collects the samples of one scrape by metric. It adds the prefix {@code baton_} to each name. */
final class MetricFamilies {
  private static final String PREFIX = "baton_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

  /** {@code labels} alternates between names and values, here and below. */
  void addGauge(String name, String help, double value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .value(value)
                .labels(Labels.of(labels))
                .build());
  }

  void addUsage(ResourceUsage usage) {
    addGauge(
        "resource_used",
        "The use of a bounded resource.",
        (double) usage.used(),
        "resource",
        usage.name());
    addGauge(
        "resource_limit",
        "The bound of a resource.",
        (double) usage.limit(),
        "resource",
        usage.name());
  }

  void addFlag(String name, String help, boolean value, String... labels) {
    addGauge(name, help, value ? 1 : 0, labels);
  }

  /** The text format adds the suffix {@code _total}. */
  void addCounter(String name, String help, long value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .value((double) value)
                .labels(Labels.of(labels))
                .build());
  }

  void addLatencies(String name, String help, LatencyHistogram latencies, String... labels) {
    double[] bounds =
        DoubleStream.concat(
                LatencyHistogram.streamBoundsMicros().mapToDouble(micros -> micros / 1e6),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(bounds, latencies.getBucketCounts()))
                .sum(latencies.getSumMicros() / 1e6)
                .labels(Labels.of(labels))
                .build());
  }

  List<MetricSnapshot> buildSnapshots() {
    var snapshots = new ArrayList<MetricSnapshot>();
    gauges.values().forEach(builder -> snapshots.add(builder.build()));
    counters.values().forEach(builder -> snapshots.add(builder.build()));
    histograms.values().forEach(builder -> snapshots.add(builder.build()));
    return snapshots;
  }
}
