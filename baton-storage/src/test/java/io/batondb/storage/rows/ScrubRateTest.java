package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ScrubRateTest {
  private static final long STORE_BYTES = 2_250_000_000_000L;

  @ParameterizedTest(name = "ttlHours={0}")
  @CsvSource({"0, 168", "48, 48", "8760, 168"})
  void twoPassesFitIntoTheLifetimeOrAWeek(long ttlHours, long expectedMaxHours) {
    var rate = new ScrubRate();
    rate.addFile(STORE_BYTES, TimeUnit.HOURS.toMicros(ttlHours) / 8);

    double twoPassHours = 2 * STORE_BYTES / rate.getBytesPerSecond() / 3600;

    assertThat(twoPassHours).isBetween(0.7 * expectedMaxHours, expectedMaxHours + 0.001);
  }
}
