package io.batondb.producer.load;

import java.time.Duration;

/**
 * The bounds of a {@link LoadProducer}.
 *
 * @param maxWindowBytes no further chunk is read while the uncommitted chunks have this size
 * @param timeout the load fails if a request has no answer for this long
 * @param standbyTimeout once all chunks are committed, how long the Standby may go without
 *     confirming another one
 */
public record LoadSettings(long maxWindowBytes, Duration timeout, Duration standbyTimeout) {
  /** The timeout exceeds the 10 minutes for which a switchover may hold loads back by default. */
  public static final LoadSettings DEFAULT =
      new LoadSettings(32 << 20, Duration.ofMinutes(15), Duration.ofMinutes(1));
}
