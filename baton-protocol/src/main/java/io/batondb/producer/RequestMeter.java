package io.batondb.producer;

/** Tells whether a client is busy enough to fill batches for each leader by itself. */
final class RequestMeter {
  /** A request counts once more for this many bytes. */
  private static final int BYTES_PER_REQUEST = 1024;

  /** About the load of a whole gateway: 20,000 requests, or 20 MiB, per second. */
  private static final int MIN_BUSY_REQUESTS_PER_TICK = 10_000;

  /** Each change of the path costs a handshake, so a client that is busy in bursts stays direct. */
  private static final int MAX_IDLE_REQUESTS_PER_TICK = MIN_BUSY_REQUESTS_PER_TICK / 10;

  private static final int TICKS_UNTIL_BUSY = 6;
  private static final int TICKS_UNTIL_IDLE = 120;

  private long requestCount;
  private int contraryTickCount;
  private boolean busy;

  void countRequest(int payloadBytes) {
    requestCount += 1 + payloadBytes / BYTES_PER_REQUEST;
  }

  boolean isBusy() {
    return busy;
  }

  /**
   * Must be called every {@link ServerConnection#TICK_INTERVAL}. Returns whether {@link #isBusy}
   * has changed.
   */
  boolean advanceTick() {
    boolean contrary =
        busy
            ? requestCount <= MAX_IDLE_REQUESTS_PER_TICK
            : requestCount >= MIN_BUSY_REQUESTS_PER_TICK;
    requestCount = 0;
    contraryTickCount = contrary ? contraryTickCount + 1 : 0;
    if (contraryTickCount < (busy ? TICKS_UNTIL_IDLE : TICKS_UNTIL_BUSY)) {
      return false;
    }
    contraryTickCount = 0;
    busy = !busy;
    return true;
  }
}
