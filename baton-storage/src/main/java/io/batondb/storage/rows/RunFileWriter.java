package io.batondb.storage.rows;

import io.batondb.storage.files.FullDiskRetry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Appends runs to one file, which it creates for the first byte. The file outlives {@link #close}
 * only if the {@link RunCatalog} has retained it.
 */
final class RunFileWriter implements Closeable {
  private static final int BUFFER_BYTES = 128 << 10;

  /** One sync of a whole file would delay the syncs of the write-ahead log that queue behind it. */
  private static final int SYNC_BYTES = 1 << 20;

  /** No kernel merges uncached writes, and each waits for the disk. */
  private static final int UNCACHED_BUFFER_BYTES = 256 << 10;

  /** Uncached writes leave a sync only the file's size, and the disk's own cache. */
  private static final int UNCACHED_SYNC_BYTES = 8 << 20;

  private final RunFiles files;
  private final FullDiskRetry retry;
  private final Throttle throttle;
  private final boolean cached;
  private final ByteBuffer buffer;
  private @Nullable RunFile file;
  private long writtenBytes;
  private long syncedBytes;

  /** May delay or refuse a write. */
  interface Throttle {
    Throttle NONE = _ -> {};

    void acquireBytes(int byteCount) throws IOException;
  }

  RunFileWriter(RunFiles files, FullDiskRetry retry, Throttle throttle) {
    this(files, retry, throttle, /* cached= */ true);
  }

  private RunFileWriter(RunFiles files, FullDiskRetry retry, Throttle throttle, boolean cached) {
    this.files = files;
    this.retry = retry;
    this.throttle = throttle;
    this.cached = cached;
    buffer = ByteBuffer.allocate(cached ? BUFFER_BYTES : UNCACHED_BUFFER_BYTES);
  }

  /** Returns a writer that bypasses the page cache, and does not wait for space. */
  static RunFileWriter createForImport(RunFiles files) {
    return new RunFileWriter(files, new FullDiskRetry(), Throttle.NONE, /* cached= */ false);
  }

  /** Returns a writer whose file is not in {@code files}' directory. It must not be closed. */
  static RunFileWriter createOnHeap(RunFiles files) {
    var writer = new RunFileWriter(files, new FullDiskRetry(), Throttle.NONE);
    writer.file = new RunFile(/* number= */ -1, new HeapFile());
    return writer;
  }

  /**
   * Returns a writer for an import that continues at {@code offset} of {@code file}, which {@link
   * #countSyncedImportBytes} has returned.
   */
  static RunFileWriter continueImport(RunFiles files, RunFile file, long offset) {
    RunFileWriter writer = createForImport(files);
    file.retain();
    writer.file = file;
    writer.writtenBytes = offset;
    writer.syncedBytes = offset;
    return writer;
  }

  /** Returns how many bytes of an unfinished file of an import were synced before a crash. */
  static long countSyncedImportBytes(long sizeBytes) {
    return (sizeBytes - 1) / UNCACHED_SYNC_BYTES * UNCACHED_SYNC_BYTES;
  }

  RunFile getOrCreateFile() throws IOException {
    if (file == null) {
      file = retry.runOperation("a new run file", files::createFile);
    }
    return file;
  }

  long getLength() {
    return writtenBytes + buffer.position();
  }

  void appendBytes(byte[] data, int length) throws IOException {
    for (int offset = 0; offset < length; ) {
      int byteCount = Math.min(length - offset, buffer.remaining());
      buffer.put(data, offset, byteCount);
      offset += byteCount;
      if (!buffer.hasRemaining()) {
        writeBuffer();
      }
    }
  }

  /** Reads {@code length} of the appended bytes, also those that are still in the buffer. */
  void readBytes(long offset, byte[] target, int length) throws IOException {
    int writtenLength = Math.clamp(writtenBytes - offset, 0, length);
    if (writtenLength > 0) {
      getOrCreateFile().readUncachedBytes(offset, target, writtenLength);
    }
    if (writtenLength < length) {
      int bufferOffset = (int) (offset + writtenLength - writtenBytes);
      buffer.get(bufferOffset, target, writtenLength, length - writtenLength);
    }
  }

  private void writeBuffer() throws IOException {
    throttle.acquireBytes(buffer.flip().remaining());
    RunFile target = getOrCreateFile();
    while (buffer.hasRemaining()) {
      writtenBytes +=
          retry.runOperation(
              target.getName(),
              () ->
                  cached
                      ? target.getContents().write(buffer, writtenBytes)
                      : target.getContents().writeUncached(buffer, writtenBytes));
    }
    buffer.clear();
    if (writtenBytes - syncedBytes >= (cached ? SYNC_BYTES : UNCACHED_SYNC_BYTES)) {
      syncFile();
    }
  }

  private void syncFile() throws IOException {
    getOrCreateFile().getContents().sync();
    syncedBytes = writtenBytes;
  }

  /** Makes the runs readable, and their bytes durable. The file's name is not durable yet. */
  void finishFile() throws IOException {
    if (getLength() > syncedBytes) {
      writeBuffer();
      syncFile();
    }
    if (file != null) {
      file.sizeBytes = writtenBytes;
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      files.releaseFile(file);
    }
  }
}
