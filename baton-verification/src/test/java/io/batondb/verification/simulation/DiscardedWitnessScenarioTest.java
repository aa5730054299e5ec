package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.time.Duration;
import java.util.List;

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

  private static Simulation restartWithoutStandby(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    simulation.getPair().getServers().forEach(SimulatedServer::cutPower);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    east.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    return simulation;
  }
}
