package io.batondb.storage.rows;

import io.batondb.protocol.schema.RowKeys;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The bloom filter and the locations of some consecutive blocks of a run, in at most {@link
 * #MAX_BYTES}. This class decodes the locations, and is reused for page after page.
 */
final class IndexPage {
  static final int MAX_BYTES = 4096;

  /** All bits of a hash are in one line, so a probe has one cache miss. */
  static final int FILTER_LINE_BYTES = 64;

  /** A longer separator would not fit into a page. No key within the limits needs one. */
  static final int MAX_SEPARATOR_BYTES = 3072;

  private static final int FILTER_LINE_BITS = FILTER_LINE_BYTES * Byte.SIZE;
  private static final int FILTER_PROBE_COUNT = 6;
  private static final int BITS_PER_PROBE = 9;
  private static final int MAX_VARINT_BYTES = 10;

  private final byte[] data = new byte[MAX_BYTES];
  private int firstEntryOffset;
  private int endOffset;
  private long startOffset;

  // The current entry.
  private int nextEntryOffset;
  private int blockIndex;
  private int separatorOffset;
  private int separatorEnd;
  private long blockOffset;
  private int blockBytes;

  /** {@code salt} differs between runs, so that their false positives are independent. */
  private static long mixHash(long hash, long salt) {
    return RowKeys.mixBits(hash + salt);
  }

  private static int getLineOffset(long mixedHash, int lineCount) {
    return (int) Math.unsignedMultiplyHigh(RowKeys.mixBits(mixedHash), lineCount)
        * FILTER_LINE_BYTES;
  }

  /**
   * Probes the filter of the page that starts at {@code pageOffset} of {@code memory}. No branch
   * depends on a single bit, so the processor can overlap the cache misses of several runs.
   */
  static boolean mayContain(
      MemorySegment memory, long pageOffset, int lineCount, long hash, long salt) {
    long bits = mixHash(hash, salt);
    long lineOffset = pageOffset + getLineOffset(bits, lineCount);
    int allSet = 1;
    for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++, bits >>>= BITS_PER_PROBE) {
      int bit = (int) bits & (FILTER_LINE_BITS - 1);
      allSet &= memory.get(ValueLayout.JAVA_BYTE, lineOffset + (bit >>> 3)) >> (bit & 7);
    }
    return allSet != 0;
  }

  /** Returns the array that the caller fills before {@link #wrapEntries}. */
  byte[] getData() {
    return data;
  }

  /** Moves to the first block of the page in {@link #getData}. */
  void wrapEntries(int lineCount, int pageBytes) {
    nextEntryOffset = lineCount * FILTER_LINE_BYTES;
    startOffset = readVarint();
    firstEntryOffset = nextEntryOffset;
    endOffset = pageBytes;
    moveToFirstBlock();
  }

  private void moveToFirstBlock() {
    nextEntryOffset = firstEntryOffset;
    blockIndex = -1;
    blockOffset = startOffset;
    blockBytes = 0;
    moveToNextBlock();
  }

  boolean hasNextBlock() {
    return nextEntryOffset < endOffset;
  }

  void moveToNextBlock() {
    int separatorBytes = (int) readVarint();
    separatorOffset = nextEntryOffset;
    separatorEnd = separatorOffset + separatorBytes;
    nextEntryOffset = separatorEnd;
    blockOffset += blockBytes + readVarint();
    blockBytes = (int) readVarint();
    blockIndex++;
  }

  /** Moves to the block {@code index}, or to the last one if there are fewer. */
  void moveToBlock(int index) {
    moveToFirstBlock();
    while (blockIndex < index && hasNextBlock()) {
      moveToNextBlock();
    }
  }

  /** Moves to the last block whose separator is at most {@code key}, or else to the first. */
  void seekBlock(byte[] key) {
    moveToFirstBlock();
    while (hasNextBlock() && compareNextSeparator(key) <= 0) {
      moveToNextBlock();
    }
  }

  /** Moves to the block that has {@code share}, from 0 to 1, of the page's data before it. */
  void seekShare(double share) {
    moveToBlock(Integer.MAX_VALUE);
    double targetOffset = startOffset + share * (blockOffset + blockBytes - startOffset);
    moveToFirstBlock();
    while (blockOffset + blockBytes < targetOffset && hasNextBlock()) {
      moveToNextBlock();
    }
  }

  int compareSeparator(byte[] key) {
    return Arrays.compareUnsigned(data, separatorOffset, separatorEnd, key, 0, key.length);
  }

  int compareNextSeparator(byte[] key) {
    int entryOffset = nextEntryOffset;
    int length = (int) readVarint();
    int offset = nextEntryOffset;
    nextEntryOffset = entryOffset;
    return Arrays.compareUnsigned(data, offset, offset + length, key, 0, key.length);
  }

  /** Returns an ordered key that is above the keys of earlier blocks, and not above this one's. */
  byte[] copySeparator() {
    byte[] separator = Arrays.copyOfRange(data, separatorOffset, separatorEnd);
    return Arrays.copyOf(separator, Math.max(separator.length, RowFormat.HASH_BYTES));
  }

  int getBlockIndex() {
    return blockIndex;
  }

  /** Returns the offset of the block's frame in its run. */
  long getBlockOffset() {
    return blockOffset;
  }

  int getBlockBytes() {
    return blockBytes;
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = data[nextEntryOffset++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Encodes pages. */
  static final class Builder {
    private final ByteBuffer entries = ByteBuffer.allocate(MAX_BYTES);
    private long[] hashes = new long[64];
    private int filterBitsPerHash;
    private int hashCount;
    private long startOffset;
    private long endOffset;

    /** Starts the first page of a run. */
    void reset(int runFilterBitsPerHash) {
      filterBitsPerHash = runFilterBitsPerHash;
      entries.clear();
      hashCount = 0;
      startOffset = 0;
      endOffset = 0;
    }

    boolean isEmpty() {
      return entries.position() == 0;
    }

    private int countFilterLines(int pageHashCount) {
      return Math.ceilDiv(pageHashCount * filterBitsPerHash, FILTER_LINE_BITS);
    }

    int getFilterLineCount() {
      return countFilterLines(hashCount);
    }

    /** Returns the length of the part of the run that the page's blocks span. */
    long getCoveredBytes() {
      return endOffset - startOffset;
    }

    boolean hasRoom(int separatorBytes, int blockHashCount) {
      int filterBytes = countFilterLines(hashCount + blockHashCount) * FILTER_LINE_BYTES;
      return filterBytes + entries.position() + separatorBytes + 4 * MAX_VARINT_BYTES <= MAX_BYTES;
    }

    void addBlock(
        byte[] separator, long offset, int frameBytes, long[] blockHashes, int blockHashCount) {
      if (isEmpty()) {
        writeVarint(startOffset);
      }
      writeVarint(separator.length);
      entries.put(separator);
      writeVarint(offset - endOffset);
      writeVarint(frameBytes);
      endOffset = offset + frameBytes;
      if (hashCount + blockHashCount > hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * (hashCount + blockHashCount));
      }
      for (int index = 0; index < blockHashCount; index++) {
        if (hashCount == 0 || hashes[hashCount - 1] != blockHashes[index]) {
          hashes[hashCount++] = blockHashes[index];
        }
      }
    }

    private void writeVarint(long value) {
      long remainder = value;
      for (; remainder >= 0x80; remainder >>>= 7) {
        entries.put((byte) (remainder | 0x80));
      }
      entries.put((byte) remainder);
    }

    /** Returns the page, and starts the next one. */
    byte[] buildPage(long salt) {
      int lineCount = getFilterLineCount();
      byte[] page = new byte[lineCount * FILTER_LINE_BYTES + entries.position()];
      for (int index = 0; index < hashCount; index++) {
        long bits = mixHash(hashes[index], salt);
        int lineOffset = getLineOffset(bits, lineCount);
        for (int probe = 0; probe < FILTER_PROBE_COUNT; probe++, bits >>>= BITS_PER_PROBE) {
          int bit = (int) bits & (FILTER_LINE_BITS - 1);
          page[lineOffset + (bit >>> 3)] |= (byte) (1 << (bit & 7));
        }
      }
      entries.flip().get(page, lineCount * FILTER_LINE_BYTES, entries.remaining()).clear();
      hashCount = 0;
      startOffset = endOffset;
      return page;
    }
  }
}
