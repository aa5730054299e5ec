package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ForkScenarioTest.createBackup;
import static io.batondb.verification.simulation.ForkScenarioTest.isLost;
import static io.batondb.verification.simulation.ForkScenarioTest.writeHop;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every disk of the Active may be an old copy, and no running server has seen the later disks. */
class RestoredMajorityScenarioTest {
  @SeededTest
  void activeWaitsForTheStandbyAlsoAfterACleanRestart(long seed) {
    var simulation = new Simulation(seed);
    List<Write> writes = restoreWithoutStandby(simulation);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scenario.stopGracefully(simulation, east);
    east.forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(40));
    assertThat(Scenario.getStatus(simulation).problems())
        .anyMatch(problem -> problem.message().contains("fork --keep east --accept-data-loss"));

    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void reportThatNoLeaderHasSeenDoesNotEndTheWait(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(3));
    backup.restoreCopies();
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    List<SimulatedServer> west = simulation.getPair().getServers(WEST);
    west.forEach(SimulatedServer::start);
    east.subList(0, 2).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.stopGracefully(simulation, east.subList(0, 2));
    west.forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(5));

    east.forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(20));
    west.forEach(SimulatedServer::start);
    simulation.finishAndVerify();
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void survivorThatWasCutOffDoesNotReplaceTheStandby(long seed) {
    requireWaitBesideSurvivor(seed, false);
  }

  /** See journal/empty-disk-ends-standby-wait.md. */
  @Test
  @ExpectedFailure("has applied both")
  void emptyDiskBesideAnOldOneDoesNotEndTheWait() {
    requireWaitBesideSurvivor(1, true);
  }

  private static void requireWaitBesideSurvivor(long seed, boolean hasEmptyDisk) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> restored = pair.getServers(EAST).subList(0, 2);
    Machine survivor = pair.getServers(EAST).getLast().getMachine();
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = simulation.getNetwork().block(PathFilter.around(survivor::equals));
    Scheduler.Cancellable loss =
        simulation.getNetwork().dropMessages((machine, _) -> machine.equals(survivor));
    simulation.runFor(Duration.ofSeconds(5));
    var backup = new ClusterBackup(simulation.getDeployment(), pair, restored);
    simulation.runFor(ClusterBackup.COPY_DELAY);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(3));
    backup.restoreCopiesBeside(pair.getServers(EAST).getLast());
    cut.cancel();
    simulation.runFor(Duration.ofSeconds(10));
    loss.cancel();
    if (hasEmptyDisk) {
      restored.getLast().getDisk().restoreImage(new DiskImage());
    }

    restored.forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(20));
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void activeWaitsForAStandbyThatWasTakenOfflineAfterTheCrash(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(3));
    backup.restoreCopies();
    List<SimulatedServer> west = simulation.getPair().getServers(WEST);
    west.forEach(SimulatedServer::start);
    var _ = simulation.getOperator().startOffline();
    simulation.runUntil(
        "west was Offline", () -> WEST.equals(simulation.getPair().findOfflineCluster()));
    west.forEach(SimulatedServer::cutPower);

    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(20));
    west.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void discardOfTheOnlyWitnessEndsTheWaitWithAReport(long seed) {
    var simulation = new Simulation(seed);
    List<Write> lost = restoreWithoutStandby(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runUntil(
        "the data was discarded", () -> simulation.getPair().getTopology().getGeneration(WEST) > 1);

    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);

    simulation.awaitResult(rejoin);
    List<Write> kept = writeHop(simulation, 2);
    assertThat(lost).allMatch(write -> isLost(simulation, write));
    assertThat(kept).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void newServerDoesNotEndTheWait(long seed) {
    var simulation = new Simulation(seed);
    List<Write> writes = restoreWithoutStandby(simulation);

    simulation.awaitResult(simulation.getOperator().addServer(EAST));

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(40));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void abortedFailoverHidesNoErasedWrite(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Write> erased = writeHop(simulation, 2);
    backup.restoreCopies();
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(5));

    var failover = simulation.getOperator().startFailover(true);
    simulation.runUntil(
        "the failover had begun", () -> simulation.getPair().getRoles().getActive() == null);
    lag.cancel();
    simulation.runFor(Duration.ofSeconds(2));
    Operator operator = simulation.getOperator();
    simulation.awaitResult(operator.abortTransition(operator.getLastTransitionId()));
    simulation.awaitResult(failover);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(erased).allMatch(write -> isLost(simulation, write));
    simulation.finishAndVerify();
  }

  @SeededTest
  void oldActiveBehindTheCutReportsAnIncompleteExport(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Write> erased = writeHop(simulation, 2);
    backup.restoreCopies();
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startFailover(true)));

    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(5));
    lag.cancel();

    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(erased).allMatch(write -> isLost(simulation, write));
    assertThat(report.exportComplete()).isFalse();
    assertThat(report.partitions()).allMatch(range -> range.lastPosition() == null);
  }

  @SeededTest
  void operatorEndsTheWaitWithANewEpochAndAnExactReport(long seed) {
    var simulation = new Simulation(seed);
    List<Write> lost = restoreWithoutStandby(simulation);

    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));

    List<Write> kept = writeHop(simulation, 2);
    assertThat(kept).allMatch(write -> write.getReceipt().epoch() == 2);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    ForkScenarioTest.requireRejoinWithout(simulation, lost, kept);
    assertThat(kept).noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void cleanRestartAndSingleCrashesNeedNoStandby(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);

    for (SimulatedServer crashed : east) {
      crashed.cutPower();
      List<SimulatedServer> others = east.stream().filter(other -> !other.equals(crashed)).toList();
      Scenario.stopGracefully(simulation, others);
      others.forEach(SimulatedServer::start);
      Scenario.writeToEveryPartition(simulation);
      crashed.start();
      simulation.runFor(Duration.ofSeconds(10));
      Scenario.writeToEveryPartition(simulation);
    }

    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.finishAndVerify();
  }

  /** See journal/restored-majority.md. */
  @Test
  @ExpectedFailure("unreplicated writes")
  void writesOfWhichNoTraceIsLeftAreReported() {
    var simulation = new Simulation(1);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    ClusterBackup backup = createBackup(simulation, EAST);
    List<Write> lost = writeHop(simulation, 1);
    simulation.expectFork();

    backup.restoreCopies();
    simulation.runFor(Duration.ofMinutes(1));
    lag.cancel();
    simulation.getPair().getServers().forEach(SimulatedServer::start);
    writeHop(simulation, 2);

    assertThat(lost).as("unreplicated writes").allMatch(write -> isLost(simulation, write));
  }

  /** See journal/restored-majority.md. */
  @Test
  @ExpectedFailure("LINEARIZABILITY: STRONG read")
  void activeOnCopiesOfAStoppedClusterServesNoOldRow() {
    var simulation = new Simulation(1);
    ForkScenarioTest.divergeWithoutWest(simulation, createBackup(simulation, EAST));

    Scenario.readEveryKey(simulation);
    simulation.getHistory().verify();
  }

  @SeededTest
  void reportOfAForkCoversNoSurvivingWrite(long seed) {
    var simulation = new Simulation(seed);
    ForkScenarioTest.Fork fork =
        ForkScenarioTest.divergeWithoutWest(simulation, createBackup(simulation, EAST));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));

    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
    Scenario.awaitFinalReport(simulation);

    assertThat(fork.westWrites()).allMatch(write -> isLost(simulation, write));
    assertThat(fork.eastWrites())
        .as("surviving writes")
        .noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void onlyARestartWithoutAnyWitnessBeginsAnEpoch(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scenario.stopGracefully(simulation, east);
    east.forEach(SimulatedServer::start);
    assertThat(writeHop(simulation, 0)).allMatch(write -> write.getReceipt().epoch() == 1);

    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    for (SimulatedServer server : east) {
      server.cutPower();
      server.start();
      simulation.runFor(Duration.ofSeconds(10));
    }
    assertThat(writeHop(simulation, 1)).allMatch(write -> write.getReceipt().epoch() == 1);

    east.forEach(SimulatedServer::cutPower);
    east.forEach(SimulatedServer::start);
    assertThat(writeHop(simulation, 2)).allMatch(write -> write.getReceipt().epoch() > 1);
    assertThat(simulation.getPair().getLossReports()).isEmpty();
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  /** Returns the writes that only west, which is down, has. */
  private static List<Write> restoreWithoutStandby(Simulation simulation) {
    ClusterBackup backup = createBackup(simulation, EAST);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(3));
    backup.restoreCopies();
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    return writes;
  }
}
