package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.producer.Destination;
import io.batondb.producer.backup.Backups;
import io.batondb.producer.backup.Restores;
import io.batondb.protocol.BackupLocation;
import io.batondb.protocol.BackupSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.AdminAction;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.TimeRange;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.workload.RowKey;
import io.batondb.verification.simulation.workload.SideTableClient;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Restores of damaged backups, under faults, of changed tables, and without a bad load. */
final class RestoreScenarioTest extends BackupFixture {
  private long createStoppedBackup(Simulation started) {
    startSimulation(started);
    Scenario.startLoad(simulation);
    startBackup();
    simulation.runFor(Duration.ofSeconds(5));
    simulation.finishAndVerify();
    return backups.stopBackup().timeMillis();
  }

  @SeededTest
  void everyDamagedOrMissingObjectIsDetectedOrIsNotNeeded(long seed) {
    long endMillis = createStoppedBackup(new Simulation(seed));
    Map<String, String> expected = computeValues(endMillis);
    List<TimeRange> ranges = backups.verifyBackup(LOCATION).ranges();
    for (String name :
        getObjects().keySet().stream()
            .filter(name -> !name.matches("partitions/000[1-9].*"))
            .toList()) {
      byte[] data = getObjects().get(name);
      byte[] damaged = data.clone();
      damaged[simulation.getDeployment().getEvents().getRandom().nextInt(data.length)] ^= 4;
      getObjects().put(name, damaged);
      assertThat(isIntact()).as("with a damaged %s", name).isFalse();
      assertRefusedOrExact(expected, endMillis);
      getObjects().remove(name);
      if (isIntact()) {
        assertThat(backups.verifyBackup(LOCATION).ranges())
            .as("without %s", name)
            .singleElement()
            .matches(range ->
                range.fromMillis() == ranges.getFirst().fromMillis() && range.contains(endMillis));
      }
      assertRefusedOrExact(expected, endMillis);
      assertRefusedOrExact(expected, null);
      getObjects().put(name, data);
    }
    assertThat(isIntact()).isTrue();
    assertThat(session.fetchCatalog().tables())
        .extracting(Table::name)
        .noneMatch(name -> name.startsWith("restoring"));
  }

  private boolean isIntact() {
    try {
      return backups.verifyBackup(LOCATION).defects().isEmpty();
    } catch (BatonException _) {
      return false;
    }
  }

  private void assertRefusedOrExact(Map<String, String> expected, @Nullable Long timeMillis) {
    try {
      assertThat(restoreValues(session, RowKey.TABLE, timeMillis)).isEqualTo(expected);
    } catch (BatonException exception) {
      assertThat(exception.getCode()).isIn(ErrorCode.CONFLICT, ErrorCode.NOT_FOUND);
    }
  }

  @SeededTest
  void restoreSurvivesACrashASwitchoverAndAFailover(long seed) {
    var events = new EventQueue(seed);
    long endMillis =
        createStoppedBackup(
            new Simulation(
                events,
                DeploymentSettings.DEFAULT.withNode(
                    Scenario.createSettings(Duration.ofSeconds(1), 256))));
    SimulatedServer server = simulation.getPair().getServers(EAST).getFirst();
    runAtFirstWrite(server::kill);
    assertExactRestore(endMillis);
    server.start();
    simulation.runUntil("the server was ready", server::isReady);

    runAtFirstWrite(() ->
        simulation
            .getOperator()
            .startSwitchover(true, Duration.ofSeconds(10), Scenario.LONG_TIMEOUT));
    assertExactRestore(endMillis);

    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    runAtFirstWrite(() ->
        events.schedule(
            events.drawDuration(1, 2000),
            () -> simulation.getOperator().startFailover(true).thenRun(cut::cancel)));
    assertExactRestore(endMillis);
    assertThat(simulation.getPair().getLossReports()).hasSize(1);
  }

  private void runAtFirstWrite(Runnable fault) {
    int nextTableId = session.fetchCatalog().nextTableId();
    var triggered = new AtomicBoolean();
    simulation
        .getPair()
        .addRowObserver((_, _, row) -> {
          if (row.tableId() == nextTableId && !triggered.getAndSet(true)) {
            simulation.getDeployment().getEvents().schedule(Duration.ZERO, fault);
          }
        });
  }

