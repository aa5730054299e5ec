package io.batondb.storage.rows;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The framing of RocksDB's MANIFEST: records, split into checksummed fragments at block ends. */
final class LegacyManifestRecords {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;
  private static final int HEADER_BYTES = 7;
  private static final int CHECKSUM_ROTATION = 15;
  private static final int CHECKSUM_DELTA = 0xa282ead8;
  private static final int TYPE_FULL = 1;
  private static final int TYPE_FIRST = 2;
  private static final int TYPE_LAST = 4;

  private final ByteBuffer contents;
  private int recordsEnd;
  private int fragmentsEnd;

  LegacyManifestRecords(byte[] contents) {
    this.contents = ByteBuffer.wrap(contents).order(ByteOrder.LITTLE_ENDIAN);
    while (isIntactFragment(fragmentsEnd)) {
      int type = contents[fragmentsEnd + TYPE_OFFSET];
      fragmentsEnd += HEADER_BYTES + getLength(fragmentsEnd);
      if (type == TYPE_FULL || type == TYPE_LAST) {
        recordsEnd = fragmentsEnd;
      }
      if (getBlockRemainder(fragmentsEnd) < HEADER_BYTES) {
        fragmentsEnd += getBlockRemainder(fragmentsEnd);
      }
    }
  }

  /** Returns the end of the records before the first invalid fragment, if there is one. */
  OptionalInt findInvalidTail() {
    return fragmentsEnd >= contents.limit() ? OptionalInt.empty() : OptionalInt.of(recordsEnd);
  }

  /** Returns whether an intact record starts after the first invalid fragment. */
  boolean hasRecordInTail() {
    return IntStream.range(fragmentsEnd, contents.limit() - HEADER_BYTES)
        .filter(start -> isRecordStart(contents.get(start + TYPE_OFFSET)))
        .anyMatch(this::isIntactFragment);
  }

  private static boolean isRecordStart(int type) {
    return type == TYPE_FULL || type == TYPE_FIRST;
  }

  private boolean isIntactFragment(int offset) {
    int maxLength = Math.min(getBlockRemainder(offset), contents.limit() - offset) - HEADER_BYTES;
    if (maxLength < 0 || getLength(offset) > maxLength) {
      return false;
    }
    var checksum = new CRC32C();
    checksum.update(contents.slice(offset + TYPE_OFFSET, 1 + getLength(offset)));
    return contents.getInt(offset)
        == Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION) + CHECKSUM_DELTA;
  }

  private int getLength(int offset) {
    return contents.getChar(offset + LENGTH_OFFSET);
  }

  private static int getBlockRemainder(int offset) {
    return BLOCK_BYTES - offset % BLOCK_BYTES;
  }
}
