package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.LogEntry;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftMessage;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The voters of partitions while disks are replaced, and servers are added and removed. */
class MembershipScenarioTest {
  @SeededTest
  void serverThatFailsDuringItsPromotionCostsNoQuorum(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    SimulatedServer server = simulation.getPair().getServers(EAST).getLast();
    long initialMemberId = MemberIds.forInitialVoter(server.getInfo().id(), 1);
    var outages = new ArrayList<Scheduler.Cancellable>();
    simulation
        .getNetwork()
        .addObserver((_, destination, message) -> {
          if (outages.isEmpty()
              && destination.equals(server.getMachine())
              && message instanceof PeerMessage.RaftEnvelope envelope
              && envelope.toMemberId() != initialMemberId
              && promotesRecipient(envelope)) {
            outages.add(simulation.getNetwork().block(PathFilter.around(destination::equals)));
          }
        });

    replaceDisk(server);
    simulation.runUntil("a promotion was appended", () -> !outages.isEmpty());
    simulation.runFor(Duration.ofSeconds(2));
    Scenario.writeToEveryPartition(simulation);

    replaceDisk(server);
    outages.getFirst().cancel();
    simulation.finishAndVerify();
    awaitVotersOn(simulation, EAST, simulation.getPair().getServers(EAST));
  }

  private static void replaceDisk(SimulatedServer server) {
    server.kill();
    server.getDisk().restoreImage(new DiskImage());
    server.start();
  }

  private static boolean promotesRecipient(PeerMessage.RaftEnvelope envelope) {
    return envelope.message() instanceof RaftMessage.AppendRequest request
        && request.entries().stream()
            .filter(entry -> entry.type() == LogEntry.Type.MEMBERSHIP)
            .map(entry -> Membership.readFrom(ByteBuffer.wrap(entry.payload())))
            .anyMatch(membership -> membership.isVoter(envelope.toMemberId()));
  }

