package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;
import static io.batondb.verification.simulation.cluster.Deployment.THIRD;
import static io.batondb.verification.simulation.cluster.Deployment.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.ClientCore;
import io.batondb.producer.Destination;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadService;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.Scenario.SeededTest;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tombstone collection and dropped tables, on replicas that reclaim at different times. */
final class RetentionScenarioTest extends RetentionFixture {

  /** Long enough for the grace period, an idle link's report, a save and the reclamation. */
  private static final Duration RECLAIM_PERIOD = Duration.ofSeconds(30);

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
    awaitResult(client.dropTable(TABLE, Duration.ZERO));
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
