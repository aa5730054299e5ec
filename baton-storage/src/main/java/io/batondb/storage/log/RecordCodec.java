package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.LogWrite;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the records of a batch, one per {@link LogWrite}. Each entry has its own checksum, so it
 * can be read without its batch. Malformed input causes {@link IllegalArgumentException} or {@link
 * java.nio.BufferUnderflowException}.
 */
final class RecordCodec {
  static final int ENTRY_HEADER_BYTES = 17;
  static final int POINT_BYTES = 16;
  private static final int NO_STATE = -1;
  private static final List<LogEntry.Type> ENTRY_TYPES = List.of(LogEntry.Type.values());

  /** Reads the next entry of a record. */
  interface EntryDecoder {
    LogEntry readEntry(int groupId, long index);
  }

  private RecordCodec() {}

  /** Returns the bytes of the record that precede its first entry. */
  static int computePrefixBytes(LogWrite write) {
    return Integer.BYTES
        + 1
        + (write.base() == null ? 0 : POINT_BYTES)
        + computeStateBytes(write.state())
        + Long.BYTES
        + Integer.BYTES;
  }

  static long computePayloadBytes(LogWrite write) {
    long byteCount = 0;
    for (LogEntry entry : write.entries()) {
      byteCount += entry.payload().length;
    }
    return byteCount;
  }

  static long computeRecordBytes(LogWrite write) {
    return computePrefixBytes(write)
        + (long) ENTRY_HEADER_BYTES * write.entries().size()
        + computePayloadBytes(write);
  }

  static void writeRecord(ByteBuffer target, long salt, LogWrite write) {
    LogPoint base = write.base();
    List<LogEntry> entries = write.entries();
    target.putInt(write.groupId()).put((byte) (base == null ? 0 : 1));
    if (base != null) {
      writePoint(target, base);
    }
    writeState(target, write.state());
    target.putLong(entries.isEmpty() ? 0 : entries.getFirst().index()).putInt(entries.size());
    for (LogEntry entry : entries) {
      int start = target.position();
      target.putInt(0).putInt(entry.payload().length).putLong(entry.term());
      target.put((byte) entry.type().ordinal()).put(entry.payload());
      target.putInt(
          start, computeEntryChecksum(target, start, salt, write.groupId(), entry.index()));
    }
  }

  static LogWrite readRecord(ByteBuffer source, long salt) {
    return readRecord(source, (groupId, index) -> readEntry(source, salt, groupId, index));
  }

  static LogWrite readRecord(ByteBuffer source, EntryDecoder decoder) {
    int groupId = source.getInt();
    LogPoint base = source.get() == 0 ? null : readPoint(source);
    byte[] state = readState(source);
    long firstIndex = source.getLong();
    int entryCount = readCount(source, ENTRY_HEADER_BYTES);
    List<LogEntry> entries = new ArrayList<>(entryCount);
    for (int i = 0; i < entryCount; i++) {
      entries.add(decoder.readEntry(groupId, firstIndex + i));
    }
    return new LogWrite(groupId, base, entries, state);
  }

  static LogEntry readEntry(ByteBuffer source, long salt, int groupId, long index) {
    int start = source.position();
    int checksum = source.getInt();
    byte[] payload = new byte[readCount(source, 1)];
    long term = source.getLong();
    int type = Byte.toUnsignedInt(source.get());
    source.get(payload);
    if (checksum != computeEntryChecksum(source, start, salt, groupId, index)
        || type >= ENTRY_TYPES.size()) {
      throw new IllegalArgumentException("bad checksum or type=" + type);
    }
    return new LogEntry(index, term, ENTRY_TYPES.get(type), payload);
  }

  /**
   * Overwrites the end of the entry at the position of {@code source} so that it matches its
   * checksum.
   *
   * @return whether it did not match
   */
  static boolean cancelEntrySyndrome(ByteBuffer source, long salt, int groupId, long index) {
    ByteBuffer entry = source.duplicate();
    int checksum = entry.getInt();
    int endOffset = source.position() + ENTRY_HEADER_BYTES + readCount(entry, 1);
    int syndrome =
        checksum
            ^ computeEntryChecksum(
                entry.position(endOffset), source.position(), salt, groupId, index);
    ChecksumSyndrome.cancelSyndrome(source, endOffset, syndrome);
    return syndrome != 0;
  }

  /** Covers the entry from {@code start} to the buffer's position, and the entry's identity. */
  private static int computeEntryChecksum(
      ByteBuffer buffer, int start, long salt, int groupId, long index) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(20).putLong(salt).putInt(groupId).putLong(index).flip());
    checksum.update(buffer.slice(start + Integer.BYTES, buffer.position() - start - Integer.BYTES));
    return (int) checksum.getValue();
  }

  static void writePoint(ByteBuffer target, LogPoint point) {
    target.putLong(point.index()).putLong(point.term());
  }

  static LogPoint readPoint(ByteBuffer source) {
    return new LogPoint(source.getLong(), source.getLong());
  }

  static int computeStateBytes(byte @Nullable [] state) {
    return Integer.BYTES + (state == null ? 0 : state.length);
  }

  static void writeState(ByteBuffer target, byte @Nullable [] state) {
    if (state == null) {
      target.putInt(NO_STATE);
    } else {
      target.putInt(state.length).put(state);
    }
  }

  static byte @Nullable [] readState(ByteBuffer source) {
    int length = source.getInt();
    if (length == NO_STATE) {
      return null;
    }
    byte[] state = new byte[validateCount(source, length, 1)];
    source.get(state);
    return state;
  }

  /** Reads the number of the elements that follow, each of at least {@code elementBytes}. */
  static int readCount(ByteBuffer source, int elementBytes) {
    return validateCount(source, source.getInt(), elementBytes);
  }

  private static int validateCount(ByteBuffer source, int count, int elementBytes) {
    if (count < 0 || count > source.remaining() / elementBytes) {
      throw new IllegalArgumentException(
          "count=%d does not fit remainingBytes=%d".formatted(count, source.remaining()));
    }
    return count;
  }
}
