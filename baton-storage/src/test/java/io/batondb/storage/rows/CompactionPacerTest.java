package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CompactionPacerTest {
  private static final long MEBIBYTE = 1 << 20;

  private final CompactionPacer pacer = new CompactionPacer(0);
  private long nowNanos;
  private long flushedBytes;

  private long advanceSeconds(int seconds, long addedBytes, int level0FileCount) {
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
    flushedBytes += addedBytes;
    return pacer.updateRate(nowNanos, flushedBytes, level0FileCount);
  }

  @Test
  void rateFollowsTheAverageOfBurstyFlushesAndReturnsToTheMinimum() {
    for (int count = 0; count < 100; count++) {
      advanceSeconds(2, 300 * MEBIBYTE, 0);
      advanceSeconds(1, 0, 0);
    }
    assertThat(advanceSeconds(2, 300 * MEBIBYTE, 0)).isBetween(95 * MEBIBYTE, 105 * MEBIBYTE);
    assertThat(advanceSeconds(1, 0, 0)).isBetween(95 * MEBIBYTE, 105 * MEBIBYTE);
    assertThat(advanceSeconds(300, 0, 0)).isEqualTo(CompactionPacer.MIN_BYTES_PER_SECOND);
  }

  @Test
  void backlogLiftsTheLimit() {
    assertThat(advanceSeconds(1, 0, CompactionPacer.MAX_PACED_RUN_COUNT))
        .isEqualTo(CompactionPacer.MIN_BYTES_PER_SECOND);
    assertThat(advanceSeconds(0, 0, CompactionPacer.MAX_PACED_RUN_COUNT + 1))
        .isEqualTo(CompactionPacer.UNLIMITED_BYTES_PER_SECOND);
  }
}
