package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowBlock;
import java.util.List;

/**
 * One sequenced write of a producer to one table in one partition. It is applied atomically, and
 * takes one stream position per row, or one if it has no rows.
 *
 * @param previous the sequence that this batch follows: 0 for the first, or {@link #ANY_PREVIOUS}
 * @param sequence positive, and above {@code previous}
 * @param confirmed the producer needs no more receipts for sequences up to this one
 * @param version 0 in a request. The leader sets it to the version of the receipt, which is that of
 *     every row without one of its own, and at least that of an inbound link's rows.
 */
public record Batch(
    ProducerId producer,
    long previous,
    long sequence,
    long confirmed,
    int tableId,
    BatchAttributes attributes,
    RowBlock rows,
    long version) {
  /**
   * Lets a {@link ProducerId.Kind#NAMED} producer, which has one request in flight, skip sequences.
   */
  public static final long ANY_PREVIOUS = -1;

  private static final int TYPICAL_HEADER_BYTES = 32;

  /** Creates the batch of a request. */
  public Batch(
      ProducerId producer,
      long previous,
      long sequence,
      long confirmed,
      int tableId,
      BatchAttributes attributes,
      RowBlock rows) {
    this(producer, previous, sequence, confirmed, tableId, attributes, rows, 0);
  }

  /** Creates the batch of a request, without attributes. */
  public Batch(
      ProducerId producer,
      long previous,
      long sequence,
      long confirmed,
      int tableId,
      RowBlock rows) {
    this(producer, previous, sequence, confirmed, tableId, BatchAttributes.NONE, rows);
  }

  /**
   * Returns a batch without rows that moves a load's cursor over chunks which a replay has
   * restored.
   */
  public static Batch forSkip(
      ProducerId load,
      long previous,
      long sequence,
      long contentHash,
      int tableId,
      long loadVersion) {
    return new Batch(
        load,
        previous,
        sequence,
        sequence,
        tableId,
        BatchAttributes.forChunk(loadVersion, contentHash),
        RowBlock.EMPTY);
  }

  /** Returns whether this is from {@link #forSkip}. No other batch confirms its own sequence. */
  public boolean isSkip() {
    return confirmed == sequence && rows.rowCount() == 0;
  }

  public int getPositionCount() {
    return Math.max(1, rows.rowCount());
  }

  public int estimateEncodedSize() {
    return TYPICAL_HEADER_BYTES + countPayloadBytes();
  }

  /** Returns the batch that the leader appends. It has checked the hash path, and omits it. */
  public Batch withVersion(long assignedVersion) {
    BatchAttributes stored =
        attributes.hashPath().isEmpty() ? attributes : attributes.withHashPath(List.of());
    return new Batch(
        producer, previous, sequence, confirmed, tableId, stored, rows, assignedVersion);
  }

  /** Returns the size of the rows and of the values in a condition. */
  public int countPayloadBytes() {
    int byteCount = rows.length();
    for (int index = 0; index < attributes.updates().size(); index++) {
      byteCount += attributes.updates().get(index).condition().estimateBytes();
    }
    return byteCount;
  }

  public Batch withRows(BatchAttributes nextAttributes, RowBlock nextRows) {
    return new Batch(
        producer, previous, sequence, confirmed, tableId, nextAttributes, nextRows, version);
  }
}
