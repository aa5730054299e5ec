package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.RoleChange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReplacedSwitchoverScenarioTest {
  @Test
  void fencedSwitchoverThatAFailoverEndsIsReportedAsReplaced() {
    var simulation = new Simulation(1);
    Scenario.blockStream(simulation);
    CompletableFuture<RoleChange> switchover =
        simulation
            .getOperator()
            .startSwitchover(true, Scenario.LONG_TIMEOUT, Scenario.LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));

    Scenario.completeFailover(simulation);

    assertThat(simulation.awaitResult(switchover).outcome()).hasToString("REPLACED");
  }
}
