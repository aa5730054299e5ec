package audit;

import audit.Request.Mutation;
import io.batondb.client.BatonClient;
import io.batondb.client.Condition;
import io.batondb.client.ConditionalResult;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.client.RowWrite;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Sends pipelined bursts of requests for one key through the Java client. */
record JavaWorker(Recorder recorder, String path, BatonClient client, Generator generator)
    implements Recorder.Worker {
  @Override
  public void runStep() {
    var futures = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < generator.keysPerStep; i++) {
      sendBurst(generator.drawTable(), generator.drawKey(), futures);
    }
    futures.forEach(CompletableFuture::join);
  }

  private void sendBurst(String table, String key, List<CompletableFuture<?>> futures) {
    for (int i = generator.random.nextInt(4); i >= 0; i--) {
      Request request = generator.drawRequest(table, key);
      long startMicros = Recorder.readMicros();
      futures.add(
          sendRequest(request)
              .exceptionally(JavaWorker::classifyError)
              .thenAccept(outcome -> recorder.recordRequest(path, request, startMicros, outcome)));
    }
  }

  private CompletableFuture<Outcome> sendRequest(Request request) {
    String table = request.table();
    List<Mutation> mutations = request.mutations();
    if (mutations.isEmpty()) {
      ReadOptions options =
          request.stale()
              ? ReadOptions.STALE.withCluster(generator.random.nextBoolean() ? "east" : "west")
              : ReadOptions.STRONG;
      if (request.stale() && generator.random.nextInt(20) > 0) {
        options = ReadOptions.STALE;
      }
      return client
          .queryAsync(table, KeyRange.of(request.key()), options)
          .thenApply(page ->
              page.nextPageToken() == null
                  ? Outcome.ofRows(page.rows())
                  : Outcome.ofError("refused", "the page is short"));
    }
    if (mutations.size() > 1) {
      return sendAtomicWrite(request);
    }
    Mutation mutation = mutations.getFirst();
    Map<String, Object> row = request.buildRow(mutation);
    if (mutation.condition() == null) {
      return (switch (mutation.kind()) {
            case "put" -> client.putAsync(table, row);
            case "patch" -> client.patchAsync(table, row);
            case "delete" -> client.deleteAsync(table, row);
            default ->
                client.deleteRangeAsync(
                    table,
                    KeyRange.of(request.key()).withFrom(mutation.sortKey()).withTo(mutation.end()));
          })
          .thenApply(Outcome::ofReceipt);
    }
    Condition condition = buildCondition(mutation);
    return (switch (mutation.kind()) {
          case "put" -> client.putIfAsync(table, row, condition);
          case "patch" -> client.patchIfAsync(table, row, condition);
          default -> client.deleteIfAsync(table, row, condition);
        })
        .thenApply(JavaWorker::convertResult);
  }

  private CompletableFuture<Outcome> sendAtomicWrite(Request request) {
    List<Mutation> mutations = request.mutations();
    if (mutations.stream().allMatch(m -> m.kind().equals("put") && m.condition() == null)) {
      return client
          .putAtomicallyAsync(request.table(), mutations.stream().map(request::buildRow).toList())
          .thenApply(Outcome::ofReceipt);
    }
    var writes = new ArrayList<RowWrite>();
    for (Mutation mutation : mutations) {
      var kind = RowWrite.Kind.valueOf(mutation.kind().toUpperCase(Locale.ROOT));
      writes.add(new RowWrite(kind, request.buildRow(mutation), buildCondition(mutation)));
    }
    return client
        .writeAtomicallyAsync(request.table(), writes)
        .thenApply(result ->
            new Outcome(result.applied() ? "ok" : "failed", result.receipt(), null, null));
  }

  private static Outcome convertResult(ConditionalResult result) {
    return result.applied()
        ? Outcome.ofReceipt(result.receipt())
        : new Outcome(
            "failed", result.receipt(), Stream.ofNullable(result.currentRow()).toList(), null);
  }

  private static Condition buildCondition(Mutation mutation) {
    return switch (mutation.condition()) {
      case null -> Condition.NONE;
      case "absent" -> Condition.ifAbsent();
      case "exists" -> Condition.ifExists();
      default -> Condition.ifEqual("a", mutation.condition());
    };
  }

  private static Outcome classifyError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof BatonException e) {
      boolean unknown = e.getCode() == ErrorCode.OUTCOME_UNKNOWN;
      return Outcome.ofError(unknown ? "unknown" : "refused", e.getCode() + " " + e.getMessage());
    }
    return Outcome.ofError("unknown", cause);
  }
}
