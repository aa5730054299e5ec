package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States in which a healthy majority must not wait for a server that does not return. */
class StallScenarioTest {
  private static final int LOG_BUDGET_BYTES = 1 << 14;
  private static final Duration MAX_WAIT_AFTER_STOP = Duration.ofMillis(100);

  @SeededTest
  void leaderWithAHungDiskPassesItsPartitionsOn(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    SimulatedServer hung = simulation.getPair().getServers(EAST).getFirst();

    Scheduler.Cancellable hang = hung.getDisk().addLatency(Duration.ofDays(1));
    simulation.runFor(NodeSettings.DEFAULT.checkpointInterval().plusSeconds(5));
    Scenario.writeToEveryPartition(simulation);

    hang.cancel();
    hung.kill();
    hung.start();
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void stoppingServerTransfersItsLeadershipsBeforeAnElectionTimeout(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT);

    for (SimulatedServer server : simulation.getPair().getServers(EAST)) {
      simulation.runFor(Duration.ofSeconds(10));
      server.stopGracefully();
      simulation.runUntil("the server had exited", () -> server.findView() == null);
      List<Write> writes =
          RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
              .map(client::put)
              .toList();
      simulation.runFor(MAX_WAIT_AFTER_STOP);

      assertThat(writes).extracting(Write::getOutcome).containsOnly(Write.Outcome.ACKNOWLEDGED);
      server.start();
    }
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void onlyReplicaMovesToAnotherServer(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(1));
    Scenario.startLoad(simulation);
    String oldServer = simulation.getPair().getServers(EAST).getFirst().toString();

    simulation.awaitResult(simulation.getOperator().addServer(EAST));
    simulation.awaitResult(simulation.getOperator().drainServer(oldServer));
    simulation.runFor(Duration.ofSeconds(20));
    simulation.awaitResult(simulation.getOperator().removeServer(oldServer));

    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /**
   * The follower saves a snapshot and dies before its log skips ahead. The next leader has applied
   * less.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void followerAheadOfItsNewLeadersSnapshotContinuesItsLog(long seed) {
    var settings =
        new DeploymentSettings(
            3,
            1,
            1,
            2,
            Duration.ofMillis(35),
            4 << 20,
            NodeSettings.DEFAULT.withDiskLimits(LOG_BUDGET_BYTES, 1 << 20));
    var simulation = new Simulation(new EventQueue(seed), settings);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    SimulatedServer follower = servers.getLast();
    follower.kill();
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    simulation.stopWorkloads();
    simulation.runFor(Duration.ofSeconds(5));

    Scheduler.Cancellable snapshotCut =
        simulation
            .getNetwork()
            .block(PathFilter.around(follower.getMachine()::equals).restrictToLane(Lane.STREAM));
    follower.start();
    simulation.runFor(Duration.ofSeconds(2));
    follower.getDisk().failNextSync(follower::kill);
    snapshotCut.cancel();
    simulation.runUntil("the follower had saved the snapshot", () -> follower.findView() == null);
    // The first server's record must confirm the follower's disk.
    simulation.runFor(Duration.ofSeconds(2));
    servers.getFirst().kill();
    Scenario.stopGracefully(simulation, servers);
    servers.subList(1, 3).forEach(SimulatedServer::start);

    assertThat(Scenario.writeToEveryPartition(simulation)).hasSize(1);
    servers.getFirst().start();
    simulation.finishAndVerify();
  }
}
