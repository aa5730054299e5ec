package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One dead or slow server delays writes only briefly, and general slowness moves no leader. */
class SlowServerScenarioTest {
  private static final int PARTITION_COUNT = 16;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

  enum ServerFault {
    KILL(150),
    GRACEFUL_STOP(100),
    PAUSE(400),
    ISOLATION(400),
    POWER_LOSS(400),
    DUTY_CYCLE(500),
    PACKET_DELAY(600),
    SLOW_DISK(300),
    HUNG_DISK(300);

    final long maxWaitMillis;

    ServerFault(long maxWaitMillis) {
      this.maxWaitMillis = maxWaitMillis;
    }

    Scheduler.Cancellable inject(Simulation simulation, SimulatedServer server) {
      return switch (this) {
        case KILL -> stopServer(server, server::kill);
        case GRACEFUL_STOP -> stopServer(server, server::stopGracefully);
        case POWER_LOSS -> stopServer(server, server::cutPower);
        case SLOW_DISK -> server.getDisk().addLatency(Duration.ofMillis(400));
        case HUNG_DISK -> server.getDisk().addLatency(Duration.ofSeconds(7));
        case PAUSE -> getProcess(server).pause();
        case ISOLATION ->
            simulation.getNetwork().block(PathFilter.around(server.getMachine()::equals));
        case DUTY_CYCLE ->
            getProcess(server).limitDutyCycle(Duration.ofMillis(100), Duration.ofMillis(400));
        case PACKET_DELAY ->
            simulation.getNetwork().addDelay(selectOutgoing(server), Duration.ofMillis(200));
      };
    }
  }

  static Stream<Arguments> generateFaults() {
    return Stream.of(ServerFault.values())
        .flatMap(fault -> Scenario.generateSeeds().mapToObj(seed -> Arguments.of(fault, seed)));
  }

  @ParameterizedTest(name = "{0}, seed={1}")
  @MethodSource("generateFaults")
  void faultOfAnActiveServerDelaysWritesOnlyOnce(ServerFault fault, long seed) {
    var fixture = new Fixture(seed, 3);
    Scheduler.Cancellable healing = fault.inject(fixture.simulation, fixture.getServer(EAST));

    assertThat(fixture.measureMaxWaitMillis(SETTLE_TIME)).isLessThan(fault.maxWaitMillis);
    assertThat(fixture.measureMaxWaitMillis(Duration.ofSeconds(5))).isLessThan(50);
    healing.cancel();
    assertThat(fixture.measureMaxWaitMillis(Duration.ofSeconds(9))).isLessThan(100);
    assertThat(fixture.countLeaderships(EAST).values()).containsExactlyInAnyOrder(6L, 5L, 5L);
    fixture.simulation.finishAndVerify();
  }

  @ParameterizedTest(name = "{0}, seed={1}")
  @MethodSource("generateFaults")
  void faultOfAStandbyServerAddsLessThanOneSecondOfLag(ServerFault fault, long seed) {
    var fixture = new Fixture(seed, 3);
    fault.inject(fixture.simulation, fixture.getServer(WEST));
    List<Write> writes = fixture.keys.stream().map(fixture.client::put).toList();

    assertThat(fixture.measureMaxWaitMillis(Duration.ofMillis(900))).isLessThan(50);
    assertThat(writes)
        .map(Write::getReceipt)
        .allMatch(receipt ->
            fixture
                    .simulation
                    .getPair()
                    .streamAppliedLogs(WEST, receipt.partition())
                    .filter(log -> log.getHead().position() >= receipt.position())
                    .count()
                >= 2);
  }

  @SeededTest
  void slowServerIsReportedAndItsRolesAreSpread(long seed) {
    var fixture = new Fixture(seed, 3);
    ServerFault.PACKET_DELAY.inject(fixture.simulation, fixture.getServer(EAST));
    fixture.simulation.runFor(Duration.ofSeconds(12));

    assertThat(fixture.countLeaderships(EAST)).isEqualTo(Map.of("east-2", 8L, "east-3", 8L));
    PairStatus status = Scenario.getStatus(fixture.simulation);
    assertThat(status.problems())
        .singleElement()
        .extracting(Problem::kind, Problem::server)
        .containsExactly(Problem.Kind.SLOW_SERVER, "east-1");
    Scenario.completeSwitchover(fixture.simulation);
  }

