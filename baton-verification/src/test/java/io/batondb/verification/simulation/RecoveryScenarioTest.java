package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.THIRD;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.client.WriteResult;
import io.batondb.core.common.LeaseGrant;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowRange;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.SideTableClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The states that only {@code baton recover} leads out of. */
class RecoveryScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(3);

  @SeededTest
  void survivorAndStandbyTogetherLoseNoAcknowledgedWrite(long seed) {
    Simulation simulation = startUnderLoad(seed);
    SimulatedServer survivor = simulation.getPair().getServers(EAST).getLast();
    survivor.kill();
    List<Receipt> receipts = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    survivor.start();
    eraseDisks(simulation, EAST, 2);

    RecoveryPlan plan =
        simulation.awaitResult(
            simulation
                .getOperator()
                .recoverPartitions(
                    new AdminRequest.RecoverPartitions(
                        EAST, List.of(), null, false, false, false)));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(plan.steps())
        .extracting(RecoveryPlan.Step::source)
        .containsExactly(WEST, WEST, WEST, WEST);
    assertThat(Scenario.getStatus(simulation).getCluster(EAST).partitions()).isEmpty();

    recoverCluster(simulation, EAST);
    assertThat(receipts).noneMatch(receipt -> isLost(simulation, receipt));
    switchOverAndVerify(simulation);
  }

  /** The survivor may have such a write without knowing that it is committed. */
  @SeededTest
  void writeAcknowledgedAsTheDisksAreErasedSurvivesOrIsReported(long seed) {
    Simulation simulation = startUnderLoad(seed);
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    Scenario.writeToEveryPartition(simulation);
    eraseDisks(simulation, EAST, 2);
    cut.cancel();

    recoverCluster(simulation, EAST);

    assertThat(simulation.getPair().getLossReports()).isNotEmpty();
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void standbysCopyReplacesAllDisksAndTheReportHasWhatItLacks(long seed) {
    Simulation simulation =
        Scenario.createWithLogBudget(seed, seed % 2 == 0 ? 1 << 14 : Long.MAX_VALUE);
    Scenario.startLoad(simulation);
    List<Receipt> replicated = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    List<Receipt> unreplicated = Scenario.writeToEveryPartition(simulation);
    eraseDisks(simulation, EAST, 3);
    cut.cancel();

    recoverCluster(simulation, EAST);
    assertThat(replicated).noneMatch(receipt -> isLost(simulation, receipt));
    assertThat(unreplicated).allMatch(receipt -> isLost(simulation, receipt));
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void isolatedMajorityCommitsNothingOnceItIsReplaced(long seed) {
    Simulation simulation = startUnderLoad(seed);
    SimulatedPair pair = simulation.getPair();
    List<Machine> majority =
        pair.getServers(EAST).stream().limit(2).map(SimulatedServer::getMachine).toList();
    Scheduler.Cancellable serverCut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                    majority::contains,
                    machine ->
                        !majority.contains(machine)
                            && (pair.findServer(machine) != null
                                || machine.getName().startsWith("operator"))));
    simulation.runFor(SETTLE_TIME);
    assertThat(requestRecovery(simulation, EAST).blockers())
        .singleElement()
        .asString()
        .contains("run and reach the role store");

    Scheduler.Cancellable storeCut =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(majority::contains, pair.getRoleStore().getMachine()::equals));
    simulation.runFor(Duration.ofMillis(500));
    // A late commit of a server's record would rightly block the recovery.
    pair.getRoleStore().discardLateTransactions();
    recoverCluster(simulation, EAST);
    serverCut.cancel();
    storeCut.cancel();
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void writesThatReplacedTheSurvivorsUncommittedEntriesAreReportedAsLost(long seed) {
    var fixture = new LinkFixture(seed, 1, 2, NodeSettings.DEFAULT);
    SimulatedPair cluster = fixture.source.pair();
    fixture.putRows(1, 10);
    fixture.events.runFor(SETTLE_TIME);
    List<SimulatedServer> servers = cluster.getReplicas(THIRD, 0);
    SimulatedServer deposed = servers.getFirst();
    Scheduler.Cancellable cut =
        fixture
            .deployment
            .getNetwork()
            .block(PathFilter.around(deposed.getMachine()::equals).restrictToLane(Lane.RAFT));
    var retried = fixture.source.client().putAll(LinkFixture.TABLE, fixture.createRows(50, 10));
    fixture.events.runFor(Duration.ofMillis(200));
    deposed.cutPower();
    List<WriteResult> results = fixture.awaitResult(retried);
    servers.subList(1, 3).forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    cut.cancel();
    deposed.start();

    recoverSource(fixture);
    LossReport.Range range = cluster.getStoredLossReport(2).partitions().getFirst();
    assertThat(results).allMatch(result -> result.receipt().position() > range.cutPosition());
    assertThat(range.knownPosition()).isGreaterThanOrEqualTo(range.cutPosition() + 50);
  }

  /** The new group may have another checkpoint at the same position. */
  @SeededTest
  void replacedReplicaServesNoCheckpoint(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    var client = new SideTableClient(simulation.getDeployment(), pair, EAST);
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    Receipt checkpoint =
        simulation
            .awaitResult(
                client.callServer(
                    Destination.OWNER_LEADER, new CheckpointRequest(0, 1), WriteResponse.class))
            .receipt();
    simulation.runFor(Duration.ofSeconds(1));
    eraseDisks(simulation, EAST, 2);
    assertThat(requestRecovery(simulation, EAST).started()).isTrue();
    simulation.runFor(Duration.ofSeconds(1));

    var response = new CompletableFuture<Message>();
    client
        .getRouter()
        .send(
            new Destination.Server(pair.getServers(EAST).getLast().getInfo().id()),
            new CheckpointRead(
                0, checkpoint.position(), client.getTableId(), RowRange.ALL, 1, false, false),
            response::complete);

    assertThat(simulation.awaitResult(response))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.message()).contains("is being replaced"));
  }

  /** The server of an empty seed creates that replica only while the placement lists it. */
  @SeededTest
  void drainDoesNotMoveTheSeedOfARecovery(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(4));
    SimulatedPair pair = simulation.getPair();
    Scenario.writeToEveryPartition(simulation);
    List<SimulatedServer> replicas = pair.getReplicas(EAST, 0);
    replicas.subList(1, 3).forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    simulation.runFor(SETTLE_TIME);
    assertThat(requestRecovery(simulation, EAST).started()).isTrue();

    simulation.awaitResult(
        simulation.getOperator().drainServer(replicas.getFirst().getInfo().name()));
    simulation.runFor(Duration.ofMillis(LeaseGrant.DURATION_MILLIS).minusSeconds(1));

    assertThat(pair.getReplicas(EAST, 0)).contains(replicas.getFirst());
    simulation.runUntil(
        "the replica had moved", () -> !pair.getReplicas(EAST, 0).contains(replicas.getFirst()));
    switchOverAndVerify(simulation);
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void recoveryDuringAFailoverThatRevivesUncommittedEntriesLosesNoWrite(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Duration.ofMillis(100));
    RowKey key = RowKey.listKeysByPartition(pair.getPartitionCount()).getFirst();
    simulation.runFor(SETTLE_TIME);
    client.put(key);
    simulation.runFor(SETTLE_TIME);
    List<SimulatedServer> servers = pair.getReplicas(EAST, 0);
    SimulatedServer deposed = servers.getFirst();
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.around(deposed.getMachine()::equals).restrictToLane(Lane.RAFT));
    IntStream.range(0, 40).forEach(_ -> client.put(key));
    simulation.runUntil("the uncommitted writes had timed out", client::isIdle);
    deposed.cutPower();
    Write saved = Scenario.writeKeys(simulation, List.of(key), ClientWorkload::put).getFirst();
    simulation.runFor(SETTLE_TIME);
    servers.subList(1, 3).forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    cut.cancel();
    deposed.start();
    simulation.runFor(SETTLE_TIME);

    assertThat(requestRecovery(simulation, EAST).started()).isTrue();
    Scenario.completeFailover(simulation);

    assertThat(Scenario.awaitFinalReport(simulation).getLossStatus(saved.getReceipt()))
        .isNotEqualTo(LossStatus.LOST);
    assertThat(pair.getLogs().hasRevivedEntry(0)).isTrue();
    assertThat(Convergence.exportValues(pair, WEST))
        .containsEntry(saved.getKey(), saved.getValue());
  }

  @SeededTest
  void linkOfARecoveredSingleClusterSendsTheRowsAtReusedPositions(long seed) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    List<SimulatedServer> servers = fixture.source.pair().getServers();
    fixture.putRows(20, 10);
    servers.getFirst().kill();
    fixture.putRows(100, 10);
    fixture.verifyTarget();
    servers.subList(1, 3).forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    servers.getFirst().start();

    recoverSource(fixture);
    fixture.putRows(300, 10);
    fixture.waitForError("--accept-stale-rows");
    fixture.changeLinks(
        new AdminRequest.UpdateLink(LinkFixture.LINK, false, null, List.of(LinkFixture.TABLE)));
    fixture.verifyTarget();
  }

  @SeededTest
  void linkDetectsARecoveryAfterItsSourceHasPassedTheCursorsAndRestarted(long seed) {
    LinkFixture fixture = recoverSourceWithoutTarget(seed, 100);

    fixture.waitForError("--accept-stale-rows");
    fixture.changeLinks(
        new AdminRequest.UpdateLink(LinkFixture.LINK, false, null, List.of(LinkFixture.TABLE)));
    fixture.verifyTarget();
  }

  @SeededTest
  void linkContinuesAfterARecoveryThatLostNothingOfItsTarget(long seed) {
    recoverSourceWithoutTarget(seed, 0).verifyTarget();
  }

  private static LinkFixture recoverSourceWithoutTarget(long seed, int lostRowCount) {
    var fixture = new LinkFixture(seed);
    fixture.createTargetTable();
    fixture.createLink();
    List<SimulatedServer> servers = fixture.source.pair().getServers();
    fixture.putRows(20, 10);
    if (lostRowCount > 0) {
      servers.getFirst().kill();
      fixture.putRows(lostRowCount, 10);
    }
    fixture.verifyTarget();
    Scheduler.Cancellable cut = fixture.deployment.getNetwork().block(fixture.selectLinkTraffic());
    fixture.events.runFor(SETTLE_TIME);
    servers.subList(1, 3).forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    if (lostRowCount > 0) {
      servers.getFirst().start();
    }
    recoverSource(fixture);
    fixture.putRows(300, 10);
    servers.forEach(SimulatedServer::kill);
    servers.forEach(SimulatedServer::start);
    cut.cancel();
    return fixture;
  }

  @SeededTest
  void bothClustersWithoutAQuorumRecoverWithTheStandbyFirst(long seed) {
    Simulation simulation = startUnderLoad(seed);
    eraseDisks(simulation, WEST, 2);
    eraseDisks(simulation, EAST, 3);
    assertThat(requestRecovery(simulation, EAST).blockers())
        .singleElement()
        .asString()
        .contains("'baton recover --cluster west' first");

    assertThat(requestRecovery(simulation, WEST).started()).isTrue();
    simulation.runFor(SETTLE_TIME);
    recoverCluster(simulation, EAST);
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void standbyIsRecoveredWithoutALossOnceItsSwitchoverIsAborted(long seed) {
    Simulation simulation = startUnderLoad(seed);
    Operator operator = simulation.getOperator();
    eraseDisks(simulation, WEST, 2);
    var _ = operator.startSwitchover(true, Scenario.LONG_TIMEOUT, Scenario.LONG_TIMEOUT);
    simulation.runFor(SETTLE_TIME);
    assertThat(requestRecovery(simulation, WEST).blockers())
        .singleElement()
        .asString()
        .contains("'baton switchover --abort'");

    simulation.awaitResult(operator.abortTransition(operator.getLastTransitionId()));
    recoverCluster(simulation, WEST);
    switchOverAndVerify(simulation);
    assertThat(simulation.getPair().getLossReports()).isEmpty();
  }

  @SeededTest
  void failoverThatWaitsForADeadPartitionCompletesAfterItsRecovery(long seed) {
    Simulation simulation = startUnderLoad(seed);
    CompletableFuture<RoleChange> failover = simulation.getOperator().startFailover(true);
    simulation.runUntil(
        "the failover had begun", () -> simulation.getPair().getRoles().getActive() == null);
    eraseDisks(simulation, WEST, 2);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(failover).isNotDone();

    recoverCluster(simulation, WEST);
    Scenario.requireCompleted(simulation.awaitResult(failover));
    Scenario.completeRejoin(simulation, false);
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void failoverWhoseGrantorsAreLostCompletesOnlyOnceTheyAreDeclaredPoweredOff(long seed) {
    Simulation simulation = startUnderLoad(seed);
    SimulatedPair pair = simulation.getPair();
    CompletableFuture<RoleChange> failover = simulation.getOperator().startFailover(true);
    simulation.runUntil("the failover had begun", () -> pair.getRoles().getActive() == null);
    List<SimulatedServer> lost = pair.getServers(WEST).subList(0, 2);
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    pair.getServers(WEST).getLast().start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(requestRecovery(simulation, WEST).blockers())
        .singleElement()
        .asString()
        .contains("the failover waits for servers=" + lost, "--powered-off");
    assertThat(Scenario.getStatus(simulation).readiness().writeBlockers())
        .anyMatch(blocker -> blocker.startsWith("a majority of the grantors"));
    assertThat(pair.getRoles().getActive()).isNull();
    simulation.awaitResult(simulation.getOperator().recoverPartitions(WEST, null, true));
    Scenario.requireCompleted(simulation.awaitResult(failover));
    Scenario.writeToEveryPartition(simulation);

    lost.forEach(SimulatedServer::start);
    Scenario.completeRejoin(simulation, false);
    simulation.finishAndVerify();
  }

  @SeededTest
  void exportOfARecoveredOldActiveIsIncomplete(long seed) {
    Simulation simulation = startUnderLoad(seed);
    List<SimulatedServer> servers = simulation.getPair().getServers(EAST);
    servers.getLast().kill();
    simulation.runFor(SETTLE_TIME);
    servers.forEach(SimulatedServer::cutPower);
    LossReport first = Scenario.completeFailover(simulation);
    servers.getLast().start();
    eraseDisks(simulation, EAST, 2);

    recoverCluster(simulation, EAST);
    LossReport last = Scenario.awaitFinalReport(simulation);
    assertThat(last.exportComplete()).isFalse();
    assertThat(last.partitions()).isEqualTo(first.partitions());
    Scenario.completeRejoin(simulation, false);
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void offlineClusterIsPromotedOnlyIfTheActiveIsPoweredOff(long seed) {
    Simulation simulation = startUnderLoad(seed);
    Operator operator = simulation.getOperator();
    Scenario.requireCompleted(simulation.awaitResult(operator.startOffline()));
    assertThat(simulation.awaitResult(operator.promoteCluster(WEST, true)).blockers())
        .singleElement()
        .asString()
        .contains("cluster=east responds");
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    List<Receipt> lost = Scenario.writeToEveryPartition(simulation);
    assertThat(simulation.awaitResult(operator.promoteCluster(WEST, true)).blockers())
        .singleElement()
        .asString()
        .contains("run and reach the role store");
    Scheduler.Cancellable isolation = Scenario.isolateCluster(simulation, EAST);
    simulation.runFor(SETTLE_TIME);
    // A late commit of a server's record would rightly be a second blocker.
    simulation.getPair().getRoleStore().discardLateTransactions();
    assertThat(simulation.awaitResult(operator.promoteCluster(WEST, false)).blockers())
        .singleElement()
        .asString()
        .contains("--powered-off");

    simulation.getPair().getServers(EAST).forEach(SimulatedServer::cutPower);
    assertThat(simulation.awaitResult(operator.promoteCluster(WEST, true)).started()).isTrue();
    Scenario.requireCompleted(
        simulation.awaitResult(operator.abortTransition(operator.getLastTransitionId())));
    assertThat(lost).allMatch(receipt -> isLost(simulation, receipt));

    cut.cancel();
    isolation.cancel();
    simulation.getPair().getServers(EAST).forEach(SimulatedServer::start);
    assertThat(Scenario.awaitFinalReport(simulation).exportComplete()).isTrue();
    Scenario.completeRejoin(simulation, false);
    switchOverAndVerify(simulation);
  }

  @SeededTest
  void oldActiveIsPromotedWithItsLostTailAndTheWritesSinceAreReported(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(simulation.getDeployment().selectReplicationLink());
    IntStream.range(0, 10).forEach(_ -> Scenario.writeToEveryPartition(simulation));
    Scenario.completeFailover(simulation);
    List<Receipt> lost = Scenario.writeToEveryPartition(simulation);
    pair.getServers(WEST).forEach(SimulatedServer::cutPower);
    cut.cancel();
    simulation.runFor(SETTLE_TIME);

    assertThat(
            simulation.awaitResult(simulation.getOperator().promoteCluster(EAST, true)).started())
        .isTrue();
    List<Receipt> kept = Scenario.writeToEveryPartition(simulation);
    simulation.runFor(SETTLE_TIME);
    assertThat(lost).allMatch(receipt -> isLost(simulation, receipt));

    pair.getServers(WEST).forEach(SimulatedServer::start);
    assertThat(Scenario.awaitFinalReport(simulation).lostRowCount()).isEqualTo(lost.size());
    assertThat(kept).noneMatch(receipt -> isLost(simulation, receipt));
    Scenario.completeRejoin(simulation, false);
    Scenario.completeSwitchover(simulation);
    assertThat(Convergence.exportValues(pair, WEST))
        .isEqualTo(Convergence.exportValues(pair, EAST));
  }

  private static Simulation startUnderLoad(long seed) {
    var simulation = new Simulation(seed);
    Scenario.startLoad(simulation);
    return simulation;
  }

  static void eraseDisks(Simulation simulation, String cluster, int serverCount) {
    simulation
        .getPair()
        .getServers(cluster)
        .subList(0, serverCount)
        .forEach(RecoveryScenarioTest::restartOnEmptyDisk);
    simulation.runFor(SETTLE_TIME);
  }

  static void restartOnEmptyDisk(SimulatedServer server) {
    server.cutPower();
    server.getDisk().restoreImage(new DiskImage());
    server.start();
  }

  static RecoveryPlan requestRecovery(Simulation simulation, String cluster) {
    return simulation.awaitResult(simulation.getOperator().recoverPartitions(cluster, null, false));
  }

  static void recoverCluster(Simulation simulation, String cluster) {
    RecoveryPlan plan = requestRecovery(simulation, cluster);
    assertThat(plan.started()).as("%s", plan).isTrue();
    simulation.runFor(Duration.ofSeconds(8));
    Scenario.writeToEveryPartition(simulation);
  }

  private static void recoverSource(LinkFixture fixture) {
    fixture.events.runFor(SETTLE_TIME);
    fixture.call(
        fixture.source,
        Destination.ANY_SERVER,
        new AdminRequest.RecoverPartitions(THIRD, List.of(), null, true, false, false),
        RecoveryPlan.class);
    fixture.runUntil(
        "the loss was reported", () -> !fixture.source.pair().getLossReports().isEmpty());
  }

  static boolean isLost(Simulation simulation, Receipt receipt) {
    return simulation.getPair().getRoles().lossEpochs().stream()
        .anyMatch(epoch -> simulation.getPair().getStoredLossReport(epoch).isLost(receipt));
  }

  private static void switchOverAndVerify(Simulation simulation) {
    simulation.runFor(SETTLE_TIME);
    Scenario.completeSwitchover(simulation);
    simulation.finishAndVerify();
  }
}
