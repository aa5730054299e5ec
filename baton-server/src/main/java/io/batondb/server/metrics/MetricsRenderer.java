package io.batondb.server.metrics;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.cql.server.CqlMetrics;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a server's metrics in Prometheus's text format. Thread-safe. The library is first loaded
 * by a scrape.
 */
public final class MetricsRenderer {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final PrometheusRegistry JVM_REGISTRY = createJvmRegistry();

  private MetricsRenderer() {}

  /**
   * Omits the library's thread metrics, whose deadlock detection stops all threads on each scrape.
   */
  private static PrometheusRegistry createJvmRegistry() {
    var registry = new PrometheusRegistry();
    JvmMemoryMetrics.builder().register(registry);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    ProcessMetrics.builder().register(registry);
    return registry;
  }

  /**
   * Returns the body of a scrape.
   *
   * @param node null while the server waits for the role store
   * @param cql null without a CQL port
   * @param certificateExpiry null without TLS
   */
  public static byte[] renderMetrics(
      @Nullable NodeMetrics node,
      @Nullable CqlMetrics cql,
      @Nullable Instant certificateExpiry,
      List<ResourceUsage> resources) {
    var families = new MetricFamilies();
    resources.forEach(families::addUsage);
    families.addFlag(
        "ready",
        "1 if all replicas of this server have caught up.",
        node != null && node.report().server().ready());
    if (certificateExpiry != null) {
      families.addGauge(
          "certificate_expiry_timestamp_seconds",
          "When this server's certificate expires.",
          (double) certificateExpiry.getEpochSecond());
    }
    if (node != null) {
      new NodeCollector(node, families).collectMetrics();
      RowStoreCollector.collectMetrics(node.rows(), families);
    }
    if (cql != null) {
      cql.resources()
          .forEach(usage ->
              families.addUsage(new ResourceUsage(usage.name(), usage.used(), usage.limit())));
      cql.requestCounts()
          .forEach((outcome, count) ->
              families.addCounter(
                  "cql_requests",
                  "The answered requests of Cassandra's drivers.",
                  count,
                  "outcome",
                  outcome));
    }
    List<MetricSnapshot> snapshots = families.buildSnapshots();
    JVM_REGISTRY.scrape().forEach(snapshots::add);
    var body = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(body, new MetricSnapshots(snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.toByteArray();
  }
}
