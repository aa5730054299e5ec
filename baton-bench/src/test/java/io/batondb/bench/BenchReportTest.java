package io.batondb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.bench.load.Measurement;
import io.batondb.bench.load.RequestKind;
import io.batondb.bench.load.SlowWrites;
import io.batondb.bench.load.WorkerResult;
import io.batondb.protocol.Json;
import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BenchReportTest {
  private static BenchReport createReport(Map<RequestKind, Measurement> measurements) {
    var result = new WorkerResult(measurements, Map.of(), List.of(), 0, 0, 0, SlowWrites.EMPTY);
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
  void textSeparatesAStarvedGeneratorFromTheOthers() {
    var write =
        new SlowWrite(
            1, null, List.of(new StageTime(WriteStage.QUORUM, "east-1", "east-2", 400_000)));
    var report =
        new SlowWriteReport(
            List.of(new SlowWrites.Sample("2027-01-08T09:30:00Z", 0, "0.0", 400, write)),
            List.of(new SlowWrites.Cause(WriteStage.QUORUM, "east-1", 12, 400)),
            List.of(
                new SlowWrites.Generator("1.0", 902, 900, 2),
                new SlowWrites.Generator("0.0", 400, 0, 400)));
    assertThat(report.formatText())
        .contains(
            "The generator delayed a write by up to 900 ms; everything else, by up to 400 ms.",
            "Starved generator processes: 1.0. No write of the others took over 400 ms.",
            "quorum 400 ms on east-1 (follower east-2)");
  }

  @Test
  void reportCanBeReadBackForAMerge() {
    BenchReport report = createReport(Map.of(RequestKind.BULK, Measurement.EMPTY));

    assertThat(Json.decode(Json.encode(report), BenchReport.class)).isEqualTo(report);
  }
}
