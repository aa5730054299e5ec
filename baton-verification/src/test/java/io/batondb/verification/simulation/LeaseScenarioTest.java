package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ReadOptions;
import io.batondb.core.common.LeaseGrant;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.function.Function;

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
    var simulation = new Simulation(seed);
    Scenario.requireCompleted(simulation.awaitResult(simulation.getOperator().startOffline()));
    simulation.getPair().getServers(WEST).forEach(SimulatedServer::cutPower);

    assertWritesContinue(
        simulation,
        _ -> {
          Scheduler.Cancellable isolation = isolateRoleStore(simulation);
          return () -> {
            isolation.cancel();
            simulation.getPair().getServers(WEST).forEach(SimulatedServer::start);
            Scenario.completeRejoin(simulation, false);
          };
        });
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
