package io.batondb.core.node;

/**
 * The limits of a {@link Gateway}. journal/gateways.md has the measurements behind the defaults.
 *
 * @param capacityBytes bounds the unanswered requests, and apart from them the unsent pages
 * @param clientFlushesPerSecond the budget of the flushes to all clients, which flush as often
 * @param leaderFlushesPerSecond the budget of the flushes to all servers
 */
public record GatewaySettings(
    long capacityBytes, int clientFlushesPerSecond, int leaderFlushesPerSecond) {
  private static final int HEAP_BYTES_PER_CAPACITY_BYTE = 16;
  private static final int CLIENT_FLUSHES_PER_SECOND = 4000;
  private static final int LEADER_FLUSHES_PER_SECOND = 3000;

  public static GatewaySettings forHeap(long heapBytes) {
    return new GatewaySettings(
        heapBytes / HEAP_BYTES_PER_CAPACITY_BYTE,
        CLIENT_FLUSHES_PER_SECOND,
        LEADER_FLUSHES_PER_SECOND);
  }
}
