package io.batondb.core.partition.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkThrottleTest {
  private static final long START_NANOS = -5_000_000_000L;
  private static final long MIB = 1 << 20;

  private final BulkThrottle throttle = new BulkThrottle();

  @Test
  void bulkRowsAloneDoNotWait() {
    assertThat(throttle.mustWait(START_NANOS, 8 * MIB, true)).isFalse();
  }

  @Test
  void bulkRowsWaitBesideAppWritesOnlyWhileThePartitionOrTheFlushesAreBehind() {
    throttle.recordAppWrite(START_NANOS);

    assertThat(throttle.mustWait(addMillis(99), MIB, false)).isFalse();
    assertThat(throttle.mustWait(addMillis(99), MIB + 1, false)).isTrue();
    assertThat(throttle.mustWait(addMillis(99), 0, true)).isTrue();
    assertThat(throttle.mustWait(addMillis(100), MIB + 1, true)).isFalse();
  }

  @Test
  void bulkRowsWaitUntilHalfASecondAfterTheEndOfABacklog() {
    throttle.recordBacklog(START_NANOS);
    throttle.recordBacklog(addMillis(200));

    assertThat(throttle.mustWait(addMillis(699), 0, false)).isTrue();
    assertThat(throttle.mustWait(addMillis(700), 0, false)).isFalse();
  }

  private static long addMillis(long millis) {
    return START_NANOS + Duration.ofMillis(millis).toNanos();
  }
}
