package io.batondb.protocol.message;

/** The digest of the content hashes of a load's first chunks. It is part of the stored format. */
public final class ChunkDigests {
  /** The digest or hash of chunks that were saved without a hash. */
  public static final long UNKNOWN = 0;

  /** The digest of no chunk but the opening one. */
  public static final long INITIAL = 1;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private ChunkDigests() {}

  /** Returns the digest after one more chunk. */
  public static long extendDigest(long digest, long contentHash) {
    return digest == UNKNOWN || contentHash == UNKNOWN
        ? UNKNOWN
        : digest * MULTIPLIER + contentHash;
  }
}
