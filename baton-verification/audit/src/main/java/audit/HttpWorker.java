package audit;

import audit.Request.Mutation;
import io.batondb.protocol.Receipt;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/** Sends each request to random servers of both clusters, under one producer and sequence. */
final class HttpWorker implements Recorder.Worker {
  private static final TypeReference<Map<String, Object>> ROW = new TypeReference<>() {};

  private final Recorder recorder;
  private final HttpClient client;
  private final Generator generator;
  private final List<String> urls;
  private final String producer;
  private long sequence;
  private long latestEpoch;
  private String url;

  HttpWorker(
      Recorder recorder,
      HttpClient client,
      Generator generator,
      List<String> urls,
      String producer) {
    this.recorder = recorder;
    this.client = client;
    this.generator = generator;
    this.urls = urls;
    this.producer = producer;
    url = urls.getFirst();
  }

  @Override
  public void runStep() throws InterruptedException {
    Request request = generator.drawRequest(generator.drawTable(), generator.drawKey());
    boolean write = !request.mutations().isEmpty();
    sequence++;
    long startMicros = Recorder.readMicros();
    if (write && latestEpoch > 1 && generator.random.nextInt(20) == 0) {
      Outcome outcome = sendAttempt(request, latestEpoch - 1, 3_000);
      recorder.recordRequest("http-old-epoch", request, startMicros, outcome);
      return;
    }
    Outcome outcome = sendUntilAnswered(request);
    recorder.recordRequest("http", request, startMicros, outcome);
    if (write && outcome.status().equals("ok")) {
      latestEpoch = Math.max(latestEpoch, outcome.receipt().epoch());
      if (generator.random.nextInt(10) == 0) {
        url = drawUrl();
        startMicros = Recorder.readMicros();
        Outcome repeated = sendUntilAnswered(request);
        boolean same = Objects.equals(repeated.receipt(), outcome.receipt());
        recorder.recordRequest(same ? "http-same" : "http-repeat", request, startMicros, repeated);
      }
    }
  }

  private Outcome sendUntilAnswered(Request request) throws InterruptedException {
    boolean unknown = false;
    long deadlineMicros = Recorder.readMicros() + 20_000_000;
    while (true) {
      int timeoutMillis = generator.random.nextInt(20) == 0 ? 4 : 3_000;
      Outcome outcome = sendAttempt(request, 0, timeoutMillis);
      if (outcome.status().equals("ok") || outcome.status().equals("failed")) {
        return new Outcome(
            outcome.status(), outcome.receipt(), outcome.rows(), unknown ? null : url);
      }
      unknown |= outcome.status().equals("unknown");
      url = drawUrl();
      if (Recorder.readMicros() > deadlineMicros
          || outcome.detail().contains("\"retryable\":false")) {
        return Outcome.ofError(unknown ? "unknown" : "refused", outcome.detail());
      }
      Thread.sleep(20);
    }
  }

  private String drawUrl() {
    return urls.get(generator.random.nextInt(urls.size()));
  }

  private Outcome sendAttempt(Request request, long epoch, int timeoutMillis)
      throws InterruptedException {
    HttpRequest.Builder builder = buildRequest(request).timeout(Duration.ofMillis(timeoutMillis));
    if (epoch > 0) {
      builder.header("Baton-Epoch", Long.toString(epoch));
    }
    HttpResponse<String> response;
    try {
      response = client.send(builder.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      return Outcome.ofError("unknown", e);
    }
    JsonNode body = Recorder.JSON.readTree(response.body());
    var rows = new ArrayList<Map<String, Object>>();
    if (response.statusCode() == 412) {
      if (body.hasNonNull("row")) {
        rows.add(Recorder.JSON.convertValue(body.get("row"), ROW));
      }
      return new Outcome("failed", null, rows, null);
    } else if (response.statusCode() != 200) {
      boolean unknown = response.statusCode() == 504 || response.statusCode() == 500;
      return Outcome.ofError(unknown ? "unknown" : "refused", body);
    } else if (!request.mutations().isEmpty()) {
      return Outcome.ofReceipt(Recorder.JSON.treeToValue(body, Receipt.class));
    } else if (body.hasNonNull("nextPageToken")) {
      return Outcome.ofError("refused", "the page is short");
    }
    body.get("rows").forEach(row -> rows.add(Recorder.JSON.convertValue(row, ROW)));
    return Outcome.ofRows(rows);
  }

  private HttpRequest.Builder buildRequest(Request request) {
    String tableUrl = url + "/v1/tables/" + request.table();
    if (request.mutations().isEmpty()) {
      String consistency = request.stale() ? "stale" : "strong";
      return HttpRequest.newBuilder(
          URI.create(tableUrl + "/rows/" + request.key() + "?consistency=" + consistency));
    }
    Mutation mutation = request.mutations().getFirst();
    List<Map<String, Object>> rows = request.mutations().stream().map(request::buildRow).toList();
    String method = mutation.kind().equals("patch") ? "PATCH" : "POST";
    String path = rows.size() > 1 ? "/rows?atomic=true" : "/rows";
    String body = Recorder.JSON.writeValueAsString(rows.size() > 1 ? rows : rows.getFirst());
    if (mutation.columns().isEmpty()) {
      method = "DELETE";
      body = "";
      path =
          mutation.kind().equals("range")
              ? "/ranges/%s?from=%d&to=%d"
                  .formatted(request.key(), mutation.sortKey(), mutation.end())
              : "/rows/%s/%d".formatted(request.key(), mutation.sortKey());
    }
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(tableUrl + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Baton-Producer", producer)
            .header("Baton-Sequence", Long.toString(sequence));
    return switch (mutation.condition()) {
      case null -> builder;
      case "absent" -> builder.header("If-None-Match", "*");
      case "exists" -> builder.header("If-Match", "*");
      default -> builder.header("Baton-If", "{\"a\": \"" + mutation.condition() + "\"}");
    };
  }
}
