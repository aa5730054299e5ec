package io.batondb.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.bench.load.WorkerPlan;
import io.batondb.bench.load.Workload;
import io.batondb.cli.ClientConfig;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DistributionTest {
  @Test
  void processCountKeepsConnectionsBelowTheFileLimit() {
    assertThat(Distribution.countProcesses(40, 6, 1024)).isEqualTo(1);
    assertThat(Distribution.countProcesses(4000, 6, 20_000)).isEqualTo(2);
    assertThat(Distribution.countProcesses(4000, 80, 20_000)).isEqualTo(19);
    assertThatThrownBy(() -> Distribution.countProcesses(4000, 80, 1024))
        .hasMessageContaining("maxFileCount=1024");
  }

  @Test
  void sharesOfAllWorkersAddUpToTheWorkload() {
    var workload =
        new Workload(4001, 210_000, 0, 0, 0, 0, 2048, 1000, new Workload.KeyMix(10, 5, 2, 0), null);
    var plan =
        new WorkerPlan(
            new ClientConfig(List.of("127.0.0.1:1"), Map.of()),
            null,
            "t",
            1,
            Duration.ZERO,
            Duration.ofSeconds(1),
            workload,
            0,
            1,
            0,
            null);
    List<WorkerPlan> plans =
        IntStream.range(0, 3)
            .boxed()
            .flatMap(index ->
                new Distribution(index, 3, Instant.EPOCH, index + 1, 4)
                    .dividePlan(plan, 6).stream())
            .toList();
    assertThat(plans).hasSize(6).extracting(WorkerPlan::processId).doesNotHaveDuplicates();
    assertThat(plans.stream().mapToInt(each -> each.workload().clientCount()).sum())
        .isEqualTo(4001);
    assertThat(plans.stream().mapToInt(each -> each.workload().concurrency()).sum())
        .isEqualTo(2048);
    assertThat(Math.round(plans.stream().mapToDouble(each -> each.workload().clientRate()).sum()))
        .isEqualTo(210_000);
  }
}