  @SeededTest
  void revertOfALoadKeepsEveryOtherWrite(long seed) {
    startSimulation(new Simulation(seed));
    var client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    writeRows(client, "in the base", 0, 1, 2, 3, 9);
    startBackup(DAY, Duration.ofSeconds(3));
    writeRows(client, "in the stream", 1, 4);
    writeRows(client, null, 2);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.awaitResult(client.openLoad("bad", client.getTimeMicros()));
    simulation.awaitResult(
        client.putChunk(
            "bad", 1, IntStream.range(0, 8).mapToObj(key -> new Mutation(key, "bad")).toList()));
    simulation.awaitResult(
        client.putChunk("bad", 2, List.of(new Mutation(0, "worse"), new Mutation(9, null))));
    writeRows(client, "after the load", 3, 6, 8);
    writeRows(client, null, 4);
    simulation.runFor(Duration.ofSeconds(8));
    var restores = new Restores(session, LOCATION, false);
    assertThatThrownBy(() -> restores.revertLoad(client.getName(), "bad"))
        .hasMessageContaining("is open");
    session.callServer(
        new AdminRequest.CancelLoad(client.getTableId(), "bad"), AdminRequest.LoadResponse.class);
    runAtFirstWrite(() -> client.writeRow(new Mutation(7, "during the revert")));

    for (int count = 0; count < 2; count++) {
      restores.revertLoad(client.getName(), "bad");
      assertThat(
              IntStream.range(0, 10)
                  .mapToObj(key -> simulation.awaitResult(client.readValue(key)).orElse("none")))
          .containsExactly(
              "in the base",
              "in the stream",
              "none",
              "after the load",
              "none",
              "none",
              "after the load",
              "during the revert",
              "after the load",
              "in the base");
    }
    assertThat(session.fetchCatalog().listAllTables())
        .extracting(Table::name)
        .containsExactlyInAnyOrder(RowKey.TABLE, client.getName());
    assertThat(
            session
                .callServer(new AdminRequest.GetActions(100), AdminRequest.ActionsResponse.class)
                .actions())
        .extracting(AdminAction::describe)
        .contains("backup start " + LOCATION.uri(), "restore --revert-load " + client.getName());
  }

  @SeededTest
  void loadsOfTheSameKeysAreRevertedInEitherOrder(long seed) {
    startSimulation(new Simulation(seed));
    var client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    writeRows(client, "erased", 1);
    String erasedParcel =
        RowKey.parseName(readValues(session, client.getName()).keySet().iterator().next()).parcel();
    simulation.awaitResult(
        new ClientCore(session.getRouter(), Simulation.PROGRESS_TIMEOUT)
            .deleteRange(client.getName(), KeyRange.of(erasedParcel)));
    writeRows(client, "good", 0);
    startBackup(DAY, Duration.ofSeconds(3));
    var restores = new Restores(session, LOCATION, false);
    for (List<String> order : List.of(List.of("a1", "a2"), List.of("b2", "b1"))) {
      for (String loadId : order.stream().sorted().toList()) {
        simulation.runFor(Duration.ofSeconds(5));
        simulation.awaitResult(client.openLoad(loadId, client.getTimeMicros()));
        simulation.awaitResult(
            client.putChunk(loadId, 1, List.of(new Mutation(0, loadId), new Mutation(1, loadId))));
        simulation.awaitResult(client.completeLoad(loadId, 1L));
      }
      restores.revertLoad(client.getName(), order.getFirst());
      assertThat(readValues(session, client.getName()).values())
          .containsExactly(order.getLast(), order.getLast());
      restores.revertLoad(client.getName(), order.getLast());
      assertThat(readValues(session, client.getName()).values()).containsExactly("good");
    }

    var timed =
        new TableSchema(
            List.of(new Column("id", ColumnType.TEXT), new Column("at", ColumnType.TIMESTAMP)),
            "id",
            List.of());
    session.callServer(
        new AdminRequest.CreateTable("timed", timed.withVersionColumn("at")), Catalog.class);
    assertThatThrownBy(() -> restores.revertLoad("timed", "any"))
        .hasMessageContaining("has a version column");
  }

