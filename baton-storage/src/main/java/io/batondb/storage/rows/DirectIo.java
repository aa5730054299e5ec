package io.batondb.storage.rows;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the files of one directory without the page cache, so that a copy evicts nothing
 * that look-ups use, and leaves no dirty pages ahead of the log's syncs. Thread-safe.
 *
 * <p>Each call opens its file again, which costs far less than the transfer, and keeps a file from
 * needing two descriptors. See journal/copy-cost.md.
 */
final class DirectIo {
  private static final int MAX_TRANSFER_BYTES = 256 << 10;
  private static final int MAX_BLOCK_BYTES = 16 << 10;

  /** An unaligned read needs a further block at each end. */
  private static final int BUFFER_BYTES = MAX_TRANSFER_BYTES + 2 * MAX_BLOCK_BYTES;

  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(() ->
          ByteBuffer.allocateDirect(BUFFER_BYTES + MAX_BLOCK_BYTES).alignedSlice(MAX_BLOCK_BYTES));

  private static final @Nullable OpenOption DIRECT = findDirectOption();

  private final long blockBytes;

  DirectIo(Path directory) {
    blockBytes = readBlockBytes(directory);
  }

  /** The option is in the module jdk.unsupported, which a runtime may lack. */
  private static @Nullable OpenOption findDirectOption() {
    try {
      return Arrays.stream(Class.forName("com.sun.nio.file.ExtendedOpenOption").getEnumConstants())
          .filter(option -> option.toString().equals("DIRECT"))
          .map(OpenOption.class::cast)
          .findFirst()
          .orElse(null);
    } catch (ClassNotFoundException _) {
      return null;
    }
  }

  /** Returns 0 if the file system of {@code directory} has no usable block size. */
  private static long readBlockBytes(Path directory) {
    try {
      long byteCount = Files.getFileStore(directory).getBlockSize();
      return byteCount > 0 && MAX_BLOCK_BYTES % byteCount == 0 ? byteCount : 0;
    } catch (IOException | UnsupportedOperationException _) {
      return 0;
    }
  }

  /**
   * Reads the next part of {@code target} from {@code offset} of {@code file}, and returns its
   * length. That is 0 at the end of the file, and if the file cannot be opened for direct I/O.
   */
  int readBytes(Path file, ByteBuffer target, long offset) throws IOException {
    try (FileChannel channel = tryOpenChannel(file, READ)) {
      if (channel == null) {
        return 0;
      }
      int skippedBytes = (int) (offset % blockBytes);
      int length = Math.min(target.remaining(), MAX_TRANSFER_BYTES);
      ByteBuffer buffer = BUFFERS.get().clear();
      buffer.limit((int) (Math.ceilDiv(skippedBytes + length, blockBytes) * blockBytes));
      int byteCount =
          Math.clamp(channel.read(buffer, offset - skippedBytes) - skippedBytes, 0, length);
      target.put(buffer.slice(skippedBytes, byteCount));
      return byteCount;
    }
  }

  /**
   * Writes whole blocks of {@code source} at {@code offset} of {@code file}, and returns their
   * length. That is 0 unless a block starts there, and if the file cannot be opened for direct I/O.
   */
  int writeBytes(Path file, ByteBuffer source, long offset) throws IOException {
    if (blockBytes == 0 || offset % blockBytes != 0 || source.remaining() < blockBytes) {
      return 0;
    }
    try (FileChannel channel = tryOpenChannel(file, WRITE)) {
      if (channel == null) {
        return 0;
      }
      int length =
          (int) (Math.min(source.remaining(), MAX_TRANSFER_BYTES) / blockBytes * blockBytes);
      ByteBuffer buffer = BUFFERS.get().clear().put(source.slice(source.position(), length));
      int byteCount = channel.write(buffer.flip(), offset);
      source.position(source.position() + byteCount);
      return byteCount;
    }
  }

  /** The caller's own descriptor needs neither the file system's support nor the file's name. */
  private @Nullable FileChannel tryOpenChannel(Path file, OpenOption mode) {
    try {
      return blockBytes == 0 || DIRECT == null ? null : FileChannel.open(file, mode, DIRECT);
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
  }
}
