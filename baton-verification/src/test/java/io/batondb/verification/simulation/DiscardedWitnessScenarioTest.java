package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.RaftMessage;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.Network;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A discard of the Standby causes a loss report only while the Active awaits its confirmation. */
class DiscardedWitnessScenarioTest {
  @SeededTest
  void discardDuringTheWaitIsReported(long seed) {
    Simulation simulation = restartWithoutStandby(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);

    pair.getServers(WEST).forEach(SimulatedServer::start);

    simulation.awaitResult(rejoin);
    simulation.finishAndVerify();
    assertThat(pair.getLossReports()).isNotEmpty();
  }

  /** The replicas hear that the Standby has more, but elect no leader before it is discarded. */
  @SeededTest
  void discardAfterAReportOnWhichNoLeaderHasActedIsReported(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    List<Receipt> erased = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable voteLoss =
        simulation
            .getNetwork()
            .dropMessages((destination, message) ->
                destination.getSite().equals(EAST)
                    && message instanceof PeerMessage.RaftEnvelope envelope
                    && envelope.message() instanceof RaftMessage.VoteRequest);
    backup.restoreCopies();
    pair.getServers().forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(5));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);
    simulation.runFor(Duration.ofSeconds(5));

    voteLoss.cancel();

    simulation.awaitResult(rejoin);
    assertThat(erased)
        .allMatch(
            receipt -> pair.getLossReports().stream().anyMatch(report -> report.isLost(receipt)));
    simulation.finishAndVerify();
  }

  /** The old Active's seal would take the position of an erased write, and be within the cut. */
  @SeededTest
  void promotionOfTheDiscardedStandbyBeforeTheReportCoversTheErasedWrites(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    List<Receipt> erased = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    backup.restoreCopies();
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    pair.getServers().forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(5));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var _ = simulation.getOperator().startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);
    simulation.awaitResult(
        simulation.getOperator().abortTransition(simulation.getOperator().getLastTransitionId()));
    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    cut.cancel();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(
            simulation.awaitResult(simulation.getOperator().promoteCluster(WEST, true)).started())
        .isTrue();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.runUntil("the failover had a report", () -> !pair.getLossReports().isEmpty());

    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(erased).allMatch(report::isLost);
    assertThat(report.partitions()).allMatch(range -> range.lastPosition() == null);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void recoveryThatEmptiesTheWitnessDuringTheWaitIsReported(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    List<Receipt> erased = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    backup.restoreCopies();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    RecoveryScenarioTest.eraseDisks(simulation, WEST, 3);

    assertThat(RecoveryScenarioTest.requestRecovery(simulation, WEST).started()).isTrue();
    Scenario.writeToEveryPartition(simulation);

    assertThat(erased).allMatch(receipt -> RecoveryScenarioTest.isLost(simulation, receipt));
    simulation.finishAndVerify();
  }

  /** See journal/false-report-after-discard.md. */
  @SeededTest
  void serverThatHasMissedTheConfirmationReportsNoLoss(long seed) {
    Simulation simulation = restartWithoutStandby(seed);
    SimulatedPair pair = simulation.getPair();
    SimulatedServer absent = pair.getServers(EAST).getFirst();
    absent.kill();
    pair.getServers(WEST).forEach(SimulatedServer::start);
    Scenario.writeToEveryPartition(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runFor(Duration.ofSeconds(5));

    absent.start();
    simulation.runFor(Duration.ofSeconds(10));
    lag.cancel();

    Scenario.requireCompleted(simulation.awaitResult(rejoin));
    simulation.finishAndVerify();
    assertThat(pair.getLossReports()).isEmpty();
  }

  /** The server must win an election just after it has caught up, so the leader's end varies. */
  @Test
  void serverThatHasMissedTheConfirmationAndLeadsAtOnceReportsNoLoss() {
    for (int killDelayMillis = 700; killDelayMillis <= 1100; killDelayMillis += 50) {
      Simulation simulation = restartWithoutStandby(1);
      SimulatedPair pair = simulation.getPair();
      SimulatedServer absent = pair.getServers(EAST).getFirst();
      absent.kill();
      pair.getServers(WEST).forEach(SimulatedServer::start);
      Scenario.writeToEveryPartition(simulation);
      Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
      var _ = Scenario.blockStream(simulation);
      var _ = simulation.getOperator().startRejoin(true);
      simulation.runFor(Duration.ofSeconds(5));

      absent.start();
      var _ = absent.getDisk().addLatency(Duration.ofMillis(100));
      simulation.runFor(Duration.ofMillis(killDelayMillis));
      pair.getServers(EAST).get(1).kill();
      simulation.runFor(Duration.ofSeconds(6));

      assertThat(pair.getLossReports())
          .as("reports after killDelayMillis=%d", killDelayMillis)
          .isEmpty();
    }
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void crashOfAVoterThatHasLeftThePlacementLosesNoWrite(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(4));
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    List<SimulatedServer> crashed = pair.getReplicas(EAST, 0).subList(0, 2);
    SimulatedServer drained = crashed.getFirst();
    simulation.runFor(Duration.ofSeconds(3));
    var _ = simulation.getOperator().drainServer(drained.getInfo().name());
    simulation.runUntil(
        "the replica had left the placement", () -> !pair.getReplicas(EAST, 0).contains(drained));
    crashed.forEach(RestartScenarioTest::crashAndCopyFiles);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);

    crashed.forEach(SimulatedServer::start);

    simulation.awaitResult(rejoin);
    simulation.finishAndVerify();
  }

  @SeededTest
  void crashJustAfterAWaitHasBegunDoesNotSpreadItToOtherPartitions(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(4));
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(3));
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    List<SimulatedServer> copied = pair.getReplicas(EAST, 0).subList(0, 2);
    copied.forEach(RestartScenarioTest::crashAndCopyFiles);
    copied.forEach(SimulatedServer::start);
    simulation.runUntil(
        "a wait was stored",
        () -> copied.stream().anyMatch(DiscardedWitnessScenarioTest::hasStoredWait));

    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    pair.getServers(EAST).forEach(SimulatedServer::start);

    List<RowKey> keysWithIntactMajority =
        RowKey.listKeysByPartition(pair.getPartitionCount()).stream()
            .filter(key ->
                !pair.getReplicas(EAST, key.getPartition(pair.getPartitionCount()))
                    .containsAll(copied))
            .toList();
    assertThat(Scenario.writeKeys(simulation, keysWithIntactMajority, ClientWorkload::put))
        .isNotEmpty();
  }

  /** The replica hears of the wait also after the report has begun the next epoch. */
  @ParameterizedTest(name = "crashDelayMillis={0}")
  @ValueSource(ints = {150, 250})
  void replicaThatLagsAndCrashesAfterTheReportBeginsNoSecondWait(int crashDelayMillis) {
    var simulation = new Simulation(1);
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    pair.getServers(EAST).getLast().cutPower();
    Scenario.writeToEveryPartition(simulation);
    pair.getServers().forEach(RestartScenarioTest::crashAndCopyFiles);
    Machine lagging = pair.getServers(EAST).getLast().getMachine();
    Scheduler.Cancellable entryLoss =
        simulation
            .getNetwork()
            .dropMessages((destination, message) ->
                destination.equals(lagging)
                    && message instanceof PeerMessage.RaftEnvelope envelope
                    && envelope.message() instanceof RaftMessage.AppendRequest append
                    && !append.entries().isEmpty());
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var _ = Scenario.blockStream(simulation);
    var _ = simulation.getOperator().startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runUntil("the loss was reported", () -> !pair.getLossReports().isEmpty());
    simulation.runFor(Duration.ofMillis(crashDelayMillis));

    pair.getServers(EAST).getLast().kill();
    simulation.runFor(Duration.ofSeconds(5));
    int reportCount = pair.getLossReports().size();
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    entryLoss.cancel();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(pair.getLossReports()).hasSize(reportCount);
  }

  private static boolean hasStoredWait(SimulatedServer server) {
    return server.getDisk().getImage().getState(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID).length > 0;
  }

  @SeededTest
  void discardAfterACrashOfIntactDisksIsNotReported(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    pair.getServers().forEach(SimulatedServer::cutPower);
    pair.getServers(EAST).forEach(SimulatedServer::start);
    Scenario.writeToEveryPartition(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var rejoin = simulation.getOperator().startRejoin(true);

    pair.getServers(WEST).forEach(SimulatedServer::start);

    simulation.awaitResult(rejoin);
    simulation.finishAndVerify();
    assertThat(pair.getLossReports()).isEmpty();
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void leaderThatLearnsOfTheDiscardAfterItsReportDoesNotRepeatIt(long seed) {
    Simulation simulation = restartWithoutStandby(seed);
    SimulatedPair pair = simulation.getPair();
    Network network = simulation.getNetwork();
    Machine leader = pair.getReplicas(EAST, 0).getFirst().getMachine();
    Scheduler.Cancellable progressLoss =
        network.dropMessages((destination, message) ->
            message instanceof PeerMessage.StreamProgress progress
                && progress.partition() == 0
                && !destination.equals(leader));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    var faults = new ArrayList<Scheduler.Cancellable>();
    pair.addLossObserver(report -> {
      if (report.partitions().getFirst().isAffected() && faults.isEmpty()) {
        faults.add(network.block(PathFilter.around(leader::equals)));
      }
    });
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runUntil("the data was discarded", () -> pair.getTopology().getGeneration(WEST) > 1);
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runUntil("partition=0 had a report", () -> !faults.isEmpty());
    // The next leader then learns of the discard before it has committed the new epoch.
    pair.getServers(EAST)
        .forEach(server -> faults.add(server.getDisk().addLatency(Duration.ofMillis(150))));
    simulation.runFor(Duration.ofMillis(100));

    progressLoss.cancel();
    simulation.runFor(Duration.ofSeconds(10));
    lag.cancel();
    faults.forEach(Scheduler.Cancellable::cancel);

    simulation.awaitResult(rejoin);
    simulation.finishAndVerify();
    assertThat(pair.getLossReports())
        .filteredOn(report -> report.partitions().getFirst().isAffected())
        .hasSize(1);
  }

  private static Simulation restartWithoutStandby(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    simulation.getPair().getServers().forEach(RestartScenarioTest::crashAndCopyFiles);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    east.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    return simulation;
  }
}
