package io.batondb.core.partition.snapshot;

import static io.batondb.core.partition.snapshot.CopyThrottle.Direction.RECEIVED;
import static io.batondb.core.partition.snapshot.CopyThrottle.Direction.TO_OTHER_CLUSTER;
import static io.batondb.core.partition.snapshot.CopyThrottle.Direction.TO_OWN_CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class CopyThrottleTest {
  private static final long BYTES_PER_SECOND = 1000;
  private static final long CREDIT_MILLIS = 8;
  private static final double MEBIBYTE = 1 << 20;

  private final CopyThrottle throttle = new CopyThrottle();

  private Duration reservePage(CopyThrottle.Direction direction, int byteCount, long nowMillis) {
    return throttle.reservePage(
        direction, byteCount, BYTES_PER_SECOND, TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }

  @Test
  void pageWaitsForTheBytesBeforeIt() {
    assertThat(reservePage(TO_OWN_CLUSTER, 500, -100)).isZero();
    assertThat(reservePage(TO_OWN_CLUSTER, 250, 0)).hasMillis(400 - CREDIT_MILLIS);
    assertThat(reservePage(TO_OWN_CLUSTER, 250, 0)).hasMillis(650 - CREDIT_MILLIS);
  }

  @Test
  void idlePeriodEarnsOnlyTheCreditForLateTimers() {
    assertThat(reservePage(TO_OWN_CLUSTER, 500, 0)).isZero();
    assertThat(reservePage(TO_OWN_CLUSTER, 500, 60_000)).isZero();
    assertThat(reservePage(TO_OWN_CLUSTER, 500, 60_000)).hasMillis(500 - CREDIT_MILLIS);
  }

  @Test
  void eachClusterHasItsOwnRate() {
    assertThat(reservePage(TO_OTHER_CLUSTER, 500, 0)).isZero();
    assertThat(reservePage(TO_OWN_CLUSTER, 500, 0)).isZero();
    assertThat(reservePage(TO_OTHER_CLUSTER, 500, 0)).hasMillis(500 - CREDIT_MILLIS);
  }

  /** Copies for 100 s at up to {@code maxRate}, and returns the mean rate. Rates are in MiB/s. */
  private double runCopies(double maxRate, DoubleUnaryOperator computeLatencyMillis) {
    int intervalCount = 400;
    double rateSum = 0;
    for (int count = 0; count < intervalCount; count++) {
      double rate = Math.min(maxRate, throttle.getLimitBytesPerSecond() / MEBIBYTE);
      var _ = throttle.reservePage(RECEIVED, (int) (rate * MEBIBYTE / 4), Long.MAX_VALUE, 0);
      throttle.adjustLimit(
          CopyThrottle.INTERVAL_NANOS,
          1e6 * computeLatencyMillis.applyAsDouble(rate),
          Double.NaN,
          Double.NaN);
      rateSum += rate;
    }
    return rateSum / intervalCount;
  }

  @Test
  void rateSettlesWhereTheLatencyBeginsToRise() {
    DoubleUnaryOperator computeLatencyMillis = rate -> 10 + Math.max(0, rate - 300) / 10;
    runCopies(0, computeLatencyMillis);

    assertThat(runCopies(2000, computeLatencyMillis)).isBetween(240.0, 315.0);
  }

  @Test
  void serverWithoutWritesCopiesAtTheSpeedOfItsDisk() {
    assertThat(runCopies(800, _ -> Double.NaN)).isGreaterThan(750);
  }

  @Test
  void latencyWithAnotherCauseSlowsCopiesOnlyBriefly() {
    runCopies(0, _ -> 10);

    assertThat(runCopies(400, _ -> 30)).isGreaterThan(340);
  }

  @Test
  void serverThatIsFilledFromItsStartIsNotSlowedByItsGrowingLoad() {
    var latencyMillis = new AtomicInteger();

    assertThat(runCopies(800, _ -> latencyMillis.incrementAndGet())).isGreaterThan(750);
  }

  @Test
  void slowerSyncMattersOnlyInProportionToTheWrites() {
    for (int count = 0; count < 10; count++) {
      throttle.adjustLimit(CopyThrottle.INTERVAL_NANOS, 40e6, 2e6, Double.NaN);
    }
    long limit = throttle.getLimitBytesPerSecond();

    var _ = reservePage(RECEIVED, (int) (limit / 4), 0);
    throttle.adjustLimit(CopyThrottle.INTERVAL_NANOS, 40e6, 6e6, Double.NaN);
    assertThat(throttle.getLimitBytesPerSecond()).isGreaterThan(limit);

    var _ = reservePage(RECEIVED, (int) (limit / 4), 0);
    throttle.adjustLimit(CopyThrottle.INTERVAL_NANOS, 40e6, 12e6, Double.NaN);
    assertThat(throttle.getLimitBytesPerSecond()).isLessThan(limit);
  }

  @Test
  void slowerLookupsLowerTheLimitOfAServerWithoutWrites() {
    for (int count = 0; count < 10; count++) {
      throttle.adjustLimit(CopyThrottle.INTERVAL_NANOS, Double.NaN, Double.NaN, 1e6);
    }
    long limit = throttle.getLimitBytesPerSecond();

    var _ = reservePage(TO_OWN_CLUSTER, (int) (limit / 4), 0);
    throttle.adjustLimit(CopyThrottle.INTERVAL_NANOS, Double.NaN, Double.NaN, 1.4e6);
    assertThat(throttle.getLimitBytesPerSecond()).isGreaterThan(limit);

    var _ = reservePage(TO_OWN_CLUSTER, (int) (limit / 4), 0);
    throttle.adjustLimit(CopyThrottle.INTERVAL_NANOS, Double.NaN, Double.NaN, 2e6);
    assertThat(throttle.getLimitBytesPerSecond()).isLessThan(limit);
  }

  @Test
  void noiseIsTolerated() {
    var random = new SplittableRandom(1);
    runCopies(0, _ -> random.nextDouble(5, 15));

    assertThat(runCopies(400, _ -> random.nextDouble(5, 15))).isGreaterThan(300);
  }

  @Test
  void copyThatAlwaysRaisesTheLatencyKeepsTheLowestRate() {
    runCopies(0, _ -> 10);

    assertThat(runCopies(400, rate -> 10 + rate)).isBetween(32.0, 64.0);
  }
}
