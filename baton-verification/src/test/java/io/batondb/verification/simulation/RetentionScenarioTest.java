package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.THIRD;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.core.NodeSettings;
import io.batondb.core.load.LoadChunk;
import io.batondb.core.load.LoadService;
import io.batondb.core.load.LoadTarget;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CheckpointPage;
import io.batondb.protocol.message.CheckpointRead;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.Message;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.PartitionWrite;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.StoredRow;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Time to live, tombstone collection and dropped tables, on replicas that reclaim at different
 * times.
 */
final class RetentionScenarioTest {
  private static final Duration GRACE = Duration.ofSeconds(4);
  private static final Duration TTL = Duration.ofSeconds(6);

  /**
   * Long enough for the grace period or the time to live, an idle link's report, a save and the
   * reclamation.
   */
  private static final Duration RECLAIM_PERIOD = Duration.ofSeconds(30);

  private static final String TABLE = "events";
  private static final int PARCEL_COUNT = 12;
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new Column("parcel", ColumnType.TEXT),
              new Column("depot", ColumnType.TEXT),
              new Column("scanned_at", ColumnType.TIMESTAMP),
              new Column("note", ColumnType.TEXT),
              new Column("updated_at", ColumnType.TIMESTAMP)),
          "parcel",
          List.of("depot", "scanned_at"));

  private Simulation simulation;
  private SimulatedProcess process;
  private Router router;
  private ClientCore client;

  private void startSimulation(long seed) {
    NodeSettings defaults = NodeSettings.DEFAULT;
    var node =
        new NodeSettings(
            defaults.raft(),
            Duration.ofSeconds(1),
            defaults.cacheBytes(),
            defaults.shipInterval(),
            defaults.maxPushBytes(),
            defaults.streamWindowBytes(),
            defaults.logBudgetBytes(),
            defaults.diskReserveBytes(),
            defaults.rebuildDelay(),
            GRACE,
            defaults.snapshotBytesPerSecond());
    simulation =
        new Simulation(
            new EventQueue(seed),
            new DeploymentSettings(3, 2, 1, 1, Duration.ofMillis(35), 4 << 20, node));
    process = simulation.getDeployment().addClientMachine("application", EAST).startProcess();
    router = simulation.getPair().startRouter(process, null);
    client = new ClientCore(router, LONG_TIMEOUT);
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future, LONG_TIMEOUT);
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(process.getWallMillis());
  }

  private static Map<String, Object> createKey(int parcel, Instant scannedAt) {
    return Map.of("parcel", "p" + parcel, "depot", "a\0b", "scanned_at", scannedAt);
  }

  private static Map<String, Object> createRow(int parcel, Instant scannedAt, Instant updatedAt) {
    var row = new HashMap<>(createKey(parcel, scannedAt));
    row.put("note", "n".repeat(parcel * 20));
    row.put("updated_at", updatedAt);
    return row;
  }

  private void forEachParcel(IntFunction<CompletableFuture<?>> request) {
    awaitResult(
        CompletableFuture.allOf(
            IntStream.range(0, PARCEL_COUNT)
                .mapToObj(request)
                .toArray(CompletableFuture<?>[]::new)));
  }

  private long countVisibleRows() {
    return IntStream.range(0, PARCEL_COUNT)
        .mapToObj(parcel -> client.query(TABLE, KeyRange.of("p" + parcel), ReadOptions.STRONG))
        .toList()
        .stream()
        .mapToLong(page -> awaitResult(page).rows().size())
        .sum();
  }

  /** Returns the rows and tombstones that all replicas of both clusters still store. */
  private List<StoredRow> listStoredRows(Table table) {
    return simulation.getPair().getServers().stream()
        .flatMap(server ->
            IntStream.range(0, simulation.getPair().getPartitionCount()).mapToObj(server::findRows))
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .filter(row -> row.tableId() == table.id())
        .toList();
  }

  private <T extends Message> T callServer(
      Destination destination, Message request, Class<T> responseType) {
    var response = new CompletableFuture<T>();
    router.call(
        destination,
        request,
        responseType,
        router.computeDeadline(LONG_TIMEOUT),
        response::complete,
        response::completeExceptionally);
    return awaitResult(response);
  }

  private void assertEqualAtCheckpoint(Table table, int partition) {
    SimulatedPair pair = simulation.getPair();
    Receipt checkpoint =
        callServer(
                Destination.OWNER_LEADER,
                new CheckpointRequest(partition, pair.getRoles().epoch()),
                WriteResponse.class)
            .receipt();
    var request =
        new CheckpointRead(
            partition,
            checkpoint.position(),
            table.id(),
            RowRange.ALL,
            Limits.MAX_PAGE_ROWS,
            false,
            true);
    assertThat(
            pair.getServers().stream()
                .map(server ->
                    callServer(
                            new Destination.Server(server.getInfo().id()),
                            request,
                            CheckpointPage.class)
                        .digest())
                .distinct())
        .as("digests at %s", checkpoint)
        .hasSize(1);
  }

  private void restartServer(String cluster, int index) {
    SimulatedServer server = simulation.getPair().getServers(cluster).get(index);
    server.kill();
    server.start();
    simulation.runUntil("the server was ready", server::isReady);
  }

  /**
   * Writes, overwrites and deletes for several times the time to live, with skewed clocks, restarts
   * and a switchover.
   */
  private void checkExpiry(long seed, TableSchema schema) {
    startSimulation(seed);
    RandomGenerator random = process.getRandom();
    simulation
        .getPair()
        .getServers()
        .forEach(server ->
            server.getMachine().setClockOffset(Duration.ofMillis(random.nextInt(-500, 500))));
    Table table = awaitResult(client.createTable(TABLE, schema));
    for (int round = 0; round < 16; round++) {
      Instant scannedAt = Instant.ofEpochSecond(getTime().getEpochSecond() / 3 * 3);
      forEachParcel(parcel ->
          parcel > 0 && random.nextInt(4) == 0
              ? client.delete(TABLE, createKey(parcel, scannedAt))
              : client.put(
                  TABLE,
                  createRow(
                      parcel, scannedAt, getTime().minusSeconds(random.nextInt(parcel + 1)))));
      assertThat(countVisibleRows()).isPositive();
      if (round == 8) {
        Scenario.completeSwitchover(simulation);
      } else if (round % 5 == 4) {
        restartServer(random.nextBoolean() ? EAST : WEST, random.nextInt(3));
      }
      assertEqualAtCheckpoint(table, round % 2);
      simulation.runFor(Duration.ofMillis(500));
    }
    simulation.runFor(TTL.plusSeconds(3));
    assertThat(countVisibleRows()).isZero();
    simulation.runUntil(
        "every replica had reclaimed every row", () -> listStoredRows(table).isEmpty());
  }

  @SeededTest
  void rowsExpireByWriteTimeOnAllReplicas(long seed) {
    checkExpiry(seed, SCHEMA.withTtl(TTL));
  }

  @SeededTest
  void rowsExpireByAKeyColumnOnAllReplicas(long seed) {
    checkExpiry(seed, SCHEMA.withTtl(TTL, "scanned_at"));
  }

  @SeededTest
  void rowsExpireByAValueColumnOnAllReplicas(long seed) {
    checkExpiry(seed, SCHEMA.withTtl(TTL, "updated_at"));
  }

  private LoadTarget createLoad(Table table, String loadId, @Nullable Long asOfMicros) {
    return new LoadTarget(table.id(), router.getView().catalog().version(), loadId, asOfMicros);
  }

  /** Saves a chunk with one row of each parcel, and returns the load's next chunk. */
  private long putChunk(LoadTarget load, int chunkNumber, Instant scannedAt) {
    var codec = new RowCodec(SCHEMA);
    var rows = new RowBlock.Builder();
    for (int parcel = 0; parcel < PARCEL_COUNT; parcel++) {
      Map<String, Object> row = createRow(parcel, scannedAt, getTime().plus(Duration.ofDays(1)));
      rows.add(codec.encodeKey(row), codec.encodeValue(row), RowBlock.NO_VERSION);
    }
    return sendChunk(
        load, chunkNumber, LoadChunk.split(rows.build(), simulation.getPair().getPartitionCount()));
  }

  private long sendChunk(LoadTarget load, int chunkNumber, LoadChunk chunk) {
    var nextChunk = new CompletableFuture<Long>();
    new LoadService(router)
        .putChunk(
            load,
            chunkNumber,
            chunk,
            PartitionWrite.ANY_EPOCH,
            router.computeDeadline(LONG_TIMEOUT),
            nextChunk::complete,
            nextChunk::completeExceptionally);
    return awaitResult(nextChunk);
  }

  private LoadTarget openEmptyLoad(Table table) {
    LoadTarget load = createLoad(table, "stalled", null);
    sendEmptyChunk(load);
    return load;
  }

  private long sendEmptyChunk(LoadTarget load) {
    return sendChunk(
        load, 1, LoadChunk.split(RowBlock.EMPTY, simulation.getPair().getPartitionCount()));
  }

  private void completeLoad(LoadTarget load) {
    callServer(
        Destination.ANY_SERVER,
        new AdminRequest.CompleteLoad(load.tableId(), load.loadId(), 2),
        AdminRequest.LoadResponse.class);
  }

  @SeededTest
  void stalledLoadAndLinkDoNotUndoDeletes(long seed) {
    startSimulation(seed);
    Table table = awaitResult(client.createTable(TABLE, SCHEMA));
    SimulatedProcess thirdProcess =
        simulation.getDeployment().addClientMachine("inbound", THIRD).startProcess();
    var thirdClient =
        new ClientCore(
            simulation.getDeployment().getThirdCluster().startRouter(thirdProcess, null),
            LONG_TIMEOUT);
    awaitResult(thirdClient.createTable(TABLE, SCHEMA));
    simulation.runFor(Duration.ofSeconds(12));
    Scheduler.Cancellable stall =
        simulation
            .getNetwork()
            .block(
                PathFilter.between(
                    Deployment.selectSite(THIRD),
                    machine -> simulation.getPair().findServer(machine) != null));
    Instant scannedAt = getTime();
    forEachParcel(parcel -> thirdClient.put(TABLE, createRow(parcel, scannedAt, scannedAt)));
    simulation.runFor(Duration.ofSeconds(1));
    forEachParcel(parcel -> client.delete(TABLE, createKey(parcel, scannedAt)));
    simulation.runFor(RECLAIM_PERIOD);
    assertThat(listStoredRows(table))
        .as("tombstones that the link holds")
        .hasSize(6 * PARCEL_COUNT);

    LoadTarget load = openEmptyLoad(table);
    Instant loadedAt = getTime();
    forEachParcel(parcel -> client.delete(TABLE, createKey(parcel, loadedAt)));
    Scenario.completeSwitchover(simulation);
    stall.cancel();
    simulation.runFor(RECLAIM_PERIOD.multipliedBy(2));
    assertThat(countVisibleRows()).isZero();
    assertThat(listStoredRows(table))
        .as("tombstones that the load holds")
        .hasSize(6 * PARCEL_COUNT);

    assertThat(putChunk(load, 2, loadedAt)).isEqualTo(3);
    assertThat(countVisibleRows()).isZero();
    completeLoad(load);
    simulation.runUntil("every tombstone was collected", () -> listStoredRows(table).isEmpty());
  }

  @SeededTest
  void rowsBelowTheHorizonAreRefusedButSavedChunksAreNot(long seed) {
    startSimulation(seed);
    Table table = awaitResult(client.createTable(TABLE, SCHEMA));
    Instant scannedAt = getTime();
    forEachParcel(parcel -> client.put(TABLE, createRow(parcel, scannedAt, scannedAt)));
    simulation.runFor(GRACE.multipliedBy(2));
    LoadTarget earlyLoad = createLoad(table, "early", 1L);
    sendEmptyChunk(earlyLoad);
    assertThat(putChunk(earlyLoad, 2, scannedAt))
        .as("a table without deletes accepts any age")
        .isEqualTo(3);
    completeLoad(earlyLoad);
    forEachParcel(parcel -> client.delete(TABLE, createKey(parcel, scannedAt)));
    simulation.runUntil("every tombstone was collected", () -> listStoredRows(table).isEmpty());

    assertThat(sendEmptyChunk(earlyLoad)).isEqualTo(3);
    assertThatThrownBy(() -> putChunk(createLoad(table, "late", 1L), 1, scannedAt))
        .hasMessageContainingAll("below horizon=", "--as-of");
    assertThat(countVisibleRows()).isZero();
  }

  @SeededTest
  void tombstonesStayUntilTheStandbyHasTheirHorizon(long seed) {
    startSimulation(seed);
    Table table = awaitResult(client.createTable(TABLE, SCHEMA));
    forEachParcel(parcel -> client.delete(TABLE, createKey(parcel, Instant.EPOCH)));
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    simulation.runFor(RECLAIM_PERIOD);
    assertThat(listStoredRows(table)).hasSize(6 * PARCEL_COUNT);

    cut.cancel();
    simulation.runUntil("every tombstone was collected", () -> listStoredRows(table).isEmpty());
  }

  @SeededTest
  void rewindKeepsADeleteThatOutranksARowAfterTheCut(long seed) {
    startSimulation(seed);
    Table table = awaitResult(client.createTable(TABLE, SCHEMA));
    LoadTarget load = openEmptyLoad(table);
    Instant scannedAt = getTime();
    forEachParcel(parcel -> client.delete(TABLE, createKey(parcel, scannedAt)));
    simulation.runFor(Duration.ofSeconds(1));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    forEachParcel(parcel -> client.put(TABLE, createRow(parcel, scannedAt, scannedAt)));
    awaitResult(simulation.getOperator().startFailover(true));
    putChunk(load, 2, scannedAt);
    completeLoad(load);
    simulation.runFor(RECLAIM_PERIOD);
    cut.cancel();

    assertThat(awaitResult(simulation.getOperator().startRejoin(false)).outcome())
        .isEqualTo(RoleChange.Outcome.COMPLETED);
    simulation.runUntil(
        "every tombstone was collected, and no row had returned",
        () -> listStoredRows(table).isEmpty());
  }

  @SeededTest
  void droppedTableLeavesEveryReplicaEvenIfItsRowsArriveLater(long seed) {
    startSimulation(seed);
    Table table = awaitResult(client.createTable(TABLE, SCHEMA));
    Scheduler.Cancellable cut =
        simulation.getNetwork().block(Scenario.selectStreamLane(simulation));
    forEachParcel(parcel -> client.put(TABLE, createRow(parcel, getTime(), getTime())));
    assertThat(listStoredRows(table)).isNotEmpty();
    awaitResult(client.dropTable(TABLE));
    restartServer(EAST, 0);
    cut.cancel();
    Scenario.completeSwitchover(simulation);
    restartServer(WEST, 0);

    simulation.runUntil(
        "every replica had dropped the rows", () -> listStoredRows(table).isEmpty());
    simulation.runUntil(
        "no partition's state had the table",
        () ->
            simulation.getPair().getServers().stream()
                .noneMatch(server ->
                    IntStream.range(0, simulation.getPair().getPartitionCount())
                        .anyMatch(
                            partition -> server.getTableIds(partition).contains(table.id()))));
  }
}
