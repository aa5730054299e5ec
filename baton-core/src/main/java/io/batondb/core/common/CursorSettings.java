package io.batondb.core.common;

import java.time.Duration;

/**
 * The limits of a server's cursors.
 *
 * @param budgetBytes the heap for packed cursors, over all partitions
 * @param minIdleTime no cursor that was used within this time is released; by default twice the
 *     timeout of a client
 */
public record CursorSettings(long budgetBytes, Duration minIdleTime) {
  public static CursorSettings forHeap(long heapBytes) {
    return new CursorSettings(heapBytes / 4, Duration.ofMinutes(1));
  }
}
