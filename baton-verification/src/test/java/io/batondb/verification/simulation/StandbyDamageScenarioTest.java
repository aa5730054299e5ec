package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;

/** The Standby loses a batch of its log, which the Active still has. */
class StandbyDamageScenarioTest {
  @SeededTest
  void tornBatchOfTheOnlyReplicaIsNoLossAfterASwitchover(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(1));
    Scenario.writeToEveryPartition(simulation);
    SimulatedServer standby = simulation.getPair().getServers(WEST).getFirst();
    standby.cutPower();
    standby.getDisk().getImage().tearBatchAmbiguously();
    standby.start();
    simulation.runFor(Duration.ofSeconds(10));

    Scenario.completeSwitchover(simulation);

    assertThat(Scenario.writeToEveryPartition(simulation))
        .allMatch(receipt -> receipt.epoch() == 2);
    assertThat(simulation.getPair().getLossReports()).isEmpty();
    simulation.finishAndVerify();
  }
}
