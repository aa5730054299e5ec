package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoopPacerTest {
  private static final long ITERATION_NANOS = Duration.ofMillis(1).toNanos() / 10;

  private long ownerIntervalNanos;
  private final LoopPacer pacer = new LoopPacer(() -> ownerIntervalNanos, 0);
  private long nowNanos;

  @Test
  void pacesWhenTheRateDoesNotDependOnIt() {
    assertThat(measureSleepFraction(20_000, 20_000)).isGreaterThan(0.8);
  }

  @Test
  void doesNotPaceAtALowRate() {
    assertThat(measureSleepFraction(1000, 1000)).isZero();
  }

  @Test
  void followsTheIntervalOfABusyOwner() {
    ownerIntervalNanos = Duration.ofMillis(16).toNanos();

    assertThat(pacer.startIteration(0, 0, 0)).isEqualTo(Duration.ofMillis(2).toNanos());
  }

  @Test
  void stopsPacingOnceItSlowsTheCallers() {
    measureSleepFraction(20_000, 20_000);

    assertThat(measureSleepFraction(20_000, 30_000)).isLessThan(0.15);
  }

  @Test
  void resumesPacingOnceItNoLongerSlowsTheCallers() {
    measureSleepFraction(20_000, 30_000);
    assertThat(measureSleepFraction(20_000, 20_000)).isGreaterThan(0.7);
  }

  @Test
  void earlyIterationsDoNotLengthenTheSleep() {
    measureSleepFraction(20_000, 20_000);
    for (int count = 0; count < 10; count++) {
      assertThat(pacer.startIteration(nowNanos, ITERATION_NANOS, 0))
          .isBetween(1L, Duration.ofMillis(1).toNanos());
    }
  }

  /** Runs the loop for 20 s, and returns the fraction of that time for which it slept. */
  private double measureSleepFraction(double pacedRate, double unpacedRate) {
    long durationNanos = Duration.ofSeconds(20).toNanos();
    long totalSleepNanos = 0;
    double dueEventCount = 0;
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      long sleepNanos = pacer.startIteration(nowNanos, ITERATION_NANOS, 0);
      totalSleepNanos += sleepNanos;
      nowNanos += sleepNanos + ITERATION_NANOS;
      dueEventCount +=
          (sleepNanos > 0 ? pacedRate : unpacedRate) * (sleepNanos + ITERATION_NANOS) / 1e9;
      for (; dueEventCount >= 1; dueEventCount--) {
        pacer.countMessage();
      }
    }
    return (double) totalSleepNanos / durationNanos;
  }
}
