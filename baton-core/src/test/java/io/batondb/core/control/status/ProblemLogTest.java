package io.batondb.core.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.Problem;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProblemLogTest {
  private final List<Problem> problems = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();
  private int evaluationCount;
  private final ProblemLog log =
      new ProblemLog(
          () -> !problems.isEmpty(),
          onProblems -> {
            evaluationCount++;
            onProblems.accept(problems);
          },
          lines::add);

  private void runIntervals(int intervalCount) {
    for (int second = 0; second < intervalCount * ProblemLog.INTERVAL_SECONDS; second++) {
      log.advance();
    }
  }

  @Test
  void problemOfManyPartitionsIsLoggedOnceAtEachEnd() {
    for (int partition = 0; partition < 100; partition++) {
      problems.add(new Problem(Problem.Kind.DAMAGED_REPLICA, "east", "east-1", partition, "cause"));
    }
    runIntervals(3);
    problems.clear();
    runIntervals(3);
    assertThat(lines)
        .containsExactly(
            "problem DAMAGED_REPLICA (cluster=east, server=east-1, partition=0): cause",
            "problem DAMAGED_REPLICA (cluster=east, server=east-1) is no longer reported");
    assertThat(evaluationCount).isEqualTo(4);
  }

  @Test
  void healthyServerEvaluatesNothing() {
    runIntervals(3);
    assertThat(evaluationCount).isZero();
  }
}
