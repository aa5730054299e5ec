package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Readiness;
import io.batondb.protocol.cluster.Readiness.Verdict;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The status and the health check say only what is true. */
final class StatusScenarioTest {
  private Simulation simulation;
  private List<SimulatedServer> east;
  private List<SimulatedServer> west;

  private void startSimulation(long seed) {
    simulation = new Simulation(seed);
    east = simulation.getPair().getServers(EAST);
    west = simulation.getPair().getServers(WEST);
    waitUntilHealthy();
  }

  private void waitUntilHealthy() {
    simulation.runUntil(
        "the pair was healthy",
        () -> {
          PairStatus status = Scenario.getStatus(simulation);
          return status.readiness().equals(Readiness.READY) && status.problems().isEmpty();
        });
  }

  private void assertWritesBlockedBy(Problem.Kind expected) {
    assertThat(StatusCheck.verifyStatuses(simulation))
        .allSatisfy(status -> {
          assertThat(status.readiness().writes()).isEqualTo(Verdict.BLOCKED);
          assertThat(status.problems()).extracting(Problem::kind).containsOnly(expected);
        });
  }

  private void assertReadiness(List<SimulatedServer> servers, Verdict writes, Verdict failover) {
    for (SimulatedServer server : servers) {
      assertThat(StatusCheck.getStatus(simulation, server).readiness())
          .extracting(Readiness::writes, Readiness::failover)
          .containsExactly(writes, failover);
    }
  }

  @SeededTest
  void lostQuorumFailsTheHealthCheck(long seed) {
    startSimulation(seed);
    east.subList(1, 3).forEach(SimulatedServer::kill);
    assertWritesBlockedBy(Problem.Kind.NO_QUORUM);
    assertThat(StatusCheck.countWritablePartitions(east.getFirst())).isZero();
    east.forEach(SimulatedServer::start);
    waitUntilHealthy();
  }

  /** The polls follow each other without a gap, from servers of both clusters. */
  @SeededTest
  void leadershipsThatReturnToAServerBlockNothing(long seed) {
    startSimulation(seed);
    for (SimulatedServer restarted : List.of(east.getLast(), west.getLast(), east.get(1))) {
      restarted.kill();
      simulation.runFor(Duration.ofSeconds(3));
      restarted.start();
      var statuses = new ArrayList<PairStatus>();
      for (int step = 0; step < 2000; step++) {
        for (SimulatedServer observer : List.of(east.getFirst(), west.getFirst())) {
          Objects.requireNonNull(observer.getMachine().findProcess())
              .execute(() ->
                  StatusCheck.getNode(observer)
                      .collectMetrics(metrics -> statuses.add(metrics.orElseThrow().status())));
        }
        simulation.runFor(Duration.ofMillis(5));
      }

      String name = restarted.getInfo().name();
      Function<PairStatus, Stream<PairStatus.ServerStatus>> streamServers =
          status ->
              status.clusters().values().stream().flatMap(cluster -> cluster.servers().stream());
      assertThat(streamServers.apply(statuses.getLast()))
          .anyMatch(server -> server.name().equals(name) && server.leaderCount() > 0);
      assertThat(
              statuses.stream()
                  .flatMap(streamServers)
                  .filter(server -> !server.name().equals(name) && !server.ready()))
          .isEmpty();
      assertThat(statuses.stream().map(PairStatus::readiness).distinct())
          .allMatch(readiness ->
              readiness.writes() == Verdict.READY && readiness.switchover() == Verdict.READY);
    }
  }

  @SeededTest
  void switchoverLeavesAFullDiskAndDoesNotReturnToIt(long seed) {
    startSimulation(seed);
    east.getLast().getDisk().limitUsableBytes(0);
    assertWritesBlockedBy(Problem.Kind.DISK_FULL);
    Scenario.completeSwitchover(simulation);
    assertThat(StatusCheck.verifyStatuses(simulation))
        .allMatch(status -> status.readiness().switchover() == Verdict.BLOCKED);
    assertReadiness(west, Verdict.READY, Verdict.AT_RISK);
    assertThat(Scenario.runSwitchover(simulation, false, Duration.ofSeconds(10)).outcome())
        .isEqualTo(RoleChange.Outcome.NOT_STARTED);
  }

  /** The partitions of an unreachable server get other leaders, and no switchover needs it. */
  @ParameterizedTest(name = "seed={0}, killed={1}")
  @CsvSource({"1, true", "2, true", "1, false", "2, false"})
  void switchoverCompletesFromTheFirstReadyVerdictWithoutAnActiveServer(long seed, boolean killed) {
    startSimulation(seed);
    SimulatedServer absent = simulation.getPair().getReplicas(EAST, 0).getFirst();
    if (killed) {
      absent.kill();
    } else {
      simulation.getNetwork().block(PathFilter.around(absent.getMachine()::equals));
    }
    simulation.runUntil(
        "a switchover could run without the server",
        () -> {
          PairStatus status = StatusCheck.getStatus(simulation, west.getFirst());
          return status.readiness().switchover() == Verdict.READY
              && status.getCluster(EAST).servers().stream().anyMatch(server -> !server.reachable());
        });

    Scenario.completeSwitchover(simulation);

    assertEveryPartitionSavesWrites();
  }

  @SeededTest
  void stalledApplyingIsNotWritable(long seed) {
    startSimulation(seed);
    east.forEach(server -> server.stallCodecPool(Duration.ofSeconds(40)));
    assertWritesBlockedBy(Problem.Kind.APPLY_STALLED);
    waitUntilHealthy();
  }

