package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.ForkScenarioTest.isLost;
import static io.batondb.verification.simulation.ForkScenarioTest.writeHop;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.history.Write;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.workload.ClientWorkload;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code recover} does with acknowledged writes that a disk has, and the Standby lacks. */
class RecoveryExportScenarioTest {
  private static final Duration SETTLE_TIME = Duration.ofSeconds(8);

  @SeededTest
  void replicaThatReturnsAfterARecoveryExportsItsRows(long seed) {
    requireExport(new Simulation(seed), 0);
  }

  /** A replica without rows to export is replaced with a blank one at once. */
  @ParameterizedTest(name = "hasRows={0}")
  @ValueSource(booleans = {false, true})
  void replacedReplicasAreNoQuorum(boolean hasRows) {
    var simulation = new Simulation(1);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    if (hasRows) {
      Scenario.writeToEveryPartition(simulation);
    }
    east.subList(0, 2).forEach(SimulatedServer::kill);
    recoverAndWrite(simulation, () -> {});
    east.getLast().kill();

    east.subList(0, 2).forEach(SimulatedServer::start);

    simulation.runFor(SETTLE_TIME);
    assertThat(Scenario.getStatus(simulation).problems())
        .anyMatch(problem -> problem.kind() == Problem.Kind.NO_QUORUM);
  }

  @SeededTest
  void rowsThatHaveLeftTheReturningReplicasLogAreExported(long seed) {
    requireExport(Scenario.createWithLogBudget(seed, 1 << 14), 100);
  }

