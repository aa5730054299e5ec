package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ChangeProbe;
import io.batondb.verification.simulation.workload.LinkPauseProbe;
import java.time.Duration;
import java.util.List;

/**
 * No server acts on the state before a change of the catalog, a load or a link that has returned.
 */
final class CatalogScenarioTest {
  @SeededTest
  void isolatedActiveDoesNotActOnTheOldStateAfterAChangeThroughTheStandby(long seed) {
    for (ChangeProbe.Change change : ChangeProbe.Change.values()) {
      var simulation = new Simulation(seed);
      var probe = new ChangeProbe(simulation.getDeployment(), simulation.getPair(), change, WEST);
      simulation.awaitResult(probe.prepareChange());
      simulation.runFor(Duration.ofSeconds(1));
      Scheduler.Cancellable cut =
          simulation.getNetwork().block(PathFilter.around(Deployment.selectSite(EAST)));
      simulation.awaitResult(probe.startChange(false));
      simulation.awaitResult(probe.getEnd());
      assertThat(probe.getResponseCount()).as("responses after %s", change).isPositive();
      cut.cancel();
      simulation.finishAndVerify();
    }
  }

  @SeededTest
  void serverThatMissesThePauseOfALinkSendsNoLaterRow(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                3, 2, 3, 4, Duration.ofMillis(35), 4 << 20, NodeSettings.DEFAULT));
    List<SimulatedServer> servers = simulation.getDeployment().getThirdCluster().getServers();
    var probe = new LinkPauseProbe(simulation.getDeployment());
    simulation.awaitResult(probe.prepareChange());
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(
                PathFilter.around(servers.getFirst().getMachine()::equals)
                    .restrictToLane(Lane.CONTROL));
    simulation.awaitResult(
        probe.startChange(new Destination.Server(servers.getLast().getInfo().id())),
        Scenario.LONG_TIMEOUT);
    assertThat(probe.getWriteCount()).isPositive();
    cut.cancel();
    simulation.finishAndVerify();
  }
}
