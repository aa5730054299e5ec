package io.batondb.core.node.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class LogGrowthTest {
  private final LogGrowth growth = new LogGrowth();

  @Test
  void truncationDoesNotCountAsNegativeGrowth() {
    LongStream.of(500, 520, 100, 140).forEach(growth::recordSize);
    assertThat(growth.estimateRemainingSeconds(340)).isEqualTo(10);
    assertThat(growth.estimateRemainingSeconds(100)).isZero();
  }

  @Test
  void constantLogNeverReachesItsBudget() {
    LongStream.of(500, 500).forEach(growth::recordSize);
    assertThat(growth.estimateRemainingSeconds(1000)).isInfinite();
  }
}
