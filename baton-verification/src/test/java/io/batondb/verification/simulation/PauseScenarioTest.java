package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.PausePhases;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The steps of a switchover's pause, in simulated time. A round trip between sites takes 70 to 77
 * ms.
 */
class PauseScenarioTest {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  @SeededTest
  void reportNamesTheServerThatDelaysTheDrain(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    SimulatedServer slow = simulation.getPair().getReplicas(WEST, 1).getFirst();
    simulation
        .getNetwork()
        .addDelay(
            PathFilter.around(slow.getMachine()::equals).restrictToLane(Lane.STREAM),
            Duration.ofMillis(600));

    PausePhases phases = Scenario.runSwitchover(simulation, true, MAX_PAUSE).pausePhases();

    assertThat(phases.drain().server()).isEqualTo(slow.getInfo().name());
    assertThat(phases.drain().partition()).isEqualTo(1);
    assertThat(phases.fence().millis() + phases.drain().millis()).isBetween(635L, 660L);
    assertThat(phases.commit().millis()).isBetween(70L, 80L);
    assertThat(phases.fence().server()).startsWith(EAST);
    assertThat(phases.fence().millis()).isLessThan(20);
    assertThat(phases.activation().server()).startsWith(WEST);
    assertThat(phases.activation().millis()).isLessThan(20);
  }

  @SeededTest
  void predictionIsCloseToThePause(long seed) {
    var simulation = new Simulation(seed);
    simulation
        .getNetwork()
        .addDelay(Scenario.selectStreamLane(simulation), Duration.ofMillis(seed % 3 * 150));
    Scenario.startLoad(simulation);

    Long predictedMillis =
        simulation.awaitResult(simulation.getOperator().predictPause()).pauseMillis();

    assertThat(Scenario.completeSwitchover(simulation).pauseMillis())
        .isBetween(predictedMillis - 30, predictedMillis + 30);
  }

  @SeededTest
  void blockedStreamHasNoPrediction(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scenario.blockStream(simulation);

    assertThat(simulation.awaitResult(simulation.getOperator().predictPause()).pauseMillis())
        .isNull();
  }

  @SeededTest
  void fenceWaitsForTheEndOfADelayThatTheLagWouldAccept(long seed) {
    var simulation = new Simulation(seed);
    Scheduler.Cancellable delay =
        simulation
            .getNetwork()
            .addDelay(Scenario.selectStreamLane(simulation), Duration.ofMillis(80));
    Scenario.startLoad(simulation);
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(false, MAX_PAUSE, Scenario.LONG_TIMEOUT);
    simulation.runFor(Duration.ofMillis(1200));
    assertThat(simulation.getPair().getRoles().getActive()).isEqualTo(EAST);

    delay.cancel();

    assertThat(simulation.awaitResult(switchover, Duration.ofSeconds(2)).pauseMillis())
        .isBetween(100L, 140L);
  }

  @SeededTest
  void lastingDelayPostponesTheFenceOnlyUpToTheTimeout(long seed) {
    var simulation = new Simulation(seed);
    simulation.getNetwork().addDelay(Scenario.selectStreamLane(simulation), Duration.ofMillis(250));
    Scenario.startLoad(simulation);

    Scenario.requireCompleted(
        simulation.awaitResult(
            simulation.getOperator().startSwitchover(false, MAX_PAUSE, Scenario.LONG_TIMEOUT),
            Duration.ofSeconds(5)));
  }
}
