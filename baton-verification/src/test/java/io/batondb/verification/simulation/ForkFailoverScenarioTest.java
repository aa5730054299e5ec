package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.fault.ClusterBackup;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** What the report of a failover over a fork says about the receipts of each stream. */
class ForkFailoverScenarioTest {
  @SeededTest
  void failoverAfterDetectionReportsOnlyTheLostStream(long seed) {
    requireExactReport(seed, true);
  }

  @SeededTest
  void failoverBeforeDetectionReportsOnlyTheLostStream(long seed) {
    requireExactReport(seed, false);
  }

  @SeededTest
  void rowsThatHaveLeftTheStandbysLogAreExportedFromItsRowStore(long seed) {
    var simulation = new Simulation(seed);
    var deletedKey = new RowKey("deleted", 0);
    Scenario.writeKeys(simulation, List.of(deletedKey), ClientWorkload::put);
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    List<Write> oldWrites = ForkScenarioTest.writeHop(simulation, 0);
    Scenario.writeKeys(simulation, List.of(deletedKey), ClientWorkload::delete);
    simulation.runFor(Duration.ofSeconds(150));
    ForkScenarioTest.Fork fork = ForkScenarioTest.divergeWithoutWest(simulation, backup);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));

    simulation.awaitResult(simulation.getOperator().resolveFork(EAST));
    LossReport report = Scenario.awaitFinalReport(simulation);
    Scenario.completeRejoin(simulation, false);

    assertThat((long) simulation.replayLoss(report).size()).isEqualTo(report.lostRowCount());
    simulation.runFor(Duration.ofSeconds(1));
    Map<String, String> values = Convergence.exportValues(simulation.getPair(), EAST);
    for (List<Write> writes : List.of(oldWrites, fork.westWrites(), fork.eastWrites())) {
      assertThat(writes)
          .allSatisfy(write -> assertThat(values).containsEntry(write.getKey(), write.getValue()));
    }
    assertThat(values).doesNotContainKey(deletedKey.getName());
  }

  @SeededTest
  void undetectedRestoreWithClocksBehindIsReportedBeforeTheOldClusterReturns(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    simulation.runFor(Duration.ofSeconds(60));
    ForkScenarioTest.writeHop(simulation, 0);
    pair.getServers(EAST)
        .forEach(server -> server.getMachine().setClockOffset(Duration.ofMinutes(-1)));
    ForkScenarioTest.Fork fork = ForkScenarioTest.divergeWithoutWest(simulation, backup);
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    pair.getServers(WEST).forEach(SimulatedServer::start);

    LossReport report = Scenario.completeFailover(simulation);

    assertThat(fork.eastWrites())
        .as("the lost writes of the restored cluster")
        .allMatch(write -> report.isLost(write.getReceipt()));
  }

  private static void requireExactReport(long seed, boolean forkDetected) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    ClusterBackup backup = ForkScenarioTest.createBackup(simulation, EAST);
    List<Write> kept = ForkScenarioTest.writeHop(simulation, 0);
    simulation.runFor(Duration.ofSeconds(5));
    ForkScenarioTest.Fork fork = ForkScenarioTest.divergeWithoutWest(simulation, backup);
    if (!forkDetected) {
      east.forEach(SimulatedServer::kill);
    }
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(6));

    LossReport initial = Scenario.completeFailover(simulation);
    east.forEach(SimulatedServer::start);

    for (LossReport report : List.of(initial, Scenario.awaitFinalReport(simulation))) {
      assertThat(fork.eastWrites()).allMatch(write -> report.isLost(write.getReceipt()));
      assertThat(kept).as("surviving writes").noneMatch(write -> report.isLost(write.getReceipt()));
      assertThat(fork.eastWrites())
          .allMatch(write -> report.getLossStatus(write.getReceipt()) == LossStatus.LOST);
      assertThat(fork.westWrites())
          .noneMatch(write -> report.getLossStatus(write.getReceipt()) == LossStatus.LOST);
    }
  }
}
