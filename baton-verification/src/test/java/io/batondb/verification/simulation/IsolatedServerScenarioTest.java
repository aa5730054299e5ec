package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A server that is cut from some of its peers, but not from the role store, takes itself for the
 * controller.
 */
class IsolatedServerScenarioTest {
  private static final Duration REBUILD_DELAY = Duration.ofSeconds(5);

  @SeededTest
  void isolatedServerDoesNotAbortALongCatchUp(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    cutServer(simulation, pair.getServers(EAST).getLast(), pair.getServers());
    simulation.runFor(Duration.ofSeconds(8));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(5));

    CompletableFuture<RoleChange> switchover =
        simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(10));
    lag.cancel();

    Scenario.requireCompleted(simulation.awaitResult(switchover));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void replicasAreRebuiltAndTheGrantorsSettle(int unreachableCount) {
    Simulation simulation = createSimulation(4);
    SimulatedPair pair = simulation.getPair();
    SimulatedServer isolated = pair.getServers(EAST).get(1);
    List<SimulatedServer> others =
        Stream.of(EAST, WEST)
            .flatMap(cluster -> pair.getServers(cluster).stream())
            .limit(unreachableCount)
            .toList();

    cutServer(simulation, isolated, others);
    simulation.runFor(Duration.ofSeconds(25));
    long roleVersion = pair.getRoles().version();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(pair.getRoles().version()).isEqualTo(roleVersion);
    if (unreachableCount > 1) {
      assertThat(pair.getTopology().getPartitions(isolated.getInfo())).isEmpty();
    }
  }

  @Test
  void survivorOfALostMajorityRefusesASwitchover() {
    Simulation simulation = createSimulation(3);
    simulation.getPair().getServers(EAST).subList(0, 2).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(2));

    RoleChange change =
        simulation.awaitResult(
            simulation
                .getOperator()
                .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT),
            Duration.ofSeconds(10));

    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.NOT_STARTED);
  }

  @SeededTest
  void lossReportBecomesFinalWhileTheLowestServerGetsNoReportFromTheOtherCluster(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    simulation
        .getNetwork()
        .block(
            PathFilter.between(
                    pair.getServers(WEST).getFirst().getMachine()::equals,
                    Deployment.selectSite(EAST))
                .restrictToLane(Lane.CONTROL));

    Scenario.completeFailover(simulation);

    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isTrue();
  }

  @SeededTest
  void lossReportBecomesFinalWhileALeaderIsCutFromTheOtherCluster(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    cutServer(simulation, pair.getServers(WEST).getFirst(), pair.getServers(EAST));

    Scenario.completeFailover(simulation);

    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isTrue();
  }

  @SeededTest
  void lossReportBecomesFinalWhileALeaderOfTheOldClusterIsCutFromTheActive(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Receipt> lost = Scenario.writeToEveryPartition(simulation);
    cutServer(simulation, pair.getServers(EAST).getFirst(), pair.getServers(WEST));

    Scenario.completeFailover(simulation);
    lag.cancel();

    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(report.exportComplete()).isTrue();
    assertThat(report.lostRowCount()).isEqualTo(lost.size());
    Scenario.completeRejoin(simulation, false);
  }

  @SeededTest
  void replicationContinuesWhileALeaderOfTheActiveIsCutFromTheStandby(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    cutServer(simulation, pair.getServers(EAST).getFirst(), pair.getServers(WEST));
    List<Receipt> receipts = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(receipts).noneMatch(Scenario.completeFailover(simulation)::isLost);
  }

  private static Simulation createSimulation(int serverCount) {
    return new Simulation(
        new EventQueue(1),
        DeploymentSettings.DEFAULT
            .withServerCount(serverCount)
            .withNode(NodeSettings.DEFAULT.withRebuildDelay(REBUILD_DELAY)));
  }

  private static void cutServer(
      Simulation simulation, SimulatedServer server, List<SimulatedServer> peers) {
    List<Machine> machines =
        peers.stream()
            .filter(peer -> !peer.equals(server))
            .map(SimulatedServer::getMachine)
            .toList();
    simulation
        .getNetwork()
        .block(PathFilter.between(server.getMachine()::equals, machines::contains));
  }
}
