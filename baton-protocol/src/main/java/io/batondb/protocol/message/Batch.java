package io.batondb.protocol.message;

import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Objects;

/**
 * One sequenced write of a producer to one table in one partition. It takes one stream position per
 * row, and one if it has no rows.
 *
 * @param previous the sequence that this batch follows: 0 for the first, or {@link #ANY_PREVIOUS}
 * @param sequence positive, and above {@code previous}
 * @param confirmed the producer needs no more receipts for sequences up to this one
 * @param contentHash for a load's anchor partition, the non-zero hash of the whole chunk, and for a
 *     named producer that of its table and row, which the partition keeps and compares with that of
 *     every duplicate; for an inbound link, the id of the source stream's branch at {@code
 *     sequence}; else 0
 * @param version for a load, its row version; for an inbound link 0, and each row has its own, but
 *     without rows the source time in microseconds that the link has reached; else 0, and the
 *     leader assigns it
 */
public record Batch(
    ProducerId producer,
    long previous,
    long sequence,
    long confirmed,
    long contentHash,
    int tableId,
    long version,
    RowBlock rows) {
  /**
   * Lets a {@link ProducerId.Kind#NAMED} producer, which has one request in flight, skip sequences.
   */
  public static final long ANY_PREVIOUS = -1;

  private static final ProducerId.Kind[] KINDS = ProducerId.Kind.values();
  private static final int HEADER_BYTES = 69;

  /**
   * Returns a batch without rows that moves a load's cursor over chunks which a replay has
   * restored.
   */
  public static Batch forSkip(
      ProducerId load, long previous, long sequence, long contentHash, int tableId, long version) {
    return new Batch(
        load, previous, sequence, sequence, contentHash, tableId, version, RowBlock.EMPTY);
  }

  /** Returns whether this is from {@link #forSkip}. No other batch confirms its own sequence. */
  public boolean isSkip() {
    return confirmed == sequence && rows.rowCount() == 0;
  }

  public int getPositionCount() {
    return Math.max(1, rows.rowCount());
  }

  public int getEncodedSize() {
    return HEADER_BYTES + rows.length();
  }

  public Batch withVersion(long assignedVersion) {
    return new Batch(
        producer, previous, sequence, confirmed, contentHash, tableId, assignedVersion, rows);
  }

  /** Writes the encoding that the wire and the stream share. */
  public void writeTo(ByteBuf buffer) {
    buffer
        .writeByte(producer.kind().ordinal())
        .writeLong(producer.high())
        .writeLong(producer.low());
    buffer.writeLong(previous).writeLong(sequence).writeLong(confirmed).writeLong(contentHash);
    buffer.writeInt(tableId).writeLong(version).writeInt(rows.rowCount()).writeInt(rows.length());
    buffer.writeBytes(rows.data(), rows.offset(), rows.length());
  }

  /**
   * Reads a batch.
   *
   * @param shareArray whether the rows may refer to the array of {@code buffer}, which must then
   *     never change
   * @throws IndexOutOfBoundsException if the encoding is malformed
   */
  public static Batch readFrom(ByteBuf buffer, boolean shareArray) {
    var producer = new ProducerId(KINDS[buffer.readByte()], buffer.readLong(), buffer.readLong());
    long previous = buffer.readLong();
    long sequence = buffer.readLong();
    long confirmed = buffer.readLong();
    long contentHash = buffer.readLong();
    int tableId = buffer.readInt();
    long version = buffer.readLong();
    int rowCount = buffer.readInt();
    int length = buffer.readInt();
    int offset = buffer.readerIndex();
    Objects.checkFromIndexSize(offset, length, buffer.writerIndex());
    buffer.skipBytes(length);
    RowBlock rows =
        shareArray
            ? new RowBlock(buffer.array(), buffer.arrayOffset() + offset, length, rowCount)
            : new RowBlock(ByteBufUtil.getBytes(buffer, offset, length), 0, length, rowCount);
    return new Batch(producer, previous, sequence, confirmed, contentHash, tableId, version, rows);
  }
}
