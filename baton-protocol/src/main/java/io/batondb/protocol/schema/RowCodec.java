package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Limits;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes the rows of one table. Immutable and thread-safe.
 *
 * <p>A row is a map from column name to value, or an array in the order of {@link
 * TableSchema#columns}. A value is null or of {@link ColumnType#getValueClass}. The encoder also
 * accepts any integer class for a number that holds the value exactly, {@code Float} for a double,
 * and {@code OffsetDateTime} and {@code ZonedDateTime} for a timestamp. It refuses a key that is
 * finer than a microsecond, and truncates other timestamps.
 *
 * <p>Equal keys have equal encodings. Bad input throws a {@link BatonException}: TOO_LARGE for a
 * {@link Limits limit}, else INVALID_REQUEST.
 */
public final class RowCodec {
  private final TableSchema schema;
  private final RowLayout layout;
  private final KeyCodec keyCodec;
  private final ValueCodec valueCodec;
  private final @Nullable ExpiryRule expiryRule;
  private final @Nullable VersionColumn versionColumn;

  /** Validates {@code schema}. */
  public RowCodec(TableSchema schema) {
    this.schema = schema;
    schema.validateChangeRetention();
    layout = new RowLayout(schema);
    keyCodec = new KeyCodec(layout);
    valueCodec = new ValueCodec(layout);
    expiryRule = ExpiryRule.create(schema, layout, keyCodec);
    versionColumn = VersionColumn.create(schema, layout);
  }

  /** Returns null if the table has none. */
  public @Nullable VersionColumn findVersionColumn() {
    return versionColumn;
  }

  /** Returns null if the table has no time to live. */
  public @Nullable ExpiryRule findExpiryRule() {
    return expiryRule;
  }

  public TableSchema getSchema() {
    return schema;
  }

  /** Returns the number of a row's parts: one for its key, and one for each other column. */
  public int getRowWidth() {
    return 1 + layout.valueIndexes.length;
  }

  /** Returns the index of column {@code name} in the schema, or throws if there is none. */
  public int getColumnIndex(String name) {
    return layout.getIndex(name);
  }

  public boolean hasColumn(String name) {
    return layout.hasColumn(name);
  }

  /** Returns the partition key columns, followed by the sort key columns. */
  public List<Column> getKeyColumns() {
    return layout.getColumns(layout.keyIndexes);
  }

  public List<Column> getPartitionColumns() {
    return getKeyColumns().subList(0, layout.partitionColumnCount);
  }

  public List<Column> getSortColumns() {
    return getKeyColumns().subList(layout.partitionColumnCount, layout.keyIndexes.length);
  }

  /**
   * Returns the partition key with one of {@code values} for each of its columns: the list, or its
   * only element.
   */
  public static Object toPartitionKey(List<Object> values) {
    return values.size() == 1 ? values.get(0) : values;
  }

  /**
   * Reverses {@link #toPartitionKey}, and returns the values by column name. Throws if their number
   * is wrong.
   */
  public Map<String, Object> toPartitionColumns(Object partitionKey) {
    int count = layout.partitionColumnCount;
    List<?> values =
        count > 1 && partitionKey instanceof List<?> list ? list : List.of(partitionKey);
    if (values.size() != count) {
      throw BatonException.invalid(
          "partitionKey=%s needs a list of %d values, found %s",
          schema.partitionKey(), count, Diagnostics.describeValue(partitionKey));
    }
    var columns = new LinkedHashMap<String, Object>();
    for (int position = 0; position < count; position++) {
      columns.put(layout.columns[layout.keyIndexes[position]].name(), values.get(position));
    }
    return columns;
  }

  /** Encodes the key columns of {@code row}, which may hold other columns of the table too. */
  public byte[] encodeKey(Map<String, ?> row) {
    return encodeKey(toArray(row));
  }

  /** Encodes the key columns of {@code values}, which has one element per column. */
  public byte[] encodeKey(@Nullable Object[] values) {
    validateLength(values);
    return keyCodec.encode(values, layout.keyIndexes.length);
  }

  /** Encodes the non-key columns of {@code row}. An absent column is null. */
  public byte[] encodeValue(Map<String, ?> row) {
    return valueCodec.encode(toArray(row));
  }

  /** Encodes the non-key columns of {@code values}, which has one element per column. */
  public byte[] encodeValue(@Nullable Object[] values) {
    validateLength(values);
    return valueCodec.encode(values);
  }

  /**
   * Returns a range of the rows with {@code partitionKey}. Each bound lists values of the leading
   * sort key columns, and an empty list is unbounded. The bounds follow the sort order, so in a
   * descending column the first is the higher value. {@code reverse} does not swap the bounds.
   */
  public RowRange createRange(
      Object partitionKey, List<?> fromInclusive, List<?> toExclusive, boolean reverse) {
    return createRange(partitionKey, fromInclusive, false, toExclusive, false).withReverse(reverse);
  }

  /**
   * Like {@link #createRange(Object, List, List, boolean)}, but the rows that start with a bound's
   * values can be excluded from the start, or included at the end.
   */
  public RowRange createRange(
      Object partitionKey, List<?> from, boolean excludesFrom, List<?> to, boolean includesTo) {
    @Nullable Object[] values = toArray(toPartitionColumns(partitionKey));
    byte[] prefix = keyCodec.encode(values, layout.partitionColumnCount);
    byte[] lowerKey = from.isEmpty() ? null : encodeBound(values, from, excludesFrom);
    byte[] upperKey = to.isEmpty() ? null : encodeBound(values, to, includesTo);
    return lowerKey == null && !from.isEmpty()
        ? new RowRange(prefix, prefix, prefix, false)
        : new RowRange(prefix, lowerKey, upperKey, false);
  }

  /**
   * Returns the bound before the keys that start with {@code sortValues}, or after them. It is null
   * if no key can follow them. {@code values} has the partition key, and is overwritten.
   */
  private byte @Nullable [] encodeBound(
      @Nullable Object[] values, List<?> sortValues, boolean isAfter) {
    int first = layout.partitionColumnCount;
    if (first + sortValues.size() > layout.keyIndexes.length) {
      throw BatonException.invalid(
          "the bound has %d values, but sortKey=%s", sortValues.size(), schema.sortKey());
    }
    for (int position = first; position < first + sortValues.size(); position++) {
      int index = layout.keyIndexes[position];
      Object value = sortValues.get(position - first);
      Instant ceiling = value == null ? null : FieldCodec.findCeiling(layout.columns[index], value);
      if (ceiling != null) {
        // No key equals the bound, so the same keys precede it as the next microsecond in the sort
        // order.
        values[index] = layout.descending[position] ? ceiling.minus(1, ChronoUnit.MICROS) : ceiling;
        return keyCodec.encode(values, position + 1);
      }
      values[index] = value;
    }
    byte[] bound = keyCodec.encode(values, first + sortValues.size());
    return isAfter ? RowKeys.findSuccessor(bound) : bound;
  }

  /** Validates and decodes the {@code key} of a {@linkplain RangeKeys range delete}. */
  public DeletedRange decodeDeletedRange(byte[] key) {
    RowRange range = RangeKeys.decodeRange(key);
    KeyCodec.Bound from = decodeBound(range.lowerKey());
    KeyCodec.Bound to = decodeBound(range.upperKey());
    return new DeletedRange(
        toPartitionKey(
            keyCodec.decodePrefix(Objects.requireNonNull(range.prefix()), layout.columns.length)),
        from.sortValues(),
        from.isAfter(),
        to.sortValues(),
        to.isAfter());
  }

  private KeyCodec.Bound decodeBound(byte @Nullable [] bound) {
    return bound == null
        ? new KeyCodec.Bound(List.of(), false)
        : keyCodec.decodeBound(bound, layout.columns.length);
  }

  /** Returns {@link #decodeValues} as a new map with every column, in schema order. */
  public Map<String, @Nullable Object> decodeRow(byte[] data, RowBlock.Reader reader) {
    return toMap(decodeValues(data, reader));
  }

  /**
   * Like {@link #decodeRow}, for one mutation. A delete, whose {@code value} is null, has only its
   * key columns.
   */
  public Map<String, @Nullable Object> decodeMutation(byte[] key, byte @Nullable [] value) {
    RowBlock block = RowBlock.forMutation(key, value);
    RowBlock.Reader reader = block.createReader();
    reader.advance();
    Map<String, @Nullable Object> row = decodeRow(block.data(), reader);
    if (value == null) {
      row.values().removeIf(Objects::isNull);
    }
    return row;
  }

  /**
   * Decodes the mutation at {@code reader} into one element per column. The non-key columns of a
   * delete are null, and so is the sort key of a range delete. Columns that were appended after
   * this codec's schema are ignored.
   *
   * @param data the array of the reader's block
   */
  public @Nullable Object[] decodeValues(byte[] data, RowBlock.Reader reader) {
    @Nullable Object[] values = new Object[layout.columns.length];
    parseMutation(data, reader, values);
    return values;
  }

  /** Like {@link #decodeValues}, but only the key columns of a put, into {@code values}. */
  public void decodeKey(byte[] data, RowBlock.Reader reader, @Nullable Object[] values) {
    keyCodec.parse(data, reader.getKeyOffset(), reader.getValueOffset(), values);
  }

  /**
   * Finds the non-key fields of the stored row at {@code reader}, without decoding or validating
   * them. That of column {@code i} is {@code data[bounds[2i], bounds[2i + 1])}, and starts at -1
   * for null. A text's field is its UTF-8, and a blob's its bytes.
   */
  public void locateFields(byte[] data, RowBlock.Reader reader, int[] bounds) {
    int start = reader.getValueOffset();
    valueCodec.locateFields(data, start, start + reader.getValueLength(), bounds);
  }

  /** Returns the value of a field from {@link #locateFields}. */
  public static Object decodeField(ColumnType type, byte[] data, int start, int end) {
    return FieldCodec.decode(type, data, start, end);
  }

  /**
   * Checks, without allocation, that the mutation at {@code reader} can be decoded, has a canonical
   * key and no columns beyond this schema, and is within the limits.
   */
  public void validate(byte[] data, RowBlock.Reader reader) {
    if (parseMutation(data, reader, null)) {
      throw BatonException.invalid(
          "malformed row: it has more than the schema's %d columns", layout.columns.length);
    }
  }

  private boolean parseMutation(
      byte[] data, RowBlock.Reader reader, @Nullable Object @Nullable [] values) {
    if (reader.isDelete() && reader.getValueLength() != 0) {
      throw BatonException.invalid(
          "malformed delete: valueLength=%d, expected 0", reader.getValueLength());
    }
    if (reader.getKeyLength() > 0
        && RangeKeys.isRangeKey(data, reader.getKeyOffset())
        && reader.isDelete()) {
      DeletedRange range = decodeDeletedRange(reader.copyKey());
      if (values != null) {
        toPartitionColumns(range.partitionKey())
            .forEach((name, value) -> values[layout.getIndex(name)] = value);
      }
      return false;
    }
    int valueOffset = reader.getValueOffset();
    keyCodec.parse(data, reader.getKeyOffset(), valueOffset, values);
    return valueCodec.parse(data, valueOffset, valueOffset + reader.getValueLength(), values);
  }

  /** Returns whether {@code name} is a key column, or throws if there is no such column. */
  public boolean isKeyColumn(String name) {
    return findValuePosition(name) < 0;
  }

  /** Returns the {@link ValueFields position} of column {@code name}; negative for a key column. */
  public int findValuePosition(String name) {
    return Arrays.binarySearch(layout.valueIndexes, layout.getIndex(name));
  }

  /** Returns the {@link ValueFields positions} of the non-key columns among {@code names}. */
  public BitSet findValuePositions(Collection<String> names) {
    var positions = new BitSet();
    for (String name : names) {
      int position = findValuePosition(name);
      if (position >= 0) {
        positions.set(position);
      }
    }
    return positions;
  }

  /** Encodes the values, possibly null, with which the column at {@code position} is compared. */
  public byte[] encodeOperands(int position, List<?> operands) {
    return valueCodec.encodeOperands(position, operands);
  }

  /** Checks a result of {@link #encodeOperands} that came from the network. */
  public void validateOperands(int position, byte[] operands) {
    validateFieldCount(Integer.toUnsignedLong(position) + 1);
    ValueFields.validateOperands(operands);
  }

  /** Checks that the schema has {@code fieldCount} non-key columns, or more. */
  public void validateFieldCount(long fieldCount) {
    if (fieldCount > layout.valueIndexes.length) {
      throw BatonException.invalid(
          "malformed update: it refers to more than the schema's %d columns",
          layout.columns.length);
    }
  }

  /** Returns the values of {@code row} by column index, or throws for an unknown column. */
  public @Nullable Object[] toArray(Map<String, ?> row) {
    @Nullable Object[] values = new Object[layout.columns.length];
    for (Map.Entry<String, ?> entry : row.entrySet()) {
      values[layout.getIndex(entry.getKey())] = entry.getValue();
    }
    return values;
  }

  /** Returns {@code values} as a new map with every column, in schema order. */
  public Map<String, @Nullable Object> toMap(@Nullable Object[] values) {
    validateLength(values);
    Map<String, @Nullable Object> row = new LinkedHashMap<>(values.length * 2);
    for (int index = 0; index < values.length; index++) {
      row.put(layout.columns[index].name(), values[index]);
    }
    return row;
  }

  private void validateLength(@Nullable Object[] values) {
    if (values.length != layout.columns.length) {
      throw BatonException.invalid(
          "the row has %d values, expected columnCount=%d", values.length, layout.columns.length);
    }
  }
}
