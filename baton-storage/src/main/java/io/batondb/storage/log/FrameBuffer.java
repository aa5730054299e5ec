package io.batondb.storage.log;

import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Collects consecutive frames of one segment in aligned memory, for a single write. */
final class FrameBuffer {
  private static final int INITIAL_CAPACITY = 256 << 10;
  private static final byte[] PADDING = new byte[Frame.BLOCK_BYTES];

  private ByteBuffer buffer = Frame.allocateAligned(INITIAL_CAPACITY);
  private long salt;
  private long startOffset;

  /** Empties the buffer. Its first frame will be written at {@code startOffset}. */
  void reset(long salt, long startOffset) {
    this.salt = salt;
    this.startOffset = startOffset;
    buffer.clear();
  }

  /**
   * Adds a frame and returns its offset in the file.
   *
   * @param encoder receives a buffer of {@code bodyBytes} at position 0, and fills it
   */
  long addFrame(Frame.Kind kind, long sequence, int bodyBytes, Consumer<ByteBuffer> encoder) {
    int frameBytes = Math.toIntExact(Frame.computeFrameBytes(bodyBytes));
    ensureRemaining(frameBytes);
    long offset = getEndOffset();
    ByteBuffer body = buffer.slice(buffer.position() + Frame.HEADER_BYTES, bodyBytes);
    encoder.accept(body);
    if (body.hasRemaining()) {
      throw new IllegalStateException(
          "encoded %d of bodyBytes=%d for kind=%s".formatted(body.position(), bodyBytes, kind));
    }
    new Frame(kind, offset, salt, sequence, bodyBytes, Frame.computeChecksum(body.flip()))
        .writeHeader(buffer);
    buffer.position(buffer.position() + bodyBytes);
    buffer.put(PADDING, 0, frameBytes - Frame.HEADER_BYTES - bodyBytes);
    return offset;
  }

  private void ensureRemaining(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(buffer.position() + byteCount, 2 * buffer.capacity());
      buffer = Frame.allocateAligned(capacity).put(buffer.flip());
    }
  }

  long getEndOffset() {
    return startOffset + buffer.position();
  }

  void writeTo(LogFile file) throws IOException {
    file.write(buffer.slice(0, buffer.position()), startOffset);
  }
}
