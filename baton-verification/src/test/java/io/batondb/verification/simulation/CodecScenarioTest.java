package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;

/** Encoded and decoded records that arrive after the state that they were meant for has ended. */
class CodecScenarioTest {
  private static final int LOG_BUDGET_BYTES = 1 << 14;

  @SeededTest
  void recordsThatAreEncodedAfterTheTermAreNotProposed(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    stallAndIsolateServer(simulation, Duration.ofSeconds(8), Duration.ofSeconds(10));
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void entriesThatAreDecodedAfterASnapshotAreNotApplied(long seed) {
    Simulation simulation = Scenario.createWithLogBudget(seed, LOG_BUDGET_BYTES);
    Scenario.startLoad(simulation);
    stallAndIsolateServer(simulation, Duration.ofSeconds(15), Duration.ofSeconds(25));
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void switchoverDrainsTheRecordsThatAreBeingEncoded(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    simulation
        .getPair()
        .getServers(EAST)
        .forEach(server -> server.stallCodecPool(Duration.ofSeconds(1)));
    Scenario.requireCompleted(Scenario.runSwitchover(simulation, true, Duration.ofSeconds(30)));
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  private static void stallAndIsolateServer(
      Simulation simulation, Duration isolationTime, Duration stallTime) {
    SimulatedServer server = simulation.getPair().getServers(EAST).getFirst();
    server.stallCodecPool(stallTime);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(PathFilter.around(server.getMachine()::equals));
    simulation.runFor(isolationTime);
    cut.cancel();
    simulation.runFor(stallTime.minus(isolationTime));
  }
}
