package io.batondb.storage.rows;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;

/** Finds keys at equal distances in bytes, by bisection of the key space. */
final class KeyQuantiles {
  /** Keys with a longer common prefix are not told apart. */
  private static final int KEY_BYTES = 128;

  /** A key may precede its exact position by the distance between two keys divided by this. */
  private static final int PRECISION = 4;

  /** Offsets advance by whole blocks. */
  private static final int MIN_TOLERANCE_BYTES = 32 << 10;

  private static final int BISECTIONS_PER_KEY = 16;

  private record Interval(BigInteger start, long startOffset, BigInteger end, long endOffset) {}

  private KeyQuantiles() {}

  /**
   * Returns about {@code keyCount} keys from {@code firstKey} to {@code lastKey}, in any order.
   *
   * @param getOffset returns the stored bytes below a key
   * @param phase the position of the first key, from 0 to 1 times the distance between two keys
   */
  static List<byte[]> findKeys(
      byte[] firstKey,
      byte[] lastKey,
      ToLongFunction<byte[]> getOffset,
      int keyCount,
      double phase) {
    BigInteger end = decodeKey(lastKey).add(BigInteger.ONE);
    long totalBytes = Math.max(1, getOffset.applyAsLong(encodeKey(end)));
    double distance = (double) totalBytes / keyCount;
    List<byte[]> keys = new ArrayList<>();
    Deque<Interval> intervals = new ArrayDeque<>();
    intervals.add(new Interval(decodeKey(firstKey), 0, end, totalBytes));
    int remainingBisections = KEY_BYTES * Byte.SIZE + BISECTIONS_PER_KEY * keyCount;
    while (!intervals.isEmpty()) {
      Interval interval = intervals.removeFirst();
      int count =
          (int)
              (Math.ceil(interval.endOffset / distance - phase)
                  - Math.ceil(interval.startOffset / distance - phase));
      if (count <= 0) {
        continue;
      }
      BigInteger middle = interval.start.add(interval.end).shiftRight(1);
      if (interval.endOffset - interval.startOffset
              <= Math.max(distance / PRECISION, MIN_TOLERANCE_BYTES)
          || middle.equals(interval.start)
          || remainingBisections-- <= 0) {
        keys.addAll(Collections.nCopies(count, encodeKey(interval.start)));
      } else {
        long offset =
            Math.clamp(
                getOffset.applyAsLong(encodeKey(middle)), interval.startOffset, interval.endOffset);
        intervals.add(new Interval(interval.start, interval.startOffset, middle, offset));
        intervals.add(new Interval(middle, offset, interval.end, interval.endOffset));
      }
    }
    return keys;
  }

  /** The extra high bit gives all numbers the same length in bytes. */
  private static BigInteger decodeKey(byte[] key) {
    return new BigInteger(1, Arrays.copyOf(key, KEY_BYTES)).setBit(KEY_BYTES * Byte.SIZE);
  }

  private static byte[] encodeKey(BigInteger number) {
    return Arrays.copyOfRange(number.toByteArray(), 1, KEY_BYTES + 1);
  }
}
