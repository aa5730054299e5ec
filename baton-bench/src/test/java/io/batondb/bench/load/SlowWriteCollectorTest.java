package io.batondb.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Json;
import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowWriteCollectorTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final SlowWriteCollector first = new SlowWriteCollector("0.0");
  private final SlowWriteCollector second = new SlowWriteCollector("1.0");

  private static void recordFsync(SlowWriteCollector collector, long offsetMillis, long millis) {
    collector.receiveReport(
        new SlowWrite(
            3, null, List.of(new StageTime(WriteStage.FSYNC, "east-1", null, millis * 1000))));
    collector.recordWrite(offsetMillis * NANOS_PER_MILLI, millis * NANOS_PER_MILLI, 0, 0);
  }

  @Test
  void starvedGeneratorAndSlowServerAreBothListed() {
    recordFsync(first, 1500, 400);
    second.recordWrite(0, 902 * NANOS_PER_MILLI, 900 * NANOS_PER_MILLI, 0);
    SlowWrites merged =
        first
            .collectResult()
            .merge(Json.decode(Json.encode(second.collectResult()), SlowWrites.class));
    assertThat(merged.processes())
        .containsExactly(
            new SlowWrites.Generator("1.0", 902, 900, 2),
            new SlowWrites.Generator("0.0", 400, 0, 400));
    assertThat(merged.processes())
        .map(SlowWrites.Generator::wasStarved)
        .containsExactly(true, false);
    assertThat(merged.listSlowest(10))
        .map(sample -> sample.dueAt() + " " + sample.write().describeStages())
        .containsExactly(
            "1970-01-01T00:00:00Z client_busy 900 ms",
            "1970-01-01T00:00:01.500Z fsync 400 ms on east-1");
  }

  @Test
  void waitBehindTheInFlightLimitIsNotStarvation() {
    first.recordWrite(0, 902 * NANOS_PER_MILLI, 0, 900 * NANOS_PER_MILLI);
    assertThat(first.collectResult().processes()).noneMatch(SlowWrites.Generator::wasStarved);
    assertThat(first.collectResult().causes())
        .containsExactly(new SlowWrites.Cause(WriteStage.CLIENT_QUEUE, null, 1, 902));
  }

  @Test
  void everySlowWriteOfTheMeasurementIsCountedAlthoughSamplesAreBounded() {
    recordFsync(first, -1, 99_000);
    for (int index = 0; index < 20_000; index++) {
      recordFsync(index % 2 == 0 ? first : second, index * 50L, 100 + index);
    }
    SlowWrites merged = first.collectResult().merge(second.collectResult());
    assertThat(merged.causes())
        .containsExactly(new SlowWrites.Cause(WriteStage.FSYNC, "east-1", 20_000, 20_099));
    assertThat(merged.samples()).hasSize(SlowWrites.MAX_SAMPLE_COUNT);
    assertThat(merged.listSlowest(2))
        .map(SlowWrites.Sample::latencyMillis)
        .containsExactly(20_099.0, 20_079.0);
    assertThat(merged.listSlowestBetween(900_000 * NANOS_PER_MILLI, 900_100 * NANOS_PER_MILLI, 3))
        .map(SlowWrites.Sample::offsetMillis)
        .containsExactly(900_150L, 900_050L);
  }
}
