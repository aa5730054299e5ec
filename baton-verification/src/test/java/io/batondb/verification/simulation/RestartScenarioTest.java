package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority restarts while the first server of east, which may have more, stays down. */
class RestartScenarioTest {
  /** Longer than the time until a silent voter is excluded. */
  private static final Duration EXCLUSION_DELAY = Duration.ofSeconds(4);

  @SeededTest
  void restoredDiskWaitsForTheOnlyCopyOfUnreplicatedWrites(long seed) {
    requireIntactCopy(seed, /* withElection= */ false);
  }

  @SeededTest
  void intactServerDoesNotHaltAfterAnElectionThatTheRestoredDiskLacks(long seed) {
    requireIntactCopy(seed, /* withElection= */ true);
  }

  private static void requireIntactCopy(long seed, boolean withElection) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = writeAndKill(simulation, 2);
    var backup =
        new ClusterBackup(simulation.getDeployment(), simulation.getPair(), List.of(east.get(1)));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(ClusterBackup.COPY_DELAY);
    if (withElection) {
      Scheduler.Cancellable isolation = isolateServer(simulation, east.getFirst());
      simulation.runFor(Duration.ofSeconds(3));
      isolation.cancel();
    }
    Scenario.writeToEveryPartition(simulation);

    backup.restoreCopies();
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    east.subList(1, 3).forEach(SimulatedServer::start);
    lag.cancel();

    Scenario.requireWaitForServer(simulation, east.getFirst());
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void copyFromJustBeforeTheCrashWaitsAlthoughTheRoleStoreWasReachable(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = writeAndKill(simulation, 2);
    DiskImage copy = east.get(1).getDisk().getImage().copy();
    Scenario.writeToEveryPartition(simulation);

    east.forEach(SimulatedServer::cutPower);
    east.get(1).getDisk().restoreImage(copy);
    east.subList(1, 3).forEach(SimulatedServer::start);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(15));
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void cleanlyStoppedMajorityContinues(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);

    Scenario.stopGracefully(simulation, east);
    east.subList(1, 3).forEach(SimulatedServer::start);

    Scenario.writeToEveryPartition(simulation);
    finishWithoutLoss(simulation);
  }

  /** The first exclusion of the dead server falls into each phase of the others' stop. */
  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 200, 400, 600, 800, 1000, 1200})
  void cleanStopSoonAfterAnotherServersCrashStaysClean(int delayMillis) {
    var simulation = new Simulation(1);
    Scenario.writeToEveryPartition(simulation);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    List<SimulatedServer> majority = east.subList(1, 3);
    majority.forEach(server -> server.getDisk().addLatency(Duration.ofMillis(150)));
    east.getFirst().cutPower();
    simulation.runFor(Duration.ofMillis(delayMillis));

    Scenario.stopGracefully(simulation, majority);
    majority.forEach(SimulatedServer::start);

    Scenario.writeToEveryPartition(simulation);
  }

  @SeededTest
  void cleanStopNeitherCoversALaterCopyNorEndsItsWait(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scenario.stopGracefully(simulation, east);
    east.forEach(SimulatedServer::start);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(EXCLUSION_DELAY);
    east.forEach(RestartScenarioTest::crashAndCopyFiles);
    east.subList(1, 3).forEach(SimulatedServer::start);
    simulation.runFor(EXCLUSION_DELAY);

    Scenario.stopGracefully(simulation, east);
    east.subList(1, 3).forEach(SimulatedServer::start);

    Scenario.requireWaitForServer(simulation, east.getFirst());
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void majorityThatHasExcludedADeadServerSurvivesRepeatedPowerLosses(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> majority = writeAndKill(simulation, 0).subList(1, 3);

    for (SimulatedServer server : majority) {
      server.cutPower();
      server.getDisk().getImage().tearBatchAmbiguously();
    }
    majority.getFirst().start();
    simulation.runFor(EXCLUSION_DELAY);
    majority.getFirst().cutPower();
    majority.forEach(SimulatedServer::start);

    Scenario.writeToEveryPartition(simulation);
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void recordOfADeadServerConfirmsTheDiskOfOneThatCrashedEarlier(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> east = writeAndKill(simulation, 1);

    east.getFirst().cutPower();
    crashAndCopyFiles(east.get(1));
    east.get(1).start();

    Scenario.writeToEveryPartition(simulation);
    finishWithoutLoss(simulation);
  }

  @Test
  void recordOfADeadServerConfirmsADiskThatStartsAlone() {
    requireWritesAfterStarts(1);
  }

  @Test
  void recordOfADeadServerConfirmsADiskThatStartsAloneTwice() {
    requireWritesAfterStarts(2);
  }

  private static void requireWritesAfterStarts(int startCount) {
    var simulation = new Simulation(1);
    List<SimulatedServer> east = writeAndKill(simulation, 1);
    east.getFirst().cutPower();
    crashAndCopyFiles(east.get(1));
    Scheduler.Cancellable isolation = isolateServer(simulation, east.getLast());
    for (int count = 0; count < startCount; count++) {
      east.get(1).cutPower();
      east.get(1).start();
      simulation.runFor(EXCLUSION_DELAY);
    }

    isolation.cancel();

    simulation.runFor(Duration.ofSeconds(30));
    assertThat(Scenario.getStatus(simulation).writable())
        .as("writes after startCount=%d", startCount)
        .isTrue();
  }

  @SeededTest
  void excludedVoterCountsOnlyOnceTheRoleStoreHasRevokedItsExclusion(long seed) {
    var simulation = new Simulation(seed);
    Scheduler.Cancellable outage = healFirstServerAndKillLast(simulation, Duration.ZERO);

    Scenario.requireNoAnswers(simulation, Duration.ofSeconds(15));
    outage.cancel();

    Scenario.writeToEveryPartition(simulation);
    finishWithoutLoss(simulation);
  }

  @SeededTest
  void voterThatHasReturnedCountsWithoutTheRoleStore(long seed) {
    var simulation = new Simulation(seed);
    Scheduler.Cancellable outage = healFirstServerAndKillLast(simulation, Duration.ofSeconds(6));

    Scenario.writeToEveryPartition(simulation);

    outage.cancel();
    finishWithoutLoss(simulation);
  }

  /** Returns an outage of the role store, which begins {@code outageDelay} after the healing. */
  private static Scheduler.Cancellable healFirstServerAndKillLast(
      Simulation simulation, Duration outageDelay) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scheduler.Cancellable isolation = isolateServer(simulation, east.getFirst());
    simulation.runFor(EXCLUSION_DELAY);
    isolation.cancel();
    simulation.runFor(outageDelay);
    east.getLast().kill();
    return simulation
        .getNetwork()
        .block(PathFilter.around(simulation.getPair().getRoleStore().getMachine()::equals));
  }

  private static Scheduler.Cancellable isolateServer(
      Simulation simulation, SimulatedServer server) {
    return simulation.getNetwork().block(PathFilter.around(server.getMachine()::equals));
  }

  /** Returns the servers of east, of which the others have excluded the one at {@code index}. */
  private static List<SimulatedServer> writeAndKill(Simulation simulation, int index) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scenario.writeToEveryPartition(simulation);
    east.get(index).kill();
    simulation.runFor(EXCLUSION_DELAY);
    return east;
  }

  /** Leaves {@code server} with a copy of its current files, which it must suspect. */
  static void crashAndCopyFiles(SimulatedServer server) {
    server.cutPower();
    server.getDisk().restoreImage(server.getDisk().getImage().copy());
  }

  static void finishWithoutLoss(Simulation simulation) {
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    Scenario.readEveryKey(simulation);
    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }
}
