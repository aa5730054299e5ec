package io.batondb.client;

import io.batondb.producer.PartitionWrite;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.RowUpdate;
import io.batondb.protocol.message.UpdateOutcome;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.RowTags;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.ValueFields;
import io.batondb.protocol.schema.VersionColumn;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A table as one version of the catalog defines it. Thread-safe. */
public record TableHandle(Table table, long catalogVersion, int partitionCount, RowCodec codec) {
  /** Encodes a put of {@code row}, or throws a {@link BatonException}. */
  public Mutation encodePut(Map<String, ?> row) {
    return encodePut(codec.toArray(row));
  }

  /** Like {@link #encodePut(Map)}, for {@code values} by column index. */
  public Mutation encodePut(@Nullable Object[] values) {
    byte[] key = codec.encodeKey(values);
    byte[] value = codec.encodeValue(values);
    VersionColumn column = codec.findVersionColumn();
    long eventTimeMicros = Mutation.NO_EVENT_TIME;
    if (column != null) {
      eventTimeMicros = column.readTime(value);
      column.validateTime(eventTimeMicros);
    }
    return createMutation(key, value, eventTimeMicros);
  }

  /**
   * Encodes a partial write of all columns of this version of the table. It is a put, which reads
   * nothing. If the table has gained a column, the client sends it again as a partial write, which
   * a later write may then overtake.
   */
  public Mutation encodeAllColumns(@Nullable Object[] values) {
    return encodePut(values).withAttributes(BatchAttributes.NONE.withRowWidth(codec.getRowWidth()));
  }

  /** Encodes a write that the leader decides, and whose outcome goes to {@code onOutcome}. */
  Mutation encodeUpdate(RowWrite write, Consumer<UpdateOutcome> onOutcome) {
    Mutation plain =
        switch (write.kind()) {
          case PUT -> encodePut(write.row());
          case PATCH, IMPLICIT_PATCH -> encodeColumns(write);
          case DELETE -> encodeDelete(write.row());
        };
    boolean isPartial = write.kind() != RowWrite.Kind.PUT && write.kind() != RowWrite.Kind.DELETE;
    var update =
        new RowUpdate(
            write.condition().encode(codec),
            isPartial ? codec.findValuePositions(write.row().keySet()) : null);
    return plain.withUpdates(List.of(update), onOutcome);
  }

  /** Encodes the columns of a partial write, which may omit the version column. */
  private Mutation encodeColumns(RowWrite write) {
    @Nullable Object[] values = codec.toArray(write.row());
    byte[] key = codec.encodeKey(values);
    byte[] value = codec.encodeValue(values);
    return createMutation(
        key,
        write.kind() == RowWrite.Kind.IMPLICIT_PATCH ? ValueFields.markImplicit(value) : value,
        Mutation.NO_EVENT_TIME);
  }

  /**
   * Encodes a delete of the row with the key columns of {@code key}, or throws a {@link
   * BatonException}.
   */
  public Mutation encodeDelete(Map<String, ?> key) {
    return createMutation(codec.encodeKey(key), null, Mutation.NO_EVENT_TIME);
  }

  /** Encodes a delete of the rows of {@code range}, or throws a {@link BatonException}. */
  public Mutation encodeRangeDelete(KeyRange range) {
    return encodeRangeDelete(range.encode(codec));
  }

  /** Like {@link #encodeRangeDelete(KeyRange)}, for a range from this table's codec. */
  public Mutation encodeRangeDelete(RowRange range) {
    return createMutation(RangeKeys.encodeRange(range), null, Mutation.NO_EVENT_TIME);
  }

  /**
   * Returns the {@link TaggedRow#tag} of the row that the plain {@code put} has saved with {@code
   * receipt}.
   */
  public String computeTag(Mutation put, Receipt receipt) {
    long version =
        put.eventTimeMicros() == Mutation.NO_EVENT_TIME ? receipt.version() : put.eventTimeMicros();
    return RowTags.formatTag(RowTags.computeTag(put.write().rows(), version));
  }

  /** Returns the partition of an encoded key or partition key. */
  public int getPartition(byte[] key) {
    return RowKeys.getPartition(key, 0, partitionCount);
  }

  private Mutation createMutation(byte[] key, byte @Nullable [] value, long eventTimeMicros) {

    return new Mutation(
        getPartition(key),
        new PartitionWrite(table.id(), catalogVersion, RowBlock.forMutation(key, value)),
        eventTimeMicros,
        null);
  }
}
