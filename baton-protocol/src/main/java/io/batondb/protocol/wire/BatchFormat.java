package io.batondb.protocol.wire;

import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.RowBlock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The encoding of a {@link Batch} that the wire and the stream share. A flag announces each field
 * that differs from that of a client's next single row. See {@code docs/formats/encoding.md}.
 */
public final class BatchFormat {
  private static final ProducerId.Kind[] KINDS = ProducerId.Kind.values();
  private static final int KIND_MASK = 0x7;
  private static final int PREVIOUS = 1 << 3;
  private static final int CONFIRMED = 1 << 4;
  private static final int ROW_COUNT = 1 << 5;
  private static final int VERSION = 1 << 6;
  private static final int CONTENT_HASH = 1 << 7;
  private static final int LOAD_VERSION = 1 << 8;
  private static final int PREVIOUS_DIGEST = 1 << 9;
  private static final int SOURCE_BRANCH_ID = 1 << 10;
  private static final int SOURCE_TIME = 1 << 11;
  private static final int UPDATES = 1 << 12;
  private static final int DECISIONS = 1 << 13;
  private static final int HASH_PATH = 1 << 14;
  private static final int ROW_WIDTH = 1 << 15;
  private static final int KNOWN_FLAGS = (ROW_WIDTH << 1) - 1;

  private BatchFormat() {}

  /** Appends {@code batch}. Its times are shortest if they are near {@code baseMillis}. */
  public static void writeBatch(Batch batch, long baseMillis, ByteBuf buffer) {
    BatchAttributes attributes = batch.attributes();
    RowBlock rows = batch.rows();
    int flags =
        batch.producer().kind().ordinal()
            | (batch.previous() == batch.sequence() - 1 ? 0 : PREVIOUS)
            | (batch.confirmed() == batch.previous() ? 0 : CONFIRMED)
            | (rows.rowCount() == 1 ? 0 : ROW_COUNT)
            | (batch.version() == 0 ? 0 : VERSION)
            | (attributes.contentHash() == 0 ? 0 : CONTENT_HASH)
            | (attributes.loadVersion() == 0 ? 0 : LOAD_VERSION)
            | (attributes.previousDigest() == 0 ? 0 : PREVIOUS_DIGEST)
            | (attributes.sourceBranchId() == 0 ? 0 : SOURCE_BRANCH_ID)
            | (attributes.sourceTimeMicros() == 0 ? 0 : SOURCE_TIME)
            | (attributes.updates().isEmpty() ? 0 : UPDATES)
            | (attributes.decisions() == null ? 0 : DECISIONS)
            | (attributes.hashPath().isEmpty() ? 0 : HASH_PATH)
            | (attributes.rowWidth() == 0 ? 0 : ROW_WIDTH);
    Varints.writeInt(flags, buffer);
    Varints.writeSigned(batch.producer().high() - baseMillis, buffer);
    buffer.writeLong(batch.producer().low());
    Varints.writeLong(batch.sequence(), buffer);
    Varints.writeInt(batch.tableId(), buffer);
    writeSignedIf(flags & PREVIOUS, batch.sequence() - batch.previous(), buffer);
    writeSignedIf(flags & CONFIRMED, batch.previous() - batch.confirmed(), buffer);
    writeSignedIf(flags & ROW_COUNT, rows.rowCount(), buffer);
    writeSignedIf(flags & VERSION, batch.version() - baseMillis * 1000, buffer);
    writeLongIf(flags & CONTENT_HASH, attributes.contentHash(), buffer);
    writeLongIf(flags & LOAD_VERSION, attributes.loadVersion(), buffer);
    writeLongIf(flags & PREVIOUS_DIGEST, attributes.previousDigest(), buffer);
    writeLongIf(flags & SOURCE_BRANCH_ID, attributes.sourceBranchId(), buffer);
    writeLongIf(flags & SOURCE_TIME, attributes.sourceTimeMicros(), buffer);
    if ((flags & UPDATES) != 0) {
      UpdateFormat.writeUpdates(attributes.updates(), buffer);
    }
    if (attributes.decisions() != null) {
      UpdateFormat.writeDecisions(attributes.decisions(), buffer);
    }
    if ((flags & HASH_PATH) != 0) {
      buffer.writeByte(attributes.hashPath().size());
      attributes.hashPath().forEach(buffer::writeLong);
    }
    if ((flags & ROW_WIDTH) != 0) {
      Varints.writeInt(attributes.rowWidth(), buffer);
    }
    Varints.writeInt(rows.length(), buffer);
    buffer.writeBytes(rows.data(), rows.offset(), rows.length());
  }

