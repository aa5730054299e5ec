package io.batondb.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.Condition;
import io.batondb.client.ConditionalResult;
import io.batondb.client.KeyRange;
import io.batondb.client.Mutation;
import io.batondb.client.ReadOptions;
import io.batondb.client.RowWrite;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.PathChoice;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.check.Convergence;
import io.batondb.verification.simulation.fault.FaultInjector;
import io.batondb.verification.simulation.workload.RowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeDeleteScenarioTest extends RetentionFixture {
  private static final int HOP_COUNT = 6;
  private static final KeyRange MIDDLE = KeyRange.of("a").withFrom(1).withTo(4);
  private Table table;

  private void startWithRows(long seed, Duration grace) {
    startSimulation(
        seed, 3, Scenario.checkpointEvery(Duration.ofSeconds(1)).withTombstoneGrace(grace));
    table = awaitResult(client.createTable(TABLE, RowKey.SCHEMA));
    putHops(client, "a");
    putHops(client, "b");
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void putHops(ClientCore target, String parcel) {
    IntStream.range(0, HOP_COUNT)
        .mapToObj(hop -> putHop(target, parcel, hop))
        .toList()
        .forEach(this::awaitResult);
  }

  private static CompletableFuture<Receipt> putHop(ClientCore target, String parcel, long hop) {
    return target.put(TABLE, new RowKey(parcel, hop).toColumns());
  }

  private List<Object> readHops(String parcel) {
    return awaitResult(client.query(TABLE, KeyRange.of(parcel), ReadOptions.STRONG)).rows().stream()
        .map(row -> row.get("hop"))
        .toList();
  }

  private void awaitEqualReplicas() {
    simulation.runUntil(
        "the replicas were equal", () -> Convergence.hasAgreeingReplicas(simulation.getPair()));
  }

  private List<MarkedRow.State> scanLoss(LossReport report, boolean replay, boolean rangeDeletes) {
    return awaitResult(simulation.getOperator().scanLoss(report, replay)).stream()
        .filter(marked -> marked.row().isRangeDelete() == rangeDeletes)
        .map(MarkedRow::state)
        .toList();
  }

  /** A short grace period collects the range deletes, and a small log budget forces copies. */
  @SeededTest
  void historyIsLinearizableThroughFaultsAndSwitchovers(long seed) {
    boolean collects = seed % 2 == 1;
    NodeSettings node =
        Scenario.checkpointEvery(Duration.ofSeconds(1)).withDiskLimits(64 << 10, 1 << 20);
    startSimulation(seed, 3, collects ? node.withTombstoneGrace(GRACE) : node);
    awaitResult(client.createTable(RangeDeleteWorkload.TABLE, RowKey.SCHEMA));
    var history = new History(simulation.getDeployment().getEvents()::getNanoTime);
    List<RangeDeleteWorkload> workloads =
        Stream.of(PathChoice.DIRECT, PathChoice.GATEWAYS)
            .map(path -> new RangeDeleteWorkload(simulation, history, path))
            .toList();
    var faults = new FaultInjector(simulation.getDeployment(), List.of());
    faults.start();

    CompletableFuture<?> switchover = CompletableFuture.completedFuture(null);
    for (int step = 0; step < 600; step++) {
      workloads.forEach(RangeDeleteWorkload::startRequests);
      simulation.runFor(Duration.ofMillis(40));
      if (step % 100 == 50 && switchover.isDone()) {
        switchover =
            simulation
                .getOperator()
                .startSwitchover(true, Duration.ofSeconds(2), Duration.ofSeconds(10));
      }
    }
    faults.stop();
    workloads.forEach(workload -> simulation.runUntil("the workload was idle", workload::isIdle));
    // A request that the faults have delayed may not have begun its role change yet.
    simulation.runUntil("the last switchover was answered", switchover::isDone);
    simulation.runUntil(
        "the role change had ended", () -> simulation.getPair().getRoles().transition() == null);

    history.recordFinalContents("before", awaitResult(workloads.getFirst().scanValues()));
    Scenario.completeSwitchover(simulation);
    history.recordFinalContents("after", awaitResult(workloads.getFirst().scanValues()));
    history.verify();
    assertThat(history.getWrites())
        .anyMatch(write -> write.isDelete() && write.getReceipt() != null);
    if (!collects) {
      awaitEqualReplicas();
    }
  }

  /** Every write is acknowledged in the end, so after all replays the receipts decide each key. */
  @SeededTest
  void replaysAfterTwoFailoversRestoreTheOrderOfAllReceipts(long seed) {
    startSimulation(seed, 3, NodeSettings.DEFAULT);
    awaitResult(client.createTable(RangeDeleteWorkload.TABLE, RowKey.SCHEMA));
    var history = new History(simulation.getDeployment().getEvents()::getNanoTime);
    var workload = new RangeDeleteWorkload(simulation, history, PathChoice.DIRECT);
    var reports = new ArrayList<LossReport>();

    for (int round = 0; round < 2; round++) {
      runRequests(workload, 30);
      Scheduler.Cancellable cut = Scenario.blockStream(simulation);
      runRequests(workload, 15);
      long earliestAt = history.getTime();
      Scenario.completeFailover(simulation);
      long latestAt = history.getTime();
      cut.cancel();
      runRequests(workload, 3);
      reports.add(Scenario.awaitFinalReport(simulation));
      history.recordFailover(reports.getLast(), earliestAt, latestAt);
      Scenario.completeRejoin(simulation, false);
      simulation.runUntil("the workload was idle", workload::isIdle);
      awaitEqualReplicas();
      if (round == 0) {
        history.recordFinalContents("west", awaitResult(workload.scanValues()));
        history.verify();
        scanLoss(reports.getFirst(), seed % 2 == 0, true);
      }
    }
    reports.reversed().forEach(report -> scanLoss(report, true, true));

    Map<String, String> expectedValues = new HashMap<>();
    history.getWrites().stream()
        .sorted(Comparator.comparingLong(write -> write.getReceipt().version()))
        .forEach(write ->
            expectedValues.compute(
                write.getKey(), (_, _) -> write.isDelete() ? null : write.getValue()));
    assertThat(awaitResult(workload.scanValues())).isEqualTo(expectedValues);
    awaitEqualReplicas();
  }

  private void runRequests(RangeDeleteWorkload workload, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      workload.startRequests();
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  @SeededTest
  void rangeDeleteAndItsRowsAreCollectedAfterTheGracePeriod(long seed) {
    startWithRows(seed, GRACE);

    awaitResult(client.deleteRange(TABLE, MIDDLE));
    awaitResult(putHop(client, "a", 2));

    simulation.runUntil(
        "the range was collected", () -> listStoredRows(table).size() == 6 * (2 * HOP_COUNT - 2));
    assertThat(readHops("a")).containsExactly(0L, 2L, 4L, 5L);
  }

  @SeededTest
  void rewindUndoesALostRangeDeleteAndTheReplayRestoresItInOrder(long seed) {
    startWithRows(seed, Duration.ofDays(7));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    // With most seeds, these get consecutive versions.
    Stream.of(putHop(client, "a", 1), client.deleteRange(TABLE, MIDDLE), putHop(client, "a", 2))
        .toList()
        .forEach(this::awaitResult);
    Scenario.completeFailover(simulation);
    cut.cancel();
    LossReport report = Scenario.awaitFinalReport(simulation);
    Scenario.completeRejoin(simulation, false);
    awaitEqualReplicas();
    Scenario.completeSwitchover(simulation);
    assertThat(report.lostRowCount()).isEqualTo(3);
    assertThat(readHops("a")).as("the rows of the rewound cluster").hasSize(HOP_COUNT);
    awaitResult(putHop(client, "a", 3));

    assertThat(scanLoss(report, true, true)).containsExactly(MarkedRow.State.MISSING);

    assertThat(readHops("a")).containsExactly(0L, 2L, 3L, 4L, 5L);
    assertThat(scanLoss(report, false, true)).containsExactly(MarkedRow.State.RECOVERED);
    assertThat(scanLoss(report, false, false))
        .containsExactly(MarkedRow.State.SUPERSEDED, MarkedRow.State.RECOVERED);
    awaitEqualReplicas();
  }

  @SeededTest
  void replayRestoresAPutThatDirectlyFollowsASurvivingRangeDelete(long seed) {
    startWithRows(seed, Duration.ofDays(7));
    awaitResult(client.deleteRange(TABLE, MIDDLE));
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    awaitResult(putHop(client, "a", 2));
    awaitResult(putHop(client, "b", 9));
    Scenario.completeFailover(simulation);
    cut.cancel();
    awaitResult(client.deleteRange(TABLE, KeyRange.of("b")));

    assertThat(scanLoss(Scenario.awaitFinalReport(simulation), true, false))
        .containsExactlyInAnyOrder(MarkedRow.State.MISSING, MarkedRow.State.SUPERSEDED);

    assertThat(readHops("a")).containsExactly(0L, 2L, 4L, 5L);
    assertThat(readHops("b")).isEmpty();
  }

  @SeededTest
  void conditionSeesAppliedAndPendingRangeDeletes(long seed) {
    startWithRows(seed, Duration.ofDays(7));
    assertThat(awaitResult(claimHop("a", 1)).applied()).isFalse();

    var _ = client.deleteRange(TABLE, MIDDLE);
    List<CompletableFuture<ConditionalResult>> claims =
        List.of(claimHop("a", 1), claimHop("a", 1), claimHop("a", 4), claimHop("b", 1));

    assertThat(claims.stream().map(claim -> awaitResult(claim).applied()))
        .containsExactly(true, false, false, false);
    assertThat(awaitResult(claimHop("a", 2)).applied()).isTrue();
    assertThat(readHops("a")).containsExactly(0L, 1L, 2L, 4L, 5L);
  }

  /** A retry of the claim after the failover would have told its writer that it was not applied. */
  @SeededTest
  void lostConditionThatHasSeenALostRangeDeleteIsAConflict(long seed) {
    startWithRows(seed, Duration.ofDays(7));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    awaitResult(client.deleteRange(TABLE, MIDDLE));
    assertThat(awaitResult(claimHop("a", 1)).applied()).isTrue();
    assertThat(awaitResult(claimHop("a", 9)).applied()).isTrue();
    Scenario.completeFailover(simulation);
    cut.cancel();

    assertThat(scanLoss(Scenario.awaitFinalReport(simulation), true, false))
        .containsExactly(MarkedRow.State.CONFLICT, MarkedRow.State.MISSING);

    assertThat(readHops("a")).containsExactly(0L, 4L, 5L, 9L);
  }

  private CompletableFuture<ConditionalResult> claimHop(String parcel, long hop) {
    return client.updateRow(
        TABLE,
        new RowWrite(RowWrite.Kind.PUT, new RowKey(parcel, hop).toColumns(), Condition.ifAbsent()));
  }

  @SeededTest
  void timeRepairKeepsRowsDeletedAndLaterWritesVisible(long seed) {
    startWithRows(seed, Duration.ofDays(7));
    setClockOffsets(Duration.ofHours(8));
    simulation.runUntil(
        "the versions were in the future",
        () ->
            RowKey.listKeysByPartition(2).stream()
                .allMatch(
                    key -> isInFuture(awaitResult(putHop(client, key.parcel(), 0)).version())));
    Stream.of(
            putHop(client, "a", 1),
            putHop(client, "a", 2),
            client.deleteRange(TABLE, MIDDLE),
            putHop(client, "a", 2))
        .toList()
        .forEach(this::awaitResult);
    setClockOffsets(Duration.ZERO);
    simulation.runUntil(
        "the status named both partitions",
        () ->
            Scenario.getStatus(simulation).problems().stream()
                    .filter(problem -> problem.kind() == Problem.Kind.FUTURE_STREAM_TIME)
                    .flatMap(Problem::splitByPartition)
                    .count()
                == 2);
    CompletableFuture<Receipt> delayedDelete =
        client.deleteRange(TABLE, KeyRange.of("a").withFrom(5));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(delayedDelete).isNotDone();

    simulation.runUntil(
        "the repair had ended", () -> IntStream.range(0, 2).noneMatch(this::requestRepair));

    awaitResult(delayedDelete);
    assertThat(readHops("a")).containsExactly(0L, 2L, 4L);
    awaitResult(putHop(client, "a", 3));
    assertThat(readHops("a")).containsExactly(0L, 2L, 3L, 4L);
    awaitEqualReplicas();
    assertThat(listStoredRows(table)).noneMatch(row -> isInFuture(row.version()));
  }

  private boolean isInFuture(long version) {
    return version / 1000 > process.getWallMillis() + Duration.ofMinutes(1).toMillis();
  }

  private boolean requestRepair(int partition) {
    return callServer(
            Destination.OWNER_LEADER,
            new TimeRepairRequest(partition),
            TimeRepairRequest.Response.class)
        .repairing();
  }

  @ParameterizedTest(name = "seed={0}, backfill={1}")
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void linkDeliversRangeDeletesInOrder(long seed, boolean backfill) {
    var fixture = new LinkFixture(seed, backfill ? 16 << 10 : Long.MAX_VALUE, Duration.ofDays(7));
    fixture.createTargetTable();
    fixture.createLink(LinkFixture.TABLE);
    fixture.putRows(4, 10);
    fixture.verifyTarget();
    fixture.setPaused(true);

    for (String parcel : List.of("p0", "p2", "p3")) {
      fixture.awaitResult(
          fixture.source.client().deleteRange(LinkFixture.TABLE, KeyRange.of(parcel)));
      fixture.expectedValues.remove(parcel);
    }
    for (int round = 0; round < 10; round++) {
      fixture.putRows(2, 20_000);
    }
    fixture.waitForTruncation();
    long pageCount = fixture.countBackfillPages();
    fixture.setPaused(false);

    fixture.verifyTarget();
    assertThat(fixture.countBackfillPages() > pageCount).isEqualTo(backfill);
  }

  @SeededTest
  void batchThatMixesARangeDeleteWithARowIsRefused(long seed) {
    startWithRows(seed, Duration.ofDays(7));
    var handle = awaitResult(client.resolveTable(TABLE, List.of()));
    var rangeDelete = handle.encodeRangeDelete(MIDDLE);
    var put = handle.encodePut(new RowKey("a", 1).toColumns());

    for (var writes :
        List.of(
            List.of(put.write(), rangeDelete.write()), List.of(rangeDelete.write(), put.write()))) {
      var mixed = new Mutation(put.partition(), Mutation.combineWrites(writes));
      assertThatThrownBy(() -> awaitResult(client.writeMutations(List.of(mixed)).getFirst()))
          .hasMessageContaining("share a batch with rows");
    }

    assertThat(readHops("a")).hasSize(HOP_COUNT);
  }
}
