package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.EnumSet;

/** A producer's requests do not wait for one connection. All times are virtual. */
class HedgeScenarioTest {
  @SeededTest
  void blockedConnectionDelaysRequestsByOneHedgeDelay(long seed) {
    var client = startClient(seed);
    Scheduler.Cancellable block = client.blockServer(EAST, 0);

    assertThat(client.measureMaxWait(Duration.ofSeconds(15))).isLessThan(Duration.ofMillis(80));

    block.cancel();
    client.measureMaxWait(Duration.ofSeconds(6));
    client.relayedCount = 0;
    client.measureMaxWait(Duration.ofSeconds(2));
    assertThat(client.relayedCount).isZero();
  }

  @SeededTest
  void restartedLeaderServesAClientThatHasNotReconnected(long seed) {
    var client = startClient(seed);
    SimulatedServer server = client.simulation.getPair().getServers(EAST).getFirst();
    server.kill();
    client.measureMaxWait(Duration.ofSeconds(3));
    client.blockServer(EAST, 0);
    client.relayedCount = 0;
    server.start();

    assertThat(client.measureMaxWait(Duration.ofSeconds(30))).isLessThan(Duration.ofMillis(80));
    assertThat(client.relayedCount).isGreaterThan(100);
  }

  @SeededTest
  void equallySlowServersCauseFewHedges(long seed) {
    var client = startClient(seed);
    client
        .simulation
        .getPair()
        .getServers(EAST)
        .forEach(server -> server.getDisk().addLatency(Duration.ofMillis(100)));

    client.measureMaxWait(Duration.ofSeconds(10));

    assertThat(client.relayedCount).isLessThan(client.requestCount / 50);
  }

  @SeededTest
  void switchoverDoesNotDependOnAnyOneConnection(long seed) {
    Duration healthyWait = startClient(seed).measureSwitchover();
    for (int index = 0; index < 3; index++) {
      var client = startClient(seed);
      client.blockServer(EAST, index);

      assertThat(client.measureSwitchover()).isLessThan(healthyWait.plusMillis(60));
    }
  }

  @SeededTest
  void writeReachesTheTargetDespiteAStalledIdleConnection(long seed) {
    var client = startClient(seed);
    client.blockServer(WEST, 0);

    assertThat(client.measureSwitchover()).isLessThan(Duration.ofMillis(400));
  }

  @SeededTest
  void duplicatesOnEveryPathAreAppliedOnceAcrossSwitchovers(long seed) {
    var simulation = new Simulation(seed);
    var hedgedKinds = EnumSet.noneOf(ProducerId.Kind.class);
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, RelayRequest(_, _, WriteRequest write))) {
            hedgedKinds.add(write.batch().producer().kind());
          }
        });
    Scenario.startLoad(simulation);

    for (int round = 0; round < 24; round++) {
      Machine slow =
          simulation
              .getPair()
              .getServers(simulation.getPair().getRoles().getOwner())
              .get(round % 3)
              .getMachine();
      Scheduler.Cancellable delay =
          simulation
              .getNetwork()
              .addDelay(
                  PathFilter.between(
                          slow::equals, other -> simulation.getPair().findServer(other) == null)
                      .restrictToLane(Lane.CLIENT),
                  Duration.ofMillis(40L * (1 + round)));
      simulation.runFor(Duration.ofSeconds(1));
      if (round % 8 == 7) {
        Scenario.completeSwitchover(simulation);
      }
      delay.cancel();
    }

    assertThat(hedgedKinds).containsExactlyInAnyOrder(ProducerId.Kind.values());
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** Starts a client beside the Active. */
  private static TimedClient startClient(long seed) {
    return new TimedClient(new Simulation(seed), EAST);
  }
}
