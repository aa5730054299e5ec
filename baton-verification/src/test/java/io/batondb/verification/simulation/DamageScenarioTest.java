package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.GroupLog;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Flipped bits and torn batches. Every test also runs the checks of {@link Simulation}. */
class DamageScenarioTest {
  private static Simulation createSimulation(long seed) {
    NodeSettings node = Scenario.checkpointEvery(Duration.ofSeconds(1));
    return new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withNode(node));
  }

  private static Map<Integer, DiskIdentity.Member> getMembers(SimulatedServer server) {
    return Objects.requireNonNull(server.getDisk().getImage().findIdentity()).members();
  }

  private static List<Problem> listProblems(Simulation simulation, Problem.Kind kind) {
    return Scenario.getStatus(simulation).problems().stream()
        .filter(problem -> problem.kind() == kind)
        .toList();
  }

  private static void waitUntilRepaired(Simulation simulation) {
    simulation.runUntil(
        "no disk had damage",
        () ->
            simulation.getPair().getServers().stream()
                .allMatch(server ->
                    getMembers(server).keySet().stream()
                        .noneMatch(server.getDisk().getImage()::hasDamage)));
  }

  @SeededTest
  void damagedRowsOnEveryServerAreRepairedWithoutANewMember(long seed) {
    Simulation simulation = createSimulation(seed);
    Scenario.startLoad(simulation);
    Scenario.writeToEveryPartition(simulation);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    var members = servers.stream().map(DamageScenarioTest::getMembers).toList();

    for (int partition = 0; partition < simulation.getPair().getPartitionCount(); partition++) {
      // The preferred leader is among them.
      for (SimulatedServer server :
          simulation.getPair().getReplicas(EAST, partition).subList(0, 2)) {
        server.damageRows(partition);
      }
    }
    Scenario.readEveryKey(simulation);
    waitUntilRepaired(simulation);

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
    assertThat(servers).map(DamageScenarioTest::getMembers).isEqualTo(members);
  }

  @SeededTest
  void damagedLeaderIsRepairedFromAVoterThatHasLeftThePlacement(long seed) {
    Simulation simulation = createSimulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    simulation.awaitResult(simulation.getOperator().addServer(EAST));
    SimulatedServer added = pair.getServers(EAST).getLast();
    simulation.runUntil("the new server was ready", added::isReady);
    int partition =
        IntStream.range(0, pair.getPartitionCount())
            .filter(candidate -> !pair.getReplicas(EAST, candidate).contains(added))
            .findFirst()
            .orElseThrow();
    SimulatedServer drained = pair.getReplicas(EAST, partition).getLast();
    var _ = simulation.getOperator().drainServer(drained.getInfo().name());
    simulation.runUntil(
        "the replica had left the placement",
        () -> !pair.getReplicas(EAST, partition).contains(drained));
    added.kill();

    pair.getReplicas(EAST, partition).stream()
        .filter(server -> !server.equals(added))
        .forEach(server -> server.damageRows(partition));
    Scenario.readEveryKey(simulation);

    waitUntilRepaired(simulation);
    added.start();
    simulation.finishAndVerify();
  }

  @SeededTest
  void rowsThatAreDamagedRightAfterTheirRepairAreRepairedAgain(long seed) {
    Simulation simulation = createSimulation(seed);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(3));
    SimulatedServer follower = simulation.getPair().getReplicas(EAST, 0).getLast();

    for (int count = 0; count < 5; count++) {
      follower.damageRows(0);
      assertThat(follower.findRows(0)).isEmpty();
      waitUntilRepaired(simulation);
    }

    simulation.finishAndVerify();
  }

  @SeededTest
  void serverWithoutRowsStillCompletesTheQuorum(long seed) {
    Simulation simulation = createSimulation(seed);
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    var members = getMembers(servers.get(1));

    servers.get(2).kill();
    Scenario.stopGracefully(simulation, List.of(servers.get(1)));
    servers.get(1).getDisk().getImage().removeRows();
    servers.get(1).start();
    Scenario.writeToEveryPartition(simulation);
    waitUntilRepaired(simulation);
    servers.get(2).start();

    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
    assertThat(getMembers(servers.get(1))).isEqualTo(members);
  }

  @SeededTest
  void copiedLogWithoutRowsWaitsForTheServerThatIsDownAndLosesNothing(long seed) {
    Simulation simulation = createSimulation(seed);
    Scenario.startLoad(simulation);
    simulation.runFor(Duration.ofSeconds(10));
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    var members = getMembers(servers.get(1));

    servers.get(2).kill();
    RestartScenarioTest.crashAndCopyFiles(servers.get(1));
    servers.get(1).getDisk().getImage().removeRows();
    servers.get(1).start();
    Scenario.requireWaitForServer(simulation, servers.get(2));
    servers.get(2).start();
    Scenario.writeToEveryPartition(simulation);
    waitUntilRepaired(simulation);

    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports()).isEmpty();
    assertThat(getMembers(servers.get(1))).isEqualTo(members);
  }

  @SeededTest
  void standbyWithoutAnIntactReplicaBlocksOnlyASwitchover(long seed) {
    Simulation simulation = createDamagedStandby(seed);

    PairStatus status = Scenario.getStatus(simulation);

    assertThat(status.switchoverBlockers())
        .anyMatch(blocker -> blocker.contains("DAMAGED_STANDBY"));
    assertThat(status.failoverBlockers()).isEmpty();
  }

  @SeededTest
  void switchoverWithoutAHealthCheckRollsBackFromADamagedStandby(long seed) {
    Simulation simulation = createDamagedStandby(seed);

    Scenario.runSwitchover(simulation, true, Duration.ofSeconds(2));

    assertThat(simulation.getPair().getRoles().getActive()).isEqualTo(EAST);
    Scenario.writeToEveryPartition(simulation);
  }

  private static Simulation createDamagedStandby(long seed) {
    Simulation simulation = createSimulation(seed);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getPair().getServers(WEST).forEach(server -> server.damageRows(0));
    simulation.runFor(Duration.ofSeconds(20));
    return simulation;
  }

  @SeededTest
  void partitionWithoutAnIntactReplicaKeepsItsDataAndNamesTheLastResort(long seed) {
    Simulation simulation = createSimulation(seed);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);

    servers.forEach(server -> server.damageRows(0));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(listProblems(simulation, Problem.Kind.DAMAGED_REPLICA))
        .hasSize(servers.size())
        .allMatch(problem -> Objects.equals(problem.partition(), 0))
        .allMatch(problem -> problem.message().contains("'baton recover --cluster east'"));
    assertThat(servers).allMatch(server -> server.getDisk().getImage().hasDamage(0));
    List<RowKey> keys = RowKey.listKeysByPartition(simulation.getPair().getPartitionCount());
    Scenario.writeKeys(simulation, keys.subList(1, keys.size()), ClientWorkload::put);
  }

  @SeededTest
  void damagedEntryWaitsForTheIntactCopyAndKeepsItsMember(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    SimulatedServer damaged = servers.get(1);
    var members = getMembers(damaged);
    servers.get(2).kill();
    Scenario.writeToEveryPartition(simulation);
    servers.forEach(SimulatedServer::kill);
    for (DiskIdentity.Member member : members.values()) {
      GroupLog log = damaged.getDisk().getImage().getLog(member.groupId());
      log.damageEntry(log.getLastPoint().index());
    }

    damaged.start();
    servers.get(2).start();
    requireNoAcknowledgement(simulation, Duration.ofSeconds(15));
    servers.getFirst().start();
    waitUntilRepaired(simulation);

    simulation.finishAndVerify();
    assertThat(getMembers(damaged)).isEqualTo(members);
  }

  private static void requireNoAcknowledgement(Simulation simulation, Duration duration) {
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, LONG_TIMEOUT);
    List<Write> writes =
        RowKey.listKeysByPartition(simulation.getPair().getPartitionCount()).stream()
            .map(client::put)
            .toList();
    simulation.runFor(duration);
    assertThat(writes).extracting(Write::getOutcome).containsOnly(Write.Outcome.UNKNOWN);
  }

  @SeededTest
  void damagedLastBatchWaitsForTheReplicaThatHasIt(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> servers = damageAcknowledgedBatch(simulation);
    requireNoAcknowledgement(simulation, Duration.ofSeconds(10));
    // The uncertainty is durable, although the log no longer ends with the damaged batch.
    servers.get(1).kill();
    servers.get(1).start();
    Scenario.requireWaitForServer(simulation, servers.getFirst());

    servers.getFirst().start();
    simulation.finishAndVerify();
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }

  @SeededTest
  void recoveryTakesADamagedLastBatchFromTheStandby(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> servers = damageAcknowledgedBatch(simulation);
    Scenario.requireWaitForServer(simulation, servers.getFirst());
    Scenario.recoverEast(simulation);
    Scenario.readEveryKey(simulation);
    Scenario.writeToEveryPartition(simulation);
    assertThat(listProblems(simulation, Problem.Kind.POSSIBLE_LOSS)).hasSize(1);

    servers.getFirst().start();
    simulation.finishAndVerify();
  }

  @SeededTest
  void recoveryReportsADamagedLastBatchThatTheStandbyLacks(long seed) {
    var simulation = new Simulation(seed);
    Scenario.writeToEveryPartition(simulation);
    var lag = Scenario.blockStream(simulation);
    List<SimulatedServer> servers = damageAcknowledgedBatch(simulation);
    Scenario.requireWaitForServer(simulation, servers.getFirst());
    lag.cancel();
    Scenario.recoverEast(simulation);

    Scenario.readEveryKey(simulation);

    assertThat(simulation.getHistory().getWrites())
        .anyMatch(write ->
            write.getReceipt() != null
                && simulation.getPair().getLossReports().stream()
                    .anyMatch(report -> report.isLost(write.getReceipt())));
    servers.getFirst().start();
    simulation.finishAndVerify();
  }

  /** Returns the servers of east. Only the first, which is down, still has the batch. */
  private static List<SimulatedServer> damageAcknowledgedBatch(Simulation simulation) {
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    SimulatedServer damaged = servers.get(1);
    servers.get(2).kill();
    simulation.runFor(Duration.ofSeconds(3));
    var storeCut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                    damaged.getMachine()::equals,
                    simulation.getPair().getRoleStore().getMachine()::equals));
    damaged.getDisk().trackLastBatch();
    Scenario.writeToEveryPartition(simulation);
    servers.forEach(SimulatedServer::kill);
    damaged.getDisk().damageLastBatch();
    storeCut.cancel();

    damaged.start();
    servers.get(2).start();
    return servers;
  }

  @SeededTest
  void damagedLastBatchesThatWitnessesHaveSeenKeepTheirVotes(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> damaged = simulation.getPair().getServers(EAST).subList(0, 2);
    var members = damaged.stream().map(DamageScenarioTest::getMembers).toList();
    damaged.forEach(server -> server.getDisk().trackLastBatch());
    Scenario.writeToEveryPartition(simulation);
    simulation.runUntil(
        "a witness had seen the last batches",
        () -> damaged.stream().allMatch(server -> isLastBatchObserved(simulation, server)));

    damaged.forEach(SimulatedServer::kill);
    damaged.forEach(server -> server.getDisk().damageLastBatch());
    damaged.forEach(SimulatedServer::start);

    simulation.finishAndVerify();
    assertThat(damaged).map(DamageScenarioTest::getMembers).isEqualTo(members);
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }

  private static boolean isLastBatchObserved(Simulation simulation, SimulatedServer server) {
    return simulation.getPair().getServers().stream()
        .flatMap(witness -> witness.getObservations(server).stream())
        .anyMatch(observation ->
            observation.durableSequence() == server.getDisk().getImage().getLogSequence());
  }

  @SeededTest
  void powerLossThatTearsEveryLogHealsAtOnce(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = tearLogs(simulation);

    servers.forEach(SimulatedServer::start);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(Scenario.getStatus(simulation)).matches(PairStatus::writable);
    simulation.finishAndVerify();
    Scenario.assertNoApplicationErrors(simulation);
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }

  @SeededTest
  void ambiguousBatchesWithOneServerMissingWaitForARecovery(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    List<SimulatedServer> servers = tearLogs(simulation);

    servers.subList(1, 3).forEach(SimulatedServer::start);
    Scenario.requireWaitForServer(simulation, servers.getFirst());
    Scenario.recoverEast(simulation);
    Scenario.writeToEveryPartition(simulation);
    assertThat(listProblems(simulation, Problem.Kind.POSSIBLE_LOSS)).hasSize(1);
    assertThat(simulation.getPair().getLossReports()).isNotEmpty();

    servers.getFirst().start();
    simulation.finishAndVerify();
  }

  private static List<SimulatedServer> tearLogs(Simulation simulation) {
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    for (SimulatedServer server : servers) {
      server.cutPower();
      server.getDisk().getImage().tearBatchAmbiguously();
    }
    return servers;
  }
}