  @SeededTest
  void followerWithTheLongestLogsSharesThePartitionsAfterItsTakeover(long seed) {
    var fixture = new Fixture(seed, 3);
    List<SimulatedServer> servers = fixture.simulation.getPair().getServers(EAST);
    fixture
        .simulation
        .getNetwork()
        .block(
            PathFilter.fromTo(
                    servers.get(0).getMachine()::equals, servers.get(1).getMachine()::equals)
                .restrictToLane(Lane.RAFT));
    fixture.measureMaxWaitMillis(Duration.ofMillis(200));
    servers.getFirst().kill();

    assertThat(fixture.measureMaxWaitMillis(Duration.ofSeconds(5))).isLessThan(400);
    assertThat(fixture.countLeaderships(EAST)).isEqualTo(Map.of("east-2", 8L, "east-3", 8L));
  }

  @SeededTest
  void serverThatIsSlowBelowTheTimeoutLosesItsLeaderships(long seed) {
    var fixture = new Fixture(seed, 5);
    fixture
        .simulation
        .getNetwork()
        .addDelay(selectOutgoing(fixture.getServer(EAST)), Duration.ofMillis(70));
    fixture.simulation.runFor(SETTLE_TIME);

    assertThat(fixture.measureMaxWaitMillis(Duration.ofSeconds(8))).isLessThan(50);
  }

  @SeededTest
  void starvedServerLeadsNothingUntilItRecovers(long seed) {
    var fixture = new Fixture(seed, 5);
    Map<String, Long> expectedCounts = fixture.countLeaderships(EAST);
    long leadershipCount = expectedCounts.get("east-1");
    long firstTermSum = fixture.sumTerms();
    Scheduler.Cancellable healing = starveServer(fixture.getServer(EAST));
    fixture.simulation.runFor(Duration.ofSeconds(4));

    assertThat(fixture.measureMaxWaitMillis(Duration.ofSeconds(15))).isLessThan(25);
    assertThat(fixture.countLeaderships(EAST)).doesNotContainKey("east-1");
    assertThat(fixture.sumTerms()).isEqualTo(firstTermSum + leadershipCount);

    healing.cancel();
    fixture.simulation.runFor(Duration.ofSeconds(6));
    assertThat(fixture.countLeaderships(EAST)).isEqualTo(expectedCounts);
  }

  @SeededTest
  void starvedServersLeadNothingInASwitchover(long seed) {
    var fixture = new Fixture(seed, 3);
    starveServer(fixture.getServer(EAST));
    starveServer(fixture.getServer(WEST));
    fixture.simulation.runFor(Duration.ofMillis(1500));
    Scenario.completeSwitchover(fixture.simulation);

    assertThat(fixture.countLeaderships(EAST)).doesNotContainKey("east-1");
    assertThat(fixture.countLeaderships(WEST)).doesNotContainKey("west-1");
    fixture.simulation.finishAndVerify();
  }

  @SeededTest
  void leadershipsThatLeaveDuringTheRoundsOfMarkersCostNoTimeout(long seed) {
    var fixture = new Fixture(seed, 3);
    starveServer(fixture.simulation.getPair().getServers(EAST).getLast());
    fixture.simulation.runFor(Duration.ofMillis(700));
    var _ =
        fixture
            .simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
    fixture.simulation.runFor(Duration.ofMillis(1300));
    assertThat(fixture.simulation.getPair().getRoles().getActive()).isEqualTo(WEST);
  }

  @SeededTest
  void starvedServerOfTheStandbyLeadsUntilItIsSaturated(long seed) {
    var fixture = new Fixture(seed, 3);
    Map<String, Long> expectedCounts = fixture.countLeaderships(WEST);
    starveServer(fixture.getServer(WEST));
    fixture.simulation.runFor(Duration.ofSeconds(6));
    assertThat(fixture.countLeaderships(WEST)).isEqualTo(expectedCounts);

    getProcess(fixture.getServer(WEST)).setBusyPercent(90);
    fixture.simulation.runFor(SETTLE_TIME);
    assertThat(fixture.countLeaderships(WEST)).doesNotContainKey("west-1");
  }

