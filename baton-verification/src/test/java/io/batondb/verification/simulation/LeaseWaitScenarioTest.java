package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.LeaseGrant;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ChangeProbe;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A forward jump of one server's monotonic clock shortens no wait for another server's lease. */
final class LeaseWaitScenarioTest {
  /** Too short to stop the agreed time, which would delay some of the waits by itself. */
  private static final Duration JUMP = Duration.ofSeconds(4);

  /** {@link Simulation} checks the old Active's leases at the promotion. */
  @SeededTest
  void failoverWaitsForTheLeasesAfterAJumpOnItsController(long seed) {
    var simulation = new Simulation(seed);
    Scenario.isolateCluster(simulation, EAST);
    CompletableFuture<RoleChange> failover = simulation.getOperator().startFailover(true);
    simulation.runUntil(
        "the failover had begun", () -> simulation.getPair().getRoles().getActive() == null);
    simulation.runFor(Duration.ofMillis(500));

    stepClock(simulation.getPair().getServers(WEST).getFirst(), JUMP);

    Scenario.requireCompleted(simulation.awaitResult(failover));
  }

  @SeededTest
  void jumpDoesNotAddToTheHeartbeatAgesOfTheGrantors(long seed) {
    var simulation = new Simulation(seed);
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.isolateCluster(simulation, EAST);
    simulation.runFor(Duration.ofMillis(200));

    simulation.getPair().getServers(WEST).forEach(server -> stepClock(server, JUMP));

    Scenario.completeFailover(simulation);
  }

  @SeededTest
  void changeWaitsForTheLeasesAfterAJump(long seed) {
    var simulation = new Simulation(seed);
    var probe =
        new ChangeProbe(
            simulation.getDeployment(),
            simulation.getPair(),
            simulation
                .getDeployment()
                .getEvents()
                .drawElement(List.of(ChangeProbe.Change.values())),
            WEST);
    simulation.awaitResult(probe.prepareChange());
    simulation.getNetwork().block(PathFilter.around(Deployment.selectSite(EAST)));
    var change = probe.startChange(false);
    simulation.runFor(Duration.ofSeconds(2));

    simulation.getPair().getServers(WEST).forEach(server -> stepClock(server, JUMP));
    simulation.awaitResult(change);

    assertNoLease(simulation.getPair().getServers(EAST));
  }

  @SeededTest
  void recoveryWaitsForOneLeaseDurationAfterAJumpOnItsController(long seed) {
    var simulation = new Simulation(seed);
    EventQueue events = simulation.getDeployment().getEvents();
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    Scenario.writeToEveryPartition(simulation);
    servers.subList(0, 2).forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(5));
    RecoveryPlan plan =
        simulation.awaitResult(simulation.getOperator().recoverPartitions(EAST, null, false));
    assertThat(plan.started()).as("%s", plan).isTrue();
    long startNanos = events.getNanoTime();
    simulation.runFor(Duration.ofSeconds(1));

    stepClock(servers.getLast(), JUMP);
    simulation.runUntil(
        "the loss was reported", () -> !simulation.getPair().getLossReports().isEmpty());

    assertThat(events.getNanoTime() - startNanos).isGreaterThan(LeaseGrant.DURATION_NANOS);
  }

  @SeededTest
  void jumpDoesNotStartAnAutomaticFailover(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(
        simulation
            .getOperator()
            .setFailoverPolicy(
                new FailoverPolicy(
                    true, LeaseGrant.DURATION_MILLIS, Duration.ofHours(1).toMillis())));
    simulation.runFor(Duration.ofSeconds(10));
    Scenario.isolateCluster(simulation, EAST);
    simulation.runFor(Duration.ofMillis(2500));

    stepClock(simulation.getPair().getServers(WEST).getFirst(), JUMP);
    simulation.runFor(Duration.ofMillis(2400));

    assertThat(simulation.getPair().getRoles().getActive()).isEqualTo(EAST);
    simulation.runUntil(
        "west was promoted", () -> WEST.equals(simulation.getPair().getRoles().getActive()));
  }

  private static void assertNoLease(List<SimulatedServer> servers) {
    assertThat(servers).extracting(SimulatedServer::getLeaseRemainingNanos).containsOnly(0L);
  }

  private static void stepClock(SimulatedServer server, Duration step) {
    Objects.requireNonNull(server.getMachine().findProcess()).stepMonotonicClock(step);
  }
}
