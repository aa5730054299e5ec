package io.batondb.core.control.clock;

import io.batondb.core.message.TimeQuality;
import java.util.Comparator;

/**
 * The agreed time of one server.
 *
 * @param acceptanceCount how often a step was accepted without a second site. A higher count
 *     replaces a lower one, so that the majority does not undo such a step while it spreads.
 */
record TimeEstimate(ClockReading reading, TimeQuality quality, int acceptanceCount) {
  static final Comparator<TimeEstimate> RANK =
      Comparator.comparingInt(TimeEstimate::acceptanceCount).thenComparing(TimeEstimate::quality);

  static TimeEstimate create(long offsetMicros, TimeQuality quality, int acceptanceCount) {
    return new TimeEstimate(new ClockReading(offsetMicros, 0), quality, acceptanceCount);
  }

  long getOffsetMicros() {
    return reading.offsetMicros();
  }

  /** Moves this estimate as little as is needed to match {@code source}. */
  TimeEstimate follow(ClockReading source, TimeQuality nextQuality) {
    return create(source.clampOffset(getOffsetMicros()), nextQuality, acceptanceCount);
  }

  /** Returns an estimate at {@code source} that outranks this one. */
  TimeEstimate accept(ClockReading source) {
    return create(source.offsetMicros(), TimeQuality.CONFIRMED, acceptanceCount + 1);
  }
}
