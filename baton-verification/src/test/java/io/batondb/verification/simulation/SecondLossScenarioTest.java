package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.RecoveryOperator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A cluster loses its majority after a failover, before the old Active has rejoined. */
class SecondLossScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  @SeededTest
  void replayFailsIfALaterLossHasTakenTheExport(long seed) {
    var simulation = new Simulation(seed);
    failOverWithTail(simulation).cancel();
    LossReport report = Scenario.awaitFinalReport(simulation);

    recoverFromErasedDisks(simulation, 3);

    assertThatThrownBy(
            () -> simulation.awaitResult(simulation.getOperator().scanLoss(report, true)))
        .hasMessageContaining("only 0 of lostRowCount=" + report.lostRowCount());
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void rewoundClusterDropsTheRowsThatTheActiveHasLostSince(long seed) {
    loseRowsOfRewind(writeReplicatedRows(new Simulation(seed)), 2);
  }

  @SeededTest
  void rewoundClusterRestoresAnActiveWithoutDisks(long seed) {
    loseRowsOfRewind(writeReplicatedRows(new Simulation(seed)), 3);
  }

  /** The state at the cut lists no table, although the rewind has copied rows. */
  @SeededTest
  void snapshotsOfAPromotedRewoundClusterHaveATableThatWasEmptyAtTheCut(long seed) {
    var simulation = new Simulation(seed);
    var pair = simulation.getPair();
    Scheduler.Cancellable lag = failOverWithTail(simulation);
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    var _ = simulation.getOperator().startRejoin(false);
    simulation.runFor(SETTLE_TIME);
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(20));
    lag.cancel();
    assertThat(
            simulation.awaitResult(simulation.getOperator().promoteCluster(EAST, true)).blockers())
        .isEmpty();
    simulation.runUntil("east was promoted", () -> pair.getRoles().transition() == null);
    var expectedValues = Convergence.exportValues(pair, EAST);
    assertThat(expectedValues).hasSameSizeAs(RowKey.listKeys());

    SimulatedServer rebuilt = pair.getServers(EAST).getLast();
    int expectedRowCount = countRows(rebuilt, pair.getPartitionCount());
    rebuilt.cutPower();
    rebuilt.getDisk().restoreImage(new DiskImage());
    rebuilt.start();
    simulation.runUntil("the server was rebuilt", rebuilt::isReady);
    assertThat(countRows(rebuilt, pair.getPartitionCount())).isEqualTo(expectedRowCount);

    pair.getServers(WEST).forEach(SimulatedServer::start);
    Scenario.completeRejoin(simulation, true);
    Scenario.completeSwitchover(simulation);
    assertThat(Convergence.exportValues(pair, WEST)).isEqualTo(expectedValues);
  }

  private static int countRows(SimulatedServer server, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .map(partition -> Objects.requireNonNull(server.findRows(partition)).size())
        .sum();
  }

  @SeededTest
  void rewoundClusterAndRestoredActiveAgreeOnATableThatWasEmptyAtTheCut(long seed) {
    loseRowsOfRewind(new Simulation(seed), 3);
  }

  @SeededTest
  void recoveryDuringAFailoverKeepsTheOldActivesCopy(long seed) {
    var simulation = writeReplicatedRows(new Simulation(seed));
    loseNewActiveBeforeItsReport(simulation);

    recoverFromErasedDisks(simulation, 3);

    assertThat(simulation.getPair().getLossReports())
        .allSatisfy(report ->
            assertThat(simulation.getHistory().getWrites())
                .noneMatch(write -> report.isLost(write.getReceipt())));
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void recoveryDuringAFailoverReportsAnIncompleteExportIfTheCopyIsUnreachable(long seed) {
    var simulation = writeReplicatedRows(new Simulation(seed));
    loseNewActiveBeforeItsReport(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());

    recoverFromErasedDisks(simulation, 3);
    cut.cancel();

    List<LossReport> reports = simulation.getPair().getLossReports();
    assertThat(reports.getFirst().partitions()).allMatch(range -> range.cutPosition() == 0);
    simulation.runUntil(
        "the report was final", () -> simulation.getPair().getStoredLossReport(2).isFinal());
    assertThat(simulation.getPair().getStoredLossReport(2).exportComplete()).isFalse();
  }

  /** Stops west once east follows its epoch, but before the failover has recorded its cuts. */
  private static void loseNewActiveBeforeItsReport(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    simulation.runFor(SETTLE_TIME);
    var _ = simulation.getOperator().startFailover(true);
    simulation.runUntil("west was promoted", () -> pair.getRoles().epoch() == 2);
    // A transaction that is sent into the cut could otherwise commit, and record the report.
    Scheduler.Cancellable noLateCommits = pair.getRoleStore().preventLateCommits();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(
                    Deployment.selectSite(WEST), pair.getRoleStore().getMachine()::equals));
    simulation.runUntil(
        "east followed epoch 2",
        () ->
            IntStream.range(0, pair.getPartitionCount())
                .boxed()
                .flatMap(partition -> pair.streamAppliedLogs(EAST, partition))
                .allMatch(log -> log.getHead().role().epoch() == 2));
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(20));
    noLateCommits.cancel();
    cut.cancel();
    simulation.runFor(SETTLE_TIME);
    assertThat(pair.getLossReports()).isEmpty();
  }

  private static Simulation writeReplicatedRows(Simulation simulation) {
    Scenario.writeToEveryPartition(simulation);
    return simulation;
  }

  @SeededTest
  void activeWithoutDisksFetchesTheOldActivesLogUpToTheCut(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofHours(1))));
    failOverWithTail(writeReplicatedRows(simulation)).cancel();
    LossReport failover = Scenario.awaitFinalReport(simulation);
    Scheduler.Cancellable delay =
        simulation
            .getNetwork()
            .addDelay(Scenario.selectStreamLane(simulation), Duration.ofMillis(700));

    recoverFromErasedDisks(simulation, 3);

    assertThat(simulation.getPair().getLossReports().getLast().partitions())
        .allMatch(range ->
            range.cutPosition() == failover.partitions().get(range.partition()).cutPosition());
    delay.cancel();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void oldActiveRejoinsFromASurvivorWhoseEntriesWereReplacedBeforeTheCut(long seed) {
    var simulation = writeReplicatedRows(new Simulation(seed));
    simulation.runFor(SETTLE_TIME);
    List<SimulatedServer> servers = simulation.getPair().getReplicas(EAST, 0);
    SimulatedServer deposed = servers.getFirst();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.around(deposed.getMachine()::equals).restrictToLane(Lane.RAFT));
    simulation
        .getWorkloads()
        .addClient(EAST, Scenario.LONG_TIMEOUT)
        .put(RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).getFirst());
    simulation.runFor(Duration.ofMillis(200));
    deposed.cutPower();
    cut.cancel();
    writeReplicatedRows(simulation).runFor(SETTLE_TIME);
    servers.forEach(SimulatedServer::cutPower);
    Scenario.completeFailover(simulation);

    servers.subList(1, 3).forEach(server -> server.getDisk().restoreImage(new DiskImage()));
    servers.forEach(SimulatedServer::start);
    RecoveryOperator.createAtConsole(simulation.getDeployment()).start();

    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isFalse();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  private static void loseRowsOfRewind(Simulation simulation, int erasedCount) {
    Scheduler.Cancellable lag = failOverWithTail(simulation);
    simulation.runFor(SETTLE_TIME);
    simulation.getPair().getServers(WEST).getLast().kill();
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    CompletableFuture<RoleChange> rejoin = simulation.getOperator().startRejoin(false);
    simulation.runFor(SETTLE_TIME);
    assertThat(Scenario.getStatus(simulation).getCluster(EAST).partitions())
        .allMatch(partition -> partition.epoch() == 2);

    simulation.getPair().getServers(WEST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(20));
    lag.cancel();
    recoverFromErasedDisks(simulation, erasedCount);

    Scenario.requireCompleted(simulation.awaitResult(rejoin));
    Scenario.completeSwitchover(simulation);
    Scenario.readEveryKey(simulation);
    simulation.finishAndVerify();
  }

  /** Returns the block of the stream, which is still in force. */
  private static Scheduler.Cancellable failOverWithTail(Simulation simulation) {
    simulation.runFor(SETTLE_TIME);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    Scenario.completeFailover(simulation);
    Scenario.awaitFinalReport(simulation);
    return lag;
  }

  private static void recoverFromErasedDisks(Simulation simulation, int erasedCount) {
    List<SimulatedServer> servers = simulation.getPair().getServers(WEST);
    servers.forEach(SimulatedServer::cutPower);
    servers
        .subList(0, erasedCount)
        .forEach(server -> server.getDisk().restoreImage(new DiskImage()));
    servers.forEach(SimulatedServer::start);
    new RecoveryOperator(
            simulation.getOperator(), simulation.getPair(), simulation.getDeployment().getEvents())
        .start();
    simulation.runUntil(
        "the second loss was reported", () -> simulation.getPair().getLossReports().size() > 1);
  }
}
