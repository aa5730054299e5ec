package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.LoadWorkload;
import io.batondb.verification.simulation.workload.MisroutedWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Forced failovers. Every test also runs the checks of {@link Simulation}, the exact loss report
 * among them.
 */
class FailoverScenarioTest {
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(8);

  /** How the old Active fails. */
  enum Outage {
    KILLED,
    PAUSED,
    SUSPENDED,
    CUT_OFF
  }

  static Stream<Arguments> generateOutages() {
    return Scenario.generateSeeds()
        .boxed()
        .flatMap(seed ->
            Stream.of(Outage.values())
                .flatMap(outage ->
                    Stream.of(true, false)
                        .map(reachable -> Arguments.of(seed, outage, reachable))));
  }

  private static Scheduler.Cancellable startOutage(Simulation simulation, Outage outage) {
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    return switch (outage) {
      case KILLED -> {
        servers.forEach(SimulatedServer::kill);
        yield () -> servers.forEach(SimulatedServer::start);
      }
      case SUSPENDED -> {
        // Without the isolation, the new role record would wait in their sockets.
        List<Scheduler.Cancellable> faults =
            Stream.concat(
                    Stream.of(Scenario.isolateCluster(simulation, EAST)),
                    servers.stream().map(server -> server.getMachine().findProcess().suspend()))
                .toList();
        yield () -> faults.forEach(Scheduler.Cancellable::cancel);
      }
      case PAUSED -> {
        List<Scheduler.Cancellable> pauses =
            servers.stream().map(server -> server.getMachine().findProcess().pause()).toList();
        yield () -> pauses.forEach(Scheduler.Cancellable::cancel);
      }
      case CUT_OFF -> Scenario.isolateCluster(simulation, EAST);
    };
  }

  @ParameterizedTest(name = "seed={0}, outage={1}, roleStoreReachable={2}")
  @MethodSource("generateOutages")
  void failoverReportsTheTailOfEveryPathAndTheOldClusterAnswersNothing(
      long seed, Outage outage, boolean roleStoreReachable) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    MisroutedWorkload client = simulation.getWorkloads().addMisroutedClient(EAST);
    Scenario.startLoad(simulation);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    LoadWorkload loader = simulation.getWorkloads().addLoader(WEST);
    loader.startLoad(40);
    simulation.runUntil("chunks were saved", () -> loader.getCommittedChunkCount() > 20);
    Scheduler.Cancellable recovery = startOutage(simulation, outage);

    LossReport cuts = Scenario.completeFailover(simulation);
    Scenario.writeToEveryPartition(simulation);
    List<Machine> site =
        Stream.concat(
                pair.getServers(EAST).stream().map(SimulatedServer::getMachine),
                Stream.of(client.getMachine()))
            .toList();
    Scheduler.Cancellable isolation =
        roleStoreReachable
            ? () -> {}
            : simulation.getNetwork().block(PathFilter.around(site::contains));
    recovery.cancel();
    assertThat(sendToEveryServer(simulation, client)).hasOnlyElementsOfType(Failure.class);
    isolation.cancel();
    lag.cancel();

    LossReport report = Scenario.awaitFinalReport(simulation);
    assertThat(cuts.isFinal()).isFalse();
    assertThat(report.exportComplete()).isTrue();
    assertThat(report.counts())
        .extracting(LossReport.Count::path)
        .containsExactly("client", "inbound", "load");
    simulation.stopWorkloads();
    assertThat(simulation.replayLoss(report)).anyMatch(marked -> marked.row().value() == null);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  /** Sends writes of the old and the new epoch, and strong reads, to east for two seconds. */
  private static List<Message> sendToEveryServer(Simulation simulation, MisroutedWorkload client) {
    var responses = new ArrayList<Message>();
    for (int round = 0; round < 10; round++) {
      for (SimulatedServer server : simulation.getPair().getServers(EAST)) {
        for (RowKey key : RowKey.listKeysByPartition(simulation.getPair().getPartitionCount())) {
          client.put(server, key, 1 + round % 2, responses::add);
          client.readParcel(server, key, responses::add);
        }
      }
      simulation.runFor(Duration.ofMillis(200));
    }
    simulation.runUntil("every request had an answer", client::isIdle);
    return responses;
  }