  /**
   * Reads a batch without parsing its rows, and throws a {@link RuntimeException} if it is
   * malformed.
   *
   * @param shareArray whether the rows may refer to the array of {@code buffer}, which must then
   *     never change
   */
  public static Batch readBatch(ByteBuf buffer, long baseMillis, boolean shareArray) {
    int flags = Varints.readFlags(buffer, KNOWN_FLAGS);
    var producer =
        new ProducerId(
            KINDS[flags & KIND_MASK], baseMillis + Varints.readSigned(buffer), buffer.readLong());
    long sequence = Varints.readLong(buffer);
    int tableId = Varints.readInt(buffer);
    long previous = sequence - ((flags & PREVIOUS) == 0 ? 1 : Varints.readSigned(buffer));
    long confirmed = previous - ((flags & CONFIRMED) == 0 ? 0 : Varints.readSigned(buffer));
    int rowCount = (flags & ROW_COUNT) == 0 ? 1 : Math.toIntExact(Varints.readSigned(buffer));
    long version = (flags & VERSION) == 0 ? 0 : baseMillis * 1000 + Varints.readSigned(buffer);
    BatchAttributes attributes =
        flags < CONTENT_HASH
            ? BatchAttributes.NONE
            : new BatchAttributes(
                readLongIf(flags & CONTENT_HASH, buffer),
                readLongIf(flags & LOAD_VERSION, buffer),
                readLongIf(flags & PREVIOUS_DIGEST, buffer),
                readLongIf(flags & SOURCE_BRANCH_ID, buffer),
                readLongIf(flags & SOURCE_TIME, buffer),
                (flags & UPDATES) == 0 ? List.of() : UpdateFormat.readUpdates(buffer),
                (flags & DECISIONS) == 0 ? null : UpdateFormat.readDecisions(buffer),
                (flags & HASH_PATH) == 0 ? List.of() : readHashPath(buffer),
                (flags & ROW_WIDTH) == 0 ? 0 : Varints.readInt(buffer));
    RowBlock rows = readRows(buffer, rowCount, Varints.readInt(buffer), shareArray);
    return new Batch(producer, previous, sequence, confirmed, tableId, attributes, rows, version);
  }

  /**
   * Reads a batch with the fixed header of 69 bytes, which the streams of releases up to 39e52b9
   * have. The rows refer to the array of {@code buffer}.
   */
  public static Batch readFixedBatch(ByteBuf buffer) {
    var producer = new ProducerId(KINDS[buffer.readByte()], buffer.readLong(), buffer.readLong());
    long previous = buffer.readLong();
    long sequence = buffer.readLong();
    long confirmed = buffer.readLong();
    long hashOrBranchId = buffer.readLong();
    int tableId = buffer.readInt();
    long version = buffer.readLong();
    RowBlock rows = readRows(buffer, buffer.readInt(), buffer.readInt(), /* shareArray= */ true);
    BatchAttributes attributes =
        new BatchAttributes(
                hashOrBranchId, version, 0, hashOrBranchId, rows.rowCount() == 0 ? version : 0)
            .restrictTo(producer.kind());
    return new Batch(producer, previous, sequence, confirmed, tableId, attributes, rows, version);
  }

  private static List<Long> readHashPath(ByteBuf buffer) {
    var path = new Long[buffer.readUnsignedByte()];
    Arrays.setAll(path, level -> buffer.readLong());
    return List.of(path);
  }

  private static RowBlock readRows(ByteBuf buffer, int rowCount, int length, boolean shareArray) {
    int offset = buffer.readerIndex();
    Objects.checkFromIndexSize(offset, length, buffer.writerIndex());
    buffer.skipBytes(length);
    return shareArray
        ? new RowBlock(buffer.array(), buffer.arrayOffset() + offset, length, rowCount)
        : new RowBlock(ByteBufUtil.getBytes(buffer, offset, length), 0, length, rowCount);
  }

  private static void writeSignedIf(int flag, long value, ByteBuf buffer) {
    if (flag != 0) {
      Varints.writeSigned(value, buffer);
    }
  }

  private static void writeLongIf(int flag, long value, ByteBuf buffer) {
    if (flag != 0) {
      buffer.writeLong(value);
    }
  }

  private static long readLongIf(int flag, ByteBuf buffer) {
    return flag == 0 ? 0 : buffer.readLong();
  }
}
