package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.Message;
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
import io.batondb.verification.simulation.workload.MisroutedWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.IntStream;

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
            NodeSettings.DEFAULT.tombstoneGrace(),
            NodeSettings.DEFAULT.snapshotBytesPerSecond(),
            NodeSettings.DEFAULT.cursors());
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
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofSeconds(1))));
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

  @SeededTest
  void replicaAnswersEveryReadBeforeItIsDeleted(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(4));
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    SimulatedServer server = simulation.getPair().getReplicas(EAST, 0).getLast();
    RowKey key = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).getFirst();
    simulation.awaitResult(simulation.getOperator().drainServer(server.toString()));
    simulation.runUntil(
        "the partition was placed elsewhere",
        () -> !simulation.getPair().getReplicas(EAST, 0).contains(server));

    // Every event loop iteration gets a read, the one that deletes the replica too.
    for (int count = 0; count < 200_000 && server.findRows(0) != null; count++) {
      client.readParcel(server, key, _ -> {});
      simulation.runFor(Duration.ofNanos(20_000));
    }
    simulation.runUntil("every read had an answer", client::isIdle);

    assertThat(server.findRows(0)).isNull();
    simulation.finishAndVerify();
  }

  @SeededTest
  void readThatOutlastsItsReplicaDoesNotReturnAnEmptyPage(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(4));
    SimulatedPair pair = simulation.getPair();
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    Scenario.writeToEveryPartition(simulation);
    SimulatedServer leader = pair.getReplicas(EAST, 0).getFirst();
    RowKey key = RowKey.listKeysByPartition(pair.getPartitionCount()).getFirst();

    Scheduler.Cancellable delay = leader.getDisk().addReadLatency(Duration.ofSeconds(15));
    var responses = new ArrayList<Message>();
    IntStream.range(0, 10).forEach(_ -> client.readParcel(leader, key, responses::add));
    simulation.runFor(Duration.ofMillis(100));
    delay.cancel();

    simulation.awaitResult(simulation.getOperator().drainServer(leader.toString()));
    simulation.runUntil("the replica was deleted", () -> leader.findRows(0) == null);

    assertThat(responses).isEmpty();
    simulation.finishAndVerify();
  }
}
