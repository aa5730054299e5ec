package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.backup.BackupSession;
import io.batondb.producer.backup.Backups;
import io.batondb.producer.backup.Restores;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.TimeRange;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.FaultInjector;
import io.batondb.verification.simulation.operator.RandomOperator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** A backup through role changes, lost servers and an unreachable location. */
final class BackupScenarioTest extends BackupFixture {
  private long startUnderLoad(Simulation started) {
    startSimulation(started);
    Scenario.startLoad(simulation);
    return startBackup().getRestorePointMillis();
  }

  @SeededTest
  void continuesThroughSwitchoversAFailoverAndARejoin(long seed) {
    long startMillis = startUnderLoad(new Simulation(seed));
    for (int count = 0; count < 2; count++) {
      simulation.runFor(Duration.ofSeconds(3));
      Scenario.completeSwitchover(simulation);
    }
    simulation.runFor(Duration.ofSeconds(3));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(8));
    long lostMillis = getTimeMillis();
    Scenario.completeFailover(simulation);
    cut.cancel();
    assertThat(Scenario.awaitFinalReport(simulation).lostRowCount()).isPositive();
    Scenario.completeRejoin(simulation, false);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.finishAndVerify();

    assertExactRestores(requireContinuousBackup(startMillis), 4);
    assertExactRestore(lostMillis);
    assertThat(listProblems()).isEmpty();
    assertThat(
            restoreValues(
                openSession(simulation.getDeployment().getThirdCluster()),
                RowKey.TABLE,
                lostMillis))
        .as("the rows in a cluster of another size")
        .isEqualTo(computeValues(lostMillis));
  }

  @SeededTest
  void continuesWhenServersAreLostAndRebuilt(long seed) {
    long startMillis =
        startUnderLoad(
            new Simulation(
                new EventQueue(seed),
                DeploymentSettings.DEFAULT
                    .withServerCount(4)
                    .withNode(
                        Scenario.checkpointEvery(Duration.ofMillis(300))
                            .withRebuildDelay(Duration.ofSeconds(3)))));
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedServer lost = simulation.getPair().getServers(WEST).getFirst();
    lost.cutPower();
    simulation.runFor(Duration.ofSeconds(12));
    lost.getDisk().restoreImage(new DiskImage());
    lost.start();
    simulation.runFor(Duration.ofSeconds(15));
    simulation.finishAndVerify();

    assertExactRestores(requireContinuousBackup(startMillis), 2);
  }

  /** A copy takes about 20 s, and each server of the Standby loses its leaderships every 6 s. */
  @SeededTest
  void baseCopiesOutlastTheirLeaderships(long seed) {
    NodeSettings defaults = NodeSettings.DEFAULT;
    // The cache's size determines that of a part.
    var settings =
        new NodeSettings(
            defaults.raft(),
            defaults.checkpointInterval(),
            16 << 10,
            defaults.shipInterval(),
            defaults.maxPushBytes(),
            defaults.streamWindowBytes(),
            defaults.logBudgetBytes(),
            defaults.diskReserveBytes(),
            defaults.rebuildDelay(),
            defaults.tombstoneGrace(),
            2 << 10,
            defaults.cursors());
    var events = new EventQueue(seed);
    startSimulation(new Simulation(events, DeploymentSettings.DEFAULT.withNode(settings)));
    Scenario.writeKeys(
        simulation,
        IntStream.range(0, 2000).mapToObj(index -> new RowKey("key" + index, 0)).toList(),
        ClientWorkload::put);
    List<SimulatedServer> standby = simulation.getPair().getServers(WEST);
    Duration faultTime = Duration.ofSeconds(90);
    for (int second = 0; second < faultTime.toSeconds(); second += 2) {
      SimulatedProcess process =
          Objects.requireNonNull(
              standby.get(second / 2 % standby.size()).getMachine().findProcess());
      events.schedule(
          Duration.ofSeconds(second),
          () -> events.schedule(Duration.ofMillis(800), process.pause()::cancel));
    }

    long startMillis = getTimeMillis();
    long restoreMillis = startBackup().getRestorePointMillis();

    assertThat(Duration.ofMillis(getTimeMillis() - startMillis))
        .isBetween(Duration.ofSeconds(15), faultTime);
    simulation.runFor(faultTime);
    assertExactRestores(requireContinuousBackup(restoreMillis), 1);
    assertThat(getObjects().keySet().stream().filter(name -> name.contains("-base-")))
        .hasSizeLessThan(2 * simulation.getPair().getPartitionCount());
  }

  @SeededTest
  void continuesWhenADiscardedClusterRejoinsWithoutTheLog(long seed) {
    long startMillis =
        startUnderLoad(
            new Simulation(
                new EventQueue(seed),
                DeploymentSettings.DEFAULT.withNode(
                    Scenario.checkpointEvery(Duration.ofMillis(300)))));
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.runFor(Duration.ofSeconds(5));
    locations.cutOff(_ -> true);
    Scenario.completeRejoin(simulation, true);
    locations.cutOff(_ -> false);
    simulation.runFor(Duration.ofSeconds(15));
    simulation.finishAndVerify();

    assertExactRestores(requireContinuousBackup(startMillis), 2);
  }

  @SeededTest
  void activeUploadsWhileOnlyTheStandbyIsCutFromTheLocation(long seed) {
    long startMillis = startUnderLoad(new Simulation(seed));
    locations.cutOff(Deployment.selectSite(WEST));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listProblems()).containsExactly(Problem.Kind.BACKUP_FAILING);
    assertExactRestores(requireContinuousBackup(startMillis), 1);
  }

  @SeededTest
  void unreachableLocationIsReportedAndStopsNoWrite(long seed) {
    long startMillis = startUnderLoad(new Simulation(seed));
    locations.cutOff(_ -> true);
    simulation.runFor(Duration.ofSeconds(65));
    assertThat(listProblems())
        .containsExactlyInAnyOrder(Problem.Kind.BACKUP_FAILING, Problem.Kind.BACKUP_BEHIND);
    assertThat(backups.getStatus().errors())
        .containsExactly("the simulated location is unreachable");
    Scenario.completeSwitchover(simulation);
    locations.cutOff(_ -> false);
    simulation.finishAndVerify();

    Scenario.assertNoApplicationErrors(simulation);
    assertExactRestores(requireContinuousBackup(startMillis), 2);
    assertThat(listProblems()).isEmpty();
  }

  @SeededTest
  void outageBeyondTheLogBudgetLeavesAGapThatNoRestoreCrosses(long seed) {
    long startMillis = startUnderLoad(Scenario.createWithLogBudget(seed, 1 << 16));
    simulation.runFor(Duration.ofSeconds(4));
    locations.cutOff(_ -> true);
    simulation.runFor(Duration.ofSeconds(20));
    long gapMillis = getTimeMillis();
    simulation.runFor(Duration.ofSeconds(20));
    locations.cutOff(_ -> false);
    simulation.stopWorkloads();
    simulation.runFor(Duration.ofSeconds(25));

    Scenario.assertNoApplicationErrors(simulation);
    assertThatThrownBy(() -> restoreValues(session, RowKey.TABLE, gapMillis))
        .hasMessageContaining("does not cover");
    Backups.Verification result = backups.verifyBackup(LOCATION);
    assertThat(result.defects()).isEmpty();
    assertThat(result.ranges()).hasSizeGreaterThan(1);
    assertExactRestore(startMillis);
    assertExactRestores(result.ranges().getLast(), 1);
  }

  /** No leadership lasts for as long as a writer waits for the Active's leader to fill the gap. */
  @SeededTest
  void backupContinuesAfterAGapAlthoughItsLeaderKeepsChanging(long seed) {
    startUnderLoad(Scenario.createWithLogBudget(seed, 1 << 16));
    backups.startBackup(new BackupSettings(LOCATION, DAY, DAY, Duration.ofSeconds(5)));
    locations.cutOff(_ -> true);
    simulation.runFor(Duration.ofSeconds(40));
    simulation.stopWorkloads();
    locations.cutOff(_ -> false);
    long endMillis = getTimeMillis();
    SimulatedServer preferred = simulation.getPair().getReplicas(WEST, 0).getFirst();

    for (int round = 0; round < 4; round++) {
      Scenario.stopGracefully(simulation, List.of(preferred));
      simulation.runFor(Duration.ofSeconds(8));
      preferred.start();
      simulation.runFor(Duration.ofSeconds(12));
    }

    assertThat(backups.getStatus().getRestorePointMillis()).isGreaterThan(endMillis);
  }

  /** Without a Standby, the Active uploads writes that only it has. */
  @SeededTest
  void tailThatWasUploadedAndThenLostIsNotRestored(long seed) {
    startUnderLoad(new Simulation(seed));
    simulation.runFor(Duration.ofSeconds(3));
    long survivingMillis = getTimeMillis();
    simulation.runFor(UPLOAD_INTERVAL.multipliedBy(2));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.runFor(Duration.ofSeconds(6));
    long lostMillis = getTimeMillis();
    Map<String, String> valuesWithTail = restoreValues(session, RowKey.TABLE, lostMillis);
    locations.cutOff(_ -> true);
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::cutPower);
    cut.cancel();

    simulation.getDeployment().permitLastResorts();

    simulation.awaitResult(simulation.getOperator().promoteCluster(WEST, true));
    simulation.runUntil(
        "west was Active",
        () ->
            WEST.equals(simulation.getPair().getRoles().getActive())
                && !simulation.getPair().getLossReports().isEmpty());
    simulation.runFor(Duration.ofSeconds(2));
    locations.cutOff(_ -> false);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(computeValues(lostMillis)).isNotEqualTo(valuesWithTail);
    assertExactRestore(lostMillis);
    assertExactRestore(survivingMillis);
    assertExactRestore(getTimeMillis());
  }

  @SeededTest
  void rowsOfEmptiedPartitionsAreRestoredOnlyAsLostWrites(long seed) {
    startUnderLoad(new Simulation(seed));
    simulation.stopWorkloads();
    long timeMillis = getTimeMillis();
    Map<String, String> expected = restoreValues(session, RowKey.TABLE, timeMillis);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    simulation.getPair().getServers(EAST).forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    simulation.runFor(Duration.ofSeconds(10));
    var recovery = new AdminRequest.RecoverPartitions(EAST, List.of(), null, true, true, true);
    assertThat(
            simulation.awaitResult(simulation.getOperator().recoverPartitions(recovery)).started())
        .isTrue();
    simulation.runFor(Duration.ofSeconds(25));

    BackupSession third = openSession(simulation.getDeployment().getThirdCluster());
    assertThatThrownBy(() -> restoreValues(third, RowKey.TABLE, timeMillis))
        .hasMessageContaining("does not cover");
    assertThatThrownBy(() -> restoreValues(session, RowKey.TABLE, timeMillis))
        .hasMessageContaining("--include-lost");
    new Restores(session, LOCATION, true).restoreTable(RowKey.TABLE, "recovered", timeMillis);
    assertThat(readValues(session, "recovered")).isNotEmpty().isEqualTo(expected);
    assertThat(restoreValues(session, RowKey.TABLE, null))
        .isEqualTo(readValues(session, RowKey.TABLE));
  }

  @SeededTest
  void timeInTheFutureIsAGapAndTheBackupContinuesAfterItsRepair(long seed) {
    startSimulation(new Simulation(seed));
    var client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    simulation.awaitResult(client.writeRow(new SideTableClient.Mutation(0, "before")));
    long startMillis = startBackup().getRestorePointMillis();
    setClockOffsets(Duration.ofHours(8));
    simulation.runUntil(
        "the time was in the future",
        () -> getTimeMillis() > startMillis + Duration.ofHours(1).toMillis());
    simulation.awaitResult(client.writeRow(new SideTableClient.Mutation(0, "future")));
    // The catalog keeps this time from the future until its next change.
    simulation.awaitResult(
        new SideTableClient(simulation.getDeployment(), simulation.getPair(), "future")
            .createTable(Destination.ANY_SERVER));
    simulation.runFor(Duration.ofSeconds(6));
    long gapMillis = client.getTimeMicros() / 1000;
    setClockOffsets(Duration.ZERO);
    simulation.runUntil(
        "the time was correct", () -> listProblems().contains(Problem.Kind.FUTURE_STREAM_TIME));
    assertThatThrownBy(() -> restoreValues(session, client.getName(), gapMillis))
        .hasMessageContaining("does not cover");
    for (int partition = 0; partition < simulation.getPair().getPartitionCount(); partition++) {
      var request = new TimeRepairRequest(partition);
      simulation.runUntil(
          "the repair had ended",
          () ->
              !simulation
                  .awaitResult(
                      client.callServer(
                          Destination.OWNER_LEADER, request, TimeRepairRequest.Response.class))
                  .repairing());
    }
    simulation.awaitResult(client.writeRow(new SideTableClient.Mutation(0, "after")));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(restoreValues(session, client.getName(), startMillis)).containsValue("before");
    assertThatThrownBy(() -> restoreValues(session, client.getName(), gapMillis))
        .hasMessageContaining("does not cover");
    assertThat(restoreValues(session, client.getName(), null)).containsValue("after");
    assertThat(backups.verifyBackup(LOCATION).defects()).isEmpty();
  }

  private void setClockOffsets(Duration offset) {
    simulation
        .getDeployment()
        .getServers()
        .forEach(server -> server.getMachine().setClockOffset(offset));
    simulation.getPair().getRoleStore().getMachine().setClockOffset(offset);
  }

  @SeededTest
  void retentionDeletesOldObjectsAndKeepsItsPeriodRestorable(long seed) {
    startSimulation(new Simulation(seed));
    Scenario.startLoad(simulation);
    Duration retention = Duration.ofSeconds(20);
    long startMillis = startBackup(retention, Duration.ofSeconds(6)).getRestorePointMillis();
    simulation.runFor(Duration.ofSeconds(40));
    int objectCount = getObjects().size();
    simulation.runFor(Duration.ofSeconds(40));
    long endMillis = backups.stopBackup().timeMillis();

    assertThat(getObjects().size()).isLessThan(objectCount * 3 / 2);
    assertThat(backups.verifyBackup(LOCATION).defects()).isEmpty();
    assertExactRestores(new TimeRange(endMillis - retention.toMillis() + 3000, endMillis), 2);
    assertThatThrownBy(() -> restoreValues(session, RowKey.TABLE, startMillis))
        .hasMessageContaining("does not cover");
  }

  /** Every time that the backup claims to cover must be exact, whatever has failed. */
  @SeededTest
  void randomFaultsNeverMakeARestoreWrong(long seed) {
    var events = new EventQueue(seed);
    startSimulation(new Simulation(events, DeploymentSettings.drawSettings(events)));
    Scenario.startLoad(simulation);
    startBackup(DAY, events.drawDuration(2000, 60_000));
    var operator = new RandomOperator(simulation.getOperator(), simulation.getDeployment());
    var faults = new FaultInjector(simulation.getDeployment(), List.of());
    locations.setFailureProbability(events.drawElement(List.of(0.0, 0.01, 0.1)));
    operator.start();
    faults.start();
    simulation.runFor(Duration.ofSeconds(30));
    operator.stop();
    faults.stop();
    locations.setFailureProbability(0);
    simulation.runUntil("every command had ended", operator::isIdle);
    // The clock faults may leave the time unconfirmed, so that stale reads last until their
    // timeout.
    simulation.getWorkloads().getAll().forEach(Workload::stop);
    simulation.runFor(Duration.ofSeconds(25));

    requireContinuousBackup(getTimeMillis());
    backups.stopBackup();
    backups.verifyBackup(LOCATION).ranges().forEach(range -> assertExactRestores(range, 2));
  }
}
