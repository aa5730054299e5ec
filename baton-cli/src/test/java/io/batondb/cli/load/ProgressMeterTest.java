package io.batondb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressMeterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void estimatesFromTheLatestSamples() {
    var meter = new ProgressMeter(0);
    assertThat(meter.describeProgress(SECOND_NANOS, 500_000, 0.5))
        .isEqualTo("500,000 rows, 500,000 rows/s, 50% read, ETA 0:00:01");
    String line = "";
    for (int step = 1; step <= 16; step++) {
      line =
          meter.describeProgress(
              (step + 1) * SECOND_NANOS, 500_000 + step * 1000L, 0.5 + step / 1024.0);
    }
    assertThat(line).isEqualTo("516,000 rows, 1,000 rows/s, 51% read, ETA 0:08:16");
  }

  @Test
  void givesNoEstimateWithoutASizeOrProgress() {
    assertThat(new ProgressMeter(0).describeProgress(SECOND_NANOS, 7, null))
        .isEqualTo("7 rows, 7 rows/s");
    assertThat(new ProgressMeter(0).describeProgress(SECOND_NANOS, 0, 0.0)).endsWith("ETA unknown");
  }
}