  @SeededTest
  void clustersThatGrowToThreeServersSurviveTheLossOfTheirFirstServers(long seed) {
    Simulation simulation = createSmallPair(seed);
    for (String cluster : List.of(EAST, WEST)) {
      while (simulation.getPair().getServers(cluster).size() < 3) {
        simulation.awaitResult(simulation.getOperator().addServer(cluster));
      }
      awaitVotersOn(simulation, cluster, simulation.getPair().getServers(cluster));
    }

    replaceDisk(simulation.getPair().getServers(EAST).getFirst());
    Scenario.writeToEveryPartition(simulation);
    SimulatedServer firstGrantor = simulation.getPair().getServers(WEST).getFirst();
    firstGrantor.cutPower();
    simulation.runFor(Duration.ofSeconds(3));
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    Scenario.completeFailover(simulation);

    isolation.cancel();
    firstGrantor.start();
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @Test
  void clusterThatGrowsToEightServersUnderLoadSettlesWithScatteredReplicas() {
    var simulation =
        new Simulation(
            new EventQueue(1),
            new DeploymentSettings(
                3,
                16,
                1,
                1,
                Duration.ofMillis(35),
                4 << 20,
                Scenario.checkpointEvery(Duration.ofSeconds(1))));
    Scenario.startLoad(simulation);
    while (simulation.getPair().getServers(EAST).size() < 8) {
      simulation.awaitResult(simulation.getOperator().addServer(EAST));
    }
    simulation.runUntil(
        "the placement had settled",
        () -> {
          long version = simulation.getPair().getTopology().version();
          simulation.runFor(Duration.ofSeconds(5));
          return simulation.getPair().getTopology().version() == version;
        });

    // The zones have 3, 3 and 2 servers, and each zone has all 16 partitions.
    Topology topology = simulation.getPair().getTopology();
    for (ServerInfo server : topology.getServers(EAST)) {
      Map<Integer, Long> sharedCounts =
          topology.getPartitions(server).stream()
              .flatMap(partition -> topology.getReplicas(EAST, partition).stream())
              .filter(id -> id != server.id())
              .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
      assertThat(topology.getPartitions(server)).hasSizeBetween(5, 8);
      assertThat(sharedCounts.values()).allMatch(count -> count <= 4);
    }
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void serverOfASmallClusterIsReplacedByAnAdditionAndARemoval(long seed) {
    Simulation simulation = createSmallPair(seed);
    simulation.awaitResult(simulation.getOperator().addServer(EAST));
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    awaitVotersOn(simulation, EAST, servers);

    simulation.awaitResult(simulation.getOperator().drainServer(servers.getFirst().toString()));
    awaitVotersOn(simulation, EAST, servers.subList(1, servers.size()));
    simulation.awaitResult(simulation.getOperator().removeServer(servers.getFirst().toString()));

    Throwable refusal =
        simulation.awaitResult(
            simulation
                .getOperator()
                .drainServer(servers.getLast().toString())
                .handle((_, failure) -> failure));
    assertThat(refusal).hasMessageContaining("add a server first");
    simulation.finishAndVerify();
  }

  @SeededTest
  void learnerWithAConstantLagIsPromotedUnderSteadyWrites(long seed) {
    Simulation simulation = createPairWithASpareServer(seed, 1, NodeSettings.DEFAULT);
    Scenario.startLoad(simulation);
    List<SimulatedServer> replicas = simulation.getPair().getReplicas(EAST, 0);
    var remaining = new ArrayList<>(simulation.getPair().getServers(EAST));
    remaining.remove(replicas.getLast());
    remaining.stream()
        .filter(server -> !replicas.contains(server))
        .forEach(server -> server.getDisk().addLatency(Duration.ofMillis(300)));

    simulation.awaitResult(simulation.getOperator().drainServer(replicas.getLast().toString()));

    awaitVotersOn(simulation, EAST, remaining);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
  }

  @SeededTest
  void removedReplicaIsDeletedAlthoughItsFailedElectionHasRaisedItsTerm(long seed) {
    Simulation simulation = createPairWithASpareServer(seed, 1, NodeSettings.DEFAULT);
    SimulatedServer preferred = simulation.getPair().getReplicas(EAST, 0).getFirst();
    preferred.kill();
    Scenario.writeToEveryPartition(simulation);
    long term = Scenario.getStatus(simulation).getCluster(EAST).partitions().getFirst().term();
    var droppedMessages = new ArrayList<RaftMessage>();
    simulation
        .getNetwork()
        .dropMessages((_, message) ->
            message instanceof PeerMessage.RaftEnvelope envelope
                && MemberIds.getServerId(envelope.fromMemberId()) == preferred.getInfo().id()
                && envelope.message().term() > term
                && droppedMessages.add(envelope.message()));
    preferred.start();
    simulation.runUntil("the preferred leader had campaigned", () -> !droppedMessages.isEmpty());

    simulation.awaitResult(simulation.getOperator().drainServer(preferred.toString()));

    simulation.runUntil("the replica was deleted", () -> preferred.findRows(0) == null);
  }

  @SeededTest
  void serverThatTakesNoSnapshotPageIsDrained(long seed) {
    Simulation simulation =
        createPairWithASpareServer(
            seed,
            16,
            Scenario.checkpointEvery(Duration.ofSeconds(1)).withDiskLimits(16 << 10, 1 << 20));
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    SimulatedServer stalled = servers.getLast();
    stalled.kill();
    simulation.runFor(Duration.ofSeconds(45));
    stalled.getDisk().addFlushBacklog();
    stalled.start();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(stalled.isReady()).isFalse();

    simulation.awaitResult(simulation.getOperator().drainServer(stalled.toString()));

    awaitVotersOn(simulation, EAST, servers.subList(0, 3));
  }

  @SeededTest
  void deadServerThatIsDrainedStopsVotingBeforeTheRebuildDelay(long seed) {
    Simulation simulation = createPairWithASpareServer(seed, 4, NodeSettings.DEFAULT);
    Scenario.writeToEveryPartition(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    servers.getLast().cutPower();

    simulation.awaitResult(simulation.getOperator().drainServer(servers.getLast().toString()));
    simulation.runFor(Duration.ofSeconds(30));

    servers.getFirst().cutPower();
    Scenario.writeToEveryPartition(simulation);
  }

  private static Simulation createPairWithASpareServer(
      long seed, int partitionCount, NodeSettings settings) {
    return new Simulation(
        new EventQueue(seed),
        new DeploymentSettings(4, partitionCount, 1, 2, Duration.ofMillis(35), 4 << 20, settings));
  }

  /** Returns a pair with rows, and with one or two servers in each cluster. */
  private static Simulation createSmallPair(long seed) {
    var simulation =
        new Simulation(
            new EventQueue(seed),
            DeploymentSettings.DEFAULT.withServerCount(seed % 2 == 0 ? 2 : 1));
    Scenario.writeToEveryPartition(simulation);
    return simulation;
  }

  /** Runs until exactly {@code servers} vote in every partition, and are the only grantors. */
  private static void awaitVotersOn(
      Simulation simulation, String cluster, List<SimulatedServer> servers) {
    List<Integer> expectedIds = servers.stream().map(server -> server.getInfo().id()).toList();
    simulation.runUntil(
        "the voters and grantors were on " + servers,
        () -> {
          List<PairStatus.PartitionStatus> partitions =
              Scenario.getStatus(simulation).getCluster(cluster).partitions();
          return partitions.size() == simulation.getPair().getPartitionCount()
              && Stream.concat(
                      partitions.stream().map(PairStatus.PartitionStatus::voterIds),
                      simulation.getPair().getRoles().getGrantors(cluster).stream()
                          .map(RoleRecord.Grantors::serverIds))
                  .allMatch(serverIds -> serverIds.stream().sorted().toList().equals(expectedIds));
        });
  }
}
