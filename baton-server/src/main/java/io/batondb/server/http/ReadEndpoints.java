package io.batondb.server.http;

import io.batondb.client.KeyRange;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.client.TableHandle;
import io.batondb.format.RowJson;
import io.batondb.format.ValueText;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.Column;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads one row, the rows of a partition key, or a whole table, a page at a time. */
final class ReadEndpoints {
  private static final List<String> SCAN_PARAMETERS = List.of("limit", "pageToken", "consistency");
  private static final List<String> QUERY_PARAMETERS =
      List.of("from", "to", "reverse", "limit", "pageToken", "consistency");

  /** The JSON form of a page. */
  record PageBody(
      Iterable<Map<String, @Nullable Object>> rows,
      @Nullable String nextPageToken,
      long stalenessMillis) {}

  private final Gateway gateway;

  ReadEndpoints(Gateway gateway) {
    this.gateway = gateway;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(HttpMethod.GET, "/v1/tables/{table}/rows", SCAN_PARAMETERS, this::scanTable);
    routes.addRoute(
        HttpMethod.GET,
        "/v1/tables/{table}/rows/{partitionKey}",
        QUERY_PARAMETERS,
        this::queryRows);
    routes.addRoute(
        HttpMethod.GET,
        "/v1/tables/{table}/rows/{partitionKey}/{sortKey}...",
        List.of("consistency"),
        this::getRow);
  }

  private CompletableFuture<Response> scanTable(Request request) {
    return gateway
        .core()
        .withPageBudget(request.reservation()::addBytes)
        .scan(request.getTableName(), parseOptions(request.target()))
        .thenApply(page -> renderPage(request, page));
  }

  private CompletableFuture<Response> queryRows(Request request) {
    ReadOptions options = parseOptions(request.target());
    return gateway
        .resolveTable(request)
        .thenCompose(table ->
            gateway
                .core()
                .withPageBudget(request.reservation()::addBytes)
                .query(table.table().name(), parseRange(table, request), options))
        .thenApply(page -> renderPage(request, page));
  }

  private CompletableFuture<Response> getRow(Request request) {
    ReadOptions options = parseOptions(request.target());
    return gateway
        .resolveTable(request)
        .thenCompose(table ->
            gateway
                .core()
                .withPageBudget(request.reservation()::addBytes)
                .getPage(
                    table.table().name(),
                    ValueText.DEFAULT.parseKey(table.codec(), request.getItemSegments()),
                    options))
        .thenApply(page -> renderPage(request, page));
  }

  private static ReadOptions parseOptions(RequestTarget target) {
    String consistency = Objects.requireNonNullElse(target.findValue("consistency"), "strong");
    ReadOptions options =
        switch (consistency) {
          case "strong" -> ReadOptions.STRONG;
          case "stale" -> ReadOptions.STALE;
          default ->
              throw BatonException.invalid(
                  "consistency=%s must be strong or stale", Diagnostics.describeValue(consistency));
        };
    String limit = target.findValue("limit");
    return options
        .withLimit(
            limit == null
                ? options.limit()
                : (int) Request.parseNumber("limit", limit, 1, Limits.MAX_PAGE_ROWS))
        .withPageToken(target.findValue("pageToken"));
  }

  private static KeyRange parseRange(TableHandle table, Request request) {
    List<Column> keyColumns = table.codec().getKeyColumns();
    List<Column> sortColumns = keyColumns.subList(1, keyColumns.size());
    RequestTarget target = request.target();
    return new KeyRange(
        ValueText.DEFAULT.parse(keyColumns.getFirst(), request.getItemSegments().getFirst()),
        parseBound("from", target, sortColumns),
        parseBound("to", target, sortColumns),
        target.parseFlag("reverse"));
  }

  private static List<Object> parseBound(
      String name, RequestTarget target, List<Column> sortColumns) {
    IntPredicate isEmptyValid =
        index -> index < sortColumns.size() && sortColumns.get(index).type().hasEmptyValue();
    try {
      return ValueText.DEFAULT.parseAll(sortColumns, target.getValues(name, isEmptyValid));
    } catch (BatonException e) {
      throw BatonException.invalid("parameter %s bounds the sort key: %s", name, e.getMessage());
    }
  }

  private static Response renderPage(Request request, Page page) {
    return Response.encodeWithin(
        request.reservation(),
        new PageBody(
            () -> page.rows().stream().map(RowJson::toJsonObject).iterator(),
            page.nextPageToken(),
            page.stalenessMillis()));
  }
}
