package io.batondb.server.http;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.cql.server.CqlMetrics;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.server.metrics.MetricsRenderer;
import io.batondb.transport.TransportSecurity;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The metrics and the console's files. They work before the server has read its pair. */
record MonitoringEndpoints(
    HttpApi.Health health,
    TransportSecurity security,
    Executor renderPool,
    Executor httpThread,
    Supplier<List<ResourceUsage>> listResourceUsage) {
  /**
   * A scrape fails if the owner thread is blocked, and Prometheus then reports the server as down.
   */
  private static final long OWNER_TIMEOUT_SECONDS = 5;

  /** A blocked CQL thread only leaves its metrics out. */
  private static final long CQL_TIMEOUT_SECONDS = 2;

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
          + "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  void addRoutes(Routes routes) {
    routes.addRoute(HttpMethod.GET, "/metrics", _ -> scrapeMetrics());
    addFile(routes, "/", "index.html", "text/html");
    addFile(routes, "/console/console.css", "console.css", "text/css");
    addFile(routes, "/console/icon.svg", "icon.svg", "image/svg+xml");
    for (String script :
        List.of(
            "main.js",
            "views.js",
            "findings.js",
            "servers.js",
            "partitions.js",
            "plot.js",
            "dom.js")) {
      addFile(routes, "/console/" + script, script, "text/javascript");
    }
  }

  private CompletableFuture<Response> scrapeMetrics() {
    List<ResourceUsage> resources = listResourceUsage.get();
    var metrics = new CompletableFuture<Optional<NodeMetrics>>();
    health.owner().execute(() -> health.collectMetrics().accept(metrics::complete));
    CompletableFuture<Optional<CqlMetrics>> cqlMetrics =
        health.collectCqlMetrics() == null
            ? CompletableFuture.completedFuture(Optional.empty())
            : health
                .collectCqlMetrics()
                .get()
                .thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), CQL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    return metrics
        .orTimeout(OWNER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(failure -> {
          throw new BatonException(
              ErrorCode.UNAVAILABLE, "the owner thread has not returned its metrics: " + failure);
        })
        .thenCombineAsync(
            cqlMetrics,
            (node, cql) ->
                MetricsRenderer.renderMetrics(
                    node.orElse(null),
                    cql.orElse(null),
                    security.getCertificateExpiry(),
                    resources),
            renderPool)
        .thenApply(body -> new Response(200, MetricsRenderer.CONTENT_TYPE, body, Map.of()))
        .whenCompleteAsync((_, _) -> {}, httpThread);
  }

  private static void addFile(Routes routes, String path, String name, String contentType) {
    try (InputStream file = MonitoringEndpoints.class.getResourceAsStream("/console/" + name)) {
      var response =
          new Response(
              200,
              contentType + "; charset=utf-8",
              Objects.requireNonNull(file, name).readAllBytes(),
              Map.of("content-security-policy", CONTENT_SECURITY_POLICY));
      routes.addRoute(HttpMethod.GET, path, _ -> CompletableFuture.completedFuture(response));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the console's file name=" + name, e);
    }
  }
}