  @SeededTest
  void lateServerOfTheStandbyKeepsItsLeadershipsWhileItWorksOffALag(long seed) {
    var fixture = new Fixture(seed, 3);
    Map<String, Long> expectedCounts = fixture.countLeaderships(WEST);
    fixture
        .simulation
        .getNetwork()
        .addDelay(Scenario.selectStreamLane(fixture.simulation), Duration.ofSeconds(3));
    fixture.measureMaxWaitMillis(SETTLE_TIME);
    starveServer(fixture.getServer(WEST));
    var _ =
        fixture
            .simulation
            .getOperator()
            .startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT);
    fixture.measureMaxWaitMillis(Duration.ofSeconds(3));

    assertThat(fixture.simulation.getPair().getRoles().transition()).isNotNull();
    assertThat(fixture.countLeaderships(WEST)).isEqualTo(expectedCounts);
  }

  @SeededTest
  void briefStallsMoveNoLeadership(long seed) {
    var fixture = new Fixture(seed, 3);
    long expectedTermSum = fixture.sumTerms();
    getProcess(fixture.getServer(EAST))
        .limitDutyCycle(Duration.ofSeconds(1), Duration.ofMillis(90));
    fixture.measureMaxWaitMillis(Duration.ofSeconds(10));

    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void stallsOf300MillisMoveNoLeadershipOfTheStandby(long seed) {
    var fixture = new Fixture(seed, 5);
    long expectedTermSum = fixture.sumTerms(WEST);
    getProcess(fixture.getServer(WEST))
        .limitDutyCycle(Duration.ofMillis(2013), Duration.ofMillis(300));
    fixture.measureMaxWaitMillis(Duration.ofSeconds(20));

    assertThat(fixture.sumTerms(WEST)).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void stallsOf120MillisMoveNoLeadershipUnderNetworkDelay(long seed) {
    var fixture = new Fixture(seed, 5);
    long expectedTermSum = fixture.sumTerms();
    fixture
        .simulation
        .getNetwork()
        .addDelay(selectOutgoing(fixture.getServer(EAST)), Duration.ofMillis(15));
    getProcess(fixture.getServer(EAST))
        .limitDutyCycle(Duration.ofMillis(1013), Duration.ofMillis(120));
    fixture.measureMaxWaitMillis(Duration.ofSeconds(40));
    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void serversThatAreAllALittleLateKeepTheirLeadershipsInASwitchover(long seed) {
    var fixture = new Fixture(seed, 5);
    long expectedTermSum = fixture.sumTerms();
    List<SimulatedServer> servers = fixture.simulation.getPair().getServers(EAST);
    for (SimulatedServer server : servers.subList(1, servers.size())) {
      getProcess(server).limitDutyCycle(Duration.ofMillis(230), Duration.ofMillis(50));
    }
    fixture.simulation.runFor(SETTLE_TIME);
    Scenario.completeSwitchover(fixture.simulation);
    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void pauseAfterTheFaultOfAnotherServerIsDetectedAsSoon(long seed) {
    var fixture = new Fixture(seed, 3);
    List<SimulatedServer> servers = fixture.simulation.getPair().getServers(EAST);
    Scheduler.Cancellable firstPause = getProcess(servers.get(1)).pause();
    fixture.simulation.runFor(Duration.ofMillis(400));
    firstPause.cancel();
    fixture.measureMaxWaitMillis(Duration.ofSeconds(8));

    getProcess(servers.getFirst()).pause();
    assertThat(fixture.measureMaxWaitMillis(SETTLE_TIME)).isLessThan(250);
  }

  @SeededTest
  void noLeadershipReturnsToAServerThatIsLaterThanTheLeader(long seed) {
    var fixture = new Fixture(seed, 3);
    Map<String, Long> expectedCounts = fixture.countLeaderships(EAST);
    Scheduler.Cancellable restart =
        ServerFault.KILL.inject(fixture.simulation, fixture.getServer(EAST));
    fixture.simulation.runFor(SETTLE_TIME);
    restart.cancel();
    // One tick in seven is late, which does not cut the server's load share.
    Scheduler.Cancellable stalls =
        getProcess(fixture.getServer(EAST))
            .limitDutyCycle(Duration.ofMillis(320), Duration.ofMillis(50));
    fixture.simulation.runFor(Duration.ofSeconds(12));
    assertThat(fixture.countLeaderships(EAST)).doesNotContainKey("east-1");

    stalls.cancel();
    fixture.simulation.runFor(Duration.ofSeconds(6));
    assertThat(fixture.countLeaderships(EAST)).isEqualTo(expectedCounts);
  }

  @SeededTest
  void briefStarvationMovesNoLeadership(long seed) {
    var fixture = new Fixture(seed, 5);
    long expectedTermSum = fixture.sumTerms();
    for (int index = 0; index < 4; index++) {
      Scheduler.Cancellable healing = starveServer(fixture.getServer(EAST));
      fixture.simulation.runFor(Duration.ofMillis(400));
      healing.cancel();
      fixture.simulation.runFor(Duration.ofSeconds(4));
    }

    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void briefDiskStallMovesNoLeadership(long seed) {
    var fixture = new Fixture(seed, 3);
    long expectedTermSum = fixture.sumTerms();
    Scheduler.Cancellable healing =
        fixture.getServer(EAST).getDisk().addLatency(Duration.ofMillis(280));
    fixture.measureMaxWaitMillis(Duration.ofMillis(50));
    healing.cancel();

    assertThat(fixture.measureMaxWaitMillis(SETTLE_TIME)).isLessThan(50);
    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void stallOfALeaderWhoseFollowerHasASlowDiskCausesNoTakeover(long seed) {
    var fixture = new Fixture(seed, 3);
    fixture.getServer(EAST).getDisk().addLatency(Duration.ofSeconds(3));
    fixture.measureMaxWaitMillis(SETTLE_TIME);
    long expectedTermSum = fixture.sumTerms();
    SimulatedProcess leader = getProcess(fixture.simulation.getPair().getServers(EAST).getLast());
    fixture
        .simulation
        .getNetwork()
        .getEvents()
        .schedule(Duration.ofMillis(350), leader.pause()::cancel);

    assertThat(fixture.measureMaxWaitMillis(SETTLE_TIME)).isLessThan(400);
    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void serverWithASlowDiskPassesItsLeadershipsToOneThatIsBackingOff(long seed) {
    var fixture = new Fixture(seed, 3);
    List<SimulatedServer> servers = fixture.simulation.getPair().getServers(EAST);
    Scheduler.Cancellable pauses =
        getProcess(servers.get(1)).limitDutyCycle(Duration.ofSeconds(12), Duration.ofMillis(400));
    fixture.simulation.runFor(Duration.ofSeconds(58));
    pauses.cancel();
    assertThat(fixture.countLeaderships(EAST)).doesNotContainKey("east-2");
    getProcess(servers.get(2)).setBusyPercent(95);

    ServerFault.SLOW_DISK.inject(fixture.simulation, servers.getFirst());
    fixture.measureMaxWaitMillis(SETTLE_TIME);

    assertThat(fixture.countLeaderships(EAST)).containsOnlyKeys("east-2", "east-3");
  }

  @SeededTest
  void leadershipsMoveOnlyToServersThatAreNotSaturated(long seed) {
    var fixture = new Fixture(seed, 3);
    List<SimulatedServer> servers = fixture.simulation.getPair().getServers(EAST);
    Map<String, Long> firstCounts = fixture.countLeaderships(EAST);
    getProcess(servers.get(1)).setBusyPercent(95);
    getProcess(servers.get(2)).setBusyPercent(95);
    starveServer(servers.getFirst());
    fixture.simulation.runFor(Duration.ofSeconds(12));

    assertThat(fixture.countLeaderships(EAST)).isEqualTo(firstCounts);
    assertThat(Scenario.getStatus(fixture.simulation).problems())
        .singleElement()
        .extracting(Problem::kind, Problem::cluster)
        .containsExactly(Problem.Kind.SATURATED, EAST);

    getProcess(servers.get(2)).setBusyPercent(50);
    fixture.simulation.runFor(SETTLE_TIME);
    assertThat(fixture.countLeaderships(EAST))
        .doesNotContainKey("east-1")
        .containsEntry("east-2", firstCounts.get("east-2"));
  }

  /** The stalls are too short for the neighbors to find the server slow. */
  private static Scheduler.Cancellable starveServer(SimulatedServer server) {
    return getProcess(server).limitDutyCycle(Duration.ofMillis(14), Duration.ofMillis(23));
  }

  @SeededTest
  void equallySlowServersKeepTheirLeaderships(long seed) {
    var fixture = new Fixture(seed, 3);
    long expectedTermSum = fixture.sumTerms();
    for (SimulatedServer server : fixture.simulation.getPair().getServers(EAST)) {
      fixture.simulation.getNetwork().addDelay(selectOutgoing(server), Duration.ofMillis(50));
      getProcess(server).limitDutyCycle(Duration.ofMillis(60), Duration.ofMillis(140));
      fixture.simulation.runFor(Duration.ofMillis(30));
    }

    fixture.measureMaxWaitMillis(Duration.ofSeconds(20));

    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void delayBetweenTwoServersMovesNoLeadership(long seed) {
    var fixture = new Fixture(seed, 3);
    long expectedTermSum = fixture.sumTerms();
    List<SimulatedServer> servers = fixture.simulation.getPair().getServers(EAST);
    fixture
        .simulation
        .getNetwork()
        .addDelay(
            PathFilter.between(
                servers.get(0).getMachine()::equals, servers.get(1).getMachine()::equals),
            Duration.ofMillis(150));

    assertThat(fixture.measureMaxWaitMillis(Duration.ofSeconds(5))).isLessThan(50);
    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  @SeededTest
  void backoffLimitsTheMovesOfAServerThatPausesRepeatedly(long seed) {
    var fixture = new Fixture(seed, 3);
    getProcess(fixture.getServer(EAST))
        .limitDutyCycle(Duration.ofSeconds(8), Duration.ofMillis(400));
    fixture.simulation.runFor(Duration.ofSeconds(36));
    long expectedTermSum = fixture.sumTerms();
    fixture.simulation.runFor(Duration.ofSeconds(34));

    assertThat(fixture.sumTerms()).isEqualTo(expectedTermSum);
  }

  private static Scheduler.Cancellable stopServer(SimulatedServer server, Runnable stop) {
    stop.run();
    return server::start;
  }

  private static SimulatedProcess getProcess(SimulatedServer server) {
    return Objects.requireNonNull(server.getMachine().findProcess());
  }

  private static PathFilter selectOutgoing(SimulatedServer server) {
    return PathFilter.fromTo(server.getMachine()::equals, _ -> true);
  }

  /** A settled pair, and a client in the Active's site that has connected to every leader. */
  private static final class Fixture {
    final List<RowKey> keys = RowKey.listKeysByPartition(PARTITION_COUNT);
    final Simulation simulation;
    final ClientWorkload client;

    private record PendingWrite(Write write, long startIndex) {}

    Fixture(long seed, int serverCount) {
      DeploymentSettings defaults = DeploymentSettings.DEFAULT;
      simulation =
          new Simulation(
              new EventQueue(seed),
              new DeploymentSettings(
                  serverCount,
                  PARTITION_COUNT,
                  1,
                  1,
                  defaults.siteDelay(),
                  defaults.highWatermarkBytes(),
                  defaults.node()));
      client = simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT);
      simulation.runFor(Duration.ofSeconds(5));
      measureMaxWaitMillis(Duration.ofSeconds(1));
    }

    SimulatedServer getServer(String cluster) {
      return simulation.getPair().getServers(cluster).getFirst();
    }

    /** Writes to the partitions in turn for {@code duration}, and waits for the responses. */
    long measureMaxWaitMillis(Duration duration) {
      var pending = new ArrayDeque<PendingWrite>();
      long writeCount = duration.dividedBy(WRITE_INTERVAL);
      long maxIntervalCount = 0;
      for (int index = 0; index < writeCount || !pending.isEmpty(); index++) {
        if (index < writeCount) {
          pending.add(new PendingWrite(client.put(keys.get(index % keys.size())), index));
        }
        simulation.runFor(WRITE_INTERVAL);
        maxIntervalCount = Math.max(maxIntervalCount, index + 1 - pending.getFirst().startIndex());
        assertThat(WRITE_INTERVAL.multipliedBy(maxIntervalCount))
            .isLessThan(Simulation.PROGRESS_TIMEOUT);
        pending.removeIf(entry -> entry.write().getOutcome() == Write.Outcome.ACKNOWLEDGED);
      }
      return WRITE_INTERVAL.multipliedBy(maxIntervalCount).toMillis();
    }

    Map<String, Long> countLeaderships(String cluster) {
      return Scenario.getStatus(simulation).getCluster(cluster).partitions().stream()
          .collect(
              Collectors.groupingBy(PairStatus.PartitionStatus::leader, Collectors.counting()));
    }

    long sumTerms() {
      return sumTerms(EAST);
    }

    long sumTerms(String cluster) {
      return Scenario.getStatus(simulation).getCluster(cluster).partitions().stream()
          .mapToLong(PairStatus.PartitionStatus::term)
          .sum();
    }
  }
}
