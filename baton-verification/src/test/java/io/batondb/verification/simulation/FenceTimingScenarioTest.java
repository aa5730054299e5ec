package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.SwitchoverMessage.MarkerPurpose;
import io.batondb.core.message.SwitchoverMessage.MarkerRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.RaftMessage;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The drain of a switchover waits neither for a new leader's stream nor for its connection. */
class FenceTimingScenarioTest {
  private static final long MIN_ROUND_TRIP_MILLIS = 70;

  /** One of 16 servers leads so few partitions that a round of markers can end without them. */
  @SeededTest
  void roundThatLacksAMarkerIsRepeatedBeforeTheFence(long seed) {
    Simulation simulation = createSimulation(seed, 16, 32);
    SimulatedServer server = simulation.getPair().getServers(EAST).getLast();
    var stopping = new AtomicBoolean();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof MarkerRequest request
              && request.purpose() == MarkerPurpose.FENCE_NEXT
              && !stopping.getAndSet(true)) {
            server.stopGracefully();
          }
        });

    // Two rounds, and the commit of the fence.
    assertThat(measureTransferToFenceMillis(simulation))
        .isGreaterThan(5 * MIN_ROUND_TRIP_MILLIS / 2);
  }

  /** The impaired controller and its successor both send rounds of markers. */
  @Test
  void secondControllerStartsNoTransferAfterTheLastRound() {
    var delaysMillis = new ArrayList<Long>();
    for (int seed = 5; seed < 12; seed++) {
      Simulation simulation = createSimulation(seed, 5, 8);
      List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
      starveServer(servers.getFirst());
      simulation.runFor(Duration.ofSeconds(3));
      simulation
          .getNetwork()
          .getEvents()
          .schedule(Duration.ofMillis(25L * seed), () -> starveServer(servers.getLast()));
      delaysMillis.add(measureTransferToFenceMillis(simulation));
    }

    assertThat(delaysMillis).allMatch(millis -> millis > 3 * MIN_ROUND_TRIP_MILLIS / 2);
  }

  /** Runs a switchover, and returns the time from the last leadership transfer to its fence. */
  private static long measureTransferToFenceMillis(Simulation simulation) {
    var transferNanos = new AtomicLong();
    var delayNanos = new AtomicLong(-1);
    EventQueue events = simulation.getNetwork().getEvents();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof PeerMessage.RaftEnvelope envelope
              && envelope.message() instanceof RaftMessage.TimeoutNow) {
            transferNanos.set(events.getNanoTime());
          }
        });
    simulation
        .getPair()
        .addRoleObserver((_, roles) -> {
          if (roles.getActive() == null) {
            delayNanos.compareAndSet(-1, events.getNanoTime() - transferNanos.get());
          }
        });
    Scenario.completeSwitchover(simulation);
    return Duration.ofNanos(delayNanos.get()).toMillis();
  }

  @SeededTest
  void newLeaderDialsNoServerOfTheOtherCluster(long seed) {
    Simulation simulation = createSimulation(seed, 5, 16);
    var dialedNames = new ArrayList<String>();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof PeerMessage.Hello hello
              && !hello.recipient().cluster().equals(EAST)) {
            dialedNames.add(hello.recipient().name());
          }
        });

    simulation.getPair().getServers(EAST).getLast().kill();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(Scenario.getStatus(simulation).lagMillis()).isNotNull();
    assertThat(dialedNames).isEmpty();
  }

  private static Scheduler.Cancellable starveServer(SimulatedServer server) {
    return server
        .getMachine()
        .findProcess()
        .limitDutyCycle(Duration.ofMillis(14), Duration.ofMillis(23));
  }

  private static Simulation createSimulation(long seed, int serverCount, int partitionCount) {
    DeploymentSettings defaults = DeploymentSettings.DEFAULT;
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                serverCount,
                partitionCount,
                1,
                1,
                defaults.siteDelay(),
                defaults.highWatermarkBytes(),
                defaults.node()));
    simulation.runFor(Duration.ofSeconds(3));
    return simulation;
  }
}
