package io.batondb.core.partition.stream;

import io.batondb.core.message.RoleEntry;
import io.batondb.protocol.Feature;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.wire.BatchFormat;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A view of one encoded stream record. {@code docs/formats/stream.md} describes the encoding.
 *
 * <p>Each record names the position and checksum that it follows, so the records form a hash chain.
 */
public final class StreamRecord {
  /** The ordinal is stored on disk, so constants are only ever appended. */
  public enum Type {
    /** Batches of rows from any write path. */
    ROWS,
    /** Opens the stream for one cluster's writes in a new epoch. */
    ACTIVATE,
    /** Closes the stream for an epoch. Its position is the watermark of a switchover. */
    FENCE,
    /** Marks a position at which replicas are compared. */
    CHECKPOINT,
    /** Advances the time of an idle stream, so that lag and staleness can be measured. */
    HEARTBEAT,
    /**
     * Moves the horizons of tables, and removes dropped tables and released cursors from the state.
     */
    HORIZON,
    /** A {@link RepairStep}. */
    REPAIR,
    /** Raises the partition's feature level. Formats of that level may follow it. */
    LEVEL;

    /** Returns the feature that must be active in the stream before a record of this type. */
    public Feature getFeature() {
      return switch (this) {
        case ROWS, ACTIVATE, FENCE, CHECKPOINT, HEARTBEAT, HORIZON, REPAIR, LEVEL -> Feature.BASE;
      };
    }

    /** Returns whether a record of this type and {@code recordEpoch} may follow {@code role}. */
    public boolean canFollow(RoleEntry role, long recordEpoch) {
      return switch (this) {
        case ACTIVATE -> recordEpoch > role.epoch();
        case FENCE -> recordEpoch > role.epoch() || role.isOpen(recordEpoch);
        case ROWS, CHECKPOINT, HEARTBEAT, HORIZON, REPAIR, LEVEL -> role.isOpen(recordEpoch);
      };
    }
  }

  private static final Type[] TYPES = Type.values();
  private static final int TYPE_MASK = 0x0f;

  /** Is set in each {@link Type#ROWS} record, except in those of releases up to 39e52b9. */
  private static final int COMPACT_FLAG = 0x10;

  private static final int COMPRESSED_FLAG = 0x20;
  private static final int MAX_INSPECTED_BYTES = 64 << 10;
  private static final int LENGTH_OFFSET = 1;
  private static final int EPOCH_OFFSET = 5;
  private static final int TIME_OFFSET = 13;
  private static final int PREVIOUS_POSITION_OFFSET = 21;
  private static final int PREVIOUS_CHECKSUM_OFFSET = 29;
  private static final int POSITION_COUNT_OFFSET = 37;
  private static final int HEADER_BYTES = 41;

  private final byte[] data;
  private final ByteBuffer buffer;
  private final int offset;
  private @Nullable List<Batch> batches;

  private StreamRecord(byte[] data, int offset) {
    this.data = data;
    buffer = ByteBuffer.wrap(data);
    this.offset = offset;
  }

  /**
   * Returns a {@link Type#ROWS} record that keeps {@code batches}, and needs {@link #linkTo}. Any
   * thread may call this.
   */
  public static StreamRecord encodeRows(long timeMillis, List<Batch> batches) {
    int estimatedBytes = HEADER_BYTES;
    int positionCount = 0;
    for (Batch batch : batches) {
      estimatedBytes += batch.estimateEncodedSize();
      positionCount += batch.getPositionCount();
    }
    ByteBuf output =
        Unpooled.buffer(estimatedBytes)
            .writeBytes(encodeHeader(Type.ROWS, StreamHead.EMPTY, 0, timeMillis, positionCount, 0));
    for (Batch batch : batches) {
      BatchFormat.writeBatch(batch, timeMillis, output);
    }
    byte[] compressed =
        RecordCompression.compressBody(output.array(), HEADER_BYTES, output.writerIndex());
    byte[] data = compressed == null ? ByteBufUtil.getBytes(output) : compressed;
    ByteBuffer.wrap(data)
        .put((byte) (COMPACT_FLAG | (compressed == null ? 0 : COMPRESSED_FLAG)))
        .putInt(data.length);
    var record = new StreamRecord(data, 0);
    record.batches = batches;
    return record;
  }

  /** Makes a result of {@link #encodeRows} follow {@code head}, in its epoch. */
  public StreamRecord linkTo(StreamHead head) {
    buffer
        .putLong(offset + EPOCH_OFFSET, head.role().epoch())
        .putLong(offset + PREVIOUS_POSITION_OFFSET, head.position())
        .putLong(offset + PREVIOUS_CHECKSUM_OFFSET, head.checksum());
    return this;
  }

