package io.batondb.verification.drivers;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.RawType;
import com.datastax.oss.protocol.internal.response.result.Rows;
import com.datastax.oss.protocol.internal.util.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * All that a server has answered to one request, over all its pages.
 *
 * @param outcome the class of the result, or the code of the error, whichever step has failed
 * @param metadata that of each prepared statement and of the rows; empty after an error
 * @param pageSizes those of the pages with rows
 * @param errorMessage empty unless it has failed
 */
record CqlAnswer(
    String outcome,
    List<String> metadata,
    List<String> rows,
    List<Integer> pageSizes,
    String errorMessage) {
  static final String INVALID = describeCode(ProtocolConstants.ErrorCode.INVALID);

  static final String SERVER_ERROR = describeCode(ProtocolConstants.ErrorCode.SERVER_ERROR);

  private static final String ZERO_COUNT = "[0x0000000000000000]";

  private static String describeCode(int code) {
    return "error 0x%04x".formatted(code);
  }

  /** Sends {@code request}, and asks for each further page on the next of {@code connections}. */
  static CqlAnswer fetchAnswer(List<RawConnection> connections, CqlRequest request)
      throws IOException {
    var metadata = new ArrayList<String>();
    var rows = new ArrayList<String>();
    var pageSizes = new ArrayList<Integer>();
    ByteBuffer pagingState = null;
    for (int page = 0; ; page++) {
      metadata.clear();
      Message response =
          sendRequest(connections.get(page % connections.size()), request, pagingState, metadata);
      if (response instanceof Error error) {
        // Cassandra refuses this with an uncaught exception.
        boolean isInvalid =
            error.message.contains("IllegalArgumentException: Batch with conditions");
        return new CqlAnswer(
            isInvalid ? INVALID : describeCode(error.code),
            List.of(),
            List.of(),
            List.of(),
            error.message);
      }
      if (response instanceof Rows result) {
        metadata.add(describeColumns(result.getMetadata().columnSpecs));
        result
            .getData()
            .forEach(row -> rows.add(row.stream().map(Bytes::toHexString).toList().toString()));
        if (!result.getData().isEmpty()) {
          pageSizes.add(result.getData().size());
        }
        pagingState = result.getMetadata().pagingState;
      }
      if (pagingState == null) {
        return new CqlAnswer(response.getClass().getSimpleName(), metadata, rows, pageSizes, "");
      }
    }
  }

  private static Message sendRequest(
      RawConnection connection, CqlRequest request, ByteBuffer pagingState, List<String> metadata)
      throws IOException {
    var queriesOrIds = new ArrayList<Object>();
    for (CqlRequest.Part part : request.parts()) {
      if (!part.isPrepared()) {
        queriesOrIds.add(part.text());
        continue;
      }
      Message response = connection.call(new Prepare(part.text()));
      if (!(response instanceof Prepared prepared)) {
        return response;
      }
      queriesOrIds.add(prepared.preparedQueryId);
      metadata.add(describeColumns(prepared.variablesMetadata.columnSpecs));
      metadata.add(Arrays.toString(prepared.variablesMetadata.pkIndices));
      metadata.add(describeColumns(prepared.resultMetadata.columnSpecs));
    }
    QueryOptions defaults = QueryOptions.DEFAULT;
    if (request.batchType() != CqlRequest.NO_BATCH) {
      return connection.call(
          new Batch(
              request.batchType(),
              queriesOrIds,
              request.parts().stream().map(CqlRequest.Part::values).toList(),
              request.consistency(),
              defaults.serialConsistency,
              defaults.defaultTimestamp,
              null,
              defaults.nowInSeconds));
    }
    var options =
        new QueryOptions(
            request.consistency(),
            request.parts().getFirst().values(),
            Map.of(),
            /* skipMetadata= */ false,
            request.pageSize(),
            pagingState,
            defaults.serialConsistency,
            defaults.defaultTimestamp,
            null,
            defaults.nowInSeconds);
    return connection.call(
        queriesOrIds.getFirst() instanceof byte[] id
            ? new Execute(id, options)
            : new Query((String) queriesOrIds.getFirst(), options));
  }

  private static String describeColumns(List<ColumnSpec> columns) {
    return columns.stream()
        .map(column ->
            "%s.%s.%s %s"
                .formatted(column.ksName, column.tableName, column.name, describeType(column.type)))
        .toList()
        .toString();
  }

  private static String describeType(RawType type) {
    return switch (type) {
      case RawType.RawList list -> "list<" + describeType(list.elementType) + ">";
      case RawType.RawTuple tuple ->
          tuple.fieldTypes.stream().map(CqlAnswer::describeType).toList().toString();
      default -> Integer.toString(type.id);
    };
  }

  boolean isError() {
    return outcome.startsWith("error");
  }

  /** Returns whether BatonDB has refused a feature by its name. */
  boolean isRefusal() {
    return outcome.equals(INVALID)
        && errorMessage.matches("(?s)(column [^:]*: )?BatonDB does not support .*");
  }

  /**
   * Returns whether this is an error for a mistake that Cassandra has not come to in {@code
   * reference}: it checks a write after its condition, and a key only if it selects something.
   */
  boolean isEarlierErrorThan(CqlAnswer reference) {
    if (!outcome.equals(INVALID) || reference.isError()) {
      return false;
    }
    if (reference.rows.isEmpty() || reference.rows.equals(List.of(ZERO_COUNT))) {
      return errorMessage.matches("column .*: (a partition key cannot be empty|the value has .*)")
          || errorMessage.contains("which only a DELETE of whole rows");
    }
    return reference.metadata.getLast().contains("[applied]")
        && reference.rows.getFirst().startsWith("[0x00");
  }

  /** Returns whether this is a syntax error or an invalid request. */
  boolean isMistake() {
    return outcome.equals(INVALID)
        || outcome.equals(describeCode(ProtocolConstants.ErrorCode.SYNTAX_ERROR));
  }

  /**
   * Returns what two servers must agree on. Each scans in the order of its own hash, so a scan with
   * a limit may have any of the rows.
   */
  CqlAnswer normalize(boolean isScan, boolean hasLimit) {
    List<String> sorted = hasLimit ? List.of() : rows.stream().sorted().toList();
    return new CqlAnswer(outcome, metadata, isScan ? sorted : rows, pageSizes, "");
  }
}
