package io.batondb.cql.server;

import io.batondb.protocol.Limits;

/**
 * Bounds the memory of a CQL port. Each number applies to all of its connections together.
 *
 * @param bufferBytes for partial frames and unsent responses
 * @param requestBytes for the requests in progress, with the rows that they have read
 */
public record CqlLimits(
    int connectionCount, int frameBytes, long bufferBytes, long requestBytes, long preparedBytes) {
  /** The most memory that one byte of a frame takes once it has been decoded. */
  static final int DECODED_BYTES_PER_BYTE = 16;

  /** Has room for the largest row. */
  private static final int MIN_FRAME_BYTES = Limits.MAX_ROW_BYTES + (64 << 10);

  public static CqlLimits forHeap(long heapBytes) {
    int frameBytes = Math.clamp(heapBytes / 256, MIN_FRAME_BYTES, Limits.MAX_REQUEST_BYTES);
    return new CqlLimits(
        Math.clamp(heapBytes / (64 << 10), 1, 50_000),
        frameBytes,
        heapBytes / 8,
        Math.max(heapBytes / 8, 2L * DECODED_BYTES_PER_BYTE * frameBytes),
        heapBytes / 32);
  }
}