  @SeededTest
  void singleStalledServerPassesItsPartitionsOn(long seed) {
    startSimulation(seed);
    east.getFirst().stallCodecPool(Duration.ofHours(1));
    assertThat(StatusCheck.verifyStatuses(simulation)).allMatch(PairStatus::writable);
    assertThat(east.getFirst().isReady()).isFalse();
  }

  @SeededTest
  void neitherSideOfACutLinkInvitesAFailover(long seed) {
    startSimulation(seed);
    simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    StatusCheck.verifyStatuses(simulation);
    assertReadiness(east, Verdict.READY, Verdict.UNKNOWN);
    assertReadiness(west, Verdict.UNKNOWN, Verdict.UNKNOWN);
  }

  @SeededTest
  void standbyKnowsThatAnIsolatedActiveHasNoLease(long seed) {
    startSimulation(seed);
    Scenario.isolateCluster(simulation, EAST);
    StatusCheck.verifyStatuses(simulation);
    assertReadiness(west, Verdict.BLOCKED, Verdict.READY);
    assertThat(StatusCheck.getStatus(simulation, east.getFirst()).problems())
        .extracting(Problem::kind)
        .contains(Problem.Kind.NO_LEASE);
    Scenario.completeFailover(simulation);
    StatusCheck.verifyStatuses(simulation);
    assertReadiness(east, Verdict.UNKNOWN, Verdict.UNKNOWN);
  }

  @SeededTest
  void serverThatHasJustStartedReportsNoOutage(long seed) {
    startSimulation(seed);
    SimulatedServer server = east.getLast();
    server.kill();
    simulation.runFor(Duration.ofSeconds(5));
    server.start();
    simulation.runUntil(
        "the server answered", () -> StatusCheck.getNode(server).findClock() != null);
    PairStatus status = StatusCheck.getStatus(simulation, server);
    assertThat(status.clusters().values())
        .flatMap(PairStatus.ClusterStatus::servers)
        .allMatch(PairStatus.ServerStatus::reachable);
    assertThat(status.writable()).as("%s", status).isTrue();
  }

  @SeededTest
  void healthCheckPassesFromTheMomentOfThePromotion(long seed) {
    startSimulation(seed);
    var change =
        simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
    simulation.runUntil("west was Active", StatusCheck.getNode(west.getFirst())::isActive);
    assertThat(StatusCheck.countWritablePartitions(west.getFirst()))
        .isEqualTo(simulation.getPair().getPartitionCount());
    assertThat(east).map(StatusCheck::countWritablePartitions).containsOnly(0);
    Scenario.requireCompleted(simulation.awaitResult(change));
  }

  @SeededTest
  void everyServerAndTheHistoryGiveOnePause(long seed) {
    startSimulation(seed);
    RoleChange change = Scenario.completeSwitchover(simulation);
    String id = change.request().id();
    assertThat(change.pauseMillis()).isPositive();
    for (SimulatedServer server : simulation.getPair().getServers()) {
      assertThat(
              simulation.awaitResult(simulation.getOperator().getResult(server.getInfo().id(), id)))
          .isEqualTo(change);
    }
    byte[] stored =
        simulation.getPair().getRoleStore().getDocument(Documents.getHistoryPath(id)).data();
    assertThat(Json.decode(stored, RoleChange.class)).isEqualTo(change);
  }

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("batondb.simulation.scenarioSeedCount", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void everyVerdictHoldsUnderRandomLastingFaults(long seed) {
    startSimulation(seed);
    EventQueue events = simulation.getDeployment().getEvents();
    for (int count = events.getRandom().nextInt(1, 4); count > 0; count--) {
      injectLastingFault(events);
    }
    try {
      verifyVerdicts(events);
    } catch (AssertionError e) {
      throw new AssertionError(String.join("\n", events.getLog()), e);
    }
  }

  private void verifyVerdicts(EventQueue events) {
    List<Readiness> answers =
        StatusCheck.verifyStatuses(simulation).stream().map(PairStatus::readiness).toList();
    if (events.drawChance(0.5)
        && answers.stream().anyMatch(answer -> answer.switchover() == Verdict.READY)) {
      Scenario.completeSwitchover(simulation);
      assertEveryPartitionSavesWrites();
    } else if (answers.stream().anyMatch(answer -> answer.failover() == Verdict.READY)) {
      Scenario.completeFailover(simulation);
      assertEveryPartitionSavesWrites();
    }
  }

  private void assertEveryPartitionSavesWrites() {
    assertThat(StatusCheck.countAcknowledgedWrites(simulation, Simulation.PROGRESS_TIMEOUT))
        .isEqualTo(simulation.getPair().getPartitionCount());
  }

  /** The clients in the site "office" still reach every server. */
  private void injectLastingFault(EventQueue events) {
    SimulatedServer server = events.drawElement(simulation.getPair().getServers());
    Predicate<Machine> site = machine -> machine.getSite().equals(server.getInfo().cluster());
    boolean wholeSite = events.drawChance(0.5);
    Predicate<Machine> group = wholeSite ? site : server.getMachine()::equals;
    Predicate<Machine> others = group.negate().and(machine -> !machine.getSite().equals("office"));
    Machine store = simulation.getPair().getRoleStore().getMachine();
    int kind = events.getRandom().nextInt(7);
    events.logEvent("fault kind=%d, server=%s, wholeSite=%s".formatted(kind, server, wholeSite));
    switch (kind) {
      case 0 -> server.getDisk().limitUsableBytes(0);
      case 1 -> server.stallCodecPool(Duration.ofHours(1));
      case 2 -> simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
      case 3 -> simulation.getNetwork().block(PathFilter.between(group, others));
      case 4 -> simulation.getNetwork().block(PathFilter.between(group, store::equals));
      default -> server.kill();
    }
  }
}
