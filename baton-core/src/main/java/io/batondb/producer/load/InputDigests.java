package io.batondb.producer.load;

import io.batondb.protocol.message.ChunkDigests;
import java.util.Arrays;

/** The digest after each chunk of a load's input that has been read, in 8 bytes per chunk. */
final class InputDigests {
  private long[] digests = {ChunkDigests.INITIAL};
  private int chunkCount;

  long getChunkCount() {
    return chunkCount;
  }

  /** Returns the digest of the chunks up to {@code chunkNumber}, which have been added. */
  long getDigest(long chunkNumber) {
    return digests[(int) chunkNumber];
  }

  /** Adds the next chunk or an earlier one, and returns false if that had other content. */
  boolean addChunk(long chunkNumber, long contentHash) {
    long digest = ChunkDigests.extendDigest(getDigest(chunkNumber - 1), contentHash);
    if (chunkNumber <= chunkCount) {
      return digest == getDigest(chunkNumber);
    }
    if (++chunkCount == digests.length) {
      digests = Arrays.copyOf(digests, 2 * chunkCount);
    }
    digests[chunkCount] = digest;
    return true;
  }
}
