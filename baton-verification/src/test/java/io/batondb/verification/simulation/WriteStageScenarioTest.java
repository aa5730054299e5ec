package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.batondb.client.ClientCore;
import io.batondb.core.common.NodeSettings;
import io.batondb.core.partition.timing.StageMetrics;
import io.batondb.producer.Router;
import io.batondb.producer.WriteTracer;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.StageTime;
import io.batondb.protocol.WriteStage;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.LoopStallClock;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each injected cause of a delay must be attributed to its stage and its server. */
class WriteStageScenarioTest {
  private static final String TABLE = "timed";
  private static final Duration DELAY = Duration.ofMillis(300);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  @SeededTest
  void fastWritesAreNotReported(long seed) {
    var pair = new TracedPair(seed);
    for (int count = 0; count < 50; count++) {
      pair.simulation.awaitResult(pair.startWrite());
    }
    assertThat(pair.slowWrites).isEmpty();
  }

  /** With two healthy followers, a commit does not need the leader's disk. */
  @SeededTest
  void slowLeaderDiskIsFsyncIfTheMajorityNeedsIt(long seed) {
    var pair = new TracedPair(seed);
    pair.followers.getFirst().kill();
    pair.leader.getDisk().addLatency(DELAY);
    assertCause(pair.traceWrite(), WriteStage.FSYNC, pair.leader);
    assertThat(pair.collectMetrics(pair.leader).writeStages())
        .allSatisfy((stage, times) ->
            assertThat(times.getSumMicros() > 200_000)
                .as("%s", stage)
                .isEqualTo(stage == WriteStage.FSYNC));
  }

  @SeededTest
  void slowFollowersAreQuorumWithTheFollowerThatEndedTheWait(long seed) {
    var pair = new TracedPair(seed);
    SimulatedServer fasterFollower = pair.followers.get((int) (seed % 2));
    pair.followers.forEach(follower ->
        follower.getDisk().addLatency(DELAY.multipliedBy(follower.equals(fasterFollower) ? 1 : 5)));
    SlowWrite write = pair.traceWrite();
    assertCause(write, WriteStage.QUORUM, pair.leader);
    assertThat(write.stages().getFirst().follower()).isEqualTo(fasterFollower.getInfo().name());
  }

  @SeededTest
  void delayedClientPacketsAreNetwork(long seed) {
    var pair = new TracedPair(seed);
    pair.simulation.getNetwork().addDelay(pair.selectLeaderLane(Lane.CLIENT), DELAY);
    assertCause(pair.traceWrite(), WriteStage.NETWORK, pair.leader);
  }

  @SeededTest
  void delayedRaftPacketsAreQuorum(long seed) {
    var pair = new TracedPair(seed);
    pair.simulation.getNetwork().addDelay(pair.selectLeaderLane(Lane.RAFT), Duration.ofMillis(100));
    assertCause(pair.traceWrite(), WriteStage.QUORUM, pair.leader);
  }

  @SeededTest
  void pauseBeforeTheLeaderReadsTheRequestIsServerBusy(long seed) {
    var pair = new TracedPair(seed);
    // Two followers would replace the paused leader.
    pair.followers.getFirst().kill();
    pair.pauseProcess(pair.leader.getMachine().findProcess(), DELAY);
    assertCause(pair.traceWrite(), WriteStage.SERVER_BUSY, pair.leader);
  }

  @SeededTest
  void pauseDuringTheFsyncIsServerBusy(long seed) {
    var pair = new TracedPair(seed);
    pair.followers.getFirst().kill();
    pair.simulation
        .getPair()
        .getServers(EAST)
        .forEach(server -> server.getDisk().addLatency(Duration.ofMillis(10)));
    pair.events.schedule(
        Duration.ofMillis(5),
        () -> pair.pauseProcess(pair.leader.getMachine().findProcess(), DELAY));
    assertCause(pair.traceWrite(), WriteStage.SERVER_BUSY, pair.leader);
  }

  @SeededTest
  void leaderThatIsPausedUntilAnElectionIsNoResponse(long seed) {
    var pair = new TracedPair(seed);
    pair.pauseProcess(pair.leader.getMachine().findProcess(), TIMEOUT);
    assertCause(pair.traceWrite(), WriteStage.NO_RESPONSE, pair.leader);
  }

