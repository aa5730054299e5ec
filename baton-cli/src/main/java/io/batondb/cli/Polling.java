package io.batondb.cli;

import java.io.IOException;
import java.time.Duration;

/** Waits for conditions that give no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  /** A condition whose evaluation may do I/O. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns true as soon as {@code condition} is met, or false after {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isMet()) {
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}
