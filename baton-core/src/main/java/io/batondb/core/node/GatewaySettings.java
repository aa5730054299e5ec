package io.batondb.core.node;

import java.time.Duration;

/**
 * The limits of a {@link Gateway}. journal/gateways.md has the measurements behind the defaults.
 *
 * @param capacityBytes bounds the unanswered requests, and apart from them the unsent pages
 * @param writeLimit the unanswered writes that all clients together are asked to keep to
 * @param clientFlushesPerSecond the budget of the flushes to all clients, which flush as often
 * @param leaderFlushesPerSecond the budget of the flushes to all servers
 */
public record GatewaySettings(
    long capacityBytes, int writeLimit, int clientFlushesPerSecond, int leaderFlushesPerSecond) {
  private static final int HEAP_BYTES_PER_CAPACITY_BYTE = 16;
  private static final int CAPACITY_BYTES_PER_WRITE = 2048;

  /** About a second of a server's writes at twice the design load. */
  private static final int MAX_WRITE_LIMIT = 32_768;

  private static final int CLIENT_FLUSHES_PER_SECOND = 4000;
  static final Duration MAX_CLIENT_INTERVAL = Duration.ofMillis(20);

  // Each direction between gateways and leaders has this budget.
  static final int LEADER_FLUSHES_PER_SECOND = 3500;
  static final Duration MAX_LEADER_INTERVAL = Duration.ofMillis(12);

  public static GatewaySettings forHeap(long heapBytes) {
    long capacityBytes = heapBytes / HEAP_BYTES_PER_CAPACITY_BYTE;
    return new GatewaySettings(
        capacityBytes,
        (int) Math.min(MAX_WRITE_LIMIT, capacityBytes / CAPACITY_BYTES_PER_WRITE),
        CLIENT_FLUSHES_PER_SECOND,
        LEADER_FLUSHES_PER_SECOND);
  }
}
