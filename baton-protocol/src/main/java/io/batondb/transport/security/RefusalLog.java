package io.batondb.transport.security;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs refused connections. A refused peer keeps retrying, so only one refusal per interval is a
 * warning.
 */
public final class RefusalLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RefusalLog.class);
  private static final long WARNING_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  private RefusalLog() {}

  public static void logRefusal(String message) {
    long nowNanos = System.nanoTime();
    long dueNanos = nextWarningNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL_NANOS)) {
      LOGGER.warn("{}", message);
    } else {
      LOGGER.debug("{}", message);
    }
  }
}
