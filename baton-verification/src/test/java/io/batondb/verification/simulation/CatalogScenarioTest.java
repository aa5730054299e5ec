package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.common.CursorSettings;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ChangeProbe;
import io.batondb.verification.simulation.workload.LinkPauseProbe;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  @Test
  void tableBeyondTheLimitOfTheHeapIsRefusedUntilOneIsDropped() {
    // 5/16 of this heap holds 40 tables of 5 KiB on each of 4 replicas.
    NodeSettings settings =
        NodeSettings.DEFAULT.withCursors(CursorSettings.forHeap(16 * 4 * 40 * 1024));
    var simulation =
        new Simulation(new EventQueue(1), DeploymentSettings.DEFAULT.withNode(settings));
    var operator = simulation.getOperator();
    Catalog catalog = simulation.awaitResult(operator.createTable("first", RowKey.SCHEMA));
    for (int index = catalog.tables().size(); index < 40; index++) {
      simulation.awaitResult(operator.createTable("table_" + index, RowKey.SCHEMA));
    }
    assertThatThrownBy(() -> simulation.awaitResult(operator.createTable("excess", RowKey.SCHEMA)))
        .hasMessageContaining("table=excess would exceed maxTableCount=40");

    simulation.awaitResult(operator.createTable("first", RowKey.SCHEMA));
    simulation.awaitResult(operator.dropTable(catalog.findTable("first").id()));
    assertThat(simulation.awaitResult(operator.createTable("excess", RowKey.SCHEMA)).tables())
        .hasSize(40);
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
    assertThat(probe.hasPausedLink()).isTrue();
    assertThat(probe.getWriteCount()).isPositive();
    cut.cancel();
    simulation.finishAndVerify();
  }
}