  /** Returns a control record of {@code cluster} that follows {@code head}. */
  public static StreamRecord encodeControl(
      Type type, StreamHead head, long epoch, long timeMillis, String cluster) {
    byte[] body = cluster.getBytes(StandardCharsets.UTF_8);
    return new StreamRecord(
        encodeHeader(type, head, epoch, timeMillis, 1, body.length).writeBytes(body).array(), 0);
  }

  /**
   * Like {@link #encodeControl}, for an activation that raises the clock above {@code minClock}.
   */
  public static StreamRecord encodeActivation(
      StreamHead head, long epoch, long timeMillis, String cluster, long minClock) {
    byte[] name = cluster.getBytes(StandardCharsets.UTF_8);
    return new StreamRecord(
        encodeHeader(Type.ACTIVATE, head, epoch, timeMillis, 1, name.length + 1 + Long.BYTES)
            .writeBytes(name)
            .writeByte(0)
            .writeLong(minClock)
            .array(),
        0);
  }

  /** Returns a {@link Type#HORIZON} record that follows {@code head}. */
  public static StreamRecord encodeHorizon(
      StreamHead head, long timeMillis, List<HorizonChange> changes, CursorRelease release) {
    ByteBuf body = Unpooled.buffer();
    WireFields.writeList(changes, body, HorizonChange::writeTo);
    release.writeTo(body);
    return encodeInEpoch(Type.HORIZON, head, timeMillis, body);
  }

  /** Returns a {@link Type#REPAIR} record that follows {@code head}. */
  public static StreamRecord encodeRepair(StreamHead head, long timeMillis, RepairStep step) {
    ByteBuf body = Unpooled.buffer();
    step.writeTo(body);
    return encodeInEpoch(Type.REPAIR, head, timeMillis, body);
  }

  /** Returns a {@link Type#LEVEL} record that follows {@code head}. */
  public static StreamRecord encodeLevel(StreamHead head, long timeMillis, int featureLevel) {
    return encodeInEpoch(Type.LEVEL, head, timeMillis, Unpooled.buffer().writeInt(featureLevel));
  }

  private static StreamRecord encodeInEpoch(
      Type type, StreamHead head, long timeMillis, ByteBuf body) {
    return new StreamRecord(
        encodeHeader(type, head, head.role().epoch(), timeMillis, 1, body.readableBytes())
            .writeBytes(body)
            .array(),
        0);
  }

  private static ByteBuf encodeHeader(
      Type type, StreamHead head, long epoch, long timeMillis, int positionCount, int bodyBytes) {
    return Unpooled.wrappedBuffer(new byte[HEADER_BYTES + bodyBytes])
        .clear()
        .writeByte(type.ordinal())
        .writeInt(HEADER_BYTES + bodyBytes)
        .writeLong(epoch)
        .writeLong(timeMillis)
        .writeLong(head.position())
        .writeLong(head.checksum())
        .writeInt(positionCount);
  }

  /**
   * Splits concatenated records. They refer to {@code data}, which must not change afterwards.
   *
   * @throws IllegalArgumentException if a header is malformed
   */
  public static List<StreamRecord> parseAll(byte[] data) {
    var records = new ArrayList<StreamRecord>();
    for (int offset = 0; offset < data.length; offset += records.getLast().getLength()) {
      var record = new StreamRecord(data, offset);
      int remaining = data.length - offset;
      if (remaining < HEADER_BYTES
          || !isKnownCode(Byte.toUnsignedInt(data[offset]))
          || record.getLength() < HEADER_BYTES
          || record.getLength() > remaining
          || record.getEndPosition() <= record.getPreviousPosition()) {
        throw new IllegalArgumentException(
            "malformed stream record at offset=%d of length=%d".formatted(offset, data.length));
      }
      records.add(record);
    }
    return records;
  }

  /**
   * Returns the concatenated encodings of {@code records}, without a copy if they are all of one
   * array.
   */
  @SuppressWarnings("ReferenceEquality") // Asks whether the records share one array.
  public static byte[] concatenate(List<StreamRecord> records) {
    int length = 0;
    for (StreamRecord record : records) {
      length += record.getLength();
    }
    byte[] firstArray = records.getFirst().data;
    if (length == firstArray.length
        && records.getFirst().offset == 0
        && records.getLast().offset + records.getLast().getLength() == length
        && records.getLast().data == firstArray) {
      return firstArray;
    }
    var result = ByteBuffer.allocate(length);
    records.forEach(record -> result.put(record.data, record.offset, record.getLength()));
    return result.array();
  }

  private static boolean isKnownCode(int code) {
    return code < TYPES.length || (code & ~(COMPACT_FLAG | COMPRESSED_FLAG)) == Type.ROWS.ordinal();
  }

  public Type getType() {
    return TYPES[data[offset] & TYPE_MASK];
  }

  private boolean isCompressed() {
    return (data[offset] & COMPRESSED_FLAG) != 0;
  }