  @SeededTest
  void electionAfterACrashIsNoLeader(long seed) {
    var pair = new TracedPair(seed);
    pair.leader.kill();
    pair.followers.getFirst().kill();
    pair.events.schedule(Duration.ofSeconds(1), pair.followers.getFirst()::start);
    SlowWrite write = pair.traceWrite();
    assertThat(write.stages().getFirst().stage()).as("%s", write).isEqualTo(WriteStage.NO_LEADER);
  }

  @SeededTest
  void pausedClientIsNotAttributedToAServer(long seed) {
    var pair = new TracedPair(seed);
    pair.events.schedule(Duration.ofNanos(300_000), () -> pair.pauseProcess(pair.process, DELAY));
    assertCause(pair.traceWrite(), WriteStage.CLIENT_BUSY, null);
  }

  @SeededTest
  void stalledCompressionIsEncode(long seed) {
    var pair = new TracedPair(seed);
    pair.leader.stallCodecPool(Duration.ofMillis(100));
    assertCause(pair.traceWrite(), WriteStage.ENCODE, pair.leader);
  }

  @SeededTest
  void stallAfterTheCommitIsApply(long seed) {
    var pair = new TracedPair(seed);
    pair.simulation.getNetwork().addDelay(pair.selectLeaderLane(Lane.RAFT), Duration.ofMillis(5));
    pair.events.schedule(Duration.ofMillis(5), () -> pair.leader.stallCodecPool(DELAY));
    assertCause(pair.traceWrite(), WriteStage.APPLY, pair.leader);
  }