  @SeededTest
  void failoverIgnoresTheBufferedStreamOfAPausedStandbyServer(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    Scheduler.Cancellable pause =
        simulation.getPair().getReplicas(WEST, 0).getFirst().getMachine().findProcess().pause();
    Predicate<Machine> isPaused =
        simulation.getPair().getReplicas(WEST, 0).getFirst().getMachine()::equals;
    Scheduler.Cancellable lag =
        simulation
            .getNetwork()
            .block(
                PathFilter.fromTo(Deployment.selectSite(EAST), isPaused.negate())
                    .restrictToLane(Lane.STREAM));
    List<Write> tail = Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    simulation.runFor(Duration.ofSeconds(2));

    LossReport report = Scenario.completeFailover(simulation);
    Scenario.writeKeys(simulation, RowKey.listKeys().subList(0, 48), ClientWorkload::put);
    pause.cancel();
    lag.cancel();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(tail).allMatch(write -> report.isLost(write.getReceipt()));
    Scenario.readEveryKey(simulation);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void oldActiveThatHasMissedTheFailoverRefusesTheNewStreamWithoutAnError(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    Scenario.completeFailover(simulation);
    for (int round = 0; round < 3; round++) {
      Scenario.writeKeys(simulation, RowKey.listKeys(), ClientWorkload::put);
    }
    isolation.cancel();
    Predicate<Machine> east = Deployment.selectSite(EAST);
    Scheduler.Cancellable freeze =
        simulation
            .getNetwork()
            .block(PathFilter.fromTo(east.negate(), east).restrictToLane(Lane.CONTROL));
    lag.cancel();
    simulation.runFor(Duration.ofSeconds(3));
    freeze.cancel();
    Scenario.awaitFinalReport(simulation);

    PairStatus status = simulation.awaitResult(simulation.getOperator().getStatus());

    assertThat(status.clusters().get(EAST).partitions())
        .hasSize(simulation.getPair().getPartitionCount())
        .extracting(PairStatus.PartitionStatus::error)
        .containsOnlyNulls();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @ParameterizedTest
  @EnumSource
  void failoverTakesAtMostEightSecondsWhetherTheActiveIsDeadOrSilent(Outage outage) {
    var simulation = new Simulation(outage.ordinal());
    Scenario.startLoad(simulation);
    ClientWorkload client = simulation.getWorkloads().addClient(WEST, LONG_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable recovery = startOutage(simulation, outage);
    List<Write> writes =
        RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
            .map(client::put)
            .toList();

    CompletableFuture<RoleChange> failover = simulation.getOperator().startFailover(true);
    simulation.runFor(MAX_OUTAGE);

    assertThat(writes).extracting(Write::getOutcome).containsOnly(Write.Outcome.ACKNOWLEDGED);
    Scenario.requireCompleted(simulation.awaitResult(failover));
    recovery.cancel();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void failoverOfAHealthyActiveNeedsForceAndLosesNothingIfAborted(long seed) {
    var simulation = new Simulation(seed);
    Operator operator = simulation.getOperator();
    Scenario.startLoad(simulation);
    assertThatThrownBy(() -> simulation.awaitResult(operator.startFailover(false)))
        .hasMessageContaining("--force");
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    CompletableFuture<RoleChange> failover = operator.startFailover(true);
    simulation.runFor(Duration.ofSeconds(3));

    RoleChange result =
        simulation.awaitResult(operator.abortTransition(operator.getLastTransitionId()));

    assertThat(result.active()).isEqualTo(EAST);
    assertThat(simulation.awaitResult(failover).outcome())
        .isEqualTo(RoleChange.Outcome.ROLLED_BACK);
    lag.cancel();
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports()).isEmpty();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void automaticFailoverIgnoresACutLinkAndRespectsItsLossBound(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.startLoad(simulation);
    simulation.awaitResult(
        simulation.getOperator().setFailoverPolicy(new FailoverPolicy(true, 5000, 15_000)));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    simulation.runFor(Duration.ofSeconds(20));
    Scheduler.Cancellable outage = Scenario.isolateCluster(simulation, EAST);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(pair.getRoles().getActive())
        .as("the Active after an outage with 20 s of lag")
        .isEqualTo(EAST);
    outage.cancel();
    cut.cancel();
    simulation.runFor(Duration.ofSeconds(10));

    outage = Scenario.isolateCluster(simulation, EAST);

    simulation.runUntil("west had taken over", () -> !pair.getLossReports().isEmpty());
    outage.cancel();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }
}
