package io.batondb.core.partition.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SnapshotSlotsTest {
  private static final long BYTES_PER_SECOND = 1000;

  private final SnapshotSlots slots = new SnapshotSlots();

  private Duration reservePage(boolean remote, int byteCount, long nowMillis) {
    return slots.reservePage(
        remote, byteCount, BYTES_PER_SECOND, TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }

  @Test
  void pageWaitsForTheBytesBeforeIt() {
    assertThat(reservePage(false, 500, -100)).isZero();
    assertThat(reservePage(false, 250, 0)).hasMillis(400);
    assertThat(reservePage(false, 250, 0)).hasMillis(650);
  }

  @Test
  void idlePeriodEarnsNoCredit() {
    assertThat(reservePage(false, 500, 0)).isZero();
    assertThat(reservePage(false, 500, 60_000)).isZero();
    assertThat(reservePage(false, 500, 60_000)).hasMillis(500);
  }

  @Test
  void eachClusterHasItsOwnRate() {
    assertThat(reservePage(true, 500, 0)).isZero();
    assertThat(reservePage(false, 500, 0)).isZero();
    assertThat(reservePage(true, 500, 0)).hasMillis(500);
  }
}
