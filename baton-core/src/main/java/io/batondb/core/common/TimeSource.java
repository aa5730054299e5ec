package io.batondb.core.common;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.concurrent.TimeUnit;

/** The time of day on which the servers have agreed. The core uses no other one. */
public interface TimeSource {
  /** A time that is further ahead of the agreed time is not explained by healthy clocks. */
  long MAX_SKEW_MICROS = 5_000_000;

  /**
   * A version further ahead would make the row, and the partition's clock, outrank real writes for
   * that long.
   */
  long MAX_CLOCK_SKEW_MICROS = TimeUnit.MINUTES.toMicros(10);

  /** Refuses a producer's {@code version} that lies in the future. */
  default void validateVersion(long version) {
    if (version != 0 && version > requireTimeMicros() + MAX_CLOCK_SKEW_MICROS) {
      // Without a confirmed time, the error may be this server's.
      throw new BatonException(
          isConfirmed() ? ErrorCode.INVALID_REQUEST : ErrorCode.UNAVAILABLE,
          "version=%d is more than 10 minutes ahead of the server's clock=%d"
              .formatted(version, getTimeMicros()));
    }
  }

  /** Returns the agreed time. Unless {@link #isSynchronized}, it is fit only for display. */
  long getTimeMicros();

  /**
   * Returns false on a starting server, and after a possible suspension, until the witnesses have
   * answered.
   */
  boolean isSynchronized();

  /** Returns whether the time is certain enough for what cannot be undone. */
  boolean isConfirmed();

  /** Returns whether a server has an agreed time, and a wall clock that matches it. */
  boolean isHealthy(int serverId);

  /**
   * Returns the agreed time.
   *
   * @throws BatonException UNAVAILABLE unless {@link #isSynchronized}
   */
  long requireTimeMicros();

  /**
   * Returns the age of a stream whose last record has {@code streamTimeMillis}, which is at least
   * 1.
   *
   * @throws BatonException UNAVAILABLE if this server cannot know it
   */
  long computeStalenessMillis(long streamTimeMillis);

  /**
   * Refuses a version of another cluster that is ahead of the agreed time.
   *
   * @throws BatonException INVALID_REQUEST, which stalls the link
   */
  void validateInboundVersion(long version);
}
