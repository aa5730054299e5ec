package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ClientCore;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;

/** What the Java client needs in order to judge a receipt. */
final class LossStatusScenarioTest {
  @SeededTest
  void receiptIsJudgedWhileTheFirstPartitionHasNoQuorum(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(6));
    SimulatedPair pair = simulation.getPair();
    Receipt receipt = Scenario.writeToEveryPartition(simulation).getLast();
    pair.getReplicas(EAST, 0).subList(0, 2).forEach(SimulatedServer::kill);
    var process = simulation.getDeployment().addClientMachine("client", "office").startProcess();
    var client = new ClientCore(pair.startRouter(process, null), Duration.ofSeconds(10));

    assertThat(simulation.awaitResult(client.getLossStatus(receipt)))
        .isEqualTo(LossStatus.NOT_LOST);
  }
}
