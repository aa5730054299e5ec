package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.List;

/** What the reports and the status say after more than one loss. */
final class LossReportScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(8);

  @SeededTest
  void statusNamesEveryReportOfARecovery(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    for (SimulatedServer server : simulation.getPair().getServers(EAST)) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    simulation.runFor(SETTLE_TIME);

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

  private static List<String> listPossibleLosses(Simulation simulation) {
    return Scenario.getStatus(simulation).problems().stream()
        .filter(problem -> problem.kind() == Problem.Kind.POSSIBLE_LOSS)
        .map(Problem::message)
        .toList();
  }
}