  @SeededTest
  void writeThatIsRefusedUntilItsDeadlineIsReportedWithItsError(long seed) {
    var pair = new TracedPair(seed);
    pair.simulation
        .getPair()
        .getServers(EAST)
        .forEach(server -> server.getDisk().limitUsableBytes(0));
    pair.simulation.runFor(Duration.ofSeconds(1));
    SlowWrite write = pair.traceWrite();
    assertCause(write, WriteStage.OVERLOAD, pair.leader);
    assertThat(write.error()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @SeededTest
  void switchoverIsRoleChangeOnTheTarget(long seed) {
    var pair = new TracedPair(seed);
    var switchover =
        pair.simulation.getOperator().startSwitchover(false, TIMEOUT, Scenario.LONG_TIMEOUT);
    var writes = new ArrayList<CompletableFuture<Receipt>>();
    while (!switchover.isDone()) {
      writes.add(pair.startWrite());
      pair.simulation.runFor(Duration.ofMillis(20));
    }
    writes.forEach(pair.simulation::awaitResult);
    Scenario.requireCompleted(switchover.join());
    String target = Objects.requireNonNull(pair.router.findLeader(WEST, 0)).name();
    // The first slow write has waited for the whole pause, and for one round trip between the
    // sites.
    assertThat(pair.slowWrites.getFirst().stages().subList(0, 2))
        .allMatch(time -> target.equals(time.server()) && time.micros() > 40_000)
        .extracting(StageTime::stage)
        .containsExactlyInAnyOrder(WriteStage.ROLE_CHANGE, WriteStage.NETWORK);
  }

  @ParameterizedTest
  @EnumSource(names = {"SERVER_BUSY", "FSYNC", "APPLY"})
  void stallOfAStandbyFollowerWithoutClientsIsInItsMetrics(WriteStage cause) {
    var pair = new TracedPair(1);
    Duration stall = Duration.ofSeconds(5);
    SimulatedServer standby = pair.simulation.getPair().getReplicas(WEST, 0).getLast();
    switch (cause) {
      case FSYNC ->
          pair.events.schedule(Duration.ofSeconds(2), standby.getDisk().addLatency(stall)::cancel);
      case APPLY -> standby.stallCodecPool(stall);
      default -> pair.pauseProcess(standby.getMachine().findProcess(), stall);
    }
    pair.simulation.runFor(Duration.ofSeconds(4));
    if (cause != WriteStage.SERVER_BUSY) {
      assertThat(pair.collectMetrics(standby).pendingWaitNanos())
          .containsKey(cause)
          .allSatisfy(
              (stage, nanos) -> assertThat(nanos > 2e9).as("%s", stage).isEqualTo(stage == cause));
    }
    pair.simulation.runFor(Duration.ofSeconds(4));
    assertThat(pair.collectMetrics(standby).waits())
        .containsKey(cause)
        .allSatisfy((stage, waits) ->
            assertThat(waits.getSumMicros() > 3_000_000).as("%s", stage).isEqualTo(stage == cause));
  }

  private static void assertCause(
      SlowWrite write, WriteStage stage, @Nullable SimulatedServer server) {
    StageTime longest = write.stages().getFirst();
    assertThat(longest.stage()).as("%s", write).isEqualTo(stage);
    assertThat(longest.server())
        .as("%s", write)
        .isEqualTo(server == null ? null : server.getInfo().name());
    assertThat(longest.micros()).as("%s", write).isGreaterThan(write.sumMicros() * 3 / 4);
  }

  /** A pair with one partition, and a client beside the Active that reports its slow writes. */
  private static final class TracedPair {
    final List<SlowWrite> slowWrites = new ArrayList<>();
    final EventQueue events;
    final Simulation simulation;
    final SimulatedProcess process;
    final Router router;
    final ClientCore client;
    final SimulatedServer leader;
    final List<SimulatedServer> followers;

    TracedPair(long seed) {
      events = new EventQueue(seed);
      simulation =
          new Simulation(
              events,
              new DeploymentSettings(
                  3, 1, 1, 2, Duration.ofMillis(35), 4 << 20, NodeSettings.DEFAULT));
      process = simulation.getDeployment().addClientMachine("traced", EAST).startProcess();
      // As in a JVM that has just started, the first pings overstate the round trip.
      events.schedule(
          Duration.ofSeconds(1),
          simulation
                  .getNetwork()
                  .addDelay(PathFilter.around(process.getMachine()::equals), Duration.ofMillis(70))
              ::cancel);
      router = simulation.getPair().startRouter(process, null);
      client =
          new ClientCore(
              router,
              TIMEOUT,
              new WriteTracer(
                  router,
                  LoopStallClock.startClock(process),
                  Duration.ofMillis(50),
                  slowWrites::add));
      simulation.awaitResult(
          client.createTable(
              TABLE, new TableSchema(List.of(new Column("id", ColumnType.TEXT)), "id", List.of())));
      simulation.runFor(Duration.ofSeconds(5));
      simulation.awaitResult(startWrite());
      slowWrites.clear();
      List<SimulatedServer> replicas = simulation.getPair().getReplicas(EAST, 0);
      leader = replicas.getFirst();
      followers = replicas.subList(1, 3);
      assertThat(router.findLeader(EAST, 0)).isEqualTo(leader.getInfo());
    }

    CompletableFuture<Receipt> startWrite() {
      return client.put(TABLE, Map.of("id", "parcel"));
    }

    /** Returns the report of one write, whose stages must add up to its latency. */
    SlowWrite traceWrite() {
      long startNanos = process.getNanoTime();
      long endNanos = simulation.awaitResult(startWrite().handle((_, _) -> process.getNanoTime()));
      assertThat(slowWrites).hasSize(1);
      assertThat(slowWrites.getFirst().sumMicros())
          .isCloseTo((endNanos - startNanos) / 1000, within(1L));
      return slowWrites.getFirst();
    }

    void pauseProcess(@Nullable SimulatedProcess paused, Duration duration) {
      Scheduler.Cancellable pause = Objects.requireNonNull(paused).pause();
      events.schedule(duration, pause::cancel);
    }

    PathFilter selectLeaderLane(Lane lane) {
      return PathFilter.around(leader.getMachine()::equals).restrictToLane(lane);
    }

    StageMetrics.Snapshot collectMetrics(SimulatedServer server) {
      var result = new CompletableFuture<StageMetrics.Snapshot>();
      Objects.requireNonNull(server.findNode())
          .collectMetrics(metrics -> result.complete(metrics.orElseThrow().stages()));
      return simulation.awaitResult(result);
    }
  }
}
