package io.batondb.protocol.schema;

import io.batondb.protocol.BatonException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts rows between two tables whose columns are matched by name. Target columns that the
 * source lacks become null. Immutable and thread-safe.
 */
public final class RowMapper {
  private final RowCodec sourceCodec;
  private final RowCodec targetCodec;
  private final int[] targetIndexes;

  /** Whether a source value is also a target value, so rows are copied without decoding. */
  private final boolean sameEncoding;

  /**
   * Matches the columns.
   *
   * @throws BatonException if the key columns differ, or the target lacks a source column or has it
   *     with another type: dropping a column would lose data silently
   */
  public RowMapper(TableSchema source, TableSchema target) {
    sourceCodec = new RowCodec(source);
    targetCodec = new RowCodec(target);
    if (!sourceCodec.getKeyColumns().equals(targetCodec.getKeyColumns())) {
      throw BatonException.invalid(
          "the key columns differ: source=%s, target=%s",
          describeColumns(sourceCodec.getKeyColumns()),
          describeColumns(targetCodec.getKeyColumns()));
    }
    if (!source.partitionKey().equals(target.partitionKey())
        || !source.descending().equals(target.descending())) {
      throw BatonException.invalid(
          "the keys differ: the source has partitionKey=%s, descending=%s, and the target partitionKey=%s, descending=%s",
          source.partitionKey(), source.descending(), target.partitionKey(), target.descending());
    }
    List<Column> missing =
        source.columns().stream().filter(column -> !target.columns().contains(column)).toList();
    if (!missing.isEmpty()) {
      throw BatonException.invalid(
          "the target table lacks source columns %s; it has %s",
          describeColumns(missing), describeColumns(target.columns()));
    }
    targetIndexes = source.columns().stream().mapToInt(target.columns()::indexOf).toArray();
    List<Column> sourceValues = getValueColumns(sourceCodec);
    sameEncoding =
        getValueColumns(targetCodec).subList(0, sourceValues.size()).equals(sourceValues);
  }

  /**
   * Adds the source mutation at {@code reader} to {@code out} as a target mutation with {@code
   * version}.
   *
   * @throws BatonException if the row has columns beyond the source schema, which is then stale
   */
  public void addMapped(byte[] data, RowBlock.Reader reader, long version, RowBlock.Builder out) {
    sourceCodec.validate(data, reader);
    if (sameEncoding || reader.isDelete()) {
      out.add(reader, version);
      return;
    }
    @Nullable Object[] sourceValues = sourceCodec.decodeValues(data, reader);
    @Nullable Object[] targetValues = new Object[targetCodec.getSchema().columns().size()];
    for (int index = 0; index < sourceValues.length; index++) {
      targetValues[targetIndexes[index]] = sourceValues[index];
    }
    byte[] value = targetCodec.encodeValue(targetValues);
    boolean isImplicit = ValueFields.isImplicit(Objects.requireNonNull(reader.copyValue()));
    out.add(reader.copyKey(), isImplicit ? ValueFields.markImplicit(value) : value, version);
  }

  private static List<Column> getValueColumns(RowCodec codec) {
    List<Column> columns = new ArrayList<>(codec.getSchema().columns());
    columns.removeAll(codec.getKeyColumns());
    return columns;
  }

  private static List<String> describeColumns(List<Column> columns) {
    return columns.stream().map(column -> column.name() + ":" + column.type()).toList();
  }
}
