package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Drains under lag and partial cuts. Every test also runs the checks of {@link Simulation}. */
class DrainScenarioTest {
  @SeededTest
  void drainUnderLagSurvivesTheDeathOfALeaderAsTheFenceLands(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Predicate<Machine> isEast = Deployment.selectSite(EAST);
    List<Scheduler.Cancellable> delays =
        List.of(
            simulation
                .getNetwork()
                .addDelay(Scenario.selectStreamLane(simulation), Duration.ofSeconds(40)),
            simulation
                .getNetwork()
                .addDelay(
                    PathFilter.between(isEast, isEast).restrictToLane(Lane.RAFT),
                    Duration.ofMillis(50)));
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(40));
    SimulatedServer leader = pair.getReplicas(EAST, 0).getFirst();

    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, LONG_TIMEOUT, LONG_TIMEOUT);
    simulation.runUntil(
        "the leader knew of the fence", () -> leader.findView().roles().getActive() == null);
    simulation.runFor(Duration.ofMillis(40 * (seed % 4)));
    leader.kill();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(switchover).isNotDone();
    delays.forEach(Scheduler.Cancellable::cancel);

    Scenario.requireCompleted(simulation.awaitResult(switchover, LONG_TIMEOUT));
    Scenario.readEveryKey(simulation);
    leader.start();
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void drainWithTheLinkCutForSomePartitionsRollsBack(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    Machine receiver = simulation.getPair().getReplicas(WEST, 1).getFirst().getMachine();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.around(receiver::equals).restrictToLane(Lane.STREAM));
    Scenario.writeToEveryPartition(simulation);

    CompletableFuture<RoleChange> switchover =
        simulation.getOperator().startSwitchover(true, Duration.ofSeconds(5), LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(Scenario.getStatus(simulation).getCluster(WEST).partitions())
        .extracting(PairStatus.PartitionStatus::fenced)
        .contains(true, false);
    assertThat(simulation.awaitResult(switchover).outcome())
        .isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    assertThat(Scenario.writeToEveryPartition(simulation))
        .extracting(Receipt::epoch)
        .containsOnly(2L);
    cut.cancel();
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void healthyDrainIsAnnouncedOnlyToTheFirstThreeServers(long seed) {
    Simulation simulation = createLargeSimulation(seed);
    var receivers = new HashSet<Machine>();
    simulation
        .getNetwork()
        .addObserver((_, destination, message) -> {
          if (message instanceof PeerMessage.DrainNotice) {
            receivers.add(destination);
          }
        });

    Scenario.completeSwitchover(simulation);

    assertThat(receivers)
        .containsExactlyInAnyOrderElementsOf(listWestMachines(simulation).subList(0, 3));
    simulation.finishAndVerify();
  }

  @SeededTest
  void drainReachesAControllerWhoseHeartbeatsALeaderMisses(long seed) {
    Simulation simulation = createLargeSimulation(seed);
    List<Machine> machines = listWestMachines(simulation);
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(machines.getFirst()::equals, machines.getLast()::equals)
                    .restrictToLane(Lane.CONTROL));
    simulation.runFor(Duration.ofMillis(1200));

    RoleChange change = Scenario.runSwitchover(simulation, true, Duration.ofSeconds(10));

    Scenario.requireCompleted(change);
    cut.cancel();
    simulation.finishAndVerify();
  }

  private static Simulation createLargeSimulation(long seed) {
    DeploymentSettings defaults = DeploymentSettings.DEFAULT;
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                6,
                8,
                defaults.thirdServerCount(),
                defaults.thirdPartitionCount(),
                defaults.siteDelay(),
                defaults.highWatermarkBytes(),
                defaults.node()));
    Scenario.startLoad(simulation);
    return simulation;
  }

  private static List<Machine> listWestMachines(Simulation simulation) {
    return simulation.getPair().getServers(WEST).stream().map(SimulatedServer::getMachine).toList();
  }
}
