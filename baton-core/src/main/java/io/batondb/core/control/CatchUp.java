package io.batondb.core.control;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Switchover;

/** Decides from lag estimates when a switchover should fence. It never decides when to promote. */
final class CatchUp {
  private static final long LAG_MARGIN_MILLIS = 100;
  private static final long STALL_MILLIS = 3000;
  private static final long MAX_UNHEALTHY_MILLIS = 5000;

  private final Switchover switchover;
  private long healthyAtMillis;
  private long improvedAtMillis;
  private long bestLagMillis = Long.MAX_VALUE;

  /** What the controller does next. */
  enum Decision {
    WAIT,
    FENCE,
    GIVE_UP
  }

  CatchUp(Switchover switchover, long startMillis) {
    this.switchover = switchover;
    healthyAtMillis = startMillis;
  }

  /** {@code nowMillis} is on a monotonic clock. */
  Decision decide(PairStatus status, long roundTripMillis, long nowMillis) {
    Long lagMillis = status.lagMillis();
    if (lagMillis == null || !status.switchoverBlockers().isEmpty()) {
      return nowMillis - healthyAtMillis > MAX_UNHEALTHY_MILLIS ? Decision.GIVE_UP : Decision.WAIT;
    }
    healthyAtMillis = nowMillis;
    if (lagMillis < bestLagMillis - bestLagMillis / 10) {
      bestLagMillis = lagMillis;
      improvedAtMillis = nowMillis;
    }
    boolean caughtUp = lagMillis <= roundTripMillis + LAG_MARGIN_MILLIS;
    // A lag that has stopped falling is as good as it gets, and is accepted if the pause can afford
    // it.
    boolean stalled =
        nowMillis - improvedAtMillis >= STALL_MILLIS
            && lagMillis <= switchover.maxPauseMillis() / 4;
    return caughtUp || stalled ? Decision.FENCE : Decision.WAIT;
  }
}
