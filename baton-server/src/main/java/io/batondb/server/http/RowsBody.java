package io.batondb.server.http;

import io.batondb.client.Mutation;
import io.batondb.client.TableHandle;
import io.batondb.format.RowJson;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The body of a row write: one row object, or an array of them.
 *
 * @param mutations the valid rows
 * @param errors why each other row is invalid, by its index in the array
 */
record RowsBody(
    boolean isArray, List<Mutation> mutations, SortedMap<Integer, BatonException> errors) {
  static final int MAX_ROW_COUNT = 100_000;
  static final int MAX_ERROR_COUNT = 1000;

  /** The memory of a row of an array besides its content: its mutation, future and receipt. */
  private static final int ROW_OVERHEAD_BYTES = 384;

  /** A row is in its mutation, its batch and its frame. */
  private static final int ROW_COPY_COUNT = 3;

  /** An exception with its stack trace. */
  private static final int ERROR_BYTES = 2 << 10;

  /** A character of an error takes up to two bytes in its exception, and three in the response. */
  private static final int MESSAGE_EXPANSION = 5;

  /** Throws if the body is malformed as a whole, or if its only row is invalid. */
  static RowsBody parse(Request request, TableHandle table, long requiredEpoch) {
    var rowJson = new RowJson(table.codec());
    Function<JsonParser, Mutation> readRow =
        parser -> table.encodePut(rowJson.readCurrentRow(parser)).withRequiredEpoch(requiredEpoch);
    return JsonBodies.parseBody(
        request,
        "a row object or an array of them",
        parser ->
            parser.isExpectedStartArrayToken()
                ? readArray(request, parser, readRow)
                : new RowsBody(
                    false, List.of(readRow.apply(parser)), Collections.emptySortedMap()));
  }

  /** Returns all rows as one mutation, or throws the error of the first invalid one. */
  RowsBody combineAtomically() {
    if (!errors.isEmpty()) {
      throw errors.firstEntry().getValue().withContext("the row at index=" + errors.firstKey());
    }
    return new RowsBody(false, List.of(Mutation.combineAtomically(mutations)), errors);
  }

  int getRowCount() {
    return mutations.size() + errors.size();
  }

  private static RowsBody readArray(
      Request request, JsonParser parser, Function<JsonParser, Mutation> readRow) {
    long decodedBytes = 0;
    var rows = new RowsBody(true, new ArrayList<>(), new TreeMap<>());
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (rows.getRowCount() == MAX_ROW_COUNT) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "the array has more than %d rows; split it, or use a load".formatted(MAX_ROW_COUNT));
      }
      try {
        rows.mutations.add(readRow.apply(parser));
        decodedBytes +=
            ROW_OVERHEAD_BYTES
                + (long) ROW_COPY_COUNT * rows.mutations.getLast().write().rows().length();
      } catch (BatonException e) {
        rows.addError(e);
        decodedBytes += ERROR_BYTES + (long) MESSAGE_EXPANSION * e.getMessage().length();
        skipRestOfRow(parser);
      }
      request.reserveDecodedBytes(decodedBytes);
    }
    return rows;
  }

  private void addError(BatonException error) {
    errors.put(getRowCount(), error);
    if (errors.size() > MAX_ERROR_COUNT) {
      var first = errors.firstEntry();
      throw BatonException.invalid(
          "more than %d rows are invalid, so none was written; the first has index %d: %s",
          MAX_ERROR_COUNT, first.getKey(), first.getValue().getMessage());
    }
  }

  private static void skipRestOfRow(JsonParser parser) {
    while (parser.streamReadContext().getNestingDepth() > 1) {
      parser.nextToken();
    }
  }
}
