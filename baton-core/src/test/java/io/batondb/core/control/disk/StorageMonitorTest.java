package io.batondb.core.control.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageMonitorTest {
  private final StorageMonitor monitor = new StorageMonitor();

  @ParameterizedTest(name = "delaySampleCount={0}")
  @CsvSource({"0, false, false", "4, false, false", "5, true, false", "100, true, true"})
  void logIsBehindIfItsSyncsAreLateAndHungIfNoneCompletes(
      int delaySampleCount, boolean expectedBehind, boolean expectedHung) {
    for (int writeCount = 1; writeCount <= 100; writeCount++) {
      monitor.takeSample(writeCount, Math.max(0, writeCount - delaySampleCount), false);
    }

    assertThat(monitor.isBehind()).isEqualTo(expectedBehind);
    assertThat(monitor.isHung()).isEqualTo(expectedHung);
  }

  @Test
  void fullBuffersCountForTenSamples() {
    monitor.takeSample(0, 0, true);
    for (int index = 0; index < 10; index++) {
      assertThat(monitor.isBehind()).isTrue();
      monitor.takeSample(0, 0, false);
    }

    assertThat(monitor.isBehind()).isFalse();
  }
}
