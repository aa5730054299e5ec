package io.batondb.verification.simulation.runtime;

import io.batondb.protocol.schema.RowKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The simulated clock, the events that are due, and the only source of randomness. */
public final class EventQueue {
  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private final List<String> log = new ArrayList<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long skippedNanos;
  private long nextSequence;
  private long traceDigest;

  public EventQueue(long seed) {
    random = new SplittableRandom(seed);
  }

  public long getNanoTime() {
    return nowNanos;
  }

  /** Like {@link #getNanoTime}, but includes the time of {@link #skipTime}. */
  public long getWallNanos() {
    return nowNanos + skippedNanos;
  }

  /** Advances every wall clock and no monotonic one, as if all machines were suspended. */
  public void skipTime(Duration duration) {
    skippedNanos += duration.toNanos();
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns true with {@code probability}. */
  public boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a log-uniform duration, so that each order of magnitude is equally likely. */
  public Duration drawDuration(long minMillis, long maxMillis) {
    return Duration.ofNanos(
        (long)
            (minMillis
                * 1e6
                * StrictMath.pow((double) maxMillis / minMillis, random.nextDouble())));
  }

  public void schedule(Duration delay, Runnable task) {
    scheduleNanos(delay.toNanos(), task);
  }

  public void scheduleNanos(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!events.isEmpty() && events.element().timeNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos();
      addToTrace(nowNanos);
      event.task().run();
    }
    nowNanos = endNanos;
  }

  void addToTrace(long value) {
    traceDigest = RowKeys.mixBits(traceDigest + value);
  }

  /** Returns a hash of the time of every event and the bytes of every message so far. */
  public long getTraceDigest() {
    return traceDigest;
  }

  /** Adds a line to the log that explains a failed run. */
  public void logEvent(String text) {
    log.add(String.format(Locale.ROOT, "%10.6f %s", nowNanos / 1e9, text));
  }

  public List<String> getLog() {
    return List.copyOf(log);
  }
}
