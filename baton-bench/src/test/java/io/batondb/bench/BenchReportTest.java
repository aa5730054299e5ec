package io.batondb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.bench.load.Measurement;
import io.batondb.bench.load.RequestKind;
import io.batondb.bench.load.WorkerResult;
import io.batondb.protocol.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BenchReportTest {
  private static BenchReport createReport(Map<RequestKind, Measurement> measurements) {
    var result = new WorkerResult(measurements, Map.of(), List.of(), 0, 0, 0);
    return BenchReport.create(
        new RunResult("scans", 1, 1_000_000_000, 1, List.of(0), result, null, List.of()));
  }

  @Test
  void offeredPathWithoutAnAnswerHasTheRateZero() {
    var measurements =
        Map.of(RequestKind.BULK, Measurement.EMPTY, RequestKind.READ, Measurement.EMPTY);

    assertThat(createReport(measurements).formatSummary())
        .containsPattern("bulk rows +0 ")
        .containsPattern("look-ups +0 ");
  }

  @Test
  void runWithoutALoadHasNoBulkRate() {
    assertThat(createReport(Map.of()).formatSummary()).doesNotContain("bulk rows");
  }

  @Test
  void reportCanBeReadBackForAMerge() {
    BenchReport report = createReport(Map.of(RequestKind.BULK, Measurement.EMPTY));

    assertThat(Json.decode(Json.encode(report), BenchReport.class)).isEqualTo(report);
  }
}
