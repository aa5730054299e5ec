package io.batondb.verification.simulation;

import static io.batondb.verification.simulation.Scenario.LONG_TIMEOUT;
import static io.batondb.verification.simulation.cluster.Deployment.EAST;

import io.batondb.client.ClientCore;
import io.batondb.client.KeyRange;
import io.batondb.client.ReadOptions;
import io.batondb.core.common.NodeSettings;
import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.Message;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.simulation.cluster.DeploymentSettings;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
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
import java.util.stream.IntStream;

/** A simulated pair with a short tombstone grace period, and a client of one table. */
abstract class RetentionFixture {
  static final Duration GRACE = Duration.ofSeconds(4);
  static final String TABLE = "events";
  static final int PARCEL_COUNT = 12;
  static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new Column("parcel", ColumnType.TEXT),
              new Column("depot", ColumnType.TEXT),
              new Column("scanned_at", ColumnType.TIMESTAMP),
              new Column("note", ColumnType.TEXT),
              new Column("updated_at", ColumnType.TIMESTAMP)),
          "parcel",
          List.of("depot", "scanned_at"));

  Simulation simulation;
  SimulatedProcess process;
  Router router;
  ClientCore client;

  void startSimulation(long seed) {
    startSimulation(
        seed, 3, Scenario.checkpointEvery(Duration.ofSeconds(1)).withTombstoneGrace(GRACE));
  }

  void startSimulation(long seed, int serverCount, NodeSettings node) {
    startSimulation(
        seed, new DeploymentSettings(serverCount, 2, 1, 1, Duration.ofMillis(35), 4 << 20, node));
  }

  void startSimulation(long seed, DeploymentSettings settings) {
    simulation = new Simulation(new EventQueue(seed), settings);
    process = simulation.getDeployment().addClientMachine("application", EAST).startProcess();
    router = simulation.getPair().startRouter(process, null);
    client = new ClientCore(router, LONG_TIMEOUT);
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future, LONG_TIMEOUT);
  }

  void setClockOffsets(Duration offset) {
    simulation
        .getDeployment()
        .getServers()
        .forEach(server -> server.getMachine().setClockOffset(offset));
    simulation.getPair().getRoleStore().getMachine().setClockOffset(offset);
  }

  Instant getTime() {
    return Instant.ofEpochMilli(process.getWallMillis());
  }

  static Map<String, Object> createKey(int parcel, Instant scannedAt) {
    return Map.of("parcel", "p" + parcel, "depot", "a\0b", "scanned_at", scannedAt);
  }

  static Map<String, Object> createRow(int parcel, Instant scannedAt, Instant updatedAt) {
    var row = new HashMap<>(createKey(parcel, scannedAt));
    row.put("note", "n".repeat(parcel * 20));
    row.put("updated_at", updatedAt);
    return row;
  }

  void forEachParcel(IntFunction<CompletableFuture<?>> request) {
    awaitResult(
        CompletableFuture.allOf(
            IntStream.range(0, PARCEL_COUNT)
                .mapToObj(request)
                .toArray(CompletableFuture<?>[]::new)));
  }

  long countVisibleRows() {
    return IntStream.range(0, PARCEL_COUNT)
        .mapToObj(parcel -> client.query(TABLE, KeyRange.of("p" + parcel), ReadOptions.STRONG))
        .toList()
        .stream()
        .mapToLong(page -> awaitResult(page).rows().size())
        .sum();
  }

  /** Returns the rows and tombstones that all replicas of both clusters still store. */
  List<StoredRow> listStoredRows(Table table) {
    return simulation.getPair().getServers().stream()
        .flatMap(server ->
            IntStream.range(0, simulation.getPair().getPartitionCount()).mapToObj(server::findRows))
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .filter(row -> row.tableId() == table.id())
        .toList();
  }

  <T extends Message> T callServer(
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

  void restartServer(String cluster, int index) {
    SimulatedServer server = simulation.getPair().getServers(cluster).get(index);
    server.kill();
    server.start();
    simulation.runUntil("the server was ready", server::isReady);
  }
}
