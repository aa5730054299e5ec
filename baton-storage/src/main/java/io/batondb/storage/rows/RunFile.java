package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An open file that holds one or more runs. {@link RunFiles} deletes it with its last reference.
 */
final class RunFile {
  private final long number;

  /** Null if the file was missing at start-up. */
  private final RunDirectory.@Nullable OpenFile contents;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private volatile boolean damaged;

  /** Set once the file is complete. */
  volatile long sizeBytes;

  /** The size of the runs that the {@link RunCatalog} lists. It is guarded by that. */
  long liveBytes;

  /** When one of its runs was written. It is guarded like {@link #liveBytes}. */
  long createdAtMillis;

  /** The caller holds the first reference. */
  RunFile(long number, RunDirectory.@Nullable OpenFile contents) {
    this.number = number;
    this.contents = contents;
  }

  long getNumber() {
    return number;
  }

  String getName() {
    return RunFiles.formatName(number);
  }

  RunDirectory.OpenFile getContents() throws DamagedRunException {
    if (contents == null) {
      throw createDamageException(0, "it does not exist", null);
    }
    return contents;
  }

  /** Reads exactly {@code length} bytes at {@code offset} into the start of {@code target}. */
  void readBytes(long offset, byte[] target, int length) throws IOException {
    readBytes(offset, target, length, /* cached= */ true);
  }

  /** Like {@link #readBytes(long, byte[], int)}, for bytes that nothing will read again soon. */
  void readUncachedBytes(long offset, byte[] target, int length) throws IOException {
    readBytes(offset, target, length, /* cached= */ false);
  }

  private void readBytes(long offset, byte[] target, int length, boolean cached)
      throws IOException {
    RunDirectory.OpenFile file = getContents();
    ByteBuffer buffer = ByteBuffer.wrap(target, 0, length);
    try {
      if (cached) {
        file.read(buffer, offset);
      } else {
        file.readUncached(buffer, offset);
      }
    } catch (ClosedChannelException failure) {
      throw failure;
    } catch (IOException failure) {
      throw createDamageException(offset, String.valueOf(failure.getMessage()), failure);
    }
    if (buffer.hasRemaining()) {
      throw createDamageException(offset, "it ends within length=" + length, null);
    }
  }

  /** See {@link RunDirectory.OpenFile#isCached}. */
  boolean isCached(long offset, long length) {
    return contents != null && contents.isCached(offset, length);
  }

  DamagedRunException createDamageException(long offset, String reason, @Nullable Throwable cause) {
    damaged = true;
    return new DamagedRunException(getName(), offset, reason, cause);
  }

  /** Returns whether damage has been found since start-up, so that its intact runs should move. */
  boolean isDamaged() {
    return damaged;
  }

  void retain() {
    if (referenceCount.getAndIncrement() == 0) {
      throw new IllegalStateException("file=" + getName() + " is already released");
    }
  }

  /** Returns whether this was the last reference. */
  boolean release() {
    return referenceCount.decrementAndGet() == 0;
  }

  void close() throws IOException {
    if (contents != null) {
      contents.close();
    }
  }
}
