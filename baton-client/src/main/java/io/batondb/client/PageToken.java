package io.batondb.client;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.RowRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The point at which a query or scan continues. Its text has a checksum that also covers the table
 * and the range, so a token of another query is refused.
 *
 * @param lastKey the last key that was read, or empty at the start of the partition
 */
record PageToken(int partition, byte[] lastKey) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  static PageToken forPartitionStart(int partition) {
    return new PageToken(partition, new byte[0]);
  }

  static PageToken decode(String text, int tableId, RowRange range) {
    byte[] bytes = decodeBase64(text);
    if (bytes.length >= HEADER_BYTES) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      int checksum = buffer.getInt();
      var token =
          new PageToken(buffer.getInt(), Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
      if (checksum == token.computeChecksum(tableId, range)) {
        return token;
      }
    }
    throw BatonException.invalid(
        "pageToken=%s is malformed, or belongs to another table, range or order",
        Diagnostics.describeValue(text));
  }

  private static byte[] decodeBase64(String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      return new byte[0];
    }
  }

  String encode(int tableId, RowRange range) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + lastKey.length);
    buffer.putInt(computeChecksum(tableId, range)).putInt(partition).put(lastKey);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
  }

  /** Returns the part of {@code range} that has not been read in this token's partition. */
  RowRange getRemainder(RowRange range) {
    return lastKey.length == 0 ? range : range.resumeAfter(lastKey);
  }

  private int computeChecksum(int tableId, RowRange range) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(HEADER_BYTES).putInt(tableId).putInt(partition).flip());
    checksum.update(range.reverse() ? 1 : 0);
    for (byte[] key : Arrays.asList(range.prefix(), range.lowerKey(), range.upperKey(), lastKey)) {
      checksum.update(
          ByteBuffer.allocate(Integer.BYTES).putInt(key == null ? -1 : key.length).flip());
      if (key != null) {
        checksum.update(key);
      }
    }
    return (int) checksum.getValue();
  }
}
