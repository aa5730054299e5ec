package io.batondb.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;

/** Waits for conditions that give no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  /** A condition whose evaluation may do I/O. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  /** A supplier that may do I/O. */
  @FunctionalInterface
  public interface Source<T> {
    T fetch() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns true as soon as {@code condition} is met, or false after {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition)
      throws IOException, InterruptedException {
    return fetchUntil(timeout, condition::isMet, isMet -> isMet);
  }

  /**
   * Returns the first value of {@code source} for which {@code isExpected} is true, or the last one
   * after {@code timeout}.
   */
  public static <T> T fetchUntil(Duration timeout, Source<T> source, Predicate<T> isExpected)
      throws IOException, InterruptedException {
    return fetchUntil(timeout, INTERVAL, source, isExpected);
  }

  /**
   * Like {@link #fetchUntil(Duration, Source, Predicate)}, with {@code interval} between fetches.
   */
  public static <T> T fetchUntil(
      Duration timeout, Duration interval, Source<T> source, Predicate<T> isExpected)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    T value = source.fetch();
    while (!isExpected.test(value) && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(interval);
      value = source.fetch();
    }
    return value;
  }
}
