package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** With one server's disk slow, no write fails or waits for 1 s, also in a switchover. */
class SlowDiskScenarioTest {
  private static final long MAX_WAIT_MILLIS = 1000;

  /** A latency of 180 ms is just too short to be detected. The fence comes after about 600 ms. */
  static Stream<Arguments> generateCases() {
    return Stream.of(EAST, WEST)
        .flatMap(cluster ->
            Stream.of(180, 7000)
                .flatMap(latencyMillis ->
                    Stream.of(0, 300, 600)
                        .map(delayMillis -> Arguments.of(cluster, latencyMillis, delayMillis))));
  }

  @ParameterizedTest(name = "cluster={0}, latencyMillis={1}, delayMillis={2}")
  @MethodSource("generateCases")
  void diskSlowsDownAfterTheRequestOfASwitchover(
      String cluster, int latencyMillis, int delayMillis) {
    var simulation = new Simulation(latencyMillis + delayMillis);
    for (String site : List.of(EAST, WEST)) {
      simulation.getWorkloads().addClient(site, Scenario.LONG_TIMEOUT).start(Duration.ofMillis(10));
    }
    simulation.runFor(Duration.ofSeconds(3));
    long startTime = simulation.getHistory().getTime();
    CompletableFuture<RoleChange> switchover =
        simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
    simulation.runFor(Duration.ofMillis(delayMillis));

    Scheduler.Cancellable healing =
        simulation
            .getPair()
            .getServers(cluster)
            .getFirst()
            .getDisk()
            .addLatency(Duration.ofMillis(latencyMillis));
    Scenario.requireCompleted(simulation.awaitResult(switchover));
    simulation.runFor(Duration.ofSeconds(2));
    healing.cancel();

    assertThat(Scenario.finishAndGetMaxWaitMillis(simulation, startTime))
        .isLessThan(MAX_WAIT_MILLIS);
  }
}
