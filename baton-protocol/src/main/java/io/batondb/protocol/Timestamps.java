package io.batondb.protocol;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * Converts between instants and microseconds since 1970, the unit of row versions and timestamp
 * columns.
 */
public final class Timestamps {
  private Timestamps() {}

  public static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /** Saturates if {@code instant} is out of range. */
  public static long toMicros(Instant instant) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, instant));
  }
}