  private SideTableClient startBackupOfASideTable(long seed) {
    startSimulation(new Simulation(seed));
    var client = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(client.createTable(Destination.ANY_SERVER));
    startBackup();
    simulation.runFor(Duration.ofSeconds(2));
    return client;
  }

  private void loadRow(SideTableClient client, String loadId, int key) {
    simulation.awaitResult(client.openLoad(loadId, client.getTimeMicros()));
    simulation.awaitResult(client.putChunk(loadId, 1, List.of(new Mutation(key, loadId))));
    simulation.awaitResult(client.completeLoad(loadId, 1L));
  }

  @SeededTest
  void revertIsRefusedOnlyForTheLoadWhoseLostRowsWereReplayed(long seed) {
    SideTableClient client = startBackupOfASideTable(seed);
    loadRow(client, "replicated", 0);
    simulation.runFor(Duration.ofSeconds(20));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.awaitResult(client.openLoad("lost", client.getTimeMicros()));
    simulation.awaitResult(client.putChunk("lost", 1, List.of(new Mutation(1, "lost"))));
    session.callServer(
        new AdminRequest.CancelLoad(client.getTableId(), "lost"), AdminRequest.LoadResponse.class);
    Scenario.completeFailover(simulation);
    cut.cancel();
    simulation.replayLoss(Scenario.awaitFinalReport(simulation));
    var restores = new Restores(session, LOCATION, false);

    assertThatThrownBy(() -> restores.revertLoad(client.getName(), "lost"))
        .hasMessageContaining("may have rows of loadId=lost");
    restores.revertLoad(client.getName(), "replicated");
    assertThat(readValues(session, client.getName()).values()).containsExactly("lost");
  }

  @SeededTest
  void revertIsRefusedOnceTheHistoryBeginsAfterTheLoad(long seed) {
    SideTableClient client = startBackupOfASideTable(seed);
    loadRow(client, "bad", 0);
    for (int index = 0; index <= Limits.RETAINED_ACTION_COUNT; index++) {
      session.callServer(
          index % 2 == 0
              ? new AdminRequest.CreateKeyspace("depots")
              : new AdminRequest.DropKeyspace("depots"),
          Catalog.class);
    }

    assertThatThrownBy(
            () -> new Restores(session, LOCATION, false).revertLoad(client.getName(), "bad"))
        .hasMessageContaining("the history begins at");
  }

  private void writeRows(SideTableClient client, @Nullable String value, int... keys) {
    IntStream.of(keys)
        .forEach(key -> simulation.awaitResult(client.writeRow(new Mutation(key, value))));
  }

  @SeededTest
  void tableHasItsSchemaAndItsUnexpiredRowsOfTheTime(long seed) {
    startSimulation(new Simulation(seed));
    var client = new ClientCore(session.getRouter(), Simulation.PROGRESS_TIMEOUT);
    long startMillis = startBackup().getRestorePointMillis();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.awaitResult(
        client.createTable("recent", RowKey.SCHEMA.withTtl(Duration.ofSeconds(10))));
    simulation.awaitResult(
        client.put("recent", Map.of("parcel", "a", "hop", 0L, "value", "expired")));
    simulation.runFor(Duration.ofSeconds(6));
    simulation.awaitResult(client.put("recent", Map.of("parcel", "b", "hop", 0L, "value", "live")));
    simulation.runFor(Duration.ofSeconds(6));
    long timeMillis = getTimeMillis();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.awaitResult(client.addColumn("recent", new Column("note", ColumnType.TEXT)));
    simulation.awaitResult(client.dropTable("recent", Duration.ZERO));
    simulation.awaitResult(client.createTable("recent", RowKey.SCHEMA));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(restoreValues(session, "recent", timeMillis)).isEqualTo(Map.of("b/0", "live"));
    assertThat(session.fetchCatalog().getTable("restored1").schema()).isEqualTo(RowKey.SCHEMA);
    assertThat(restoreValues(session, "recent", null)).isEmpty();
    assertThatThrownBy(() -> restoreValues(session, "recent", startMillis))
        .hasMessageContaining("did not exist");
    assertThatThrownBy(() -> restoreValues(session, "recent", getTimeMillis() + DAY.toMillis()))
        .hasMessageContaining("does not cover");
    assertThatThrownBy(() -> new Restores(session, LOCATION, false).restorePair(null))
        .hasMessageContaining("needs an empty pair");
  }

