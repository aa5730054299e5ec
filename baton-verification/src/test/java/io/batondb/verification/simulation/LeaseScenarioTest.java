package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.ReadOptions;
import io.batondb.core.peer.Lease;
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
    simulation.runFor(Duration.ofMillis(Lease.EXPIRY_WAIT_MILLIS));

    Scenario.writeToEveryPartition(simulation);

    cut.cancel();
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
