package io.batondb.cli.proxy;

import io.batondb.protocol.BatonException;
import java.time.Duration;

/**
 * The conditions on a link. They apply to both directions.
 *
 * @param bitsPerSecond the bandwidth of each direction, or {@link #UNLIMITED}
 * @param cut whether the link forwards nothing: no data, no new connection and no close
 */
public record NetworkConditions(Duration roundTripTime, long bitsPerSecond, boolean cut) {
  public static final long UNLIMITED = 0;

  public NetworkConditions {
    if (roundTripTime.isNegative() || bitsPerSecond < 0) {
      throw BatonException.invalid(
          "roundTripTime=%s and bitsPerSecond=%d must not be negative",
          roundTripTime, bitsPerSecond);
    }
  }

  public NetworkConditions withRoundTripTime(Duration newRoundTripTime) {
    return new NetworkConditions(newRoundTripTime, bitsPerSecond, cut);
  }

  public NetworkConditions withBitsPerSecond(long newBitsPerSecond) {
    return new NetworkConditions(roundTripTime, newBitsPerSecond, cut);
  }

  public NetworkConditions withCut(boolean newCut) {
    return new NetworkConditions(roundTripTime, bitsPerSecond, newCut);
  }

  /** Returns how many bytes pass in {@code nanos}; {@link Long#MAX_VALUE} if there is no cap. */
  long computeByteCount(long nanos) {
    return bitsPerSecond == UNLIMITED ? Long.MAX_VALUE : (long) (bitsPerSecond / 8e9 * nanos);
  }

  long getOneWayNanos() {
    return roundTripTime.toNanos() / 2;
  }
}
