package io.batondb.storage.rows;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Recycles the chunks of flushed write buffers. A buffer outlives many young collections, and each
 * would copy a new chunk; a recycled one is already in the old generation. Only the owner thread
 * uses it.
 */
final class ChunkPool {
  static final int CHUNK_BITS = 16;
  static final int CHUNK_BYTES = 1 << CHUNK_BITS;

  private final Deque<byte[]> freeChunks = new ArrayDeque<>();
  private final long maxFreeCount;

  ChunkPool(long maxFreeBytes) {
    maxFreeCount = maxFreeBytes / CHUNK_BYTES;
  }

  /** Returns an array of {@code byteCount} bytes, whose content is undefined. */
  byte[] acquireChunk(int byteCount) {
    return byteCount == CHUNK_BYTES && !freeChunks.isEmpty()
        ? freeChunks.pop()
        : new byte[byteCount];
  }

  /** No thread may use {@code chunk} afterwards. */
  void releaseChunk(byte[] chunk) {
    if (chunk.length == CHUNK_BYTES && freeChunks.size() < maxFreeCount) {
      freeChunks.push(chunk);
    }
  }
}
