package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.RaftMessage;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** When a restarted server reports that it is ready, and deletes its set-aside files. */
class ReadinessScenarioTest {
  private static final List<RowKey> MISSED_KEYS =
      IntStream.range(0, 1000).mapToObj(index -> new RowKey("missed" + index, 0)).toList();

  private Simulation simulation;
  private List<SimulatedServer> replicas;

  private void startSimulation(long seed, int serverCount, long logBudgetBytes) {
    simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(
                serverCount,
                1,
                1,
                2,
                Duration.ofMillis(35),
                4 << 20,
                Scenario.checkpointEvery(Duration.ofSeconds(1))
                    .withDiskLimits(logBudgetBytes, 1 << 20)));
    simulation.runFor(Duration.ofSeconds(5));
    replicas = simulation.getPair().getReplicas(EAST, 0);
  }

  @SeededTest
  void followerIsNotReadyWhileItWaitsForEntries(long seed) {
    startSimulation(seed, 3, Long.MAX_VALUE);
    writeWithoutFollower();
    assertReadyOnlyAfter(
        simulation
            .getNetwork()
            .dropMessages((_, message) ->
                message instanceof PeerMessage.RaftEnvelope envelope
                    && MemberIds.getServerId(envelope.toMemberId())
                        == replicas.getLast().getInfo().id()
                    && envelope.message() instanceof RaftMessage.AppendRequest request
                    && !request.entries().isEmpty()));
  }

  @SeededTest
  void followerIsNotReadyWhileItWaitsForASnapshot(long seed) {
    startSimulation(seed, 3, 4 << 10);
    writeWithoutFollower();
    assertReadyOnlyAfter(
        simulation
            .getNetwork()
            .dropMessages((_, message) -> message instanceof PeerMessage.SnapshotPage));
  }

  private void writeWithoutFollower() {
    replicas.getLast().kill();
    Scenario.writeKeys(simulation, MISSED_KEYS, ClientWorkload::put);
    simulation.runFor(Duration.ofSeconds(40));
  }

  private void assertReadyOnlyAfter(Scheduler.Cancellable fault) {
    SimulatedServer follower = replicas.getLast();
    follower.start();
    for (int step = 0; step < 100; step++) {
      simulation.runFor(Duration.ofMillis(100));
      assertThat(follower.findRows(0)).isNullOrEmpty();
      assertThat(follower.isReady()).isFalse();
    }
    assertThat(follower.hasDeletedQuarantine()).isFalse();

    fault.cancel();
    simulation.runUntil("the follower was ready", follower::isReady);
    assertThat(follower.findRows(0)).hasSameSizeAs(MISSED_KEYS);
    simulation.runUntil("the set-aside files were deleted", follower::hasDeletedQuarantine);
    simulation.finishAndVerify();
  }

  /** The files may hold a replica that was moving away from the server. */
  @SeededTest
  void setAsideFilesStayWhileAPartitionOnOtherServersHasNoQuorum(long seed) {
    startSimulation(seed, 5, Long.MAX_VALUE);
    SimulatedServer spare =
        simulation.getPair().getServers(EAST).stream()
            .filter(server -> !replicas.contains(server))
            .findFirst()
            .orElseThrow();
    replicas.subList(0, 2).forEach(SimulatedServer::kill);
    spare.kill();
    spare.start();
    simulation.runUntil("the server without a replica was ready", spare::isReady);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(spare.hasDeletedQuarantine()).isFalse();

    replicas.forEach(SimulatedServer::start);
    simulation.runUntil("the set-aside files were deleted", spare::hasDeletedQuarantine);
  }
}
