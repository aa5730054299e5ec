package io.batondb.storage.log;

import java.nio.ByteBuffer;

/**
 * Operations on a CRC32C syndrome: the stored checksum XOR the computed one. The checksum is
 * linear, so the syndrome depends only on the error and on its distance from the end.
 */
final class ChecksumSyndrome {
  private static final int REFLECTED_POLYNOMIAL = 0x82f63b78;

  private ChecksumSyndrome() {}

  /**
   * Inverts the one bit of {@code data}, up to its limit, that explains {@code syndrome}. Larger
   * damage is mistaken for one bit with a probability of bitCount / 2^32, so the caller must
   * validate the result, and must not use it as an entry's payload.
   *
   * @return whether there is such a bit, or the stored checksum has the flipped bit
   */
  static boolean correctBit(ByteBuffer data, int syndrome) {
    if (Integer.bitCount(syndrome) <= 1) {
      return true;
    }
    int candidate = 1;
    for (long bitIndex = (long) data.limit() * Byte.SIZE - 1; bitIndex >= 0; bitIndex--) {
      candidate = (candidate >>> 1) ^ (REFLECTED_POLYNOMIAL & -(candidate & 1));
      if (candidate == syndrome) {
        int offset = (int) (bitIndex / Byte.SIZE);
        data.put(offset, (byte) (data.get(offset) ^ (1 << (bitIndex % Byte.SIZE))));
        return true;
      }
    }
    return false;
  }

  /**
   * Changes the four bytes before {@code endOffset} so that a checksum that ends there loses its
   * {@code syndrome}. An enclosing checksum then matches only if all damage is inside that range.
   */
  static void cancelSyndrome(ByteBuffer data, int endOffset, int syndrome) {
    int change = syndrome;
    for (int step = 0; step < Integer.SIZE; step++) {
      change = change < 0 ? (change ^ REFLECTED_POLYNOMIAL) << 1 | 1 : change << 1;
    }
    int offset = endOffset - Integer.BYTES;
    data.putInt(offset, data.getInt(offset) ^ Integer.reverseBytes(change));
  }
}
