package io.batondb.bench.check;

import io.batondb.protocol.schema.RowKeys;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Part {@code index} of {@code count} equal parts of every partition's hash range. A partition is
 * scanned in hash order, so a worker whose parcels are all in one slice reads only its own rows of
 * a shared table, and still writes to all partitions evenly.
 */
public record HashSlice(int index, int count, int partitionCount) {
  public static final HashSlice WHOLE = new HashSlice(0, 1, 1);

  /** With this many, a scan exceeds its slice by an eighth on average. */
  private static final int PROBES_PER_SLICE = 16;

  /**
   * Returns {@code baseId} if this is the only slice, and otherwise its first extension that is in
   * this slice. That takes {@code count} attempts on average, of a few nanoseconds each.
   */
  String findParcelId(String baseId) {
    if (count == 1) {
      return baseId;
    }
    String stem = baseId;
    while (true) {
      long state = RowKeys.computeHashState(encodePrefix(stem), 0);
      for (char first = '0'; first <= '9'; first++) {
        long firstState = RowKeys.extendHashState(state, (byte) first);
        for (char second = '0'; second <= '9'; second++) {
          if (getSliceIndex(RowKeys.mixBits(RowKeys.extendHashState(firstState, (byte) second)))
              == index) {
            return stem + first + second;
          }
        }
      }
      stem += 'X';
    }
  }

  boolean containsParcel(String parcelId) {
    return count == 1 || getSliceIndex(encodePrefix(parcelId)) == index;
  }

  /**
   * Returns a range for each partition that includes the slice. A bound must be a key, so it is the
   * nearest one outside the slice among some probes.
   */
  List<RowRange> computeRanges() {
    var lowerKeys = new byte[partitionCount][];
    var upperKeys = new byte[partitionCount][];
    for (int probe = 0; probe < PROBES_PER_SLICE * (count - 1) * partitionCount; probe++) {
      byte[] key = encodePrefix("probe-" + probe);
      int partition = RowKeys.getPartition(key, 0, partitionCount);
      int side = Integer.compare(getSliceIndex(key), index);
      byte[][] bounds = side < 0 ? lowerKeys : upperKeys;
      if (side != 0
          && (bounds[partition] == null || compareHashes(bounds[partition], key) * side > 0)) {
        bounds[partition] = key;
      }
    }
    return IntStream.range(0, partitionCount)
        .mapToObj(
            partition -> new RowRange(null, lowerKeys[partition], upperKeys[partition], false))
        .toList();
  }

  private int getSliceIndex(byte[] key) {
    return getSliceIndex(RowKeys.hashPartitionKey(key, 0));
  }

  private int getSliceIndex(long hash) {
    return RowKeys.getPartitionOfHash(hash, partitionCount * count) % count;
  }

  private static int compareHashes(byte[] first, byte[] second) {
    return Long.compareUnsigned(
        RowKeys.hashPartitionKey(first, 0), RowKeys.hashPartitionKey(second, 0));
  }

  private static byte[] encodePrefix(String parcelId) {
    return ByteBuffer.allocate(Short.BYTES + parcelId.length())
        .putShort((short) parcelId.length())
        .put(parcelId.getBytes(StandardCharsets.ISO_8859_1))
        .array();
  }
}
