package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ReadOptions;
import io.batondb.core.common.LeaseGrant;
import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Writes continue, for much longer than a lease, while only one source of leases is lost. */
class LeaseScenarioTest {
  @SeededTest
  void writesContinueWithoutTheRoleStore(long seed) {
    assertWritesContinue(new Simulation(seed), LeaseScenarioTest::isolateRoleStore);
  }

  @SeededTest
  void writesContinueWithoutTheStandbysSite(long seed) {
    assertWritesContinue(
        new Simulation(seed), simulation -> Scenario.isolateCluster(simulation, WEST));
  }

  @SeededTest
  void writesContinueWithoutTheLink(long seed) {
    assertWritesContinue(
        new Simulation(seed),
        simulation ->
            simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink()));
  }

  @SeededTest
  void writesContinueWithoutTheRoleStoreWhileTheOtherClusterIsOffline(long seed) {
    Simulation simulation = createWithOfflineWest(seed);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);

    assertWritesContinue(simulation, LeaseScenarioTest::isolateRoleStoreUntilRejoin);
  }

  @SeededTest
  void writesContinueWithoutTheRoleStoreWhileARejoinWaitsForAStoppedCluster(long seed) {
    Simulation simulation = createWithOfflineWest(seed);
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    var rejoin = simulation.getOperator().startRejoin(false);

    assertWritesContinue(simulation, _ -> isolateRoleStoreDuringRejoin(simulation, rejoin));
  }

  @SeededTest
  void writesContinueWithoutTheRoleStoreAfterAClusterHasStoppedInTheLastStepOfItsRejoin(long seed) {
    Simulation simulation = createWithOfflineWest(seed);
    var rejoin = simulation.getOperator().startRejoin(false);
    simulation.runUntil(
        "the last step had begun", () -> simulation.getPair().getRoles().rejoinCompleting());
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
    simulation.runFor(Duration.ofSeconds(10));

    assertWritesContinue(simulation, _ -> isolateRoleStoreDuringRejoin(simulation, rejoin));
  }

  @SeededTest
  void writesContinueIfTheRoleStoreIsLostAsTheStandbyGoesOffline(long seed) {
    assertWritesContinue(
        new Simulation(seed),
        simulation -> {
          var offline = simulation.getOperator().startOffline();
          waitForRecordInEast(simulation, roles -> roles.getRole(WEST) == Role.OFFLINE);
          Scheduler.Cancellable isolation = isolateRoleStore(simulation);
          return () -> {
            isolation.cancel();
            Scenario.requireCompleted(simulation.awaitResult(offline));
            Scenario.completeRejoin(simulation, false);
          };
        });
  }

  @SeededTest
  void writesContinueIfTheRoleStoreIsLostAsAStoppedStandbyHasGoneOffline(long seed) {
    assertWritesContinue(
        new Simulation(seed),
        simulation -> {
          simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);
          var _ = simulation.getOperator().startOffline();
          waitForRecordInEast(
              simulation,
              roles -> roles.getRole(WEST) == Role.OFFLINE && roles.transition() == null);
          return isolateRoleStoreUntilRejoin(simulation);
        });
  }

  @Test
  @ExpectedFailure("leases after the replacement of a grantor")
  void leasesContinueIfTheRoleStoreIsLostAsAGrantorIsReplaced() {
    var simulation =
        new Simulation(
            new EventQueue(1),
            new DeploymentSettings(
                4, 1, 3, 2, Duration.ofMillis(35), 4 << 20, NodeSettings.DEFAULT));
    simulation.runFor(Duration.ofSeconds(5));
    List<RoleRecord.Grantors> grantors = simulation.getPair().getRoles().grantors();
    var _ =
        simulation
            .getOperator()
            .drainServer(simulation.getPair().getServers(EAST).get(2).toString());
    waitForRecordInEast(simulation, roles -> !roles.grantors().equals(grantors));

    isolateRoleStore(simulation);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.getPair().getServers(EAST))
        .as("leases after the replacement of a grantor")
        .allMatch(server -> server.getLeaseRemainingNanos() > 0);
  }

  private static void waitForRecordInEast(Simulation simulation, Predicate<RoleRecord> condition) {
    simulation.runUntil(
        "a server of east had the role record",
        () ->
            simulation.getPair().getServers(EAST).stream()
                .map(SimulatedServer::findView)
                .anyMatch(view -> view != null && condition.test(view.roles())));
  }

  private static Simulation createWithOfflineWest(long seed) {
    var simulation = new Simulation(seed);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    return simulation;
  }

  /** The end of the isolation starts west, and rejoins it. */
  private static Scheduler.Cancellable isolateRoleStoreUntilRejoin(Simulation simulation) {
    Scheduler.Cancellable isolation = isolateRoleStore(simulation);
    return () -> {
      isolation.cancel();
      simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
      Scenario.completeRejoin(simulation, false);
    };
  }

  /** The end of the isolation starts west, and waits for {@code rejoin}. */
  private static Scheduler.Cancellable isolateRoleStoreDuringRejoin(
      Simulation simulation, CompletableFuture<RoleChange> rejoin) {
    assertThat(simulation.getPair().getRoles().hasTransition(Transition.Kind.REJOIN)).isTrue();
    Scheduler.Cancellable isolation = isolateRoleStore(simulation);
    return () -> {
      isolation.cancel();
      simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
      Scenario.requireCompleted(simulation.awaitResult(rejoin));
    };
  }

  @SeededTest
  void leaderThatAloneCannotRenewItsLeaseHandsOver(long seed) {
    var simulation = new Simulation(seed);
    Machine leader = simulation.getPair().getReplicas(EAST, 0).getFirst().getMachine();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.between(leader::equals, Deployment.selectSite(EAST).negate()));
    simulation.runFor(Duration.ofMillis(LeaseGrant.EXPIRY_WAIT_MILLIS));

    Scenario.writeToEveryPartition(simulation);

    cut.cancel();
    simulation.finishAndVerify();
  }

  @SeededTest
  void failoverCountsTheSilenceBeforeItsStartTowardTheLeases(long seed) {
    var simulation = new Simulation(seed);
    simulation.runFor(Duration.ofSeconds(10));
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    simulation.runFor(Duration.ofSeconds(3));

    RoleChange result = simulation.awaitResult(simulation.getOperator().startFailover(true));

    Scenario.requireCompleted(result);
    assertThat(result.pauseMillis()).isLessThan(LeaseGrant.EXPIRY_WAIT_MILLIS - 2500);
    rejoinAndVerify(simulation, isolation);
  }

  /** {@link Simulation} checks the old Active's leases at the promotion. */
  @SeededTest
  void failoverWaitsForLeasesFromTheRoleStoreAlthoughTheGrantorsHeardNothing(long seed) {
    var simulation = new Simulation(seed);
    failOverAfterCut(simulation, simulation.getDeployment().selectReplicationLink());
  }

  @SeededTest
  void failoverWaitsForLeasesFromTheGrantorsAlthoughTheRoleStoreHeardNothing(long seed) {
    var simulation = new Simulation(seed);
    failOverAfterCut(
        simulation,
        PathFilter.between(
            Deployment.selectSite(EAST), simulation.getPair().getRoleStore().getMachine()::equals));
  }

  @SeededTest
  void failoverWaitsForLeasesFromOtherGrantorsThanItsController(long seed) {
    var simulation = new Simulation(seed);
    Machine controller = simulation.getPair().getServers(WEST).getFirst().getMachine();
    failOverAfterCut(
        simulation, PathFilter.between(Deployment.selectSite(EAST), controller::equals));
  }

  /**
   * Blocks {@code paths} for longer than a lease, and then isolates east and fails over at once.
   */
  private static void failOverAfterCut(Simulation simulation, PathFilter paths) {
    Scheduler.Cancellable cut = simulation.getNetwork().block(paths);
    simulation.runFor(Duration.ofSeconds(15));
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    Scenario.completeFailover(simulation);
    cut.cancel();
    rejoinAndVerify(simulation, isolation);
  }

  private static void rejoinAndVerify(Simulation simulation, Scheduler.Cancellable isolation) {
    isolation.cancel();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  private static Scheduler.Cancellable isolateRoleStore(Simulation simulation) {
    return simulation
        .getNetwork()
        .block(PathFilter.around(simulation.getPair().getRoleStore().getMachine()::equals));
  }

  private static void assertWritesContinue(
      Simulation simulation, Function<Simulation, Scheduler.Cancellable> injectFault) {
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Duration.ofMillis(500));
    simulation.runFor(Duration.ofSeconds(3));
    Scheduler.Cancellable healing = injectFault.apply(simulation);

    for (int round = 0; round < 100; round++) {
      for (RowKey key : RowKey.listKeysByPartition(simulation.getPair().getPartitionCount())) {
        client.put(key);
        client.readParcel(key, ReadOptions.STRONG);
      }
      simulation.runFor(Duration.ofMillis(200));
    }

    assertThat(client.isIdle()).isTrue();
    Scenario.assertNoApplicationErrors(simulation);
    healing.cancel();
    simulation.finishAndVerify();
  }
}