  @SeededTest
  void baseCopyOfALaggingStandbyDoesNotServeATimeBeforeAPurge(long seed) {
    startSimulation(new Simulation(seed));
    var client = new ClientCore(session.getRouter(), Simulation.PROGRESS_TIMEOUT);
    simulation.awaitResult(client.createTable("purged", RowKey.SCHEMA));
    simulation.awaitResult(client.put("purged", Map.of("parcel", "a", "hop", 0L, "value", "kept")));
    startBackup(DAY, Duration.ofSeconds(4));
    locations.cutOff(_ -> true);
    simulation.runFor(Duration.ofSeconds(6));
    Scheduler.Cancellable cut = Scenario.blockStream(simulation);
    simulation.runFor(Duration.ofSeconds(2));
    long timeMillis = getTimeMillis();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.awaitResult(client.dropTable("purged", Duration.ZERO));
    locations.cutOff(_ -> false);
    simulation.runFor(Duration.ofSeconds(8));
    cut.cancel();
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(restoreValues(session, "purged", timeMillis)).isEqualTo(Map.of("a/0", "kept"));
  }

  @SeededTest
  void startInAnEmptiedLocationBeginsANewBackup(long seed) {
    startSimulation(new Simulation(seed));
    Scenario.startLoad(simulation);
    startBackup();
    getObjects().clear();

    assertExactRestores(requireContinuousBackup(startBackup().getRestorePointMillis()), 0);
  }

  @SeededTest
  void rangeDeletesOfTheBaseAndTheStreamHideRowsThatArriveLater(long seed) {
    startSimulation(new Simulation(seed));
    var side = new SideTableClient(simulation.getDeployment(), simulation.getPair(), "depot");
    simulation.awaitResult(side.createTable(Destination.ANY_SERVER));
    var client = new ClientCore(session.getRouter(), Simulation.PROGRESS_TIMEOUT);
    simulation.awaitResult(side.openLoad("late", side.getTimeMicros()));
    writeRows(side, "first", 0, 1, 2);
    List<String> parcels =
        readValues(session, side.getName()).keySet().stream()
            .map(name -> RowKey.parseName(name).parcel())
            .toList();
    simulation.awaitResult(client.deleteRange(side.getName(), KeyRange.of(parcels.get(0))));
    startBackup();
    simulation.awaitResult(client.deleteRange(side.getName(), KeyRange.of(parcels.get(1))));
    simulation.awaitResult(side.putChunk("late", 1, ReplayFixture.createRows("loaded")));

    assertThat(restoreValues(session, side.getName(), null))
        .hasSize(ReplayFixture.KEY_COUNT - 2)
        .isEqualTo(readValues(session, side.getName()));
  }

  @SeededTest
  void locationBelongsToOnePairAndAPairHasOneLocation(long seed) {
    startSimulation(new Simulation(seed));
    startBackup();
    var third = new Backups(openSession(simulation.getDeployment().getThirdCluster()));
    var elsewhere =
        new BackupSettings(
            new BackupLocation("s3://bucket/prefix", null, null), DAY, DAY, UPLOAD_INTERVAL);

    assertThatThrownBy(
            () -> third.startBackup(new BackupSettings(LOCATION, DAY, DAY, UPLOAD_INTERVAL)))
        .hasMessageContaining("has a backup of pair=pair");
    assertThatThrownBy(() -> backups.startBackup(elsewhere))
        .hasMessageContaining("a backup is running");
    assertThat(third.startBackup(elsewhere).ranges()).hasSize(1);
  }
}
