package io.batondb.verification.simulation.workload;

import io.batondb.client.ClientCore;
import io.batondb.client.ReadOptions;
import io.batondb.core.common.TimeSource;
import io.batondb.producer.Destination;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.Router;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadService;
import io.batondb.producer.load.LoadTarget;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import io.batondb.verification.simulation.storage.StoredRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A client with a table of its own, whose keys the history does not know. The table must be dropped
 * before the simulation's final checks.
 */
public final class SideTableClient {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final RowCodec CODEC = new RowCodec(RowKey.SCHEMA);

  private final Deployment deployment;
  private final SimulatedPair pair;
  private final SimulatedProcess process;
  private final Router router;
  private final ClientCore client;
  private final String name;
  private final List<Integer> createdTableIds = new ArrayList<>();
  private long catalogVersion;

  /** A put, or a delete if {@code value} is null. */
  public record Mutation(int key, @Nullable String value) {}

  public SideTableClient(Deployment deployment, SimulatedPair pair, String site) {
    this(deployment, pair, site, null);
  }

  /** Creates a client whose table has {@code tableName}, unless that is null. */
  public SideTableClient(
      Deployment deployment, SimulatedPair pair, String site, @Nullable String tableName) {
    this.deployment = deployment;
    this.pair = pair;
    process = deployment.addClientMachine("side", site).startProcess();
    router = pair.startRouter(process, null);
    client = new ClientCore(router, TIMEOUT);
    name = Objects.requireNonNullElse(tableName, process.getMachine().getName().replace('-', '_'));
  }

  /** Returns the name of the table. */
  public String getName() {
    return name;
  }

  public Router getRouter() {
    return router;
  }

  boolean hasTable(int tableId) {
    return createdTableIds.contains(tableId);
  }

  public int getTableId() {
    return createdTableIds.getLast();
  }

  public <T extends Message> CompletableFuture<T> callServer(
      Destination destination, Message request, Class<T> responseType) {
    var response = new CompletableFuture<T>();
    router.call(
        destination,
        request,
        responseType,
        router.computeDeadline(TIMEOUT),
        response::complete,
        response::completeExceptionally);
    return response;
  }

  public CompletableFuture<Catalog> createTable(Destination destination) {
    return callServer(destination, new AdminRequest.CreateTable(name, RowKey.SCHEMA), Catalog.class)
        .thenApply(catalog -> {
          Table table = catalog.getTable(name);
          createdTableIds.add(table.id());
          catalogVersion = catalog.version();
          return catalog;
        });
  }

  /** Drops every table that this client has created. */
  public CompletableFuture<Void> dropTables() {
    return CompletableFuture.allOf(
        createdTableIds.stream()
            .map(id ->
                callServer(Destination.ANY_SERVER, new AdminRequest.DropTable(id), Catalog.class))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns a future that completes after {@code delay}. */
  public CompletableFuture<Boolean> startTimer(Duration delay) {
    var elapsed = new CompletableFuture<Boolean>();
    process.schedule(delay, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Fails the simulation. An exception inside the callback of a future would not. */
  void reportViolation(String message) {
    process
        .getEvents()
        .schedule(
            Duration.ZERO,
            () -> {
              throw new AssertionError("%s: %s".formatted(name, message));
            });
  }

  public CompletableFuture<Receipt> writeRow(Mutation mutation) {
    recordMutation(mutation);
    return mutation.value() == null
        ? client.delete(name, createKey(mutation.key()))
        : client.put(name, createRow(mutation));
  }

  public CompletableFuture<Optional<String>> readValue(int key) {
    return client
        .get(name, createKey(key), ReadOptions.STRONG)
        .thenApply(row -> row.map(columns -> (String) columns.get("value")));
  }

  /** Opens a load with the version that a server with any clock might have chosen. */
  public CompletableFuture<LoadRecord> openLoad(String loadId, long rowVersion) {
    deployment.recordRequestedVersion(rowVersion);
    return callServer(
            Destination.ANY_SERVER,
            new AdminRequest.OpenLoad(getTableId(), loadId, rowVersion),
            AdminRequest.LoadResponse.class)
        .thenApply(AdminRequest.LoadResponse::load);
  }

  /** Saves a chunk as an HTTP caller would. The result is the load's next chunk. */
  public CompletableFuture<Long> putChunk(String loadId, long chunkNumber, List<Mutation> rows) {
    var nextChunk = new CompletableFuture<Long>();
    new LoadService(router)
        .putChunk(
            createTarget(loadId),
            chunkNumber,
            createChunk(rows),
            PartitionWrite.ANY_EPOCH,
            router.computeDeadline(TIMEOUT),
            nextChunk::complete,
            nextChunk::completeExceptionally);
    return nextChunk;
  }

  /** Closes a load as an HTTP caller would. */
  public CompletableFuture<LoadProgress> completeLoad(String loadId, @Nullable Long chunkCount) {
    var progress = new CompletableFuture<LoadProgress>();
    new LoadService(router)
        .completeLoad(
            createTarget(loadId),
            chunkCount,
            router.computeDeadline(TIMEOUT),
            progress::complete,
            progress::completeExceptionally);
    return progress;
  }

  public CompletableFuture<LoadProgress> getLoadProgress(String loadId) {
    var progress = new CompletableFuture<LoadProgress>();
    new LoadService(router)
        .getProgress(
            createTarget(loadId),
            router.computeDeadline(TIMEOUT),
            progress::complete,
            progress::completeExceptionally);
    return progress;
  }

  public LoadTarget createTarget(String loadId) {
    return new LoadTarget(getTableId(), catalogVersion, loadId, null);
  }

  public LoadChunk createChunk(List<Mutation> rows) {
    return LoadChunk.split(encodeRows(rows), pair.getPartitionCount());
  }

  public long getTimeMicros() {
    return process.getWallMicros();
  }

  /** A version beyond the limit is refused for longer than a simulation waits, so it has none. */
  long getLoadTimeMicros() {
    long trueMicros = Machine.getTrueMicros(process.getEvents());
    return getTimeMicros() - trueMicros > TimeSource.MAX_CLOCK_SKEW_MICROS
        ? trueMicros
        : getTimeMicros();
  }

  long getEpoch() {
    return Objects.requireNonNull(router.getView()).roles().epoch();
  }

  private void recordMutation(Mutation mutation) {
    deployment.recordSideMutation(toRowKey(mutation.key()).getName(), mutation.value());
  }

  RowBlock encodeRows(List<Mutation> mutations) {
    mutations.forEach(this::recordMutation);
    var rows = new RowBlock.Builder();
    mutations.forEach(mutation ->
        rows.add(
            CODEC.encodeKey(createKey(mutation.key())),
            mutation.value() == null ? null : CODEC.encodeValue(createRow(mutation)),
            RowBlock.NO_VERSION));
    return rows.build();
  }

  /** Returns the value of {@code row}, unless it is a delete or of another table. */
  Optional<String> findValue(LostRow row) {
    return hasTable(row.tableId())
        ? Optional.ofNullable(
            RowKey.decodeEntry(
                    new StoredRow(
                        row.tableId(), row.key(), row.value(), row.version(), row.position()))
                .value())
        : Optional.empty();
  }

  RowKey toRowKey(int key) {
    return new RowKey(name + "-" + key, 0);
  }

  private Map<String, Object> createKey(int key) {
    return toRowKey(key).toColumns();
  }

  Map<String, Object> createRow(Mutation mutation) {
    var row = new HashMap<>(createKey(mutation.key()));
    row.put("value", Objects.requireNonNull(mutation.value()));
    return row;
  }
}
