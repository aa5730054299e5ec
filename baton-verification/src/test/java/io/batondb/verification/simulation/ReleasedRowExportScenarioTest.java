package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ForkScenarioTest.writeHop;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A last resort lowers a failover's cut below rows that the old Active's logs have released. */
class ReleasedRowExportScenarioTest {
  @SeededTest
  void exportHasTheLastMutationOfEachReleasedKey(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofSeconds(1))));
    SimulatedPair pair = simulation.getPair();
    List<Write> firstWrites = writeHop(simulation, 1);
    List<Write> lastWrites = writeHop(simulation, 1);
    // A log is truncated only at every 32nd entry.
    for (int round = 0; round < 40; round++) {
      writeHop(simulation, 0);
    }
    simulation.runFor(Duration.ofSeconds(5));
    long cutPosition = failOverAndEmptyWest(simulation);
    // The streams are compared only once the new one has reached the cut.
    for (int round = 0; round < cutPosition; round++) {
      writeHop(simulation, 2);
    }

    LossReport report = startEastAndAwaitReport(simulation);

    assertThat(pair.hasDiscardedEntries(EAST)).isFalse();
    assertThat(report.exportComplete()).isFalse();
    assertThat(simulation.awaitResult(simulation.getOperator().scanLoss(report, false)))
        .extracting(marked -> marked.row().version())
        .containsAll(listVersions(lastWrites))
        .doesNotContainAnyElementsOf(listVersions(firstWrites));
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void rowsThatASnapshotHasConfirmedMayLeaveTheLog(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withNode(Scenario.checkpointEvery(Duration.ofSeconds(1))));
    IntStream.range(0, 40).forEach(_ -> writeHop(simulation, 0));
    simulation.runFor(Duration.ofSeconds(5));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    IntStream.range(0, 2).forEach(_ -> writeHop(simulation, 1));
    var rejoin = simulation.getOperator().startRejoin(true);
    simulation.runFor(Duration.ofSeconds(1));
    lag.cancel();
    Scenario.requireCompleted(simulation.awaitResult(rejoin));
    IntStream.range(0, 40).forEach(_ -> writeHop(simulation, 0));
    simulation.runFor(Duration.ofSeconds(5));

    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    lag = Scenario.blockStream(simulation);
    var _ = simulation.getOperator().startRejoin(true);
    simulation.runFor(Duration.ofSeconds(3));
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(
            simulation.awaitResult(simulation.getOperator().promoteCluster(WEST, true)).started())
        .isTrue();
    writeHop(simulation, 2);
    lag.cancel();

    assertThat(startEastAndAwaitReport(simulation).exportComplete()).isFalse();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  /** See journal/emptied-active-delays-export.md. */
  @Test
  @ExpectedFailure("the failover's report was final")
  void reportBecomesFinalWhileTheEmptiedStreamIsBelowTheCut() {
    var simulation = new Simulation(1);
    for (int round = 0; round < 40; round++) {
      writeHop(simulation, 0);
    }
    simulation.runFor(Duration.ofSeconds(5));
    failOverAndEmptyWest(simulation);
    writeHop(simulation, 1);

    startEastAndAwaitReport(simulation);
  }

  /** Returns the highest cut of the failover. */
  private static long failOverAndEmptyWest(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    long cutPosition =
        Scenario.completeFailover(simulation).partitions().stream()
            .mapToLong(LossReport.Range::cutPosition)
            .max()
            .orElseThrow();
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    for (SimulatedServer server : pair.getServers(WEST)) {
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(20));
    var request = new AdminRequest.RecoverPartitions(WEST, List.of(), null, true, true, true);
    assertThat(
            simulation.awaitResult(simulation.getOperator().recoverPartitions(request)).started())
        .isTrue();
    return cutPosition;
  }

  private static LossReport startEastAndAwaitReport(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.runUntil(
        "the failover's report was final", () -> pair.getLossReports().getFirst().isFinal());
    return pair.getLossReports().getFirst();
  }

  private static List<Long> listVersions(List<Write> writes) {
    return writes.stream()
        .map(write -> Objects.requireNonNull(write.getReceipt()).version())
        .toList();
  }
}
