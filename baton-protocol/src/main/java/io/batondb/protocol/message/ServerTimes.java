package io.batondb.protocol.message;

/**
 * The time of a slow write in each stage of its leader. See {@link io.batondb.protocol.WriteStage}.
 *
 * @param priorStallMicros a stall of the server that had just ended when it read the request. Only
 *     the client can tell how much of it the request has spent in the socket.
 * @param followerId the server that completed the majority, or 0
 * @param leaderId the server that took these times
 */
public record ServerTimes(
    int busyMicros,
    int heldMicros,
    int encodeMicros,
    int fsyncMicros,
    int quorumMicros,
    int applyMicros,
    int priorStallMicros,
    int followerId,
    int leaderId,
    int[] stamps) {
  // 0 sampled, 1 created, 2 leader flush, 3 leader encode, 4 gateway decode, 5 gateway arrival,
  // 6 gateway attempt, 7 gateway flush, 8 gateway encode, 9 client decode, 10 attempts
  public ServerTimes(int a, int b, int c, int d, int e, int f, int g, int h, int i) {
    this(a, b, c, d, e, f, g, h, i, new int[11]);
  }

  public static int now() {
    var now = java.time.Instant.now();
    return (int) (now.getEpochSecond() % 100_000) * 10_000 + now.getNano() / 100_000;
  }

  public void stamp(int first, int second) {
    stamps[stamps[4] == 0 ? first : second] = now();
  }
}
