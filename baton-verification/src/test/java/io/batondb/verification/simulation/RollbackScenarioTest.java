package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Switchovers that cannot drain. Every test also runs the checks of {@link Simulation}. */
class RollbackScenarioTest {
  private static final Duration MAX_PAUSE = Duration.ofSeconds(3);

  @SeededTest
  void cutLinkRollsBack(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());

    assertRolledBack(simulation, Scenario.runSwitchover(simulation, true, MAX_PAUSE));

    cut.cancel();
    assertSecondSwitchoverCompletes(simulation);
  }

  @SeededTest
  void lagAboveTheMaximumPauseRollsBack(long seed) {
    var simulation = new Simulation(seed);
    Duration lag = Duration.ofSeconds(40);
    Scheduler.Cancellable delay =
        simulation.getNetwork().addDelay(Scenario.selectStreamLane(simulation), lag);
    Scenario.startLoad(simulation);

    assertRolledBack(simulation, Scenario.runSwitchover(simulation, true, MAX_PAUSE));

    delay.cancel();
    assertSecondSwitchoverCompletes(simulation);
  }

  @SeededTest
  void oneStandbyPartitionWithoutAQuorumRollsBack(long seed) {
    DeploymentSettings defaults = DeploymentSettings.DEFAULT;
    // With three servers per partition, two of them hold a majority of only one.
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                12, 4, 1, 2, defaults.siteDelay(), defaults.highWatermarkBytes(), defaults.node()));
    Scenario.startLoad(simulation);
    List<SimulatedServer> stopped = simulation.getPair().getReplicas(WEST, 0).subList(0, 2);
    stopped.forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(
            simulation
                .awaitResult(simulation.getOperator().getStatus())
                .clusters()
                .get(WEST)
                .partitions())
        .extracting(PairStatus.PartitionStatus::partition)
        .containsExactly(1, 2, 3);

    assertRolledBack(simulation, Scenario.runSwitchover(simulation, true, MAX_PAUSE));

    stopped.forEach(SimulatedServer::start);
    assertSecondSwitchoverCompletes(simulation);
  }

  @SeededTest
  void abortDuringTheDrainRollsBack(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
    simulation.runFor(MAX_PAUSE);

    assertRolledBack(
        simulation,
        simulation.awaitResult(
            simulation
                .getOperator()
                .abortTransition(simulation.getOperator().getLastTransitionId())));
    assertThat(simulation.awaitResult(switchover).outcome())
        .isEqualTo(RoleChange.Outcome.ROLLED_BACK);

    cut.cancel();
    assertSecondSwitchoverCompletes(simulation);
  }

  @SeededTest
  void catchUpNeverFencesWhileTheLinkIsCut(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    simulation.runFor(Duration.ofSeconds(2));

    RoleChange change = Scenario.runSwitchover(simulation, false, MAX_PAUSE);

    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.NOT_STARTED);
    assertThat(change.epoch()).isEqualTo(1);
    cut.cancel();
    assertSecondSwitchoverCompletes(simulation);
  }

  @SeededTest
  void switchoverToAnUnhealthyStandbyIsRefusedByTheHealthCheck(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    simulation.getPair().getServers(WEST).subList(0, 2).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(2));

    assertCatchUpEnds(
        simulation,
        simulation.getOperator().startSwitchover(false, MAX_PAUSE, LONG_TIMEOUT),
        Duration.ofSeconds(8));
  }

  @SeededTest
  void longOutageEndsTheCatchUpBeforeItsTimeout(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(5));
    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(false, MAX_PAUSE, LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getPair().getServers(WEST).subList(0, 2).forEach(SimulatedServer::kill);
    lag.cancel();
    simulation.runFor(Duration.ofSeconds(55));

    assertThat(switchover).isNotDone();
    assertCatchUpEnds(simulation, switchover, Duration.ofSeconds(10));
  }

  private static void assertCatchUpEnds(
      Simulation simulation, CompletableFuture<RoleChange> switchover, Duration timeout) {
    RoleChange change = simulation.awaitResult(switchover, timeout);
    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.NOT_STARTED);
    assertThat(change.reason()).contains("cluster=west has no leader with a quorum");
    assertThat(change.epoch()).isEqualTo(1);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(10));
    assertSecondSwitchoverCompletes(simulation);
  }

  private static void assertRolledBack(Simulation simulation, RoleChange change) {
    assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    assertThat(change.active()).isEqualTo(EAST);
    assertThat(Scenario.writeToEveryPartition(simulation))
        .extracting(Receipt::epoch)
        .containsOnly(2L);
  }

  private static void assertSecondSwitchoverCompletes(Simulation simulation) {
    assertThat(Scenario.completeSwitchover(simulation).active()).isEqualTo(WEST);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }
}
