package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.NodeSettings;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.RaftSettings;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import java.time.Duration;

/**
 * One scenario per bug that a random run has found. A seed stops reproducing its bug as soon as the
 * code draws another random number, so each is a script. {@code journal/simulator.md} describes
 * them.
 */
class RegressionTest {
  @SeededTest
  void catchUpFromDiskIsNotLimitedToOnePushPerShipInterval(long seed) {
    DeploymentSettings defaults = DeploymentSettings.DEFAULT;
    var node =
        new NodeSettings(
            RaftSettings.DEFAULT,
            Duration.ofSeconds(30),
            256,
            Duration.ofMillis(20),
            128,
            1 << 20,
            Long.MAX_VALUE,
            1 << 20,
            NodeSettings.DEFAULT.rebuildDelay(),
            NodeSettings.DEFAULT.tombstoneGrace());
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                3, 1, 1, 2, defaults.siteDelay(), defaults.highWatermarkBytes(), node));
    simulation.getWorkloads().startAllPaths(Scenario.LONG_TIMEOUT, Duration.ofMillis(20));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    simulation.runFor(Duration.ofSeconds(10));
    cut.cancel();

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.awaitResult(simulation.getOperator().getStatus()).lagMillis())
        .isLessThan(1000);
    simulation.finishAndVerify();
  }

  @SeededTest
  void checkpointThatIsReplayedAfterACrashShowsNoLaterRows(long seed) {
    var simulation = new Simulation(seed);
    simulation
        .getWorkloads()
        .addClient(Deployment.EAST, Scenario.LONG_TIMEOUT)
        .start(Duration.ofMillis(10));
    simulation.getWorkloads().addVerifier(Deployment.EAST).start(Duration.ofMillis(200));
    SimulatedServer server = simulation.getPair().getServers(Deployment.WEST).getLast();

    for (int count = 0; count < 10; count++) {
      // The verifier's reads are held back until the server has restarted and replayed its log.
      Scheduler.Cancellable cut =
          simulation
              .getNetwork()
              .block(PathFilter.around(server.getMachine()::equals).restrictToLane(Lane.CLIENT));
      simulation.runFor(Duration.ofMillis(500));
      server.kill();
      server.start();
      cut.cancel();
      simulation.runFor(Duration.ofSeconds(2));
    }

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void serverThatRestartsWithAStaleCatalogKeepsTheLogForItsInboundLink(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.saveEvery(Duration.ofSeconds(1))));
    SimulatedPair third = simulation.getDeployment().getThirdCluster();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(
                    Deployment.selectSite(Deployment.THIRD),
                    Deployment.selectSite(Deployment.EAST)));
    ClientWorkload writer = simulation.getWorkloads().addInboundClient(LONG_TIMEOUT);
    writer.start(Duration.ofMillis(10));
    simulation.runFor(Duration.ofSeconds(3));
    writer.stop();
    simulation.runUntil("the writes were acknowledged", writer::isIdle);
    Scheduler.Cancellable lag = third.getRoleStore().addReadLag(_ -> true, Duration.ofSeconds(15));

    third.getServers().forEach(SimulatedServer::kill);
    third.getServers().forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(12));

    assertThat(third.getServers())
        .allMatch(server -> server.getDisk().getImage().getLog(0).getBaseIndex() == 0);
    lag.cancel();
    cut.cancel();
    simulation.finishAndVerify();
  }
}