  public int getLength() {
    return buffer.getInt(offset + LENGTH_OFFSET);
  }

  public long getEpoch() {
    return buffer.getLong(offset + EPOCH_OFFSET);
  }

  /** Returns the appending leader's agreed time. It decreases only where {@link #beginsRepair}. */
  public long getTimeMillis() {
    return buffer.getLong(offset + TIME_OFFSET);
  }

  public long getPreviousPosition() {
    return buffer.getLong(offset + PREVIOUS_POSITION_OFFSET);
  }

  public long getPreviousChecksum() {
    return buffer.getLong(offset + PREVIOUS_CHECKSUM_OFFSET);
  }

  /** Returns the last position that this record takes. */
  public long getEndPosition() {
    return getPreviousPosition() + buffer.getInt(offset + POSITION_COUNT_OFFSET);
  }

  /** Returns the running checksum of the stream up to and including this record. */
  public long computeChecksum() {
    var crc = new CRC32C();
    crc.update(data, offset, getLength());
    return RowKeys.mixBits(getPreviousChecksum() + crc.getValue());
  }

  /** Returns the cluster that appended this control record. */
  public String getCluster() {
    return new String(
        data, offset + HEADER_BYTES, findClusterEnd() - HEADER_BYTES, StandardCharsets.UTF_8);
  }

  /** Returns the {@code minClock} of {@link #encodeActivation}, or 0 if the record has none. */
  public long getMinClock() {
    int end = findClusterEnd();
    return end < getLength() ? buffer.getLong(offset + end + 1) : 0;
  }

  private int findClusterEnd() {
    int end = HEADER_BYTES;
    while (end < getLength() && data[offset + end] != 0) {
      end++;
    }
    return end;
  }

  /**
   * Passes each batch of a {@link Type#ROWS} record, with its first position, to {@code visitor}.
   */
  public void forEachBatch(ObjLongConsumer<Batch> visitor) {
    long position = getPreviousPosition() + 1;
    for (Batch batch : getBatches()) {
      visitor.accept(batch, position);
      position += batch.getPositionCount();
    }
  }

  /**
   * Returns the batches of a {@link Type#ROWS} record, and none for other types. Only the first
   * call decodes them.
   */
  public List<Batch> getBatches() {
    if (batches == null) {
      batches = new ArrayList<>();
      if (getType() == Type.ROWS) {
        boolean compact = (data[offset] & COMPACT_FLAG) != 0;
        long timeMillis = getTimeMillis();
        for (ByteBuf body = wrapBody(); body.isReadable(); ) {
          batches.add(
              compact
                  ? BatchFormat.readBatch(body, timeMillis, /* shareArray= */ true)
                  : BatchFormat.readFixedBatch(body));
        }
      }
    }
    return batches;
  }

  /**
   * Returns the cost of the next {@link #getBatches}, in bytes to decompress. Parsing alone costs
   * about a quarter as much.
   */
  public int estimateDecodingBytes() {
    if (batches != null) {
      return 0;
    }
    return isCompressed() ? getLength() : getLength() / 4;
  }

  /** Returns the changes of a {@link Type#HORIZON} record. */
  List<HorizonChange> getHorizonChanges() {
    return WireFields.readList(wrapBody(), HorizonChange::readFrom);
  }

  /** Returns what follows the changes of a {@link Type#HORIZON} record. */
  CursorRelease getCursorRelease() {
    ByteBuf body = wrapBody();
    WireFields.readList(body, HorizonChange::readFrom);
    return CursorRelease.readFrom(body);
  }

  /** Returns the body of a {@link Type#LEVEL} record. */
  public int getFeatureLevel() {
    return wrapBody().readInt();
  }

  /** Returns the body of a {@link Type#REPAIR} record. */
  public RepairStep getRepairStep() {
    return RepairStep.readFrom(wrapBody());
  }

  /** Returns false for the empty batches of an idle link too. A long record is not decoded. */
  public boolean mayHaveRows() {
    return getType() == Type.REPAIR
        || (getType() == Type.ROWS
            && (getLength() > MAX_INSPECTED_BYTES
                || getBatches().stream().anyMatch(batch -> batch.rows().rowCount() > 0)));
  }

  /** Returns whether this record lowers the stream time and the version clock. */
  public boolean beginsRepair() {
    return getType() == Type.REPAIR && data[offset + HEADER_BYTES] == RepairStep.BEGIN;
  }

  private ByteBuf wrapBody() {
    if (isCompressed()) {
      return Unpooled.wrappedBuffer(
          RecordCompression.decompressBody(
              data, offset + HEADER_BYTES, getLength() - HEADER_BYTES));
    }
    return Unpooled.wrappedBuffer(data).setIndex(offset + HEADER_BYTES, offset + getLength());
  }
}
