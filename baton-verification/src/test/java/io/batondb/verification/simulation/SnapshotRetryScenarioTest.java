package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Snapshots whose pages are lost together with their connection. */
class SnapshotRetryScenarioTest {
  @SeededTest
  void lostPageIsRequestedAgain(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofSeconds(1))));
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var requestCount = new AtomicInteger();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof PeerMessage.SnapshotRequest
              && simulation.getPair().getTopology().getGeneration(WEST) > 1
              && requestCount.incrementAndGet() == 1) {
            simulation.getNetwork().stallOpenConnections(Scenario.selectStreamLane(simulation));
          }
        });

    Scenario.completeRejoin(simulation, true);

    assertThat(requestCount).hasPositiveValue();
    simulation.finishAndVerify();
  }
}
