package io.batondb.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader commits one entry per tick, so that an index is also a time. */
final class LagTrackerTest {
  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MAX_LAG_TICKS = 60;

  private final LagTracker tracker = new LagTracker();
  private long tick = 1000;

  private boolean recordTick(long reachedIndex, long commitIndex) {
    tracker.recordProgress(reachedIndex, commitIndex, tick * TICK_NANOS);
    return tracker.isKeepingUp(tick++ * TICK_NANOS);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void memberNeverKeepsUpBeyondTheLimitAndAlwaysAtAConstantLagOfUpToASecond(long seed) {
    var random = new SplittableRandom(seed);
    long reachedIndex = 0;
    for (int phase = 0; phase < 100; phase++) {
      int lagTicks = random.nextInt(2 * MAX_LAG_TICKS);
      for (int step = 0; step < 5 * MAX_LAG_TICKS; step++) {
        reachedIndex = Math.max(reachedIndex, tick - lagTicks);
        boolean beyondLimit = tick - reachedIndex > MAX_LAG_TICKS;
        boolean keepingUp = recordTick(reachedIndex, tick);
        if (beyondLimit || (lagTicks <= 20 && step > 3 * MAX_LAG_TICKS)) {
          assertThat(keepingUp).as("phase=%d, step=%d", phase, step).isEqualTo(!beyondLimit);
        }
      }
    }
  }

  @Test
  void oldCommitIndexesAfterAPauseProveNothing() {
    assertThat(recordTick(tick, tick)).isFalse();
    assertThat(recordTick(tick, tick)).isTrue();
    long oldIndex = tick;
    tick += 2 * MAX_LAG_TICKS;

    for (int step = 0; step < 20; step++) {
      assertThat(recordTick(oldIndex + step, oldIndex + step)).isFalse();
    }
  }
}
