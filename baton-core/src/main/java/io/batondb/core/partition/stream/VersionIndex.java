package io.batondb.core.partition.stream;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Maps a version to an upper bound of the positions of a table's rows below it. Rows of loads and
 * links can enter a stream long after their versions, so a version alone implies no position.
 *
 * <p>Entry {@code i} says that no row below {@code versions[i + 1]} follows {@code positions[i]}.
 * Both arrays ascend. Merging entries bounds their number, and only raises a result.
 */
final class VersionIndex {
  static final int MAX_ENTRY_COUNT = 16;

  /** An entry takes further rows until it spans this share of the indexed versions. */
  private static final int TARGET_ENTRY_COUNT = MAX_ENTRY_COUNT / 2;

  private final long[] versions = new long[MAX_ENTRY_COUNT];
  private final long[] positions = new long[MAX_ENTRY_COUNT];
  private int entryCount;

  /** Adds rows of at least {@code minVersion}, which end the stream at {@code lastPosition}. */
  void addRows(long minVersion, long lastPosition) {
    while (entryCount > 0 && versions[entryCount - 1] >= minVersion) {
      entryCount--;
    }
    if (entryCount == 0
        || minVersion - versions[entryCount - 1]
            > (minVersion - versions[0]) / TARGET_ENTRY_COUNT) {
      if (entryCount == MAX_ENTRY_COUNT) {
        mergePairs();
      }
      versions[entryCount++] = minVersion;
    }
    positions[entryCount - 1] = lastPosition;
  }

  private void mergePairs() {
    entryCount /= 2;
    for (int index = 0; index < entryCount; index++) {
      versions[index] = versions[2 * index];
      positions[index] = positions[2 * index + 1];
    }
  }

  /** Returns a position that no row below {@code version} follows, or 0 if there is no such row. */
  long getMaxPositionBelow(long version) {
    int count = countEntriesBelow(version);
    return count == 0 ? 0 : positions[count - 1];
  }

  private int countEntriesBelow(long version) {
    int index = Arrays.binarySearch(versions, 0, entryCount, version);
    return index >= 0 ? index : -index - 1;
  }

  /** Frees the entries that only a version below {@code minQueriedVersion} would need. */
  void trimBelow(long minQueriedVersion) {
    int removedCount = Math.max(0, countEntriesBelow(minQueriedVersion) - 1);
    entryCount -= removedCount;
    System.arraycopy(versions, removedCount, versions, 0, entryCount);
    System.arraycopy(positions, removedCount, positions, 0, entryCount);
  }

  /** Records that a time repair has lowered every version to at most {@code maxVersion}. */
  void limitVersions(long maxVersion) {
    if (entryCount > 0) {
      addRows(maxVersion, positions[entryCount - 1]);
    }
  }

  void writeTo(ByteBuf output) {
    output.writeByte(entryCount);
    for (int index = 0; index < entryCount; index++) {
      output.writeLong(versions[index]).writeLong(positions[index]);
    }
  }

  void readFrom(ByteBuf input) {
    entryCount = input.readByte();
    for (int index = 0; index < entryCount; index++) {
      versions[index] = input.readLong();
      positions[index] = input.readLong();
    }
  }
}
