package io.batondb.server.http;

import io.batondb.client.TableHandle;
import io.batondb.core.load.LoadChunk;
import io.batondb.core.load.LoadProgress;
import io.batondb.core.load.LoadService;
import io.batondb.core.load.LoadTarget;
import io.batondb.format.ReadOptions;
import io.batondb.format.RowReader;
import io.batondb.format.TextFormat;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.schema.RowBlock;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Bulk loads in numbered chunks. */
final class LoadEndpoints {
  /** Longer than a row's, because loads yield to applications. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(30);

  private final Gateway gateway;
  private final LoadService service;

  LoadEndpoints(Gateway gateway) {
    this.gateway = gateway;
    service = new LoadService(gateway.router());
  }

  void addRoutes(Routes routes) {
    routes.addRoute(HttpMethod.PUT, "/v1/tables/{table}/loads/{loadId}/chunks/{n}", this::putChunk);
    routes.addRoute(HttpMethod.GET, "/v1/tables/{table}/loads/{loadId}", this::getProgress);
    routes.addRoute(
        HttpMethod.POST,
        "/v1/tables/{table}/loads/{loadId}/complete",
        List.of("chunkCount"),
        this::completeLoad);
  }

  private CompletableFuture<Response> putChunk(Request request) {
    String loadId = getLoadId(request);
    long chunkNumber =
        Request.parseNumber(
            "chunk", request.getItemSegments().getLast(), 1, Limits.MAX_CHUNK_COUNT);
    ReadOptions options = parseContentType(request.findHeader("Content-Type"));
    long requiredEpoch = gateway.admitWrite(request);
    return gateway
        .parseBody(
            request,
            table -> parseChunk(request.body(), "chunk " + chunkNumber, table, options),
            _ -> false)
        .thenCompose(parsed -> {
          var nextChunk = new CompletableFuture<Long>();
          service.putChunk(
              createTarget(parsed.table(), loadId),
              chunkNumber,
              parsed.body(),
              requiredEpoch,
              computeDeadline(),
              nextChunk::complete,
              nextChunk::completeExceptionally);
          return nextChunk.thenApply(
              number -> Response.ofJson(new SavedChunk(number, parsed.body().rowCount())));
        });
  }

  /** The JSON form of a chunk's acknowledgement. */
  record SavedChunk(long nextChunk, int rowCount) {}

  private static LoadChunk parseChunk(
      byte[] body, String sourceName, TableHandle table, ReadOptions options) {
    RowBlock rows =
        new RowReader(new ByteArrayInputStream(body), sourceName, table.codec(), options)
            .readRows(Limits.MAX_REQUEST_BYTES);
    return LoadChunk.split(rows, table.partitionCount());
  }

  private static ReadOptions parseContentType(@Nullable String header) {
    String contentType = Objects.requireNonNullElse(header, "");
    TextFormat format =
        switch (contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT)) {
          case "text/csv" -> TextFormat.CSV;
          case "application/x-ndjson", "application/jsonl" -> TextFormat.JSONL;
          // These are the defaults of common clients, so the content decides.
          case "", "text/plain", "application/octet-stream", "application/x-www-form-urlencoded" ->
              null;
          default ->
              throw new HttpException(
                  HttpException.Kind.UNSUPPORTED_MEDIA_TYPE,
                  "Content-Type=%s must be text/csv or application/x-ndjson"
                      .formatted(Diagnostics.describeValue(contentType)));
        };
    return ReadOptions.forFormat(format, parseCharset(contentType));
  }

  private static Charset parseCharset(String contentType) {
    CharSequence name = HttpUtil.getCharsetAsSequence(contentType);
    try {
      return name == null
          ? StandardCharsets.UTF_8
          : Charset.forName(name.toString().replace("\"", "").strip());
    } catch (IllegalArgumentException e) {
      throw new HttpException(
          HttpException.Kind.UNSUPPORTED_MEDIA_TYPE,
          "charset=%s in Content-Type is unknown".formatted(Diagnostics.describeValue(name)));
    }
  }

  private CompletableFuture<Response> getProgress(Request request) {
    return requestProgress(
        request,
        (target, result) ->
            service.getProgress(
                target, computeDeadline(), result::complete, result::completeExceptionally));
  }

  private CompletableFuture<Response> completeLoad(Request request) {
    String text = request.target().findValue("chunkCount");
    Long chunkCount =
        text == null ? null : Request.parseNumber("chunkCount", text, 0, Limits.MAX_CHUNK_COUNT);
    gateway.admitWrite(request);
    return requestProgress(
        request,
        (target, result) ->
            service.completeLoad(
                target,
                chunkCount,
                computeDeadline(),
                result::complete,
                result::completeExceptionally));
  }

  private CompletableFuture<Response> requestProgress(
      Request request, BiConsumer<LoadTarget, CompletableFuture<LoadProgress>> startCall) {
    String loadId = getLoadId(request);
    return gateway
        .resolveTable(request)
        .thenCompose(table -> {
          var result = new CompletableFuture<LoadProgress>();
          startCall.accept(createTarget(table, loadId), result);
          return result.thenApply(Response::ofJson);
        });
  }

  private static String getLoadId(Request request) {
    String loadId = request.getItemSegments().getFirst();
    Names.validate("load", loadId);
    return loadId;
  }

  private static LoadTarget createTarget(TableHandle table, String loadId) {
    return new LoadTarget(table.table().id(), table.catalogVersion(), loadId, null);
  }

  private long computeDeadline() {
    return gateway.router().computeDeadline(LOAD_TIMEOUT);
  }
}
