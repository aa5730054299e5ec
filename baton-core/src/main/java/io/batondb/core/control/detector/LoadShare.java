package io.batondb.core.control.detector;

/**
 * The part of its clients and leaderships that this server can carry.
 *
 * <p>A tick is overloaded if it is late, or if the storage is behind. A token bucket permits a
 * share of such ticks, and a burst. Each one beyond that cuts the load by one step: first the
 * clients, then the leaderships. The load returns in the opposite order, on a ramp that advances
 * only while the bucket is full. One stall makes one tick late, however long it is. See
 * journal/starved-servers.md.
 */
public final class LoadShare {
  private static final double MIN_PERMITTED_SHARE = 0.15;
  private static final double NEIGHBOR_FACTOR = 3;
  private static final double BURST_TICK_COUNT = 4;
  private static final double CLIENT_STEP_COUNT = 2;
  private static final double LEADER_STEP_COUNT = 6;
  private static final double STEP_COUNT = CLIENT_STEP_COUNT + LEADER_STEP_COUNT;

  /** The ramp of the leaderships takes as long as the backoff, but at most 8 s. */
  private static final int MAX_RAMP_TICK_COUNT = 160;

  /** 1 s after a cut, in which the leaderships above the share leave. */
  private static final int SHED_TICK_COUNT = 20;

  /** A time constant of 1 s. */
  private static final double TICK_WEIGHT = 0.05;

  private final DemotionBackoff backoff = new DemotionBackoff();
  private double tokens = BURST_TICK_COUNT;
  private double steps = STEP_COUNT;
  private double overloadPercent;
  private double neighborOverloadPercent;
  private int remainingShedTicks;

  /**
   * @param weight 0 for a tick that is not overloaded, otherwise the number of tokens that it takes
   * @param neighborPercent the median of the neighbors' {@link #getOverloadPercent}
   */
  void recordTick(double weight, double neighborPercent) {
    overloadPercent += TICK_WEIGHT * ((weight > 0 ? 100 : 0) - overloadPercent);
    neighborOverloadPercent = neighborPercent;
    double permittedShare =
        Math.clamp(NEIGHBOR_FACTOR * neighborPercent / 100, MIN_PERMITTED_SHARE, 1);
    tokens = Math.min(BURST_TICK_COUNT, tokens + permittedShare - weight);
    boolean cut = tokens < 0;
    if (cut) {
      steps = Math.max(0, steps + tokens);
      tokens = 0;
    }
    remainingShedTicks = cut ? SHED_TICK_COUNT : Math.max(0, remainingShedTicks - 1);
    backoff.recordTick(cut && steps < LEADER_STEP_COUNT);
    if (tokens == BURST_TICK_COUNT && !backoff.isActive()) {
      int rampTickCount = Math.min(MAX_RAMP_TICK_COUNT, backoff.getTickCount());
      steps = Math.min(STEP_COUNT, steps + LEADER_STEP_COUNT / rampTickCount);
    }
  }

  /** Returns the share of the recent ticks that were overloaded. */
  int getOverloadPercent() {
    return (int) overloadPercent;
  }

  /** Returns the share of its preferred leaderships that this server should have. */
  public int getLeaderPercent() {
    return (int) (100 * Math.min(1, steps / LEADER_STEP_COUNT));
  }

  /** Returns the share of its gateway's clients that this server should keep: 0, 50 or 100. */
  public int getClientPercent() {
    return (int) (100 * Math.floor(Math.max(0, steps - LEADER_STEP_COUNT)) / CLIENT_STEP_COUNT);
  }

  /**
   * Returns whether about three ticks more than the neighbors' median were overloaded in the last
   * second.
   */
  public boolean isRecentlyOverloaded() {
    return overloadPercent >= 100 * MIN_PERMITTED_SHARE + neighborOverloadPercent;
  }

  /** Returns whether the load has been cut within the last second. */
  public boolean isShedding() {
    return remainingShedTicks > 0;
  }
}
