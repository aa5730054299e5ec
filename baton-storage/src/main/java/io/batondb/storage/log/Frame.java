package io.batondb.storage.log;

import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a frame, the checksummed unit of a segment file. Frames start at block boundaries,
 * so a write never touches a block that holds synced data.
 *
 * @param salt a random number that identifies the segment. Stale frames in a recycled file carry
 *     another.
 * @param sequence the number of this batch; in other kinds of frame, that of the preceding batch
 */
record Frame(Kind kind, long offset, long salt, long sequence, int bodyBytes, int bodyChecksum) {
  static final int BLOCK_BYTES = 4096;
  static final int HEADER_BYTES = 36;
  static final short VERSION = 1;
  static final int MAGIC = 0x42574c47; // "BWLG"
  private static final int SALT_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;
  private static final int HEADER_CHECKSUM_OFFSET = HEADER_BYTES - Integer.BYTES;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The ordinal is stored on disk. */
  enum Kind {
    CHECKPOINT,
    BATCH,
    TABLE,
    DIRECTORY,
    FOOTER
  }

  /** Returns the header at the start of {@code file}, where no row value is ever stored. */
  static @Nullable Frame findFirstHeader(LogFile file) throws IOException {
    return findHeader(file, 0, _ -> true);
  }

  /**
   * Returns the header at {@code offset}, with one flipped bit corrected, or null if there is none.
   * A row value can imitate every field but the salt, so no other field counts before that matches.
   */
  private static @Nullable Frame findHeader(LogFile file, long offset, LongPredicate isExpectedSalt)
      throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(header, offset);
    if (header.hasRemaining()) {
      return null;
    }
    ByteBuffer fields = header.flip().slice(0, HEADER_CHECKSUM_OFFSET);
    int syndrome = header.getInt(HEADER_CHECKSUM_OFFSET) ^ computeChecksum(fields.duplicate());
    if (!ChecksumSyndrome.correctBit(fields, syndrome)
        || header.getInt() != MAGIC
        || !isExpectedSalt.test(header.getLong(SALT_OFFSET))) {
      return null;
    }
    short version = header.getShort();
    if (version != VERSION) {
      // Not a CorruptLogException, because the caller may respond to that by erasing the log.
      throw new IOException(
          "file=%s has formatVersion=%d at offset=%d, but this release reads formatVersion=%d"
              .formatted(file.getPath(), version, offset, VERSION));
    }
    short kind = header.getShort();
    long salt = header.getLong();
    long sequence = header.getLong();
    int bodyBytes = header.getInt();
    if (kind < 0 || kind >= KINDS.size() || bodyBytes < 0) {
      return null;
    }
    return new Frame(KINDS.get(kind), offset, salt, sequence, bodyBytes, header.getInt());
  }

  /** Returns the header at {@code offset} if it is intact and has {@code kind} and {@code salt}. */
  static @Nullable Frame findHeader(LogFile file, long offset, Kind kind, long salt)
      throws IOException {
    Frame frame = offset < 0 ? null : findHeader(file, offset, found -> found == salt);
    return frame != null && frame.kind == kind ? frame : null;
  }

  /**
   * Returns whether the bytes at {@code offset}, valid or not, are left of the header of the batch
   * {@code sequence}.
   */
  static boolean hasHeaderRemains(LogFile file, long offset, long salt, long sequence)
      throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    file.read(header, offset);
    return header.getLong(SALT_OFFSET) == salt
        || (header.getInt(0) == MAGIC && header.getLong(SEQUENCE_OFFSET) == sequence);
  }

  static Frame readHeader(LogFile file, long offset, Kind kind, long salt) throws IOException {
    Frame frame = findHeader(file, offset, kind, salt);
    if (frame == null) {
      throw new CorruptLogException(file.getPath(), offset, "no valid frame of kind=" + kind);
    }
    return frame;
  }

  /** Returns the body, or null if it is incomplete or does not match its checksum. */
  @Nullable ByteBuffer findBody(LogFile file) throws IOException {
    ByteBuffer body = findUncheckedBody(file);
    return body != null && computeSyndrome(body) == 0 ? body : null;
  }

  /** Returns the body, or null if it is incomplete. */
  @Nullable ByteBuffer findUncheckedBody(LogFile file) throws IOException {
    if (offset + HEADER_BYTES + bodyBytes > file.getSize()) {
      return null;
    }
    ByteBuffer body = ByteBuffer.allocate(bodyBytes);
    file.read(body, offset + HEADER_BYTES);
    return body.flip();
  }

  /** See {@link ChecksumSyndrome}. */
  int computeSyndrome(ByteBuffer body) {
    return computeChecksum(body.duplicate()) ^ bodyChecksum;
  }

  /** Decodes the body, with one flipped bit corrected. Not for a batch that may be damaged. */
  <T> T readBody(LogFile file, Function<ByteBuffer, T> decoder) throws IOException {
    ByteBuffer body = findUncheckedBody(file);
    if (body == null || !ChecksumSyndrome.correctBit(body, computeSyndrome(body))) {
      throw new CorruptLogException(
          file.getPath(), offset, "bad checksum in frame of kind=" + kind);
    }
    return decodeBody(file, body, decoder);
  }

  /** Applies {@code decoder}, which signals malformed input with an unchecked exception. */
  <T> T decodeBody(LogFile file, ByteBuffer body, Function<ByteBuffer, T> decoder)
      throws CorruptLogException {
    try {
      return decoder.apply(body);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new CorruptLogException(
          file.getPath(), offset, "malformed frame of kind=%s: %s".formatted(kind, e));
    }
  }

  void writeHeader(ByteBuffer target) {
    target.putInt(MAGIC).putShort(VERSION).putShort((short) kind.ordinal());
    target.putLong(salt).putLong(sequence).putInt(bodyBytes).putInt(bodyChecksum);
    int start = target.position() - HEADER_CHECKSUM_OFFSET;
    target.putInt(computeChecksum(target.slice(start, HEADER_CHECKSUM_OFFSET)));
  }

  /** Returns the offset of the next frame. */
  long getEndOffset() {
    return offset + computeFrameBytes(bodyBytes);
  }

  static long computeFrameBytes(long bodyBytes) {
    return Math.ceilDiv(HEADER_BYTES + bodyBytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Consumes {@code bytes}. */
  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Returns a zero-filled buffer that is suitable for direct I/O. */
  static ByteBuffer allocateAligned(int capacity) {
    return ByteBuffer.allocateDirect(capacity + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, capacity);
  }
}
