package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;

/** The first start of a pair, with servers that start later than the rebuild delay. */
final class FoundingScenarioTest {
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);

  @SeededTest
  void foundersThatStartAfterTheFirstMoveStillFoundTheirPartitions(long seed) {
    var events = new EventQueue(seed);
    var simulation =
        new Simulation(
            events,
            DeploymentSettings.DEFAULT
                .withServerCount(5)
                .withNode(NodeSettings.DEFAULT.withRebuildDelay(REBUILD_DELAY)),
            deployment -> {
              SimulatedPair pair = deployment.getPair();
              List<SimulatedServer> lateInitialVoters = pair.getReplicas(EAST, 1).subList(0, 2);
              deployment.getServers().stream()
                  .filter(server -> !lateInitialVoters.contains(server))
                  .forEach(SimulatedServer::start);
              events.runFor(REBUILD_DELAY.multipliedBy(4));
              assertThat(pair.getTopology().rebalancedClusters()).contains(EAST);
            });

    Scenario.startLoad(simulation);
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
  }
}
