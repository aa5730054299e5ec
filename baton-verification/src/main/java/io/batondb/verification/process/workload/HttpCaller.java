package io.batondb.verification.process.workload;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.transport.security.TlsDirectory;
import io.batondb.transport.security.TrustRule;
import io.batondb.verification.history.Write;
import io.batondb.verification.process.ProcessDeployment;
import io.batondb.verification.simulation.workload.RowKey;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Sends single HTTP requests to the servers of a pair. Thread-safe. */
public final class HttpCaller implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(45);

  private final HttpClient client;

  public HttpCaller(ProcessDeployment deployment) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    Path tlsDirectory = deployment.getDirectClientConfig().tlsDirectory();
    if (tlsDirectory != null) {
      builder.sslContext(TlsDirectory.open(tlsDirectory).createSslContext(TrustRule.SERVER));
    }
    client = builder.build();
  }

  /** One attempt of a request. */
  @FunctionalInterface
  public interface Attempt {
    Reply sendTo(ServerInfo server) throws InterruptedException;
  }

  /**
   * A response. A refused connection counts as UNAVAILABLE, and a broken one as OUTCOME_UNKNOWN.
   */
  public record Reply(int status, JsonNode json) {
    private static Reply createError(int status, ErrorCode code) {
      return new Reply(status, Json.MAPPER.valueToTree(Map.of("error", code, "retryable", true)));
    }

    public boolean isSuccess() {
      return status == 200;
    }

    public String getError() {
      return json.path("error").asString();
    }

    /** Throws {@link AssertionError} if this is an error that forbids a retry. */
    public Reply requireSuccessOrRetryable() {
      if (!isSuccess() && !json.path("retryable").asBoolean(false)) {
        throw new AssertionError("a well-formed request got the permanent error " + this);
      }
      return this;
    }
  }

  /**
   * Sends a request for {@code path} below the workloads' table.
   *
   * @param headers alternates between names and values
   */
  public Reply send(ServerInfo server, String method, String path, String body, String... headers)
      throws InterruptedException {
    var request =
        HttpRequest.newBuilder(URI.create(server.httpUrl() + "/v1/tables/" + RowKey.TABLE + path))
            .timeout(REQUEST_TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      HttpResponse<byte[]> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      return new Reply(response.statusCode(), Json.MAPPER.readTree(response.body()));
    } catch (java.net.ConnectException _) {
      return Reply.createError(503, ErrorCode.UNAVAILABLE);
    } catch (IOException _) {
      return Reply.createError(504, ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  /** Sends one attempt of {@code write}, and records it if it is acknowledged. */
  public Reply sendWrite(ServerInfo server, RowKey key, Write write, String... headers)
      throws InterruptedException {
    Reply reply =
        write.isDelete()
            ? send(server, "DELETE", "/rows/" + key.getName(), "", headers)
            : send(
                server, "POST", "/rows", Json.MAPPER.writeValueAsString(key.toRow(write)), headers);
    if (reply.requireSuccessOrRetryable().isSuccess()) {
      write.acknowledge(Json.MAPPER.treeToValue(reply.json(), Receipt.class), null);
    }
    return reply;
  }

  /** Sends the only attempt of {@code write}, and records its outcome. */
  public Reply sendOnlyAttempt(ServerInfo server, RowKey key, Write write, String... headers)
      throws InterruptedException {
    Reply reply = sendWrite(server, key, write, headers);
    if (!reply.isSuccess() && !reply.getError().equals(ErrorCode.OUTCOME_UNKNOWN.name())) {
      write.refuse();
    }
    return reply;
  }

  /** Sends one attempt of a chunk of {@code load}. */
  public Reply sendChunk(ServerInfo server, RecordedLoad load, long chunkNumber, String csv)
      throws InterruptedException {
    return send(
        server,
        "PUT",
        "/loads/%s/chunks/%d".formatted(load.getId(), chunkNumber),
        csv,
        "Content-Type",
        "text/csv");
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
