package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.loss.MarkedRow;
import io.batondb.producer.loss.MarkedRow.State;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.TimeRepairRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.storage.StoredRow;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Replays that meet an expired row, a horizon, a time repair or the limit of a request. */
final class ReplayScenarioTest extends ReplayFixture {
  private static final Duration CLOCK_OFFSET = Duration.ofSeconds(30);
  private static final Duration BACKDATED_OFFSET = Duration.ofDays(-30);

  /** A replay moves a load's cursor by one chunk per round trip. */
  private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(10);

  /** More than the JSON of one request can name. */
  private static final int CHUNK_COUNT = 2400;

  private void startSinglePartition(long seed) {
    startSinglePartition(seed, NodeSettings.DEFAULT);
  }

  private void startSinglePartition(long seed, NodeSettings settings) {
    createTable(
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(1, 1, 1, 1, Duration.ofMillis(35), 4 << 20, settings)));
  }

  private void writeRow(int key, @Nullable String value) {
    simulation.awaitResult(client.writeRow(new Mutation(key, value)));
  }

  private @Nullable String readValue(int key) {
    return simulation.awaitResult(client.readValue(key)).orElse(null);
  }

  private List<MarkedRow> replayRows(LossReport report) {
    return simulation.awaitResult(simulation.getOperator().scanLoss(report, true), REPLAY_TIMEOUT);
  }

  /** A leader whose export a later one repeats from the log may have raised positions. */
  @SeededTest
  void completeExportOmitsTheRowsThatAnEarlierLeaderHasReadFromItsRowStore(long seed) {
    startSinglePartition(seed);
    writeRow(1, "kept");
    LossReport report = loseWrites(() -> writeRow(2, "lost"));
    StoredRow kept =
        simulation.getPair().getReplicas(WEST, 0).getFirst().findRows(0).stream()
            .filter(row -> row.tableId() == client.getTableId())
            .findFirst()
            .orElseThrow();
    var storedRows = new RowBlock.Builder();
    storedRows.add(kept.key(), kept.value(), kept.version());
    RowBlock.Reader reader = storedRows.build().createReader();
    reader.advance();
    var exportedRows = new RowBlock.Builder();
    LostRow.forStoredRow(
            kept.tableId(), report.partitions().getFirst().cutPosition() + 1, reader, null)
        .addTo(exportedRows);
    var batch =
        new Batch(
            new ProducerId(ProducerId.Kind.INBOUND, seed, seed),
            0,
            1,
            0,
            LostRow.getExportTableId(report.epoch()),
            exportedRows.build());
    simulation.awaitResult(
        client.callServer(
            Destination.OWNER_LEADER,
            new WriteRequest(0, report.epoch(), 0, batch),
            WriteResponse.class));

    assertThat(replayRows(report))
        .extracting(MarkedRow::state)
        .containsExactly(MarkedRow.State.MISSING);
  }

  /** See journal/random-seed-failures.md. */
  @SeededTest
  void rowWhoseReplayWasLostAndReplayedIsRecovered(long seed) {
    startSimulation(seed);
    LossReport first = loseWrites(() -> writeRows("lost"));
    Scenario.completeRejoin(simulation, false);
    LossReport second = loseWrites(() -> assertStates(replayRows(first), MarkedRow.State.MISSING));

    assertStates(replayRows(second), MarkedRow.State.MISSING);

    assertValues("lost");
    assertStates(replayRows(first), MarkedRow.State.RECOVERED);
    assertThat(replayRows(first)).noneMatch(MarkedRow::isReplayable);
  }

  @SeededTest
  void expiredRowHidesAnOlderRowThatArrivesAfterItsReplay(long seed) {
    startSimulation(seed);
    var application = new ClientCore(client.getRouter(), Scenario.LONG_TIMEOUT);
    var schema =
        new TableSchema(
            List.of(new Column("id", ColumnType.TEXT), new Column("at", ColumnType.TIMESTAMP)),
            "id",
            List.of());
    simulation.awaitResult(
        application.createTable("expiring", schema.withTtl(Duration.ofSeconds(1), "at")));
    Map<String, Object> key = Map.of("id", "parcel");
    LossReport earlier = loseWrites(() -> simulation.awaitResult(application.put("expiring", key)));
    Scenario.completeRejoin(simulation, false);
    LossReport later =
        loseWrites(() ->
            simulation.awaitResult(
                application.put("expiring", Map.of("id", "parcel", "at", Instant.EPOCH))));

    assertThat(replayRows(later)).extracting(MarkedRow::state).containsExactly(State.EXPIRED);
    replayRows(earlier);

    assertThat(simulation.awaitResult(application.get("expiring", key, ReadOptions.STRONG)))
        .isEmpty();
    assertThat(replayRows(later)).noneMatch(MarkedRow::isReplayable);
  }

  private LossReport loseBackdatedLoadAndClientWrite() {
    return loseWrites(() -> {
      openLoad(BACKDATED_OFFSET);
      putChunk(1, "old");
      simulation.awaitResult(
          client.callServer(
              Destination.ANY_SERVER,
              new AdminRequest.CompleteLoad(client.getTableId(), LOAD_ID, 1),
              AdminRequest.LoadResponse.class));
      writeRow(KEY_COUNT, "client");
    });
  }

  private void raiseHorizon() {
    writeRow(KEY_COUNT + 1, null);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void assertOnlyTheClientWriteIsRestored(List<MarkedRow> rows) {
    assertStates(rows.subList(0, KEY_COUNT), State.UNDECIDED);
    assertThat(readValue(0)).isNull();
    assertThat(readValue(KEY_COUNT)).isEqualTo("client");
  }

  @SeededTest
  void rowBelowTheHorizonBlocksNoOtherRow(long seed) {
    startSinglePartition(seed);
    LossReport report = loseBackdatedLoadAndClientWrite();
    raiseHorizon();

    assertOnlyTheClientWriteIsRestored(replayRows(report));
  }

  @SeededTest
  void horizonThatRisesDuringTheReplayBlocksNoOtherRow(long seed) {
    startSinglePartition(seed);
    LossReport report = loseBackdatedLoadAndClientWrite();

    assertOnlyTheClientWriteIsRestored(
        interruptReplay(report, LookupResponse.class, this::raiseHorizon));
  }

  @SeededTest
  void openLoadHoldsTheHorizonBelowItsReplayedRows(long seed) {
    startSinglePartition(seed);
    openLoad(BACKDATED_OFFSET);
    LossReport report = loseWrites(() -> putChunk(1, "old"));
    raiseHorizon();

    assertStates(replayRows(report), State.MISSING);
    assertValues("old");
  }

  private void setClockOffsets(Duration offset) {
    simulation
        .getDeployment()
        .getServers()
        .forEach(server -> server.getMachine().setClockOffset(offset));
    simulation.getPair().getRoleStore().getMachine().setClockOffset(offset);
  }

  private void moveVersionsToTheFuture() {
    setClockOffsets(CLOCK_OFFSET.multipliedBy(2));
    simulation.runUntil(
        "the versions were in the future",
        () ->
            simulation.awaitResult(client.writeRow(new Mutation(KEY_COUNT, "future"))).version()
                > client.getTimeMicros() + CLOCK_OFFSET.toNanos() / 1000);
    setClockOffsets(Duration.ZERO);
  }

  private LossReport loseFutureWrites() {
    moveVersionsToTheFuture();
    return loseWrites(() -> writeRows("lost"));
  }

  private boolean requestRepair() {
    return simulation
        .awaitResult(
            client.callServer(
                Destination.OWNER_LEADER,
                new TimeRepairRequest(0),
                TimeRepairRequest.Response.class))
        .repairing();
  }

  private void repairTime() {
    simulation.runUntil("the repair had begun", this::requestRepair);
    simulation.runUntil("the repair had ended", () -> !requestRepair());
  }

  /** Ends once the time has passed the lost versions, which are then accepted again. */
  private void repairTimeAndWrite() {
    repairTime();
    writeRow(0, "later");
    writeRow(1, null);
    simulation.runFor(CLOCK_OFFSET.plusSeconds(20));
  }

  private void assertLaterWritesAreKept() {
    assertThat(IntStream.range(0, 3)).map(this::readValue).containsExactly("later", null, "lost");
  }

  @SeededTest
  void replayAfterATimeRepairKeepsEveryWriteSinceTheFailover(long seed) {
    startSinglePartition(seed);
    LossReport report = loseFutureWrites();
    writeRow(3, "before the repair");
    repairTimeAndWrite();

    List<MarkedRow> rows = replayRows(report);

    assertLaterWritesAreKept();
    assertThat(readValue(3)).isEqualTo("before the repair");
    assertThat(rows.subList(0, 4))
        .extracting(MarkedRow::state)
        .containsExactly(State.SUPERSEDED, State.SUPERSEDED, State.MISSING, State.UNDECIDED);
    assertThat(replayRows(report)).noneMatch(MarkedRow::isReplayable);
  }

  @SeededTest
  void timeRepairDuringTheReplayKeepsLaterWrites(long seed) {
    startSinglePartition(seed);
    LossReport report = loseFutureWrites();

    interruptReplay(report, LookupResponse.class, this::repairTimeAndWrite);

    assertLaterWritesAreKept();
  }

  @SeededTest
  void writesAfterALostTimeRepairAreRestoredOrNamed(long seed) {
    startSinglePartition(seed);
    moveVersionsToTheFuture();
    LossReport report =
        loseWrites(() -> {
          writeRow(0, "before the repair");
          repairTime();
          writeRow(0, "after the repair");
          writeRow(KEY_COUNT, "over a replicated row");
        });
    repairTime();

    assertThat(replayRows(report))
        .extracting(MarkedRow::state)
        .containsExactly(State.SUPERSEDED, State.MISSING, State.UNDECIDED);
    assertThat(readValue(0)).isEqualTo("after the repair");
  }

  @SeededTest
  void rowsOfALoadAfterALostTimeRepairAreRestoredOrNamed(long seed) {
    startSinglePartition(seed);
    moveVersionsToTheFuture();
    LossReport report =
        loseWrites(() -> {
          writeRow(0, "before the repair");
          repairTime();
          openLoad(Duration.ZERO);
          simulation.awaitResult(
              client.putChunk(
                  LOAD_ID,
                  1,
                  List.of(new Mutation(0, "loaded"), new Mutation(KEY_COUNT, "loaded"))));
        });

    assertThat(replayRows(report))
        .extracting(MarkedRow::state)
        .containsExactly(State.SUPERSEDED, State.MISSING, State.UNDECIDED);
    assertThat(readValue(0)).isEqualTo("loaded");
  }

  @SeededTest
  void rowFromBeforeALostTimeRepairDoesNotReplaceALaterLoad(long seed) {
    startSinglePartition(seed);
    moveVersionsToTheFuture();
    LossReport report =
        loseWrites(() -> {
          writeRow(0, "before the repair");
          repairTime();
          openLoad(Duration.ZERO);
        });
    simulation.awaitResult(client.putChunk(LOAD_ID, 1, List.of(new Mutation(0, "loaded"))));

    assertThat(replayRows(report)).extracting(MarkedRow::state).containsExactly(State.UNDECIDED);
    assertThat(readValue(0)).isEqualTo("loaded");
  }

  @SeededTest
  void rowsOfALostTimeRepairAreExportedAfterTheyHaveLeftTheLog(long seed) {
    startSinglePartition(seed, NodeSettings.DEFAULT.withDiskLimits(LOG_BUDGET_BYTES, 1 << 20));
    writeRow(0, "replicated");
    moveVersionsToTheFuture();
    LossReport report =
        loseWrites(() -> {
          writeRow(0, "updated");
          writeRow(1, "inserted");
          repairTime();
          exceedLogBudget();
        });

    replayRows(report);

    assertThat(report.exportComplete()).isFalse();
    assertThat(IntStream.range(0, 2)).map(this::readValue).containsExactly("updated", "inserted");
  }

  @Test
  void rowsOfTwoLostTimeRepairsAreExportedAfterTheyHaveLeftTheLog() {
    startSinglePartition(1, NodeSettings.DEFAULT.withDiskLimits(LOG_BUDGET_BYTES, 1 << 20));
    moveVersionsToTheFuture();
    LossReport report =
        loseWrites(() -> {
          writeRow(0, "inserted");
          repairTime();
          moveVersionsToTheFuture();
          repairTime();
          exceedLogBudget();
        });

    replayRows(report);

    assertThat(readValue(0)).as("the row from before both repairs").isEqualTo("inserted");
  }

  @Test
  void rowFromBetweenTwoLostTimeRepairsIsNotSupersededByAnOlderRow() {
    startSinglePartition(1, NodeSettings.DEFAULT.withDiskLimits(LOG_BUDGET_BYTES, 1 << 20));
    moveVersionsToTheFuture();
    writeRow(0, "replicated");
    LossReport report =
        loseWrites(() -> {
          repairTime();
          writeRow(0, "between");
          moveVersionsToTheFuture();
          repairTime();
          exceedLogBudget();
        });

    assertThat(replayRows(report))
        .filteredOn(marked ->
            marked.row().value() != null
                && new String(marked.row().value(), StandardCharsets.ISO_8859_1)
                    .contains("between"))
        .extracting(MarkedRow::state)
        .containsExactly(State.UNDECIDED);
  }

  /** Loses more keys than one write of a replay has. */
  private LossReport loseTwoGroupsOfKeys() {
    openLoad(Duration.ZERO);
    List<Mutation> rows =
        IntStream.rangeClosed(0, LookupRequest.MAX_KEYS)
            .mapToObj(key -> new Mutation(key, "lost"))
            .toList();
    LossReport report = loseWrites(() -> simulation.awaitResult(client.putChunk(LOAD_ID, 1, rows)));
    Scenario.completeRejoin(simulation, false);
    return report;
  }

  private void interruptSecondWrite(
      LossReport report, Function<Operator, CompletableFuture<RoleChange>> startChange) {
    var operator =
        new Operator(
            simulation.getPair(),
            simulation.getDeployment().addClientMachine("operator", CLIENT_SITE),
            simulation.getHistory(),
            "second-");
    interruptReplayAt(
        report,
        message -> message instanceof LookupRequest lookup && lookup.keys().size() == 1,
        () -> Scenario.requireCompleted(simulation.awaitResult(startChange.apply(operator))));
  }

  @SeededTest
  void replayFailsAtOnceIfAFailoverHasLostItsFirstWrite(long seed) {
    startSinglePartition(seed);
    LossReport report = loseTwoGroupsOfKeys();
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);

    assertThatThrownBy(() -> interruptSecondWrite(report, operator -> operator.startFailover(true)))
        .hasMessageContaining("another failover has lost replayed rows");

    cut.cancel();
    replayRows(report);
    assertValues("lost");
  }

  @SeededTest
  void replayContinuesAfterASwitchover(long seed) {
    startSinglePartition(seed);
    LossReport report = loseTwoGroupsOfKeys();

    interruptSecondWrite(
        report,
        operator -> operator.startSwitchover(false, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT));

    assertThat(replayRows(report)).extracting(MarkedRow::state).containsOnly(State.RECOVERED);
  }

  @Test
  void replayRestoresAPageOfThousandsOfChunks() {
    startSinglePartition(1);
    openLoad(Duration.ZERO);
    simulation.awaitResult(
        client.putChunk(
            LOAD_ID,
            1,
            IntStream.range(0, CHUNK_COUNT).mapToObj(key -> new Mutation(key, "first")).toList()));
    LossReport report =
        loseWrites(() ->
            IntStream.range(0, CHUNK_COUNT)
                .forEach(key ->
                    simulation.awaitResult(
                        client.putChunk(LOAD_ID, key + 2, List.of(new Mutation(key, "lost"))))));

    assertThat(replayRows(report)).hasSize(CHUNK_COUNT).allMatch(MarkedRow::isReplayable);
    assertValues("lost");
  }
}
