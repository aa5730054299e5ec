package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.PausePhases;
import io.batondb.protocol.runtime.Lane;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;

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
    assertThat(phases.drain().millis()).isBetween(635L, 660L);
    assertThat(phases.commit().millis()).isBetween(70L, 80L);
    assertThat(phases.fence().server()).startsWith(EAST);
    assertThat(phases.fence().millis()).isLessThan(20);
    assertThat(phases.activation().server()).startsWith(WEST);
    assertThat(phases.activation().millis()).isLessThan(20);
  }
}
