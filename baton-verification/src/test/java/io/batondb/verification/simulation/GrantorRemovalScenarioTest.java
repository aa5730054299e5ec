package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A silent grantor may still renew the Active's lease, so its removal must not hide it. */
class GrantorRemovalScenarioTest {
  /** {@link Simulation} checks the old Active's leases at the promotion. */
  @SeededTest
  void grantorThatIsCutOffWithTheActiveIsNotRemoved(long seed) {
    Simulation simulation = createSimulation(seed);
    List<SimulatedServer> unresponsiveGrantors = getSpareServers(simulation).subList(0, 2);
    List<Machine> machines =
        Stream.concat(simulation.getPair().getServers(EAST).stream(), unresponsiveGrantors.stream())
            .map(SimulatedServer::getMachine)
            .toList();
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(PathFilter.around(machines::contains));
    String name = drainServer(simulation, unresponsiveGrantors.getFirst());

    CompletableFuture<Topology> removal = simulation.getOperator().removeServer(name);
    simulation.runFor(Duration.ofSeconds(10));
    CompletableFuture<RoleChange> failover = simulation.getOperator().startFailover(true);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(removal.exceptionNow()).hasMessageContaining("--powered-off");
    assertThat(simulation.getPair().getRoles().getActive()).isEqualTo(EAST);
    assertThat(failover).isNotDone();
    cut.cancel();
    Scenario.requireCompleted(simulation.awaitResult(failover));
    Scenario.completeRejoin(simulation, false);
    simulation.runFor(Duration.ofSeconds(10));
    simulation.awaitResult(simulation.getOperator().removeServer(name));
    simulation.finishAndVerify();
  }

  @SeededTest
  void removalOfAPoweredOffGrantorLetsAFailoverProceed(long seed) {
    Simulation simulation = createSimulation(seed);
    List<SimulatedServer> deadGrantors = getSpareServers(simulation).subList(0, 2);
    deadGrantors.forEach(SimulatedServer::cutPower);
    String name = drainServer(simulation, deadGrantors.getFirst());

    simulation.awaitResult(simulation.getOperator().removePoweredOffServer(name));
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    Scenario.completeFailover(simulation);

    isolation.cancel();
    deadGrantors.getLast().start();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void addedServerThatHasNotStartedBecomesNoGrantor(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(1));
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    List<RoleRecord.Grantors> grantors = pair.getRoles().grantors();
    Machine firstMachine = pair.getServers(WEST).getFirst().getMachine();
    simulation
        .getNetwork()
        .block(
            PathFilter.around(machine ->
                !machine.equals(firstMachine)
                    && pair.getServers(WEST).stream()
                        .anyMatch(server -> server.getMachine().equals(machine))));

    simulation.awaitResult(simulation.getOperator().addServer(WEST));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(pair.getRoles().grantors()).isEqualTo(grantors);
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    Scenario.completeFailover(simulation);
  }

  /** West's grantors have no replica, so its partition keeps a majority without them. */
  private static Simulation createSimulation(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                6, 1, 1, 2, Duration.ofMillis(35), 4 << 20, NodeSettings.DEFAULT));
    RoleRecord roles = simulation.getPair().getRoles();
    List<Integer> grantorIds =
        getSpareServers(simulation).stream().map(server -> server.getInfo().id()).toList();
    RoleRecord next =
        roles.withGrantors(
            List.of(roles.getGrantors(EAST).getLast(), new RoleRecord.Grantors(WEST, grantorIds)));
    simulation
        .getPair()
        .getRoleStore()
        .applyTransaction(List.of(Documents.put(Documents.ROLES, roles.version(), next)));
    simulation.runFor(Duration.ofSeconds(2));
    return simulation;
  }

  private static List<SimulatedServer> getSpareServers(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    return pair.getServers(WEST).stream()
        .filter(server -> !pair.getReplicas(WEST, 0).contains(server))
        .toList();
  }

  /** Returns the name of {@code server} once it has been replaced as a grantor. */
  private static String drainServer(Simulation simulation, SimulatedServer server) {
    simulation.runFor(Duration.ofSeconds(5));
    simulation.awaitResult(simulation.getOperator().drainServer(server.toString()));
    simulation.runFor(Duration.ofSeconds(5));
    return server.toString();
  }
}
