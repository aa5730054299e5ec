package io.batondb.core.control.metadata;

import io.batondb.protocol.message.ProducerId;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * One shard of the Bloom filter of the loads whose records were deleted. Such a load must never
 * open again, because its rows would get a new version. A false positive only refuses a new load's
 * id. The hashing is part of the stored format.
 *
 * @param bits as in {@link BitSet#toByteArray}
 */
public record RetiredLoads(byte[] bits) {
  public static final RetiredLoads EMPTY = new RetiredLoads(new byte[0]);

  static final int SHARD_COUNT = 4096;
  private static final int INDEX_BIT_COUNT = 14;
  private static final int HASH_COUNT = 8;

  /** Returns the path of the shard for {@code load}. */
  public static String getPath(ProducerId load) {
    // The bit indexes use the low 56 bits of each half.
    long topBits = ((load.high() >>> 56) << 6) | ((load.low() >>> 56) & 0x3f);
    return getShardPath((int) (topBits % SHARD_COUNT));
  }

  static String getShardPath(int shardIndex) {
    return Documents.RETIRED_LOADS + "/" + shardIndex;
  }

  public static boolean isShardPath(String path) {
    return path.startsWith(Documents.RETIRED_LOADS + "/");
  }

  public boolean mayContain(ProducerId load) {
    return computeBitIndexes(load).allMatch(BitSet.valueOf(bits)::get);
  }

  public RetiredLoads withLoad(ProducerId load) {
    BitSet next = BitSet.valueOf(bits);
    computeBitIndexes(load).forEach(next::set);
    return new RetiredLoads(next.toByteArray());
  }

  RetiredLoads withLoads(RetiredLoads other) {
    BitSet next = BitSet.valueOf(bits);
    next.or(BitSet.valueOf(other.bits));
    return new RetiredLoads(next.toByteArray());
  }

  /** The id of a load's producer is an MD5 hash already. */
  private static IntStream computeBitIndexes(ProducerId load) {
    return IntStream.range(0, HASH_COUNT)
        .map(index -> {
          long half = index % 2 == 0 ? load.high() : load.low();
          return (int) (half >>> (index / 2 * INDEX_BIT_COUNT)) & ((1 << INDEX_BIT_COUNT) - 1);
        });
  }
}
