package io.batondb.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Json;
import io.batondb.protocol.Receipt;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossStatusTest {
  private static final long SECOND_MICROS = 1_000_000;

  /** The streams part at position 10, and the kept one ends at position 20 and second 100. */
  @ParameterizedTest
  @CsvSource({
    "100, 200, 10, 50, NOT_LOST",
    "100, 200, 20, 100, NOT_LOST",
    "100, 200, 21, 100, LOST",
    "100, 200, 15, 200, LOST",
    "100, 90, 15, 89, NOT_LOST",
    "100, 90, 15, 90, MAY_BE_LOST",
    "100, 0, 15, 60, MAY_BE_LOST",
    "104, 200, 15, 103, MAY_BE_LOST"
  })
  void forkIsAmbiguousOnlyWhereBothStreamsCanHaveIssuedTheReceipt(
      long cutVersionSeconds,
      long minLostSeconds,
      long position,
      long versionSeconds,
      LossStatus expected) {
    LossReport.Range range =
        new LossReport.Range(0, 20, 100_000, 20, 0, false, null, cutVersionSeconds * SECOND_MICROS)
            .withFork(10, minLostSeconds * SECOND_MICROS);
    var report = new LossReport(2, "east", false, null, null, List.of(range), List.of(), List.of());
    LossReport decoded = Json.decode(Json.encode(report), LossReport.class);
    var receipt = new Receipt(1, 0, position, versionSeconds * SECOND_MICROS);

    assertThat(decoded.getLossStatus(receipt)).isEqualTo(expected);
    assertThat(decoded.isLost(receipt)).isEqualTo(expected != LossStatus.NOT_LOST);
  }

  @Test
  void retiredReportCallsNoEarlierReceiptSafe() {
    LossReport report = LossReport.forRetired(2);

    assertThat(report.getLossStatus(new Receipt(1, 7, 1, 1))).isEqualTo(LossStatus.MAY_BE_LOST);
    assertThatThrownBy(() -> report.isLost(new Receipt(1, 7, 1, 1)))
        .hasMessageContaining("retired");
    assertThat(report.isLost(new Receipt(2, 7, 1, 1))).isFalse();
  }
}
