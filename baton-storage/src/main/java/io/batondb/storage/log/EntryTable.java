package io.batondb.storage.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** The file locations of consecutive entries of one group in one segment. */
final class EntryTable {
  private long firstIndex;
  private int entryCount;

  /** The offset in the high half, and the length including the entry header in the low half. */
  private long[] locations;

  EntryTable() {
    this(0, new long[0]);
  }

  private EntryTable(long firstIndex, long[] locations) {
    this.firstIndex = firstIndex;
    this.locations = locations;
    this.entryCount = locations.length;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + entryCount - 1;
  }

  int getOffset(long index) {
    return (int) (locations[toSlot(index)] >>> Integer.SIZE);
  }

  int getLength(long index) {
    return (int) locations[toSlot(index)];
  }

  int getEndOffset(long index) {
    return getOffset(index) + getLength(index);
  }

  private int toSlot(long index) {
    return (int) Objects.checkIndex(index - firstIndex, entryCount);
  }

  /** Makes {@code index} the last entry. The table restarts if {@code index} would leave a gap. */
  void putEntry(long index, int offset, int length) {
    if (index < firstIndex || index > firstIndex + entryCount) {
      firstIndex = index;
    }
    int slot = (int) (index - firstIndex);
    if (slot == locations.length) {
      locations = Arrays.copyOf(locations, Math.max(16, 2 * slot));
    }
    locations[slot] = ((long) offset << Integer.SIZE) | length;
    entryCount = slot + 1;
  }

  /** Copies up to {@code toIndex}, or up to the entry at which payloads reach {@code maxBytes}. */
  EntryTable copyRange(long fromIndex, long toIndex, int maxBytes) {
    long index = fromIndex;
    long payloadBytes = 0;
    do {
      payloadBytes += getLength(index++) - RecordCodec.ENTRY_HEADER_BYTES;
    } while (index <= toIndex && payloadBytes < maxBytes);
    return new EntryTable(
        fromIndex, Arrays.copyOfRange(locations, toSlot(fromIndex), toSlot(index - 1) + 1));
  }

  int computeEncodedBytes() {
    return Long.BYTES + Integer.BYTES + Long.BYTES * entryCount;
  }

  void writeTo(ByteBuffer target) {
    target.putLong(firstIndex).putInt(entryCount).asLongBuffer().put(locations, 0, entryCount);
    target.position(target.position() + Long.BYTES * entryCount);
  }

  static EntryTable readFrom(ByteBuffer source) {
    long firstIndex = source.getLong();
    long[] locations = new long[RecordCodec.readCount(source, Long.BYTES)];
    source.asLongBuffer().get(locations);
    return new EntryTable(firstIndex, locations);
  }
}
