package io.batondb.verification.simulation;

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
import java.time.Duration;
import java.util.List;

/** The loss report of an old Active whose restored disks precede its last activation. */
final class RestoredEpochScenarioTest {
  @SeededTest
  void oldActiveThatReceivesItsOwnActivationReportsAnIncompleteExport(long seed) {
    requireIncompleteExport(seed, Duration.ofSeconds(1));
  }

  @SeededTest
  void oldActiveThatReceivesItsOwnActivationInASnapshotReportsAnIncompleteExport(long seed) {
    requireIncompleteExport(seed, Duration.ofSeconds(150));
  }

  /** After a long {@code backupAge}, west's log no longer reaches back to the backup. */
  private static void requireIncompleteExport(long seed, Duration backupAge) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClusterBackup backup = createBackupBeforeActivation(simulation);
    assertThat(ForkScenarioTest.writeHop(simulation, 1))
        .allMatch(write -> write.getReceipt().epoch() == 2);
    simulation.runFor(backupAge);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Write> erased = ForkScenarioTest.writeHop(simulation, 2);
    backup.restoreCopies();
    lag.cancel();
    pair.getServers(WEST).forEach(SimulatedServer::start);

    var failover = simulation.getOperator().startFailover(true);
    simulation.runUntil("the failover had begun", () -> pair.getRoles().getActive() == null);
    pair.getServers(EAST).forEach(SimulatedServer::start);
    Scenario.requireCompleted(simulation.awaitResult(failover));

    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(erased).allMatch(write -> report.isLost(write.getReceipt()));
    assertThat(report.exportComplete()).as("%s", report).isFalse();
    assertThat(report.partitions()).allMatch(range -> range.lastPosition() == null);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  /** An aborted failover gives the isolated east epoch 2, which it activates after the copy. */
  private static ClusterBackup createBackupBeforeActivation(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    Operator operator = simulation.getOperator();
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    var failover = operator.startFailover(true);
    simulation.runUntil("the failover had begun", () -> pair.getRoles().getActive() == null);
    simulation.awaitResult(operator.abortTransition(operator.getLastTransitionId()));
    simulation.awaitResult(failover);
    simulation.runFor(Duration.ofSeconds(1));
    var backup = new ClusterBackup(simulation.getDeployment(), pair, pair.getServers(EAST));
    simulation.runFor(ClusterBackup.COPY_DELAY);
    isolation.cancel();
    simulation.runFor(Duration.ofSeconds(5));
    return backup;
  }
}
