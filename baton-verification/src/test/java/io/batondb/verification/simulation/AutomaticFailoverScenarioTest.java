package io.batondb.verification.simulation;

import static io.batondb.protocol.cluster.Problem.Kind.AUTOMATIC_FAILOVER_BLOCKED;
import static io.batondb.protocol.cluster.Problem.Kind.NO_QUORUM;
import static io.batondb.protocol.cluster.Problem.Kind.STANDBY_NOT_RECEIVING;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An automatic failover promotes only while it is turned on, and with proof of its loss bound. */
class AutomaticFailoverScenarioTest {
  private static final FailoverPolicy POLICY = new FailoverPolicy(true, 8000, 10_000);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(25);

  @SeededTest
  void activeThatReachesAGrantorMajorityIsNotSilent(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    List<Machine> unreachable =
        List.of(pair.getRoleStore().getMachine(), pair.getServers(WEST).getFirst().getMachine());

    simulation
        .getNetwork()
        .block(PathFilter.between(selectServers(pair, EAST), unreachable::contains));
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().version()).isEqualTo(1);
  }

  @SeededTest
  void recordOfAStartingServerDoesNotHideEarlierWrites(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    Scheduler.Cancellable cut = blockRoleStore(simulation, WEST);
    simulation.runFor(Duration.ofSeconds(15));
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(1));
    for (SimulatedServer server : pair.getServers(EAST)) {
      killAfterRegistration(simulation, server);
    }

    cut.cancel();
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().version()).isEqualTo(1);
  }

  @SeededTest
  void staleCopyOfThePolicyStartsNoFailover(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(3));
    Scheduler.Cancellable lag =
        pair.getRoleStore().addReadLag(selectServers(pair, WEST), Duration.ofMinutes(1));

    simulation.awaitResult(simulation.getOperator().setFailoverPolicy(FailoverPolicy.MANUAL));
    lag.cancel();
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().version()).isEqualTo(1);
  }

  @SeededTest
  void policyThatIsTurnedOffBeforeThePromotionCausesARollback(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.isolateCluster(simulation, EAST);
    simulation.runUntil("the failover had started", () -> pair.getRoles().transition() != null);

    pair.getRoleStore()
        .applyTransaction(
            List.of(Documents.put(Documents.FAILOVER_POLICY, 1, FailoverPolicy.MANUAL)));
    simulation.runUntil("the failover had ended", () -> pair.getRoles().transition() == null);

    assertThat(pair.getRoles().getActive()).isEqualTo(EAST);
  }

  @SeededTest
  void leaseThatIsRenewedAfterTheStartCausesARollback(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scheduler.Cancellable linkCut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    blockRoleStore(simulation, EAST);
    Scenario.blockStream(simulation);
    simulation.runUntil("the failover had started", () -> pair.getRoles().transition() != null);
    Scheduler.Cancellable storeCut = blockRoleStore(simulation, WEST);
    linkCut.cancel();
    Scenario.writeToEveryPartition(simulation);

    storeCut.cancel();
    simulation.runUntil("the failover had ended", () -> pair.getRoles().transition() == null);

    assertThat(pair.getRoles().getActive()).isEqualTo(EAST);
  }

  @SeededTest
  void proofThatARestartHasLostCausesARollback(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runUntil("the failover had started", () -> pair.getRoles().transition() != null);

    pair.getServers(WEST).forEach(SimulatedServer::kill);
    pair.getServers(WEST).forEach(SimulatedServer::start);
    simulation.runFor(OBSERVATION_TIME.multipliedBy(2));

    assertThat(pair.getRoles().transition()).isNull();
    assertThat(pair.getRoles().getActive()).isEqualTo(EAST);
    assertThat(listProblemKinds(simulation)).containsOnlyOnce(AUTOMATIC_FAILOVER_BLOCKED);
    Scenario.completeFailover(simulation);
  }

  @SeededTest
  void restartOfOneStandbyServerPreventsNoFailover(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(2));

    SimulatedServer restarted = pair.getServers(WEST).get((int) (seed % 3));
    restarted.kill();
    restarted.start();

    simulation.runUntil("west was promoted", () -> WEST.equals(pair.getRoles().getActive()));
  }

  @ParameterizedTest(name = "serverCount={0}")
  @ValueSource(ints = {3, 5})
  void activeWithoutAQuorumIsReplaced(int serverCount) {
    var simulation =
        new Simulation(new EventQueue(1), DeploymentSettings.DEFAULT.withServerCount(serverCount));
    simulation.awaitResult(simulation.getOperator().setFailoverPolicy(POLICY));
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);

    pair.getReplicas(EAST, 0).subList(0, 2).forEach(SimulatedServer::cutPower);

    simulation.runUntil("west was promoted", () -> WEST.equals(pair.getRoles().getActive()));
    Scenario.writeToEveryPartition(simulation);
  }

  @SeededTest
  void activeWithoutAQuorumStaysIfTheStandbyWasTooFarBehind(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    assertThat(listProblemKinds(simulation)).isEmpty();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(listProblemKinds(simulation))
        .containsExactly(STANDBY_NOT_RECEIVING, AUTOMATIC_FAILOVER_BLOCKED);

    pair.getServers(EAST).subList(0, 2).forEach(SimulatedServer::cutPower);
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().version()).isEqualTo(1);
    assertThat(listProblemKinds(simulation))
        .containsOnlyOnce(NO_QUORUM, AUTOMATIC_FAILOVER_BLOCKED)
        .doesNotContain(STANDBY_NOT_RECEIVING);
    lag.cancel();
    pair.getServers(EAST).forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(listProblemKinds(simulation)).isEmpty();
  }

  @SeededTest
  void quorumThatOnlyTheRoleStoreHearsIsNotReplaced(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    simulation.awaitResult(
        simulation.getOperator().setFailoverPolicy(new FailoverPolicy(true, 8000, 300_000)));
    List<Machine> quorum =
        pair.getServers(EAST).subList(1, 3).stream().map(SimulatedServer::getMachine).toList();
    Predicate<Machine> others =
        selectServers(pair, WEST).or(pair.getServers(EAST).getFirst().getMachine()::equals);

    simulation.getNetwork().block(PathFilter.between(quorum::contains, others));
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().version()).isEqualTo(1);
  }

  private static List<Problem.Kind> listProblemKinds(Simulation simulation) {
    return Scenario.getStatus(simulation).problems().stream().map(Problem::kind).toList();
  }

  @SeededTest
  void refusedSwitchoverDuringTheOutageDoesNotPreventTheFailover(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(Duration.ofSeconds(6));

    simulation.awaitResult(
        simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(1), Duration.ofMillis(500)));

    simulation.runUntil("west was promoted", () -> WEST.equals(pair.getRoles().getActive()));
  }

  @SeededTest
  void streamTimeThatWasAheadProvesNoBound(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    for (Duration offset : List.of(Duration.ofSeconds(40), Duration.ZERO)) {
      pair.getServers().forEach(server -> server.getMachine().setClockOffset(offset));
      pair.getRoleStore().getMachine().setClockOffset(offset);
      simulation.runFor(Duration.ofSeconds(5));
    }
    simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    simulation.runFor(Duration.ofSeconds(25));
    Scenario.writeToEveryPartition(simulation);

    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().getActive()).isEqualTo(EAST);
  }

  @SeededTest
  void oldRecordOfAServerThatDiedWhileStartingPreventsNoFailover(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    simulation.awaitResult(
        simulation.getOperator().setFailoverPolicy(new FailoverPolicy(true, 15_000, 15_000)));
    SimulatedServer starting = pair.getServers(EAST).getLast();
    starting.kill();
    simulation.runFor(Duration.ofSeconds(1));
    killAfterRegistration(simulation, starting);
    simulation.runFor(Duration.ofSeconds(10));

    pair.getServers(EAST).forEach(SimulatedServer::kill);
    simulation.runFor(OBSERVATION_TIME);

    assertThat(pair.getRoles().getActive()).isEqualTo(WEST);
  }

  @SeededTest
  void positionsOfAnEarlierLostTailPreventNoFailover(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<RowKey> keys = RowKey.listKeysByPartition(pair.getPartitionCount());
    Scenario.writeKeys(
        simulation,
        Collections.nCopies(200, keys).stream().flatMap(List::stream).toList(),
        ClientWorkload::put);
    simulation.runFor(Duration.ofSeconds(1));
    pair.getServers(EAST).forEach(SimulatedServer::kill);
    Scenario.completeFailover(simulation);
    lag.cancel();
    for (SimulatedServer server : pair.getServers(EAST)) {
      server.getDisk().restoreImage(new DiskImage());
      server.start();
    }
    Scenario.completeRejoin(simulation, true);
    Scenario.completeSwitchover(simulation);
    simulation.runFor(Duration.ofSeconds(10));

    pair.getServers(EAST).forEach(SimulatedServer::kill);

    simulation.runUntil("west was promoted", () -> WEST.equals(pair.getRoles().getActive()));
  }

  /** Starts {@code server}, and leaves a record without a time. */
  private static void killAfterRegistration(Simulation simulation, SimulatedServer server) {
    SimulatedPair pair = simulation.getPair();
    String path = Documents.getServerPath(server.getInfo().id());
    long version = pair.getRoleStore().getDocument(path).version();
    pair.getRoleStore()
        .addObserver(document -> {
          if (document.path().equals(path)) {
            server.kill();
          }
        });
    server.start();
    simulation.runUntil(
        "the server had registered",
        () -> pair.getRoleStore().getDocument(path).version() > version);
  }

  private static Simulation createSimulation(long seed) {
    var simulation = new Simulation(seed);
    simulation.awaitResult(simulation.getOperator().setFailoverPolicy(POLICY));
    simulation.runFor(Duration.ofSeconds(3));
    return simulation;
  }

  private static Scheduler.Cancellable blockRoleStore(Simulation simulation, String cluster) {
    SimulatedPair pair = simulation.getPair();
    return simulation
        .getNetwork()
        .block(
            PathFilter.between(
                selectServers(pair, cluster), pair.getRoleStore().getMachine()::equals));
  }

  private static Predicate<Machine> selectServers(SimulatedPair pair, String cluster) {
    return pair.getServers(cluster).stream().map(SimulatedServer::getMachine).toList()::contains;
  }
}
