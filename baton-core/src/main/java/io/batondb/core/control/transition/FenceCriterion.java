package io.batondb.core.control.transition;

/**
 * Chooses the moment of the fence from rounds of markers, once the Standby has caught up. The
 * margin grows with time, because a busy pair has no quick round. See journal/switchover-wait.md.
 */
final class FenceCriterion {
  private static final int REQUIRED_ROUND_COUNT = 3;
  private static final long MIN_MARGIN_MILLIS = 25;
  private static final long MAX_MARGIN_MILLIS = 125;
  private static final long TIMEOUT_MILLIS = 2500;

  private final long startMillis;
  private int quickRoundCount;

  FenceCriterion(long startMillis) {
    this.startMillis = startMillis;
  }

  /** Records a round that took {@code excessMillis} more than the network's round trip. */
  void recordRound(long excessMillis, long nowMillis) {
    long elapsedMillis = Math.min(nowMillis - startMillis, TIMEOUT_MILLIS);
    long marginMillis =
        MIN_MARGIN_MILLIS
            + (MAX_MARGIN_MILLIS - MIN_MARGIN_MILLIS) * elapsedMillis / TIMEOUT_MILLIS;
    quickRoundCount = excessMillis <= marginMillis ? quickRoundCount + 1 : 0;
  }

  boolean isMet() {
    return quickRoundCount >= REQUIRED_ROUND_COUNT;
  }

  /** Returns whether the lag alone decides from now on. */
  boolean hasExpired(long nowMillis) {
    return nowMillis - startMillis >= TIMEOUT_MILLIS;
  }
}
