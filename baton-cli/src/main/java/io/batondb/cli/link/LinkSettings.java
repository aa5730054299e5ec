package io.batondb.cli.link;

import io.batondb.protocol.BatonException;
import java.time.Duration;

/**
 * The conditions on a link. They apply to both directions.
 *
 * @param bitsPerSecond the bandwidth of each direction, or {@link #UNLIMITED}
 * @param cut whether the link forwards nothing: no data, no new connection and no close
 */
public record LinkSettings(Duration roundTripTime, long bitsPerSecond, boolean cut) {
  public static final long UNLIMITED = 0;

  public LinkSettings {
    if (roundTripTime.isNegative() || bitsPerSecond < 0) {
      throw BatonException.invalid(
          "roundTripTime=%s and bitsPerSecond=%d must not be negative",
          roundTripTime, bitsPerSecond);
    }
  }

  public LinkSettings withRoundTripTime(Duration newRoundTripTime) {
    return new LinkSettings(newRoundTripTime, bitsPerSecond, cut);
  }

  public LinkSettings withBitsPerSecond(long newBitsPerSecond) {
    return new LinkSettings(roundTripTime, newBitsPerSecond, cut);
  }

  public LinkSettings withCut(boolean newCut) {
    return new LinkSettings(roundTripTime, bitsPerSecond, newCut);
  }

  /** Returns how many bytes pass in {@code nanos}; {@link Long#MAX_VALUE} if there is no cap. */
  long computeByteCount(long nanos) {
    return bitsPerSecond == UNLIMITED ? Long.MAX_VALUE : (long) (bitsPerSecond / 8e9 * nanos);
  }

  long getOneWayNanos() {
    return roundTripTime.toNanos() / 2;
  }
}
