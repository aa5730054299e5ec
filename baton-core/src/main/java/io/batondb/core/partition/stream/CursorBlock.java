package io.batondb.core.partition.stream;

import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.wire.WireFields;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Cursors of one kind, as {@link CursorEntry entries} in the order of their hash buckets. The array
 * never changes, so it is saved once, and shared with cut states and snapshots. A removal sets a
 * bit.
 */
final class CursorBlock {
  private static final int ENTRIES_PER_BUCKET = 8;
  private static final int OVERHEAD_BYTES = 128;

  private final ProducerId.Kind kind;
  private final byte[] data;
  private final BitSet removed;

  /** Per bucket a Bloom filter of 64 bits, and then its first entry's index and offset. */
  private final long[] buckets;

  private int liveCount;
  private int liveBytes;
  private long minIdleSinceMillis = Long.MAX_VALUE;

  private CursorBlock(ProducerId.Kind kind, byte[] data, BitSet removed) {
    this.kind = kind;
    this.data = data;
    this.removed = removed;
    buckets = new long[2 * countBuckets(kind, data)];
    forEachEntry(this::indexEntry);
  }

  /** Creates a block from {@code entries} in any order, with a counting sort. */
  static CursorBlock sortEntries(ProducerId.Kind kind, byte[] entries) {
    int bucketCount = countBuckets(kind, entries);
    var offsets = new int[bucketCount + 1];
    for (var entry = new CursorEntry(kind, entries, 0); entry.advance(); ) {
      offsets[getBucket(entry.computeHash(), bucketCount) + 1] += entry.getLength();
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      offsets[bucket + 1] += offsets[bucket];
    }
    var sorted = new byte[entries.length];
    for (var entry = new CursorEntry(kind, entries, 0); entry.advance(); ) {
      int bucket = getBucket(entry.computeHash(), bucketCount);
      System.arraycopy(entries, entry.getOffset(), sorted, offsets[bucket], entry.getLength());
      offsets[bucket] += entry.getLength();
    }
    return new CursorBlock(kind, sorted, new BitSet());
  }

  private static int countBuckets(ProducerId.Kind kind, byte[] entries) {
    int entryCount = 0;
    for (var entry = new CursorEntry(kind, entries, 0); entry.advance(); ) {
      entryCount++;
    }
    return entryCount / ENTRIES_PER_BUCKET + 1;
  }

  private static int getBucket(long hash, int bucketCount) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  private static long getFilterBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }

  private void indexEntry(CursorEntry entry, int index) {
    long hash = entry.computeHash();
    int bucket = getBucket(hash, buckets.length / 2);
    if (buckets[2 * bucket] == 0) {
      buckets[2 * bucket + 1] = ((long) index << 32) | entry.getOffset();
    }
    buckets[2 * bucket] |= getFilterBits(hash);
    liveCount++;
    liveBytes += entry.getLength();
    minIdleSinceMillis = Math.min(minIdleSinceMillis, entry.getIdleSinceMillis());
  }

  /** Passes each entry that is not removed, with its index, to {@code visitor}. */
  void forEachEntry(ObjIntConsumer<CursorEntry> visitor) {
    var entry = new CursorEntry(kind, data, 0);
    for (int index = 0; entry.advance(); index++) {
      if (!removed.get(index)) {
        visitor.accept(entry, index);
      }
    }
  }

  /** Returns the cursor of {@code producer}, which has {@code hash}, and may {@code remove} it. */
  @Nullable Cursor findCursor(ProducerId producer, long hash, boolean remove) {
    int bucket = getBucket(hash, buckets.length / 2);
    if ((getFilterBits(hash) & ~buckets[2 * bucket]) != 0) {
      return null;
    }
    var entry = new CursorEntry(kind, data, (int) buckets[2 * bucket + 1]);
    for (int index = (int) (buckets[2 * bucket + 1] >>> 32);
        entry.advance() && getBucket(entry.computeHash(), buckets.length / 2) == bucket;
        index++) {
      if (entry.hasProducer(producer) && !removed.get(index)) {
        if (remove) {
          removeEntry(entry, index);
        }
        return entry.readCursor();
      }
    }
    return null;
  }

  private void removeEntry(CursorEntry entry, int index) {
    removed.set(index);
    liveCount--;
    liveBytes -= entry.getLength();
  }

  void removeIdleBefore(long cutoffMillis) {
    if (minIdleSinceMillis < cutoffMillis) {
      minIdleSinceMillis = Long.MAX_VALUE;
      forEachEntry((entry, index) -> {
        if (entry.getIdleSinceMillis() < cutoffMillis) {
          removeEntry(entry, index);
        } else {
          minIdleSinceMillis = Math.min(minIdleSinceMillis, entry.getIdleSinceMillis());
        }
      });
    }
  }

  void copyEntries(ByteBuf output) {
    forEachEntry((entry, _) -> output.writeBytes(data, entry.getOffset(), entry.getLength()));
  }

  int getLiveCount() {
    return liveCount;
  }

  int getLiveBytes() {
    return liveBytes;
  }

  /** Returns a time before which no cursor of the block became idle. */
  long getMinIdleSinceMillis() {
    return minIdleSinceMillis;
  }

  /** Returns whether more than a quarter of the array is removed entries. */
  boolean isSparse() {
    return liveBytes < data.length - data.length / 4;
  }

  long getHeapBytes() {
    return OVERHEAD_BYTES + (long) buckets.length * Long.BYTES + data.length;
  }

  void writeTo(ByteBuf output, List<byte[]> parts) {
    parts.add(data);
    WireFields.writeBytes(removed.toByteArray(), output);
  }

  static CursorBlock readFrom(ProducerId.Kind kind, ByteBuf input, Iterator<byte[]> parts) {
    return new CursorBlock(kind, parts.next(), BitSet.valueOf(WireFields.readBytes(input)));
  }
}
