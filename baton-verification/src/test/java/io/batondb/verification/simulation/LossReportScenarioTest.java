package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** What the reports and the status say after more than one loss. */
final class LossReportScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(8);

  @SeededTest
  void statusNamesEveryReportOfARecovery(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    restartEastOnEmptyDisks(simulation);

    for (List<Integer> partitions : List.of(List.of(0), List.of(1, 2, 3))) {
      simulation.awaitResult(
          simulation
              .getOperator()
              .recoverPartitions(
                  new AdminRequest.RecoverPartitions(EAST, partitions, null, true, false, false)));
      simulation.runFor(SETTLE_TIME);
    }

    assertThat(listPossibleLosses(simulation))
        .singleElement()
        .asString()
        .contains("4 partitions", "--epoch 2", "--epoch 3");
  }

  @SeededTest
  void recoveryWithoutACopyIsAPossibleLoss(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::kill);

    recoverEastWithoutRows(simulation);
    Scenario.writeToEveryPartition(simulation);

    assertThat(listPossibleLosses(simulation)).isNotEmpty();
  }

  @SeededTest
  void previousFailoverIsNoPossibleLossDuringTheNextOne(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    Scenario.completeFailover(simulation);
    Scenario.awaitFinalReport(simulation);
    Scenario.completeRejoin(simulation, false);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    simulation.runFor(SETTLE_TIME);

    var failover = simulation.getOperator().startFailover(true);

    while (!failover.isDone()) {
      assertThat(listPossibleLosses(simulation)).isEmpty();
    }
  }

  @SeededTest
  void promotionWithALostTailHasItsCutBelowTheWritesSince(long seed) {
    var simulation = new Simulation(seed);
    var cut = simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    IntStream.range(0, 10).forEach(_ -> Scenario.writeToEveryPartition(simulation));
    LossReport first = Scenario.completeFailover(simulation);
    List<Receipt> lost = Scenario.writeToEveryPartition(simulation);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    cut.cancel();
    simulation.runFor(SETTLE_TIME);

    simulation.awaitResult(simulation.getOperator().promoteCluster(EAST, true));
    simulation.runFor(SETTLE_TIME);

    LossReport second = simulation.getPair().getStoredLossReport(3);
    for (Receipt receipt : lost) {
      LossReport.Range range = second.partitions().get(receipt.partition());
      assertThat(range.cutPosition()).isLessThan(receipt.position());
      assertThat(range.cutTimeMillis())
          .isEqualTo(first.partitions().get(receipt.partition()).cutTimeMillis());
      assertThat(second.getLossStatus(receipt)).isEqualTo(LossStatus.LOST);
    }
  }

  @SeededTest
  void writeOfAnEpochThatTheStandbyHasMissedIsLostWhateverItsVersion(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    IntStream.range(0, 30).forEach(_ -> Scenario.writeToEveryPartition(simulation));
    simulation.runFor(Duration.ofSeconds(1));
    pair.getServers(WEST).forEach(SimulatedServer::kill);
    pair.getServers(EAST)
        .forEach(server -> server.getMachine().setClockOffset(Duration.ofMinutes(-2)));
    pair.getRoleStore().getMachine().setClockOffset(Duration.ofMinutes(-2));
    recoverEastWithoutRows(simulation);
    List<Receipt> lost = Scenario.writeToEveryPartition(simulation);
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    pair.getServers(WEST).forEach(SimulatedServer::start);

    LossReport report = Scenario.completeFailover(simulation);

    assertThat(lost).extracting(report::getLossStatus).containsOnly(LossStatus.LOST);
  }

  private static void recoverEastWithoutRows(Simulation simulation) {
    restartEastOnEmptyDisks(simulation);
    simulation.awaitResult(
        simulation
            .getOperator()
            .recoverPartitions(
                new AdminRequest.RecoverPartitions(EAST, List.of(), null, true, true, true)));
  }

  private static void restartEastOnEmptyDisks(Simulation simulation) {
    for (SimulatedServer server : simulation.getPair().getServers(EAST)) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(SETTLE_TIME);
  }

  private static List<String> listPossibleLosses(Simulation simulation) {
    return Scenario.getStatus(simulation).problems().stream()
        .filter(problem -> problem.kind() == Problem.Kind.POSSIBLE_LOSS)
        .map(Problem::message)
        .toList();
  }
}
