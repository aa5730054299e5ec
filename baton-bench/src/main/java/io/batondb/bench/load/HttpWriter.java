package io.batondb.bench.load;

import io.batondb.bench.check.Series;
import io.batondb.client.BatonClient;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.security.TrustRule;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Posts single rows to the HTTP API, and retries them through role changes. */
final class HttpWriter implements AutoCloseable {
  private static final int MAX_IN_FLIGHT_COUNT = 128;
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  /** The fields of an error response that decide on a retry. */
  record ErrorBody(@Nullable String error, boolean retryable, @Nullable String active) {}

  private final WorkerContext context;
  private final NettyRuntime runtime;
  private final HttpClient client;
  private final HttpRoutes routes;
  private final Series series;

  HttpWriter(WorkerContext context, PairStatus status) {
    this.context = context;
    runtime = context.createRuntime("bench-http", context.getPlan().config());
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    Optional.ofNullable(runtime.getSecurity().getTlsDirectory())
        .ifPresent(tls -> builder.sslContext(tls.createSslContext(TrustRule.SERVER)));
    client = builder.build();
    series = context.createOrdinarySeries(context.getPlan().workload().httpRate());
    routes = createRoutes(status, context.getPlan().table());
  }

  private static HttpRoutes createRoutes(PairStatus status, String table) {
    var urisByCluster = new HashMap<String, List<URI>>();
    String activeCluster = status.clusters().firstKey();
    for (var cluster : status.clusters().entrySet()) {
      urisByCluster.put(
          cluster.getKey(),
          cluster.getValue().servers().stream()
              .map(server -> URI.create("%s/v1/tables/%s/rows".formatted(server.httpUrl(), table)))
              .toList());
      if (cluster.getValue().role() == Role.ACTIVE) {
        activeCluster = cluster.getKey();
      }
    }
    return new HttpRoutes(urisByCluster, activeCluster);
  }

  CompletableFuture<Measurement> startWrites(Timeline timeline) {
    return RequestPacer.startRequests(
        runtime.getScheduler(),
        timeline,
        context.getPlan().workload().httpRate(),
        MAX_IN_FLIGHT_COUNT,
        this::sendWrite,
        context.getFindings());
  }

  private void sendWrite(IntConsumer onFinished) {
    Series.Write write = series.beginWrite(runtime.getScheduler().getRandom());
    byte[] body = Json.encode(write.getRow().toMap());
    CompletableFuture<Receipt> result =
        CompletableFuture.supplyAsync(() -> postRow(body), Thread::startVirtualThread);
    context.observeResult(
        result,
        (receipt, failure) ->
            runtime
                .getScheduler()
                .execute(() -> onFinished.accept(context.recordWrite(write, receipt, failure))));
  }

  /**
   * Retries even if the outcome is unknown: no other write has the row's key, so a second copy
   * changes nothing.
   */
  private Receipt postRow(byte[] body) {
    long startNanos = System.nanoTime();
    String lastError;
    try {
      do {
        URI uri = routes.selectUri();
        try {
          HttpResponse<String> response =
              client.send(createRequest(uri, body), HttpResponse.BodyHandlers.ofString());
          if (response.statusCode() == 200) {
            return Json.MAPPER.readValue(response.body(), Receipt.class);
          }
          lastError = response.body();
          if (!followError(Json.MAPPER.readValue(lastError, ErrorBody.class))) {
            break;
          }
        } catch (IOException exception) {
          lastError = exception.toString();
          routes.recordFailedConnection(uri);
        }
        Thread.sleep(RETRY_DELAY);
      } while (System.nanoTime() - startNanos < BatonClient.DEFAULT_TIMEOUT.toNanos());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      lastError = "interrupted";
    }
    throw new OutcomeUnknownException("an HTTP write failed: " + lastError);
  }

  private static HttpRequest createRequest(URI uri, byte[] body) {
    return HttpRequest.newBuilder(uri)
        .timeout(ATTEMPT_TIMEOUT)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
        .build();
  }

  /** Returns whether to retry. */
  private boolean followError(ErrorBody body) {
    routes.followHint(body.active());
    return body.retryable() || ErrorCode.OUTCOME_UNKNOWN.name().equals(body.error());
  }

  @Override
  public void close() {
    client.shutdownNow();
    runtime.close();
  }
}
