package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ForkScenarioTest.writeHop;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;

/** A later loss takes the export of an earlier one, which is the only copy of its rows. */
class LostExportScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  @SeededTest
  void promotedClusterGetsTheExportOfItsOwnTail(long seed) {
    requireExportAfterPromotion(new Simulation(seed), 0);
  }

  @SeededTest
  void exportThatHasLeftTheLogIsRestoredFromTheRows(long seed) {
    requireExportAfterPromotion(Scenario.createWithLogBudget(seed, 1 << 14), 100);
  }

  private static void requireExportAfterPromotion(Simulation simulation, int laterRoundCount) {
    SimulatedPair pair = simulation.getPair();
    List<Write> lost = loseWrites(simulation);
    LossReport first = Scenario.awaitFinalReport(simulation);
    for (int round = 0; round < laterRoundCount; round++) {
      writeHop(simulation, 2);
    }
    List<Write> later = writeHop(simulation, 2);
    simulation.runFor(Duration.ofSeconds(8));
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    simulation.runFor(SETTLE_TIME);
    assertThat(
            simulation.awaitResult(simulation.getOperator().promoteCluster(EAST, true)).started())
        .isTrue();
    Scenario.writeToEveryPartition(simulation);
    simulation.runUntil("the promotion had a report", () -> pair.getLossReports().size() == 2);

    pair.getServers(WEST).forEach(SimulatedServer::start);
    LossReport second = Scenario.awaitFinalReport(simulation);

    assertThat(second.counts())
        .extracting(LossReport.Count::tableId)
        .hasSizeGreaterThan(0)
        .noneMatch(LostRow::isExportTable);
    assertThat(replayExport(simulation, second)).allMatch(row -> row.table() != null);
    assertThat(replayExport(simulation, first))
        .extracting(MarkedRow::state)
        .hasSameSizeAs(lost)
        .containsOnly(MarkedRow.State.RECOVERED);
    assertThat(Convergence.exportValues(pair, EAST))
        .containsAllEntriesOf(ForkScenarioTest.indexValues(lost))
        .containsAllEntriesOf(ForkScenarioTest.indexValues(later));
  }

  @SeededTest
  void replacedReplicaReturnsTheExportThatARecoveryHasLost(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> west = pair.getServers(WEST);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Write> lost = writeHop(simulation, 1);
    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    Scenario.completeFailover(simulation);
    simulation.runFor(SETTLE_TIME);
    west.getLast().kill();
    lag.cancel();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    LossReport first = Scenario.awaitFinalReport(simulation);
    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    west.subList(0, 2).forEach(SimulatedServer::cutPower);
    west.getLast().start();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(
            simulation
                .awaitResult(simulation.getOperator().recoverPartitions(WEST, null, true))
                .started())
        .isTrue();
    Scenario.writeToEveryPartition(simulation);

    west.forEach(SimulatedServer::start);
    simulation.runUntil("west was ready", () -> west.stream().allMatch(SimulatedServer::isReady));

    assertThat(replayExport(simulation, first)).hasSameSizeAs(lost);
    simulation.runFor(SETTLE_TIME);
    assertThat(Convergence.exportValues(pair, WEST))
        .containsAllEntriesOf(ForkScenarioTest.indexValues(lost));
  }

  private static List<Write> loseWrites(Simulation simulation) {
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Write> lost = writeHop(simulation, 1);
    Scenario.completeFailover(simulation);
    lag.cancel();
    return lost;
  }

  private static List<MarkedRow> replayExport(Simulation simulation, LossReport report) {
    return simulation.awaitResult(simulation.getOperator().scanLoss(report, true));
  }
}
