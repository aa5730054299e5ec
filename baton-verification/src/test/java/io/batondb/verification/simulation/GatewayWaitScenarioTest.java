package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What gateways add to the longest wait of a write. All times are virtual. */
class GatewayWaitScenarioTest {
  private static Simulation startSimulation(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(7));
    simulation
        .getPair()
        .getServers()
        .forEach(server -> server.getMachine().findProcess().enableUrgency());
    return simulation;
  }

  @SeededTest
  void clientFlushesMoreOftenBeforeTheFenceAndLessOftenInThePause(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    // The other gateways pace their flushes.
    client.simulation.getPair().getServers().stream()
        .filter(server -> server.getInfo().id() % 2 == 1)
        .forEach(client::blockServer);
    client.measureMaxWait(Duration.ofSeconds(20));
    var changes = new ArrayList<>(List.of("20 ms"));
    client
        .simulation
        .getNetwork()
        .addGatewayObserver((source, _, message) -> {
          String state =
              switch (message) {
                case GatewayStatus status -> status.requestIntervalMicros() / 1000 + " ms";
                case RoleRecord roles when roles.getActive() == null -> "fenced";
                default -> changes.getLast();
              };
          if (source.equals(client.gateway.getMachine()) && !state.equals(changes.getLast())) {
            changes.add(state);
          }
        });

    assertThat(client.measureSwitchover()).isLessThan(Duration.ofMillis(240));
    assertThat(changes).containsExactly("20 ms", "10 ms", "fenced", "40 ms", "20 ms");
  }

  @SeededTest
  void fenceNoticesLoseNoWrite(long seed) {
    Simulation simulation = startSimulation(seed);
    Scenario.startLoad(simulation);
    for (int round = 0; round < 2; round++) {
      Scenario.completeSwitchover(simulation);
      simulation.runFor(Duration.ofSeconds(2));
    }
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** The writes wait in the gateway until a successor announces itself. */
  @SeededTest
  void leaderThatIsCutOffDelaysWritesOnlyUntilItsTakeover(long seed) {
    var client = new TimedClient(startSimulation(seed), EAST);
    client.measureMaxWait(Duration.ofSeconds(6));
    SimulatedServer leader = client.simulation.getPair().getReplicas(EAST, 0).getFirst();
    client.simulation.getNetwork().block(PathFilter.around(leader.getMachine()::equals));

    Duration maxWait = client.measureMaxWait(Duration.ofSeconds(12));
    assertThat(maxWait).isLessThan(Duration.ofMillis(400));
  }
}
