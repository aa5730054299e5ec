package io.batondb.cql.server;

import java.time.Duration;

/**
 * Estimates since when a request has waited. After a pause of this thread or process, the sockets
 * hold requests that their drivers may have abandoned, so their timeouts count from its start.
 */
final class ArrivalClock {
  /** A longer time between two ticks is a pause. The sockets are read within as long again. */
  private final long pauseNanos;

  private long tickNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;

  ArrivalClock(Duration tickInterval) {
    pauseNanos = 2 * tickInterval.toNanos();
  }

  /** Begins the ticks, after a time without connections. */
  void restart(long nowNanos) {
    tickNanos = nowNanos;
    pauseEndNanos = nowNanos - pauseNanos;
  }

  void recordTick(long nowNanos) {
    if (nowNanos - tickNanos > pauseNanos) {
      pauseStartNanos = estimateArrivalNanos(tickNanos);
      pauseEndNanos = nowNanos;
    }
    tickNanos = nowNanos;
  }

  /** Returns the earliest time at which a request that is read now may have arrived. */
  long estimateArrivalNanos(long nowNanos) {
    if (nowNanos - tickNanos > pauseNanos) {
      // The sockets may not have been read since an earlier pause.
      return estimateArrivalNanos(tickNanos);
    }
    return nowNanos - pauseEndNanos < pauseNanos ? pauseStartNanos : nowNanos;
  }
}
