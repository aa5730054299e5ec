package io.batondb.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SwitchoverProgressTest {
  private final SwitchoverProgress progress = new SwitchoverProgress();

  @Test
  void estimateFollowsTheRateAtWhichTheLagFalls() {
    assertThat(progress.estimateRemainingSeconds(1000L, 0)).isEmpty();
    assertThat(progress.estimateRemainingSeconds(900L, 1000)).hasValue(9);
    assertThat(progress.estimateRemainingSeconds(500L, 2000)).hasValue(2);
  }

  @Test
  void growingOrUnknownLagHasNoEstimate() {
    assertThat(progress.estimateRemainingSeconds(1000L, 0)).isEmpty();
    assertThat(progress.estimateRemainingSeconds(1100L, 1000)).isEmpty();
    assertThat(progress.estimateRemainingSeconds(null, 2000)).isEmpty();
    assertThat(progress.estimateRemainingSeconds(10L, 3000)).isEmpty();
  }
}
