package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ReadOptions;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Restored disks that pass the start-up check, so that only the streams show what is missing. */
class ForkScenarioTest {
  /** The acknowledged writes that only west has, and those that only east has. */
  record Fork(List<Write> westWrites, List<Write> eastWrites) {}

  @SeededTest
  void restoredDiskThatFormsAMajorityWithALaggingOneLosesNothing(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> east = pair.getServers(EAST);
    simulation.runFor(Duration.ofSeconds(1));
    east.get(2).kill();
    var backup = new ClusterBackup(simulation.getDeployment(), pair, List.of(east.get(1)));
    simulation.runFor(ClusterBackup.COPY_DELAY);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(20));

    backup.restoreCopies();
    pair.getServers(WEST).forEach(SimulatedServer::start);
    east.subList(1, 3).forEach(SimulatedServer::start);
    Scenario.requireWaitForServer(simulation, east.getFirst());
    Scenario.recoverEast(simulation);

    Scenario.readEveryKey(simulation);
    writeHop(simulation, 2);
    assertThat(pair.getLossReports()).isNotEmpty();
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
    east.getFirst().start();
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
  }

  @SeededTest
  void restoredActiveFetchesItsRecordsBeforeItServes(long seed) {
    requireRepair(seed, Duration.ofSeconds(3));
  }

  @SeededTest
  void restoredActiveBehindTheStandbysLogFetchesASnapshot(long seed) {
    requireRepair(seed, Duration.ofSeconds(150));
  }

  private static void requireRepair(long seed, Duration backupAge) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    List<Write> writes = writeHop(simulation, 1);
    simulation.runFor(backupAge);

    restartOnBackup(simulation, backup);

    Scenario.readEveryKey(simulation);
    assertThat(writeHop(simulation, 2)).allMatch(write -> write.getReceipt().epoch() > 1);
    assertThat(writes).noneMatch(write -> isLost(simulation, write));
    simulation.finishAndVerify();
  }

  @SeededTest
  void writesThatNeitherClusterHasAreReported(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    List<Write> replicated = writeHop(simulation, 1);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Write> unreplicated = writeHop(simulation, 2);

    restartOnBackup(simulation, backup);
    lag.cancel();

    Scenario.readEveryKey(simulation);
    assertThat(replicated).noneMatch(write -> isLost(simulation, write));
    assertThat(unreplicated).allMatch(write -> isLost(simulation, write));
    simulation.finishAndVerify();
  }

  @SeededTest
  void restoredStandbyCatchesUpWithoutAReport(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, WEST);
    Scenario.startLoad(simulation);

    restartOnBackup(simulation, backup);

    simulation.runFor(Duration.ofSeconds(5));
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }

  @SeededTest
  void forkStopsThePartitionsEvenAfterARestartWithoutTheStandby(long seed) {
    var simulation = new Simulation(seed);
    createFork(simulation);

    PairStatus status = Scenario.getStatus(simulation);
    assertThat(status.problems()).extracting(Problem::kind).contains(Problem.Kind.STREAM_FORK);
    assertThat(status.writable()).isFalse();
    assertThat(status.switchoverBlockers()).isNotEmpty();
    assertThat(status.getCluster(EAST).partitions())
        .allMatch(partition -> partition.lagMillis() == null);
    assertThat(Scenario.runSwitchover(simulation, true, Duration.ofSeconds(3)).outcome())
        .isNotEqualTo(RoleChange.Outcome.COMPLETED);

    simulation.getPair().getServers().forEach(SimulatedServer::kill);
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    client.readParcel(new RowKey("p0", 0), ReadOptions.STRONG);
    Write write = client.put(new RowKey("p0", 0));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(simulation.getHistory().getReadCount()).isZero();
    assertThat(write.getOutcome()).isEqualTo(Write.Outcome.UNKNOWN);
  }

  @SeededTest
  void resolutionKeepsTheActivesStreamAndExportsTheStandbys(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = createFork(simulation);

    assertThatThrownBy(() -> simulation.awaitResult(simulation.getOperator().resolveFork(WEST)))
        .hasMessageContaining("is not the Active");
    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));

    requireRejoinWithout(simulation, fork.westWrites(), fork.eastWrites());
  }

  @SeededTest
  void resolutionReportsTheWritesOfEveryLostBranchButNotThoseOfTheKeptOne(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    simulation.runFor(Duration.ofSeconds(12));
    ClusterBackup secondBackup = createBackup(simulation, EAST);
    List<Write> unreplicated = writeHop(simulation, 1);
    secondBackup.restoreCopiesAsStopped();
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(12));
    List<Write> kept = writeHop(simulation, 2);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));

    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
    Scenario.awaitFinalReport(simulation);

    assertThat(fork.westWrites()).allMatch(write -> isLost(simulation, write));
    assertThat(unreplicated).allMatch(write -> isLost(simulation, write));
    assertThat(kept).as("surviving writes").noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void forkThatAResolutionHasMissedIsReportedLater(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    Machine receiver = simulation.getPair().getReplicas(WEST, 1).getFirst().getMachine();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.between(receiver::equals, machine -> machine.getSite().equals(EAST)));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runUntil(
        "fork",
        () ->
            Scenario.getStatus(simulation).problems().stream()
                .anyMatch(p -> p.kind() == Problem.Kind.STREAM_FORK && EAST.equals(p.cluster())));
    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
    cut.cancel();
    Scenario.awaitFinalReport(simulation);
    requireBothStreamsAfterReplay(simulation, fork);
  }

  private static void requireBothStreamsAfterReplay(Simulation simulation, Fork fork) {
    simulation.runFor(Duration.ofSeconds(15));
    var kinds = Scenario.getStatus(simulation).problems().stream().map(Problem::kind).toList();
    if (kinds.contains(Problem.Kind.STREAM_FORK)) {
      simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
      Scenario.awaitFinalReport(simulation);
    }
    assertThat(fork.westWrites()).allMatch(write -> isLost(simulation, write));
    Scenario.completeRejoin(simulation, false);
    simulation.getPair().getLossReports().forEach(simulation::replayLoss);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(Convergence.exportValues(simulation.getPair(), EAST))
        .containsAllEntriesOf(indexValues(fork.westWrites()))
        .containsAllEntriesOf(indexValues(fork.eastWrites()))
        .isEqualTo(Convergence.exportValues(simulation.getPair(), WEST));
  }

  @SeededTest
  void forkIsDetectedInAnOfflineCluster(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.runFor(Duration.ofSeconds(40));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    requireBothStreamsAfterReplay(simulation, fork);
  }

  @SeededTest
  void forkIsDetectedBeyondTheLogBudget(long seed) {
    var simulation = Scenario.createWithLogBudget(seed, 1 << 16);
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    for (int count = 0; count < 300; count++) {
      writeHop(simulation, 0);
    }
    simulation.runFor(Duration.ofSeconds(100));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    requireBothStreamsAfterReplay(simulation, fork);
  }

  @SeededTest
  void forkIsDetectedAcrossAnEpoch(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    assertThat(Scenario.runSwitchover(simulation, true, Duration.ofSeconds(1)).outcome())
        .isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    requireBothStreamsAfterReplay(simulation, fork);
  }

  @SeededTest
  void switchoverDoesNotCompleteOverAnUndetectedFork(long seed) {
    var simulation = new Simulation(seed);
    requireNoSwitchover(simulation, divergeWithoutWest(simulation, createBackup(simulation, EAST)));
  }

  private static void requireNoSwitchover(Simulation simulation, Fork fork) {
    var change =
        simulation.getOperator().startSwitchover(true, Duration.ofSeconds(20), LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    assertThat(simulation.awaitResult(change).outcome()).isNotEqualTo(RoleChange.Outcome.COMPLETED);
    requireBothStreamsAfterReplay(simulation, fork);
  }

  @SeededTest
  void replayKeepsALaterWriteOfTheKeptStream(long seed) {
    var simulation = new Simulation(seed);
    divergeWithoutWest(simulation, createBackup(simulation, EAST));
    List<Write> latest = writeHop(simulation, 1);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));
    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
    simulation.replayLoss(Scenario.awaitFinalReport(simulation));
    Scenario.completeRejoin(simulation, false);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(Convergence.exportValues(simulation.getPair(), EAST))
        .containsAllEntriesOf(indexValues(latest))
        .isEqualTo(Convergence.exportValues(simulation.getPair(), WEST));
  }

  @SeededTest
  void replayRestoresALaterWriteOfTheLostStream(long seed) {
    var simulation = new Simulation(seed);
    divergeWithoutWest(simulation, createBackup(simulation, EAST));
    List<Write> latest = writeHop(simulation, 1);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));
    Scenario.completeFailover(simulation);
    simulation.replayLoss(Scenario.awaitFinalReport(simulation));
    Scenario.completeRejoin(simulation, false);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(Convergence.exportValues(simulation.getPair(), WEST))
        .containsAllEntriesOf(indexValues(latest))
        .isEqualTo(Convergence.exportValues(simulation.getPair(), EAST));
  }

  @SeededTest
  void recoveryDoesNotHideAnUndetectedFork(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    // The survivor learns the commit index, and so keeps the last writes.
    simulation.runFor(Duration.ofSeconds(2));
    for (SimulatedServer server : simulation.getPair().getServers(EAST).subList(0, 2)) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(
            simulation
                .awaitResult(simulation.getOperator().recoverPartitions(EAST, null, false))
                .started())
        .isTrue();
    writeHop(simulation, 0);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    requireBothStreamsAfterReplay(simulation, fork);
  }

  @SeededTest
  void failoverAfterAForkReportsTheWritesBelowItsCut(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = createFork(simulation);

    LossReport report = Scenario.completeFailover(simulation);

    assertThat(fork.eastWrites()).allMatch(write -> report.isLost(write.getReceipt()));
    requireRejoinWithout(simulation, fork.eastWrites(), fork.westWrites());
  }

  @SeededTest
  void failoverBeforeAForkIsDetectedReportsItToo(long seed) {
    var simulation = new Simulation(seed);
    ClusterBackup backup = createBackup(simulation, EAST);
    requireFailoverOverUndetectedFork(simulation, divergeWithoutWest(simulation, backup));
  }

  private static void requireFailoverOverUndetectedFork(Simulation simulation, Fork fork) {
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::kill);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);

    LossReport report = Scenario.completeFailover(simulation);

    assertThat(fork.eastWrites()).allMatch(write -> report.isLost(write.getReceipt()));
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    requireRejoinWithout(simulation, fork.eastWrites(), fork.westWrites());
  }

  @SeededTest
  void resolutionOfAForkWithinOneEpochExportsTheStandbysStream(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithinOneEpoch(simulation);
    startWest(simulation);

    assertThat(Scenario.getStatus(simulation).writable()).isFalse();
    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));

    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(fork.eastWrites())
        .noneMatch(write -> report.getLossStatus(write.getReceipt()) == LossStatus.LOST);
    requireRejoinWithout(simulation, fork.westWrites(), fork.eastWrites());
  }

  @SeededTest
  void failoverAfterAForkWithinOneEpochReportsTheWritesBelowItsCut(long seed) {
    var simulation = new Simulation(seed);
    Fork fork = divergeWithinOneEpoch(simulation);
    startWest(simulation);

    LossReport report = Scenario.completeFailover(simulation);

    assertThat(fork.eastWrites()).allMatch(write -> report.isLost(write.getReceipt()));
    requireRejoinWithout(simulation, fork.eastWrites(), fork.westWrites());
  }

  @SeededTest
  void failoverBeforeAForkWithinOneEpochIsDetectedReportsItToo(long seed) {
    var simulation = new Simulation(seed);
    requireFailoverOverUndetectedFork(simulation, divergeWithinOneEpoch(simulation));
  }

  @SeededTest
  void switchoverDoesNotCompleteOverAnUndetectedForkWithinOneEpoch(long seed) {
    var simulation = new Simulation(seed);
    requireNoSwitchover(simulation, divergeWithinOneEpoch(simulation));
  }

  /** See journal/stream-forks.md. */
  @Test
  @ExpectedFailure("surviving writes")
  void reportOfAForkWithinOneEpochCoversNoSurvivingWrite() {
    var simulation = new Simulation(1);
    Fork fork = divergeWithinOneEpoch(simulation);
    startWest(simulation);

    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
    Scenario.awaitFinalReport(simulation);

    assertThat(fork.eastWrites())
        .as("surviving writes")
        .noneMatch(write -> isLost(simulation, write));
  }

  @SeededTest
  void resolutionWithoutAForkIsRefused(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);

    assertThatThrownBy(() -> simulation.awaitResult(simulation.getOperator().resolveFork(EAST)))
        .hasMessageContaining("no partition of cluster=east has forked");
    assertThat(simulation.getPair().getRoles().epoch()).isEqualTo(1);
  }

  @SeededTest
  void restoredSourceStallsItsLinkUntilTheOperatorSendsTheTableAgain(long seed) {
    requireStalledLink(seed, false);
  }

  @SeededTest
  void restoredSourceThatPassesTheCursorsAndRestartsStallsItsLink(long seed) {
    requireStalledLink(seed, true);
  }

  private static void requireStalledLink(long seed, boolean restartBeforeContact) {
    var fixture = new LinkFixture(seed);
    SimulatedPair source = fixture.source.pair();
    fixture.createTargetTable();
    fixture.createLink();
    fixture.putRows(20, 10);
    fixture.verifyTarget();
    var backup = new ClusterBackup(fixture.deployment, source, source.getServers());
    fixture.events.runFor(ClusterBackup.COPY_DELAY);
    fixture.putRows(40, 10);
    fixture.verifyTarget();

    // The stream passes the target's cursors before the source can read them.
    Scheduler.Cancellable cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());
    backup.restoreCopies();
    source.getServers().forEach(SimulatedServer::start);
    fixture.putRows(200, 10);
    if (restartBeforeContact) {
      source.getServers().forEach(SimulatedServer::kill);
      source.getServers().forEach(SimulatedServer::start);
    }
    cut.cancel();

    fixture.waitForError("--accept-stale-rows");
    source.getServers().forEach(SimulatedServer::kill);
    source.getServers().forEach(SimulatedServer::start);
    fixture.events.runFor(Duration.ofSeconds(15));
    fixture.waitForError("the source has lost rows");
    fixture.changeLinks(
        new AdminRequest.UpdateLink(LinkFixture.LINK, false, null, List.of(RowKey.TABLE)));
    fixture.verifyTarget();
  }

  static void requireRejoinWithout(Simulation simulation, List<Write> lost, List<Write> kept) {
    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(lost).allMatch(write -> report.isLost(write.getReceipt()));
    assertThat(report.counts().stream().mapToLong(LossReport.Count::rowCount).sum())
        .isEqualTo(lost.size());
    Scenario.writeToEveryPartition(simulation);
    Scenario.completeRejoin(simulation, false);
    simulation.runFor(Duration.ofSeconds(3));
    for (String cluster : List.of(EAST, WEST)) {
      assertThat(Convergence.exportValues(simulation.getPair(), cluster))
          .containsAllEntriesOf(indexValues(kept))
          .doesNotContainKeys(lost.stream().map(Write::getKey).toArray(String[]::new));
    }

    assertThat(simulation.replayLoss(report)).hasSameSizeAs(lost);
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(Convergence.exportValues(simulation.getPair(), EAST))
        .containsAllEntriesOf(indexValues(lost))
        .isEqualTo(Convergence.exportValues(simulation.getPair(), WEST));
  }

  static Map<String, String> indexValues(List<Write> writes) {
    return writes.stream().collect(Collectors.toMap(Write::getKey, Write::getValue));
  }

  private static Fork createFork(Simulation simulation) {
    Fork fork = divergeWithoutWest(simulation, createBackup(simulation, EAST));
    startWest(simulation);
    return fork;
  }

  private static void startWest(Simulation simulation) {
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));
  }

  /**
   * A server that was cut off before the copies has outlived the restore. It is a witness of the
   * restart, which therefore begins no epoch.
   */
  private static Fork divergeWithinOneEpoch(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> restored = pair.getServers(EAST).subList(0, 2);
    SimulatedServer survivor = pair.getServers(EAST).getLast();
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(PathFilter.around(survivor.getMachine()::equals));
    Scheduler.Cancellable loss =
        simulation.getNetwork().dropMessages((machine, _) -> machine.equals(survivor.getMachine()));
    simulation.runFor(Duration.ofSeconds(5));
    var backup = new ClusterBackup(simulation.getDeployment(), pair, restored);
    simulation.runFor(ClusterBackup.COPY_DELAY);
    List<Write> westWrites = writeHop(simulation, 1);
    simulation.expectFork();
    simulation.runFor(simulation.getDeployment().getEvents().drawDuration(1000, 30_000));
    backup.restoreCopiesAsStoppedBeside(survivor);
    cut.cancel();
    simulation.runFor(Duration.ofSeconds(10));
    loss.cancel();
    restored.forEach(SimulatedServer::start);
    var fork = new Fork(westWrites, writeHop(simulation, 2));
    assertThat(pair.getRoles().epoch()).as("the epoch of both streams").isEqualTo(1);
    return fork;
  }

  static Fork divergeWithoutWest(Simulation simulation, ClusterBackup backup) {
    List<Write> westWrites = writeHop(simulation, 1);
    simulation.expectFork();
    // Either stream may end up as the longer one.
    simulation.runFor(simulation.getDeployment().getEvents().drawDuration(1000, 30_000));
    backup.restoreCopiesAsStopped();
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    return new Fork(westWrites, writeHop(simulation, 2));
  }

  static ClusterBackup createBackup(Simulation simulation, String cluster) {
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    var backup =
        new ClusterBackup(
            simulation.getDeployment(),
            simulation.getPair(),
            simulation.getPair().getServers(cluster));
    simulation.runFor(ClusterBackup.COPY_DELAY);
    return backup;
  }

  private static void restartOnBackup(Simulation simulation, ClusterBackup backup) {
    backup.restoreCopies();
    simulation.getPair().getServers().forEach(SimulatedServer::start);
  }

  /** Writes one key with {@code hop} to each partition. */
  static List<Write> writeHop(Simulation simulation, int hop) {
    return Scenario.writeKeys(
        simulation,
        RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
            .map(key -> new RowKey(key.parcel(), hop))
            .toList(),
        ClientWorkload::put);
  }

  static boolean isLost(Simulation simulation, Write write) {
    return simulation.getPair().getLossReports().stream()
        .anyMatch(report -> report.isLost(write.getReceipt()));
  }
}
