package io.batondb.server.http;

import io.batondb.client.TableHandle;
import io.batondb.format.BlobFormat;
import io.batondb.format.CsvLayout;
import io.batondb.format.Dialect;
import io.batondb.format.MissingColumns;
import io.batondb.format.ReadOptions;
import io.batondb.format.RowReader;
import io.batondb.format.TextFormat;
import io.batondb.format.ValueOptions;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadService;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Names;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowBlock;
import io.netty.handler.codec.http.HttpMethod;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Bulk loads in numbered chunks. */
final class LoadEndpoints {
  /** Longer than a row's, because loads yield to applications. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(30);

  private static final List<String> CHUNK_PARAMETERS =
      List.of(
          "allowMissingColumns",
          "blobFormat",
          "columns",
          "dialect",
          "timeFormat",
          "truncateTimestamps");
  private static final List<String> HEADERS = List.of(Request.EPOCH_HEADER);

  /** The rows are in a buffer of up to twice their size, in the split chunk and in frames. */
  private static final int ROW_COPY_COUNT = 4;

  private final Gateway gateway;
  private final LoadService service;

  LoadEndpoints(Gateway gateway) {
    this.gateway = gateway;
    service = new LoadService(gateway.router());
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        HttpMethod.PUT,
        "/v1/tables/{table}/loads/{loadId}/chunks/{n}",
        new Routes.Inputs(CHUNK_PARAMETERS, HEADERS, true),
        this::putChunk);
    routes.addRoute(HttpMethod.GET, "/v1/tables/{table}/loads/{loadId}", this::getProgress);
    routes.addRoute(
        HttpMethod.POST,
        "/v1/tables/{table}/loads/{loadId}/complete",
        new Routes.Inputs(List.of("chunkCount"), HEADERS, false),
        this::completeLoad);
  }

  private CompletableFuture<Response> putChunk(Request request) {
    String loadId = getLoadId(request);
    long chunkNumber =
        Request.parseNumber(
            "chunk", request.getItemSegments().getLast(), 1, Limits.MAX_CHUNK_COUNT);
    ReadOptions options = parseOptions(request);
    long requiredEpoch = gateway.admitWrite(request);
    return gateway
        .parseBody(
            request,
            table -> parseChunk(request, "chunk " + chunkNumber, table, options),
            _ -> false)
        .thenCompose(parsed -> {
          var nextChunk = new CompletableFuture<Long>();
          service.putChunk(
              createTarget(parsed.table(), loadId),
              chunkNumber,
              parsed.body().chunk(),
              requiredEpoch,
              computeDeadline(),
              nextChunk::complete,
              nextChunk::completeExceptionally);
          return nextChunk.thenApply(number ->
              Response.ofJson(
                  new SavedChunk(
                      number, parsed.body().chunk().rowCount(), parsed.body().expiredRowCount())));
        });
  }

  /** The JSON form of a chunk's acknowledgement. */
  record SavedChunk(long nextChunk, int rowCount, int expiredRowCount) {}

  /** A chunk, and how many of its rows are already past their time to live. */
  private record ChunkBody(LoadChunk chunk, int expiredRowCount) {}

  private static ChunkBody parseChunk(
      Request request, String sourceName, TableHandle table, ReadOptions options) {
    RowBlock rows =
        new RowReader(new ByteArrayInputStream(request.body()), sourceName, table.codec(), options)
            .readRows(
                Limits.MAX_REQUEST_BYTES,
                byteCount -> request.reserveDecodedBytes((long) ROW_COPY_COUNT * byteCount));
    ExpiryRule expiryRule = table.codec().findExpiryRule();
    return new ChunkBody(
        LoadChunk.split(rows, table.partitionCount()),
        expiryRule == null
            ? 0
            : expiryRule.countExpiredRows(rows, Timestamps.toMicros(Instant.now())));
  }

  private static ReadOptions parseOptions(Request request) {
    ContentType type = ContentType.fromHeaders(request);
    TextFormat format =
        switch (type.mediaType()) {
          case "text/csv", "text/tab-separated-values" -> TextFormat.CSV;
          case "application/x-ndjson", "application/jsonl" -> TextFormat.JSONL;
          // These are the defaults of common clients, so the content decides.
          case "", "text/plain", "application/octet-stream", "application/x-www-form-urlencoded" ->
              null;
          default -> throw type.createRefusal("text/csv or application/x-ndjson");
        };
    RequestTarget target = request.target();
    String dialect = target.findValue("dialect");
    String columns = target.findValue("columns");
    String blobFormat = target.findValue("blobFormat");
    if (format == TextFormat.JSONL && columns != null) {
      throw BatonException.invalid("parameter columns applies only to CSV; remove it");
    }
    return ReadOptions.forFormat(
        format,
        type.charset(),
        new CsvLayout(
            dialect == null ? null : Dialect.parse(dialect),
            null,
            columns == null ? List.of() : List.of(columns.split(",", -1))),
        target.parseFlag("allowMissingColumns")
            ? MissingColumns.ALLOW
            : MissingColumns.REFUSE_IN_HEADER,
        new ValueOptions(
            null,
            target.findValue("timeFormat"),
            false,
            target.parseFlag("truncateTimestamps"),
            blobFormat == null ? BlobFormat.AUTO : BlobFormat.parse(blobFormat)));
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
