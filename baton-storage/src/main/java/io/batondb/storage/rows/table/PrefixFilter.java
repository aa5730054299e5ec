package io.batondb.storage.rows.table;

/**
 * Builds the bloom filter of a file's key prefixes, in the layout that RocksDB calls legacy: all
 * bits of a prefix are in one cache line. Its newer layout needs a far longer hash function.
 */
final class PrefixFilter {
  private static final int BITS_PER_PREFIX = 12;
  private static final int PROBE_COUNT = 6;
  private static final int LINE_BYTES = 64;
  private static final int LINE_BITS = LINE_BYTES * Byte.SIZE;
  private static final int HASH_SEED = 0xbc9f1d34;
  private static final int HASH_MULTIPLIER = 0xc6a4a793;

  private final ByteSink hashes = new ByteSink();

  /** Adds the first {@link TableWriter#PREFIX_BYTES} of {@code key}, which are a multiple of 4. */
  void addPrefix(ByteSink key) {
    int hash = HASH_SEED ^ (int) ((long) TableWriter.PREFIX_BYTES * HASH_MULTIPLIER);
    for (int offset = 0; offset < TableWriter.PREFIX_BYTES; offset += Integer.BYTES) {
      hash = (hash + key.getInt(offset)) * HASH_MULTIPLIER;
      hash ^= hash >>> 16;
    }
    hashes.appendInt(hash);
  }

  int getPrefixCount() {
    return hashes.getLength() / Integer.BYTES;
  }

  ByteSink buildBlock() {
    // With an odd count, the choice of the line depends on all bits of the hash.
    int lineCount = Math.ceilDiv(getPrefixCount(), LINE_BITS / BITS_PER_PREFIX) | 1;
    byte[] lines = new byte[lineCount * LINE_BYTES];
    for (int offset = 0; offset < hashes.getLength(); offset += Integer.BYTES) {
      int hash = hashes.getInt(offset);
      int lineOffset = Integer.remainderUnsigned(hash, lineCount) * LINE_BYTES;
      int step = Integer.rotateRight(hash, 17);
      for (int probe = 0; probe < PROBE_COUNT; probe++, hash += step) {
        int bit = hash & (LINE_BITS - 1);
        lines[lineOffset + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    return new ByteSink()
        .appendBytes(lines, 0, lines.length)
        .appendByte(PROBE_COUNT)
        .appendInt(lineCount);
  }
}