  private static void requireExport(Simulation simulation, int laterRoundCount) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scheduler.Cancellable lag = stopLastServerAndStream(simulation);
    List<Write> lost = writeHop(simulation, 1);
    for (int count = 0; count < laterRoundCount; count++) {
      writeHop(simulation, 2);
    }
    simulation.runFor(SETTLE_TIME);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);
    east.getLast().start();
    recoverAndWrite(simulation, lag);
    startEast(simulation);
    assertThat(Convergence.exportValues(simulation.getPair(), EAST))
        .doesNotContainKey(lost.getFirst().getKey());

    simulation.getPair().getLossReports().forEach(simulation::replayLoss);

    requireRows(simulation, lost);
  }

  /** Only the deletion of its rows, which follows their export, frees the replica's disk. */
  @SeededTest
  void replacedReplicaWithAFullDiskExportsItsRows(long seed) {
    var simulation = new Simulation(seed);
    List<Write> lost = replaceReplicasWithWrites(simulation);
    SimulatedServer returning = simulation.getPair().getServers(EAST).getFirst();
    var _ = returning.getDisk().limitUsableBytes(NodeSettings.DEFAULT.diskReserveBytes() / 2);

    returning.start();

    simulation.runFor(SETTLE_TIME);
    LossReport report = simulation.getPair().getStoredLossReport(2);
    assertThat(simulation.awaitResult(simulation.getOperator().scanLoss(report, false)))
        .as("the exported rows")
        .hasSameSizeAs(lost);
  }

  /** At this heap, a failover's exports run one at a time. See journal/catch-up-reads-in-sum.md. */
  @Test
  @ExpectedFailure("the partitions with unconfirmed rows")
  void replacedReplicasOfASmallServerExportInTurn() {
    var simulation =
        new Simulation(
            new EventQueue(1),
            DeploymentSettings.DEFAULT.withNode(NodeSettings.forHeap(256 << 20)));
    replaceReplicasWithWrites(simulation);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    var partitions = new HashSet<Integer>();
    simulation
        .getNetwork()
        .addObserver((_, _, message) -> {
          if (message instanceof Envelope(_, WriteRequest write)
              && LostRow.isExportTable(write.batch().tableId())
              && partitions.add(write.partition())) {
            var _ = east.getLast().getDisk().addLatency(Duration.ofSeconds(1));
          }
        });

    east.getFirst().start();

    simulation.runUntil("an export had begun", () -> !partitions.isEmpty());
    simulation.runFor(Duration.ofMillis(500));
    assertThat(partitions).as("the partitions with unconfirmed rows").hasSize(1);
  }

  /** Returns the writes that only the first two servers have. Both are stopped. */
  private static List<Write> replaceReplicasWithWrites(Simulation simulation) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scheduler.Cancellable lag = stopLastServerAndStream(simulation);
    List<Write> lost = writeHop(simulation, 1);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);
    east.getLast().start();
    recoverAndWrite(simulation, lag);
    return lost;
  }

  @SeededTest
  void replicaOfARecoveredOldActiveAddsItsRowsToTheFailoversExport(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scheduler.Cancellable lag = stopLastServerAndStream(simulation);
    List<Write> lost = writeHop(simulation, 1);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);
    LossReport report = Scenario.completeFailover(simulation);
    east.getLast().start();
    recoverAndWrite(simulation, lag);
    Scenario.awaitFinalReport(simulation);
    east.forEach(SimulatedServer::start);
    simulation.runFor(SETTLE_TIME);

    simulation.replayLoss(simulation.getPair().getStoredLossReport(report.epoch()));

    Scenario.completeRejoin(simulation, false);
    requireRows(simulation, lost);
  }

  @SeededTest
  void replicaThatHasMissedTwoRecoveriesExportsItsRows(long seed) {
    var simulation = new Simulation(seed);
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    Scheduler.Cancellable lag = stopLastServerAndStream(simulation);
    List<Write> lost = writeHop(simulation, 1);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);
    east.getLast().start();
    recoverAndWrite(simulation, lag);
    RecoveryScenarioTest.restartOnEmptyDisk(east.getLast());
    recoverAndWrite(simulation, lag);
    startEast(simulation);

    simulation.getPair().getLossReports().forEach(simulation::replayLoss);

    requireRows(simulation, lost);
  }

  /** The restarted seed keeps the rows unverified, so they are exported although they survive. */
  @SeededTest
  void exportHasTheUnverifiedLoadRowsOfASideTable(long seed) {
    var simulation = new Simulation(seed);
    var client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), EAST);
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    simulation.awaitResult(client.openLoad("load", client.getTimeMicros()));
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    List<Mutation> mutations = List.of(new Mutation(1, "loaded"), new Mutation(2, null));
    simulation.awaitResult(client.putChunk("load", 1, mutations));
    stopLastServerAndStream(simulation).cancel();
    writeHop(simulation, 1);

    List<MarkedRow> rows = recoverAndScanLoss(simulation, lag);

    assertThat(rows)
        .filteredOn(marked -> marked.row().tableId() == client.getTableId())
        .hasSameSizeAs(mutations)
        .noneMatch(MarkedRow::isReplayable);
    simulation.awaitResult(client.dropTables());
    simulation.finishAndVerify();
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void uncommittedWriteOfAReplacedLeaderMayBeReplayed(long seed) {
    var simulation = new Simulation(seed);
    SimulatedPair pair = simulation.getPair();
    ClientWorkload client = simulation.getWorkloads().addClient(EAST, Duration.ofMillis(200));
    Scheduler.Cancellable lag = stopLastServerAndStream(simulation);
    simulation.runFor(SETTLE_TIME);
    Scheduler.Cancellable cut =
        simulation
            .getNetwork()
            .block(PathFilter.fromTo(_ -> true, _ -> true).restrictToLane(Lane.RAFT));
    RowKey.listKeysByPartition(pair.getPartitionCount())
        .forEach(key -> client.put(new RowKey(key.parcel(), 1)));
    simulation.runUntil("the writes had timed out", client::isIdle);
    pair.getServers(EAST).forEach(SimulatedServer::cutPower);
    cut.cancel();

    assertThat(recoverAndScanLoss(simulation, lag)).anyMatch(MarkedRow::isReplayable);

    simulation.replayLoss(pair.getLossReports().getFirst());
    simulation.finishAndVerify();
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void survivorNeedNotExportARowThatItHasAppliedButNotSynced(long seed) {
    var simulation = new Simulation(seed);
    SimulatedServer survivor = simulation.getPair().getServers(EAST).getLast();
    Scenario.writeToEveryPartition(simulation);
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable latency = survivor.getDisk().addLatency(Duration.ofSeconds(20));
    IntStream.range(0, 10).forEach(_ -> writeHop(simulation, 1));
    simulation.runFor(Duration.ofMillis(500));
    // A power loss keeps a random part of the unsynced log entries.
    survivor.cutPower();
    latency.cancel();
    RecoveryScenarioTest.eraseDisks(simulation, EAST, 2);
    survivor.start();

    recoverAndWrite(simulation, lag);

    assertThat(simulation.getPair().getLossReports()).isNotEmpty();
    simulation.finishAndVerify();
  }

  /** The store of an earlier release keeps rows beyond its checkpoint. */
  @Test
  @ExpectedFailure("the replicas agreed")
  void rowOfAnEarlierReleaseWhoseBatchIsDamagedReachesEveryReplica() {
    var simulation = new Simulation(1);
    SimulatedServer survivor = simulation.getPair().getServers(EAST).getLast();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofMillis(200));
    var _ = survivor.getDisk().trackLastBatch();
    List<SimulatedServer> standby = simulation.getPair().getServers(Deployment.WEST);
    standby.forEach(SimulatedServer::kill);
    var key = new RowKey("last", 0);
    int partition = key.getPartition(simulation.getPair().getPartitionCount());
    int rowCount = survivor.findRows(partition).size();
    simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT).put(key);
    simulation.runUntil(
        "the survivor had applied the row", () -> survivor.findRows(partition).size() > rowCount);
    survivor.flushRowsWithoutCheckpoint();
    survivor.cutPower();
    survivor.getDisk().damageLastBatch();
    RecoveryScenarioTest.eraseDisks(simulation, EAST, 2);
    survivor.start();
    standby.forEach(SimulatedServer::start);

    recoverAndWrite(simulation, lag);

    simulation.runUntil(
        "the replicas agreed", () -> Convergence.hasAgreeingReplicas(simulation.getPair()));
  }

  @SeededTest
  void exportedWriteIsReplayedWithItsOwnVersion(long seed) {
    var simulation = new Simulation(seed);
    Scheduler.Cancellable lag = stopLastServerAndStream(simulation);
    simulation.runFor(SETTLE_TIME);
    List<Write> lost = writeHop(simulation, 1);

    List<MarkedRow> rows = recoverAndScanLoss(simulation, lag);

    assertThat(simulation.getPair().getStoredLossReport(2).mayHaveExportedRows()).isTrue();
    assertThat(rows)
        .extracting(MarkedRow::replayVersion)
        .containsExactlyInAnyOrderElementsOf(
            lost.stream().map(write -> write.getReceipt().version() - 1).toList());
  }

  @SeededTest
  void serverOutsideThePlacementIsReadyOnlyAfterItsExport(long seed) {
    var simulation =
        new Simulation(new EventQueue(seed), DeploymentSettings.DEFAULT.withServerCount(5));
    List<SimulatedServer> replicas = simulation.getPair().getReplicas(EAST, 0);
    SimulatedServer returning = replicas.getFirst();
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    replicas.getLast().kill();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    writeHop(simulation, 1);
    replicas.subList(0, 2).forEach(SimulatedServer::cutPower);
    replicas.getLast().start();
    recoverAndWrite(simulation, lag);
    simulation.awaitResult(simulation.getOperator().drainServer(returning.getInfo().name()));
    replicas.get(1).start();
    simulation.runFor(SETTLE_TIME);

    returning.start();
    simulation.runUntil("the server was ready", returning::isReady);

    assertThat(returning.findRows(0)).isNull();
  }

  /** Recovers from the stopped last server, and returns the rows that the other two export. */
  private static List<MarkedRow> recoverAndScanLoss(
      Simulation simulation, Scheduler.Cancellable lag) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    east.subList(0, 2).forEach(SimulatedServer::cutPower);
    east.getLast().start();
    recoverAndWrite(simulation, lag);
    startEast(simulation);
    return simulation.awaitResult(
        simulation.getOperator().scanLoss(simulation.getPair().getStoredLossReport(2), false));
  }

  /** Returns the block of the stream. */
  private static Scheduler.Cancellable stopLastServerAndStream(Simulation simulation) {
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getPair().getServers(EAST).getLast().kill();
    return Scenario.blockStream(simulation);
  }

  @SeededTest
  void survivorKeepsAWriteWhoseCommitItHasNotLearned(long seed) {
    var simulation = new Simulation(seed);
    requireRows(simulation, recoverRightAfterAcknowledgement(simulation));
  }

  /** See journal/recovery-discards-copies.md. */
  @Test
  @ExpectedFailure("surviving writes")
  void reportOfARecoveryCoversNoSurvivingWrite() {
    var simulation = new Simulation(1);
    List<Write> kept = recoverRightAfterAcknowledgement(simulation);
    LossReport report = simulation.getPair().getStoredLossReport(2);

    assertThat(kept).noneMatch(write -> isLost(simulation, write));
    assertThat(kept).as("surviving writes").noneMatch(write -> report.isLost(write.getReceipt()));
  }

  /** The leader dies before the only other replica with the returned write hears of its commit. */
  private static List<Write> recoverRightAfterAcknowledgement(Simulation simulation) {
    SimulatedPair pair = simulation.getPair();
    List<SimulatedServer> replicas = pair.getReplicas(EAST, 0);
    simulation.runFor(SETTLE_TIME);
    replicas.getLast().kill();
    Scheduler.Cancellable lag = Scenario.blockStream(simulation);
    RowKey key =
        new RowKey(RowKey.listKeysByPartition(pair.getPartitionCount()).getFirst().parcel(), 1);
    Write write = simulation.getWorkloads().addClient(EAST, Scenario.LONG_TIMEOUT).put(key);
    Machine leader = replicas.getFirst().getMachine();
    var cuts = new ArrayList<Scheduler.Cancellable>();
    pair.addRowObserver((_, _, _) -> {
      if (cuts.isEmpty()) {
        cuts.add(
            simulation
                .getNetwork()
                .block(PathFilter.around(leader::equals).restrictToLane(Lane.RAFT)));
      }
    });
    simulation.runUntil("the write was acknowledged", () -> write.getReceipt() != null);
    replicas.getFirst().cutPower();
    recoverAndWrite(simulation, lag);
    cuts.forEach(Scheduler.Cancellable::cancel);
    startEast(simulation);
    return List.of(write);
  }

  private static void recoverAndWrite(Simulation simulation, Scheduler.Cancellable lag) {
    simulation.runFor(SETTLE_TIME);
    // The network would still deliver what the lost servers have sent.
    List<Machine> stopped =
        simulation.getPair().getServers(EAST).stream()
            .filter(server -> server.findNode() == null)
            .map(SimulatedServer::getMachine)
            .toList();
    Scheduler.Cancellable cut = simulation.getNetwork().block(PathFilter.around(stopped::contains));
    lag.cancel();
    Scenario.recoverEast(simulation);
    Scenario.writeToEveryPartition(simulation);
    simulation.runFor(Duration.ofSeconds(1));
    cut.cancel();
  }

  private static void startEast(Simulation simulation) {
    List<SimulatedServer> east = simulation.getPair().getServers(EAST);
    east.forEach(SimulatedServer::start);
    simulation.runUntil("east was ready", () -> east.stream().allMatch(SimulatedServer::isReady));
  }

  private static void requireRows(Simulation simulation, List<Write> writes) {
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(Convergence.exportValues(simulation.getPair(), EAST))
        .containsAllEntriesOf(ForkScenarioTest.indexValues(writes));
  }
}
