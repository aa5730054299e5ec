package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Rejoins, and the log's budget. Every test also runs the checks of {@link Simulation}. */
class RejoinScenarioTest {
  @SeededTest
  void drainedLeaderExportsItsTail(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(5));
    Scenario.writeToEveryPartition(simulation);
    SimulatedServer leader = simulation.getPair().getReplicas(EAST, 0).getFirst();
    var cut = simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    Scenario.writeToEveryPartition(simulation);
    Scenario.completeFailover(simulation);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::kill);
    cut.cancel();
    simulation.awaitResult(simulation.getOperator().drainServer(leader.getInfo().name()));
    simulation.runUntil(
        "the leader had left the placement",
        () -> !simulation.getPair().getReplicas(EAST, 0).contains(leader));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  private static final long LOG_BUDGET_BYTES = 32 << 10;

  @SeededTest
  void rejoinSurvivesACrashAndEachOfTwoFailoversReportsItsOwnTail(long seed) {
    var simulation = new Simulation(seed);
    List<RowKey> keys = RowKey.listKeys();
    Scenario.writeKeys(simulation, keys.subList(0, 24), ClientWorkload::put);
    loseTail(simulation, keys.subList(12, 48));
    Scenario.writeKeys(simulation, keys.subList(48, 84), ClientWorkload::put);
    Scenario.awaitFinalReport(simulation);

    CompletableFuture<RoleChange> rejoin = simulation.getOperator().startRejoin(false);
    simulation.runUntil(
        "the rejoin had begun", () -> simulation.getPair().getRoles().transition() != null);
    simulation.runFor(Duration.ofMillis(100 + 40 * (seed % 5)));
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::cutPower);
    assertThat(rejoin).isNotDone();
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    Scenario.requireCompleted(simulation.awaitResult(rejoin));
    loseTail(simulation, keys.subList(40, 70));

    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports())
        .extracting(LossReport::lostRowCount)
        .containsExactly(36L + 9, 30L + 9);
  }

  /** Puts {@code keys}, deletes nine of them, and loses exactly those writes in a failover. */
  private static void loseTail(Simulation simulation, List<RowKey> keys) {
    simulation.runFor(Duration.ofSeconds(2));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    var tail = new ArrayList<>(Scenario.writeKeys(simulation, keys, ClientWorkload::put));
    tail.addAll(Scenario.writeKeys(simulation, keys.subList(0, 9), ClientWorkload::delete));
    LossReport report = Scenario.completeFailover(simulation);
    assertThat(tail).allMatch(write -> report.isLost(write.getReceipt()));
    lag.cancel();
  }

  @SeededTest
  void rejoinWithDiscardRebuildsAClusterThatHasLostEveryDisk(long seed) {
    var simulation = Scenario.createWithLogBudget(seed, LOG_BUDGET_BYTES);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    servers.forEach(SimulatedServer::cutPower);
    Scenario.completeFailover(simulation);
    servers.forEach(server -> server.getDisk().restoreImage(new DiskImage()));
    servers.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));

    Scenario.completeRejoin(simulation, true);

    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isFalse();
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
  }

  @SeededTest
  void rejoinTakesASnapshotIfTheTailHasLeftTheLog(long seed) {
    var simulation = Scenario.createWithLogBudget(seed, LOG_BUDGET_BYTES);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(30));
    Scenario.completeFailover(simulation);
    lag.cancel();

    Scenario.completeRejoin(simulation, false);

    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isFalse();
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
  }

  @SeededTest
  void logRetentionStaysBoundedAndTheStandbyIsCopiedOverASlowLink(long seed) {
    var simulation = Scenario.createWithLogBudget(seed, 2 * LOG_BUDGET_BYTES);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable outage = Scenario.isolateCluster(simulation, WEST);
    for (int second = 0; second < 90; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(servers)
          .allMatch(server -> server.getDisk().getImage().getLogSizeBytes() < 3 * LOG_BUDGET_BYTES);
    }
    servers.forEach(SimulatedServer::cutPower);
    servers.forEach(SimulatedServer::start);
    Scheduler.Cancellable slowLink =
        simulation.getNetwork().limitBandwidth(Scenario.selectStreamLane(simulation), 50_000);
    outage.cancel();
    var copiedPartitions = new HashSet<Integer>();
    simulation
        .getNetwork()
        .addObserver((_, destination, message) -> {
          if (message instanceof PeerMessage.SnapshotPage page
              && destination.getSite().equals(WEST)) {
            copiedPartitions.add(page.partition());
          }
        });

    RoleChange change = Scenario.runSwitchover(simulation, true, LONG_TIMEOUT);

    assertThat(change.active()).isEqualTo(WEST);
    assertThat(copiedPartitions).hasSize(simulation.getPair().getPartitionCount());
    slowLink.cancel();
    simulation.finishAndVerify();
  }
}
