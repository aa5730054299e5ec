package io.batondb.server.http;

import io.batondb.client.Futures;
import io.batondb.client.Mutation;
import io.batondb.client.WriteResult;
import io.batondb.format.ValueText;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Receipt;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes rows. Writes without a {@link NamedProducer} share the gateway's producers, and
 * therefore its batches.
 */
final class WriteEndpoints {
  /** The memory of a row of an array besides its content: its mutation, future and receipt. */
  private static final int ROW_OVERHEAD_BYTES = 384;

  private static final List<String> HEADERS =
      List.of(Request.EPOCH_HEADER, NamedProducer.PRODUCER_HEADER, NamedProducer.SEQUENCE_HEADER);

  private final Gateway gateway;

  WriteEndpoints(Gateway gateway) {
    this.gateway = gateway;
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        HttpMethod.POST,
        "/v1/tables/{table}/rows",
        new Routes.Inputs(List.of(), HEADERS, true),
        this::putRows);
    routes.addRoute(
        HttpMethod.DELETE,
        "/v1/tables/{table}/rows/{key}...",
        new Routes.Inputs(List.of(), HEADERS, false),
        this::deleteRow);
  }

  private CompletableFuture<Response> putRows(Request request) {
    NamedProducer producer = NamedProducer.fromHeaders(request);
    long requiredEpoch = gateway.admitWrite(request);
    return gateway
        .parseBody(
            request,
            table -> RowsBody.parse(request, table, requiredEpoch),
            rows -> !rows.errors().isEmpty())
        .thenCompose(parsed -> {
          RowsBody rows = parsed.body();
          if (!rows.isArray()) {
            return writeRow(rows.mutations().getFirst(), producer);
          }
          if (producer != null) {
            throw BatonException.invalid(
                "Baton-Producer and Baton-Sequence need a single row object, but the body is an array");
          }
          request
              .reservation()
              .ensureBytes(request.body().length + (long) ROW_OVERHEAD_BYTES * rows.getRowCount());
          return Futures.collectResults(gateway.core().writeMutations(rows.mutations()))
              .thenApply(results -> renderResults(rows, results));
        });
  }

  private CompletableFuture<Response> deleteRow(Request request) {
    NamedProducer producer = NamedProducer.fromHeaders(request);
    long requiredEpoch = gateway.admitWrite(request);
    return gateway
        .resolveTable(request)
        .thenCompose(table ->
            writeRow(
                table
                    .encodeDelete(
                        ValueText.DEFAULT.parseKey(table.codec(), request.getItemSegments()))
                    .withRequiredEpoch(requiredEpoch),
                producer));
  }

  private CompletableFuture<Response> writeRow(
      Mutation mutation, @Nullable NamedProducer producer) {
    CompletableFuture<Receipt> receipt =
        producer == null
            ? gateway.core().writeMutations(List.of(mutation)).getFirst()
            : producer.writeMutation(gateway.router(), mutation);
    return receipt.thenApply(Response::ofJson);
  }

  private Response renderResults(RowsBody rows, List<WriteResult> results) {
    var items = new ArrayList<Object>(rows.getRowCount());
    Iterator<WriteResult> written = results.iterator();
    boolean hasFailure = false;
    for (int index = 0; index < rows.getRowCount(); index++) {
      WriteResult result =
          rows.errors().containsKey(index)
              ? new WriteResult(null, rows.errors().get(index))
              : written.next();
      BatonException error = result.error();
      hasFailure |= error != null;
      items.add(error == null ? result.getReceiptOrThrow() : gateway.errors().describeError(error));
    }
    return Response.ofJson(hasFailure ? 207 : 200, items);
  }
}
