package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Urgency;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

class OwnerPacerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final double INPUT_RATE = 3e6;

  private final OwnerPacer pacer = new OwnerPacer(0);
  private long nowNanos;
  private int messagesPerMillisecond = 1;

  @Test
  void nearlyIdleOwnerDelaysNothing() {
    assertThat(measureMeanInterval(0, 0.05, OwnerPacerTest::getConstantRate)).isZero();
    assertThat(pacer.startIteration(nowNanos, 0, 50 * MILLISECOND)).isZero();
  }

  @Test
  void frequentMessagesShareRoundsOfFourMillisecondsOnALightlyLoadedOwner() {
    messagesPerMillisecond = 5;

    assertThat(measureMeanInterval(0, 0.05, OwnerPacerTest::getConstantRate))
        .isBetween(7 * MILLISECOND / 2, 4 * MILLISECOND);
  }

  @Test
  void slowerOwnerTakesLargerBatches() {
    long fastNanos = measureMeanInterval(MILLISECOND, 0.1, OwnerPacerTest::getConstantRate);
    long slowNanos = measureMeanInterval(3 * MILLISECOND, 0.3, OwnerPacerTest::getConstantRate);

    assertThat(fastNanos).isBetween(3 * MILLISECOND, 6 * MILLISECOND);
    assertThat(slowNanos).isBetween(2 * fastNanos, OwnerPacer.MAX_INTERVAL_NANOS);
  }

  @Test
  void fullRoundsAreProlongedOnlyWithManyNeighbors() {
    messagesPerMillisecond = 64;
    pacer.setNeighborCount(2);
    assertThat(measureMeanInterval(0, 0.8, OwnerPacerTest::getConstantRate))
        .isBetween(5 * MILLISECOND, 7 * MILLISECOND);

    pacer.setNeighborCount(12);
    assertThat(measureMeanInterval(0, 0.8, OwnerPacerTest::getConstantRate))
        .isGreaterThan(22 * MILLISECOND);
  }

  @Test
  void manyNeighborsLengthenTheIntervalOfABusyOwnerButNotInAPause() {
    pacer.setNeighborCount(12);
    assertThat(measureMeanInterval(0, 0.05, OwnerPacerTest::getConstantRate)).isZero();
    assertThat(pacer.isBatching()).isFalse();
    do {
      measureMeanInterval(0, 0.35, OwnerPacerTest::getConstantRate);
    } while (pacer.getIntervalNanos() == 0);
    assertThat(pacer.getIntervalNanos()).isEqualTo(12 * MILLISECOND);
    assertThat(pacer.isBatching()).isTrue();

    pacer.setUrgency(Urgency.CRITICAL);
    assertThat(pacer.getIntervalNanos()).isLessThan(12 * MILLISECOND);
    assertThat(pacer.isBatching()).isFalse();
  }

  @Test
  void callersThatWaitForEachAnswerAreNotDelayed() {
    LongToDoubleFunction closedLoop = intervalNanos -> INPUT_RATE / (1 + intervalNanos / 2e6);
    messagesPerMillisecond = 5;

    assertThat(measureMeanInterval(MILLISECOND, 0.1, closedLoop)).isLessThan(MILLISECOND);
  }

  @Test
  void sleepFollowsTheUrgencyAndDelaysNoTaskOrTimer() {
    do {
      measureMeanInterval(MILLISECOND, 0.9, OwnerPacerTest::getConstantRate);
    } while (pacer.getIntervalNanos() == 0);
    pacer.startIteration(nowNanos, 0, MILLISECOND);

    assertThat(pacer.startIteration(nowNanos, 0, 0)).isZero();
    assertThat(pacer.startIteration(nowNanos, 0, MILLISECOND)).isEqualTo(MILLISECOND);
    long normalNanos = pacer.startIteration(nowNanos, 0, 50 * MILLISECOND);
    pacer.setUrgency(Urgency.BACKGROUND);
    assertThat(pacer.startIteration(nowNanos, 0, 50 * MILLISECOND)).isGreaterThan(normalNanos);
    pacer.setUrgency(Urgency.CRITICAL);
    assertThat(pacer.startIteration(nowNanos, 0, 50 * MILLISECOND)).isZero();
  }

  @Test
  void pauseHasRoundsOfEightMillisecondsWhateverItsInput() {
    do {
      measureMeanInterval(0, 0.2, OwnerPacerTest::getConstantRate);
    } while (pacer.getIntervalNanos() == 0);
    assertThat(pacer.getIntervalNanos()).isLessThan(MILLISECOND);

    pacer.setUrgency(Urgency.CRITICAL);
    assertThat(pacer.getIntervalNanos()).isEqualTo(8 * MILLISECOND);
    assertThat(measureMeanInterval(0, 0.2, intervalNanos -> intervalNanos == 0 ? INPUT_RATE : 0))
        .isEqualTo(8 * MILLISECOND);
  }

  @Test
  void sleepsOnlyIfEventsAreMoreFrequentThanTheCycle() {
    measureMeanInterval(MILLISECOND, 0.9, OwnerPacerTest::getConstantRate);

    assertThat(countSleeps(/* gapNanos= */ MILLISECOND / 5)).isGreaterThan(100);
    countSleeps(/* gapNanos= */ 20 * MILLISECOND);
    assertThat(countSleeps(/* gapNanos= */ 20 * MILLISECOND)).isZero();
  }

  static double getConstantRate(long unusedIntervalNanos) {
    return INPUT_RATE;
  }

  /** Runs 200 iterations of an owner that is busy for half of the time. */
  private int countSleeps(long gapNanos) {
    int sleepCount = 0;
    for (int iteration = 0; iteration < 200; iteration++) {
      long sleepNanos = pacer.startIteration(nowNanos, gapNanos, 50 * MILLISECOND);
      long elapsedNanos = Math.max(sleepNanos, gapNanos) + gapNanos;
      nowNanos += elapsedNanos;
      pacer.countInput(0, (long) (INPUT_RATE * elapsedNanos / 1e9));
      sleepCount += sleepNanos > 0 ? 1 : 0;
    }
    return sleepCount;
  }

  /**
   * Runs for 20 s an owner that needs {@code roundNanos} per round, and {@code rowShare} of the
   * time for rows. {@code getInputRate} maps an interval to bytes per second.
   */
  private long measureMeanInterval(
      long roundNanos, double rowShare, LongToDoubleFunction getInputRate) {
    int stepCount = 20_000;
    long intervalSum = 0;
    for (int step = 0; step < stepCount; step++) {
      long intervalNanos = pacer.getIntervalNanos();
      double busyShare = Math.min(1, rowShare + (double) roundNanos / Math.max(1, intervalNanos));
      nowNanos += MILLISECOND;
      pacer.countInput(
          messagesPerMillisecond, (long) (getInputRate.applyAsDouble(intervalNanos) / 1000));
      pacer.startIteration(nowNanos, (long) (busyShare * MILLISECOND), 0);
      intervalSum += intervalNanos;
    }
    return intervalSum / stepCount;
  }
}
