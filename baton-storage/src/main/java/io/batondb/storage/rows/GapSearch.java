package io.batondb.storage.rows;

import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the end of a range of keys that damage has made unreadable. */
final class GapSearch {
  /** The key after a gap may be longer than the one before it. */
  private static final int MIN_SEARCH_KEY_BYTES = 128;

  interface Probe {
    boolean canReadFrom(byte[] orderedKey) throws IOException;
  }

  private GapSearch() {}

  /**
   * Treats keys as numbers: increases the distance from {@code gapKey}, and then bisects it.
   * Returns null if no later key is readable.
   */
  static byte @Nullable [] findReadableKey(byte[] gapKey, Probe probe) throws IOException {
    int length = Math.max(MIN_SEARCH_KEY_BYTES, gapKey.length + Long.BYTES);
    BigInteger end = BigInteger.ONE.shiftLeft(length * Byte.SIZE);
    var low = new BigInteger(1, Arrays.copyOf(gapKey, length));
    BigInteger high = end;
    for (BigInteger step = BigInteger.ONE; high.subtract(low).bitLength() > 1; ) {
      // Between sparse hashes, a doubled step could pass intact rows and land in the next gap.
      step =
          step.add(
              step.bitLength() > (length - RowFormat.HASH_BYTES) * Byte.SIZE
                  ? step.shiftRight(4)
                  : step);
      BigInteger candidate = low.add(step).min(low.add(high).shiftRight(1));
      if (probe.canReadFrom(toBytes(candidate, length))) {
        high = candidate;
      } else {
        low = candidate;
      }
    }
    return high.equals(end) ? null : toBytes(high, length);
  }

  private static byte[] toBytes(BigInteger number, int length) {
    return Arrays.copyOfRange(number.setBit(length * Byte.SIZE).toByteArray(), 1, length + 1);
  }
}
