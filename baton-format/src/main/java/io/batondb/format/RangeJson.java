package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.DeletedRange;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowCodec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/**
 * The JSON form of a range delete: {@code row} has the partition key columns, and {@code from} and
 * {@code to} are arrays with values of the leading sort key columns. An exclusive start is named
 * {@code after} instead, and an inclusive end {@code through}.
 */
public final class RangeJson {
  /** The {@code operation} of a range delete in loss reports and change feeds. */
  public static final String OPERATION = "deleteRange";

  private RangeJson() {}

  /** Returns the fields for the range delete with {@code key}. */
  public static Map<String, @Nullable Object> formatFields(RowCodec codec, byte[] key) {
    DeletedRange range = codec.decodeDeletedRange(key);
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("row", RowJson.toJsonObject(codec.toPartitionColumns(range.partitionKey())));
    fields.putAll(formatBounds(range));
    return fields;
  }

  /** Returns the two bounds of {@code range} by their names. */
  public static Map<String, Object> formatBounds(DeletedRange range) {
    Map<String, Object> bounds = new LinkedHashMap<>();
    bounds.put(range.excludesFrom() ? "after" : "from", formatBound(range.from()));
    bounds.put(range.includesTo() ? "through" : "to", formatBound(range.to()));
    return bounds;
  }

  private static List<@Nullable Object> formatBound(List<Object> values) {
    List<@Nullable Object> bound = new ArrayList<>();
    values.forEach(value -> bound.add(RowJson.toJsonValue(value)));
    return bound;
  }

  /** Reverses {@link #formatFields}, with a stamp of 0, or throws a {@link BatonException}. */
  public static byte[] parseKey(RowCodec codec, JsonNode fields) {
    List<Column> sortColumns = codec.getSortColumns();
    List<Object> partitionValues =
        codec.getPartitionColumns().stream()
            .map(column -> parseValue(codec, column, fields.path("row").path(column.name())))
            .toList();
    return RangeKeys.encodeRange(
        codec.createRange(
            RowCodec.toPartitionKey(partitionValues),
            parseBound(codec, sortColumns, fields.path(fields.has("after") ? "after" : "from")),
            fields.has("after"),
            parseBound(codec, sortColumns, fields.path(fields.has("through") ? "through" : "to")),
            fields.has("through")));
  }

  private static List<Object> parseBound(RowCodec codec, List<Column> columns, JsonNode bound) {
    if (!bound.isArray() || bound.size() > columns.size()) {
      throw BatonException.invalid(
          "from and to of a range delete must be arrays of at most %d values", columns.size());
    }
    List<Object> values = new ArrayList<>();
    for (JsonNode value : bound) {
      values.add(parseValue(codec, columns.get(values.size()), value));
    }
    return values;
  }

  private static Object parseValue(RowCodec codec, Column column, JsonNode node) {
    Object value = null;
    if (!node.isMissingNode()) {
      try (JsonParser parser = Json.MAPPER.createParser(node.toString())) {
        parser.nextToken();
        value = new RowJson(codec).readCurrentValue(column, parser);
      }
    }
    if (value == null) {
      throw BatonException.invalid("key column %s is missing or null", column.name());
    }
    return value;
  }
}
