package io.batondb.core.control.detector;

import java.time.Duration;

/**
 * Detects that this server gets too little CPU time, from the share of its ticks that are late.
 *
 * <p>Unlike a queue or a round trip under load, that share stays high after the server has given up
 * its leaderships, so they do not return too early. One stall makes one tick late, however long it
 * is. See journal/starved-servers.md.
 */
final class StarvationMonitor {

  /** Longer than the tasks of a healthy server under load. */
  private static final long MIN_LATENESS_NANOS = Duration.ofMillis(8).toNanos();

  /** A time constant of 20 ticks, so that four late ticks in a row are no starvation. */
  private static final double TICK_WEIGHT = 0.05;

  private static final int MIN_STARVED_PERCENT = 20;
  private static final int MIN_NEIGHBOR_FACTOR = 3;

  /** A starvation ends at this fraction of the limit at which it begins. */
  private static final double END_FACTOR = 0.6;

  private double latePercent;
  private boolean starved;

  /** {@code neighborPercent} is the median of the neighbors' {@link #getLatePercent}. */
  void recordTick(long latenessNanos, double neighborPercent) {
    latePercent += TICK_WEIGHT * ((latenessNanos >= MIN_LATENESS_NANOS ? 100 : 0) - latePercent);
    double limit = Math.max(MIN_STARVED_PERCENT, MIN_NEIGHBOR_FACTOR * neighborPercent);
    starved = latePercent >= (starved ? END_FACTOR * limit : limit);
  }

  int getLatePercent() {
    return (int) latePercent;
  }

  boolean isStarved() {
    return starved;
  }
}
