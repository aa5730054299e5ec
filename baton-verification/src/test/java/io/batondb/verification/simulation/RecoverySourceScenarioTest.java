package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ForkScenarioTest.indexValues;
import static io.batondb.verification.simulation.ForkScenarioTest.writeHop;
import static io.batondb.verification.simulation.RecoveryScenarioTest.eraseDisks;
import static io.batondb.verification.simulation.RecoveryScenarioTest.isLost;
import static io.batondb.verification.simulation.RecoveryScenarioTest.recoverCluster;
import static io.batondb.verification.simulation.RecoveryScenarioTest.requestRecovery;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;

/** From which copy {@code recover} continues, and where it cuts. */
class RecoverySourceScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  /** A replica that restarts within this interval has applied nothing. */
  private static final Duration NO_CHECKPOINT = Duration.ofHours(1);

  @SeededTest
  void restartedSurvivorKeepsItsWritesAfterARoleChange(long seed) {
    Simulation simulation = createSimulation(seed, NO_CHECKPOINT);
    Scenario.completeSwitchover(simulation);
    List<Write> writes = writeWithout(simulation, EAST);
    restartWithOneDisk(simulation, WEST);
    startCluster(simulation, EAST);

    assertThat(requestRecovery(simulation, WEST).steps())
        .extracting(RecoveryPlan.Step::source)
        .containsOnly("west-3");

    requireRows(simulation, WEST, writes);
  }

  @SeededTest
  void chosenSourceDoesNotDeleteTheOnlyLaterCopy(long seed) {
    Simulation simulation = createSimulation(seed, NO_CHECKPOINT);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    List<Write> writes = writeWithout(simulation, WEST);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);
    startCluster(simulation, WEST);
    var request = new AdminRequest.RecoverPartitions(EAST, List.of(), WEST, true, true, false);

    assertThat(
            simulation.awaitResult(simulation.getOperator().recoverPartitions(request)).blockers())
        .singleElement()
        .asString()
        .contains("server=east-3 would delete its copy");

    eraseDisks(simulation, EAST, 2);
    assertThat(
            simulation.awaitResult(simulation.getOperator().recoverPartitions(request)).started())
        .isTrue();
    writeHop(simulation, 2);
    simulation.runFor(SETTLE_TIME);
    simulation.getPair().getLossReports().forEach(simulation::replayLoss);
    requireRows(simulation, EAST, writes);
  }

  @SeededTest
  void restartedStandbyWithTheLongerLogIsRecoveredFirst(long seed) {
    Simulation simulation = createSimulation(seed, NO_CHECKPOINT);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    simulation.getPair().getServers(EAST).getLast().kill();
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(SETTLE_TIME);
    restartWithOneDisk(simulation, WEST);
    restartWithOneDisk(simulation, EAST);

    assertThat(requestRecovery(simulation, EAST).blockers())
        .singleElement()
        .asString()
        .contains("'baton recover --cluster west' first");

    assertThat(requestRecovery(simulation, WEST).started()).isTrue();
    simulation.runFor(SETTLE_TIME);
    assertThat(requestRecovery(simulation, EAST).started()).isTrue();
    requireRows(simulation, EAST, writes);
  }

  @SeededTest
  void recoveryWaitsForTheOfflineClusterThatItCopies(long seed) {
    Simulation simulation = createSimulation(seed, NO_CHECKPOINT);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(SETTLE_TIME);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    eraseDisks(simulation, EAST, 3);

    assertThat(requestRecovery(simulation, EAST).steps())
        .extracting(RecoveryPlan.Step::source)
        .containsOnly(WEST);
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, WEST);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(simulation.getPair().getLossReports()).isEmpty();
    isolation.cancel();

    requireRows(simulation, EAST, writes);
    assertThat(writes).noneMatch(write -> isLost(simulation, write.getReceipt()));
  }

  @SeededTest
  void recoveryOfTheStandbyDoesNotLowerALaterCut(long seed) {
    Simulation simulation = createSimulation(seed, Duration.ofSeconds(2));
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    restartWithOneDisk(simulation, WEST);
    recoverCluster(simulation, WEST);
    simulation.runFor(SETTLE_TIME);
    Scenario.completeSwitchover(simulation);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(SETTLE_TIME);
    eraseDisks(simulation, WEST, 2);

    recoverCluster(simulation, WEST);

    assertThat(writes).noneMatch(write -> isLost(simulation, write.getReceipt()));
  }

  private static Simulation createSimulation(long seed, Duration checkpointInterval) {
    return new Simulation(
        new EventQueue(seed),
        DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(checkpointInterval)));
  }

  /** Returns writes that every replica of the Active has, and {@code standby} lacks. */
  private static List<Write> writeWithout(Simulation simulation, String standby) {
    simulation.runFor(SETTLE_TIME);
    simulation.getPair().getServers(standby).forEach(SimulatedServer::cutPower);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(1));
    return writes;
  }

  /** Only the last server of {@code cluster} keeps its disk. */
  private static void restartWithOneDisk(Simulation simulation, String cluster) {
    SimulatedServer survivor = simulation.getPair().getServers(cluster).getLast();
    survivor.cutPower();
    eraseDisks(simulation, cluster, 2);
    startCluster(simulation, cluster);
  }

  private static void startCluster(Simulation simulation, String cluster) {
    simulation.getPair().getServers(cluster).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));
  }

  private static void requireRows(Simulation simulation, String active, List<Write> writes) {
    writeHop(simulation, 2);
    simulation.runFor(SETTLE_TIME);
    assertThat(Convergence.exportValues(simulation.getPair(), active))
        .containsAllEntriesOf(indexValues(writes));
  }
}
