package io.batondb.server.http;

import io.batondb.client.Futures;
import io.batondb.client.Mutation;
import io.batondb.client.WriteResult;
import io.batondb.format.ValueText;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Puts and deletes rows. Writes without a {@link NamedProducer} share the gateway's producers, and
 * therefore its batches.
 */
final class WriteEndpoints {
  private static final byte[] ARRAY_START = {'['};
  private static final byte[] SEPARATOR = {','};
  private static final byte[] ARRAY_END = {']', '\n'};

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
        new Routes.Inputs(List.of("atomic"), HEADERS, true),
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
    return gateway.repeatForRecreatedTable(
        request, () -> writeBody(request, producer, requiredEpoch));
  }

  private CompletableFuture<Response> writeBody(
      Request request, @Nullable NamedProducer producer, long requiredEpoch) {
    boolean atomic = request.target().parseFlag("atomic");
    return gateway
        .parseBody(
            request,
            table -> {
              RowsBody rows = RowsBody.parse(request, table, requiredEpoch);
              return atomic ? rows.combineAtomically() : rows;
            },
            rows -> !rows.errors().isEmpty())
        .thenCompose(parsed -> {
          RowsBody rows = parsed.body();
          if (!rows.isArray()) {
            return writeRow(rows.mutations().getFirst(), producer);
          }
          return writeMutations(rows.mutations(), producer)
              .thenApply(results -> renderResults(rows, requireTable(results)));
        });
  }

  private CompletableFuture<Response> deleteRow(Request request) {
    NamedProducer producer = NamedProducer.fromHeaders(request);
    long requiredEpoch = gateway.admitWrite(request);
    return gateway.repeatForRecreatedTable(
        request,
        () ->
            gateway
                .resolveTable(request)
                .thenCompose(table ->
                    writeRow(
                        table
                            .encodeDelete(
                                ValueText.DEFAULT.parseKey(
                                    table.codec(), request.getItemSegments()))
                            .withRequiredEpoch(requiredEpoch),
                        producer)));
  }

  /** Returns {@code results}, or throws if every row was refused for a dropped table. */
  private static List<WriteResult> requireTable(List<WriteResult> results) {
    if (!results.isEmpty()
        && results.stream()
            .map(WriteResult::error)
            .allMatch(error -> error != null && Gateway.isNotFound(error))) {
      throw Objects.requireNonNull(results.getFirst().error());
    }
    return results;
  }

  private CompletableFuture<Response> writeRow(
      Mutation mutation, @Nullable NamedProducer producer) {
    return writeMutations(List.of(mutation), producer)
        .thenApply(results -> Response.ofJson(results.getFirst().getReceiptOrThrow()));
  }

  private CompletableFuture<List<WriteResult>> writeMutations(
      List<Mutation> mutations, @Nullable NamedProducer producer) {
    return producer == null || mutations.isEmpty()
        ? Futures.collectResults(gateway.core().writeMutations(mutations))
        : producer.writeMutations(gateway.router(), mutations);
  }

  /** Rows with the same error share its encoding, so the result fits in their reservation. */
  private Response renderResults(RowsBody rows, List<WriteResult> results) {
    var parts = new ArrayList<byte[]>(2 * rows.getRowCount() + 2);
    var encodedErrors = new HashMap<ErrorRenderer.ErrorBody, byte[]>();
    parts.add(ARRAY_START);
    Iterator<WriteResult> written = results.iterator();
    boolean hasFailure = false;
    for (int index = 0; index < rows.getRowCount(); index++) {
      WriteResult result =
          rows.errors().containsKey(index)
              ? new WriteResult(null, rows.errors().get(index))
              : written.next();
      BatonException error = result.error();
      hasFailure |= error != null;
      if (index > 0) {
        parts.add(SEPARATOR);
      }
      parts.add(
          error == null
              ? Json.encode(result.getReceiptOrThrow())
              : encodedErrors.computeIfAbsent(gateway.errors().describeError(error), Json::encode));
    }
    parts.add(ARRAY_END);
    return new Response(hasFailure ? 207 : 200, Response.JSON_TYPE, parts, Map.of());
  }
}
