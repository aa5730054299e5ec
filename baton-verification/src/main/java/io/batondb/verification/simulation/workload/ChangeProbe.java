package io.batondb.verification.simulation.workload;

import io.batondb.core.common.TimeSource;
import io.batondb.producer.Destination;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ChunkTree;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SideWorkload;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.workload.SideTableClient.Mutation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Makes one change of the catalog or of a load, and from the moment it returns sends every replica
 * of a partition requests that only a server with the old state would answer in a certain way. The
 * requests come from the owner's site, and name no catalog version that could warn the server.
 */
public final class ChangeProbe implements SideWorkload {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
  private static final int PROBE_ROUND_COUNT = 24;
  private static final long LOAD_CLOCK_OFFSET_MICROS = 8_000_000;
  private static final Column COLUMN = new Column("added", ColumnType.BIGINT);
  private static final String LOAD_ID = "probed";
  private static final Duration KEEP_DURATION = Duration.ofHours(1);
  private static final Mutation KEPT_ROW = new Mutation(1, "before the drop");

  private final Deployment deployment;
  private final SimulatedPair pair;
  private final EventQueue events;
  private final Change change;
  private final SideTableClient admin;
  private final SideTableClient prober;
  private final Destination adminDestination;
  private final int partition;
  private CompletableFuture<?> lastStep = CompletableFuture.completedFuture(true);
  private boolean stopped;
  private int probeCount;
  private int responseCount;

  /** The changes, each with what a server must not do afterwards. */
  public enum Change {
    /** Deny that the table exists. */
    CREATE_TABLE,
    /** Acknowledge a write or answer a strong read. */
    DROP_TABLE,
    /** Deny that the table exists, or lose a row from before its drop. */
    UNDROP_TABLE,
    /** Refuse a row with the column. */
    ADD_COLUMN,
    /** Give a write a version that the load would overwrite. */
    OPEN_LOAD,
    /** Take a chunk. */
    CANCEL_LOAD,
    /** Take a chunk after the last. */
    COMPLETE_LOAD
  }

  /** The change goes through the servers of {@code adminCluster}, from their site. */
  public ChangeProbe(
      Deployment deployment, SimulatedPair pair, Change change, String adminCluster) {
    this.deployment = deployment;
    this.pair = pair;
    this.change = change;
    events = deployment.getEvents();
    admin = new SideTableClient(deployment, pair, adminCluster);
    prober = new SideTableClient(deployment, pair, pair.getRoles().getOwner());
    adminDestination = new Destination.AnyServer(adminCluster);
    partition = admin.toRowKey(0).getPartition(pair.getPartitionCount());
    deployment.addSideWorkload(this);
  }

  /** Creates the table and the load that the change needs. */
  public CompletableFuture<?> prepareChange() {
    lastStep =
        switch (change) {
          case CREATE_TABLE -> admin.startTimer(PROBE_INTERVAL);
          case DROP_TABLE, ADD_COLUMN, OPEN_LOAD -> admin.createTable(adminDestination);
          case UNDROP_TABLE ->
              admin
                  .createTable(adminDestination)
                  .thenCompose(_ -> admin.writeRow(KEPT_ROW))
                  .thenCompose(_ ->
                      admin.callServer(
                          adminDestination,
                          new AdminRequest.DropTable(admin.getTableId(), KEEP_DURATION.toMillis()),
                          Catalog.class));
          case CANCEL_LOAD, COMPLETE_LOAD ->
              admin
                  .createTable(adminDestination)
                  .thenCompose(_ -> admin.openLoad(LOAD_ID, admin.getLoadTimeMicros()));
        };
    return lastStep;
  }

  /**
   * Makes the change after {@link #prepareChange}, and completes when it returns.
   *
   * @param repeated whether the change is the retry of an attempt whose response is lost
   */
  public CompletableFuture<?> startChange(boolean repeated) {
    CompletableFuture<Message> response =
        lastStep.thenCompose(_ -> {
          if (change == Change.OPEN_LOAD) {
            probeFutureVersion();
          }
          AdminRequest request = createChange();
          if (request instanceof AdminRequest.OpenLoad load) {
            deployment.recordRequestedVersion(load.rowVersion());
          }
          if (repeated) {
            admin.getRouter().send(adminDestination, request, _ -> {});
          }
          return admin
              .startTimer(repeated ? events.drawDuration(200, 1000) : Duration.ZERO)
              .thenCompose(_ ->
                  change == Change.CREATE_TABLE
                      ? admin.createTable(adminDestination).thenApply(Message.class::cast)
                      : admin.callServer(adminDestination, request, Message.class));
        });
    lastStep =
        response.thenCompose(result -> {
          events.logEvent("%s: %s has returned".formatted(admin.getName(), change));
          return runProbes(result, PROBE_ROUND_COUNT);
        });
    return response;
  }

  /** No agreed time of a simulation is ahead by another {@code MAX_CLOCK_SKEW_MICROS}. */
  private void probeFutureVersion() {
    long version = admin.getTimeMicros();
    if (version - Machine.getTrueMicros(events) > 2 * TimeSource.MAX_CLOCK_SKEW_MICROS) {
      admin
          .getRouter()
          .send(
              adminDestination,
              new AdminRequest.OpenLoad(admin.getTableId(), "future", version),
              response -> {
                if (!(response instanceof Failure)) {
                  admin.reportViolation(
                      "version=%d from the future has opened %s".formatted(version, response));
                }
              });
    }
  }

  private AdminRequest createChange() {
    return switch (change) {
      case CREATE_TABLE -> new AdminRequest.CreateTable(admin.getName(), RowKey.SCHEMA);
      case DROP_TABLE -> new AdminRequest.DropTable(admin.getTableId());
      case UNDROP_TABLE -> new AdminRequest.UndropTable(admin.getTableId(), admin.getName());
      case ADD_COLUMN -> new AdminRequest.AddColumn(admin.getTableId(), COLUMN);
      case OPEN_LOAD ->
          new AdminRequest.OpenLoad(
              admin.getTableId(), LOAD_ID, admin.getLoadTimeMicros() + LOAD_CLOCK_OFFSET_MICROS);
      case CANCEL_LOAD -> new AdminRequest.CancelLoad(admin.getTableId(), LOAD_ID);
      case COMPLETE_LOAD -> new AdminRequest.CompleteLoad(admin.getTableId(), LOAD_ID, 0);
    };
  }

  /** Returns a future that completes after the last probe. */
  public CompletableFuture<?> getEnd() {
    return lastStep;
  }

  /** Returns how many probes a server has answered. */
  public int getResponseCount() {
    return responseCount;
  }

  private CompletableFuture<Boolean> runProbes(Message result, int remainingCount) {
    if (stopped || remainingCount == 0) {
      return CompletableFuture.completedFuture(true);
    }
    if (prober.getRouter().getView() != null) {
      for (String cluster : pair.getClusters()) {
        for (int serverId : pair.getTopology().getReplicas(cluster, partition)) {
          probeServer(new Destination.Server(serverId), result);
        }
      }
    }
    return prober
        .startTimer(PROBE_INTERVAL)
        .thenCompose(_ -> runProbes(result, remainingCount - 1));
  }

  private void probeServer(Destination server, Message result) {
    var mutation = new Mutation(0, admin.getName() + "-" + ++probeCount);
    RowBlock row = admin.encodeRows(List.of(mutation));
    if (result instanceof Catalog catalog) {
      sendProbe(
          server,
          new AdminRequest.GetCatalog(),
          response -> response instanceof Catalog copy && copy.version() < catalog.version());
    }
    switch (change) {
      case CREATE_TABLE, UNDROP_TABLE ->
          sendProbe(server, createWrite(row), response -> hasCode(response, ErrorCode.NOT_FOUND));
      case DROP_TABLE -> {
        sendProbe(server, createWrite(row), WriteResponse.class::isInstance);
        sendProbe(
            server,
            new ReadRequest(partition, 0, admin.getTableId(), Consistency.STRONG, RowRange.ALL, 1),
            ReadResponse.class::isInstance);
      }
      case ADD_COLUMN ->
          sendProbe(
              server,
              createWrite(encodeWithColumn((Catalog) result, mutation)),
              response -> hasCode(response, ErrorCode.INVALID_REQUEST));
      case OPEN_LOAD ->
          sendProbe(
              server,
              createWrite(row),
              response ->
                  response instanceof WriteResponse write
                      && write.receipt().version() <= getRowVersion(result));
      case CANCEL_LOAD, COMPLETE_LOAD ->
          sendProbe(
              server,
              createChunk(change == Change.CANCEL_LOAD ? 0 : 1, getRowVersion(result)),
              response ->
                  response instanceof WriteResponse || hasCode(response, ErrorCode.SEQUENCE_GAP));
    }
  }

  private static long getRowVersion(Message result) {
    return ((AdminRequest.LoadResponse) result).load().rowVersion();
  }

  private static boolean hasCode(Message response, ErrorCode code) {
    return response instanceof Failure failure && failure.code() == code;
  }

  private RowBlock encodeWithColumn(Catalog catalog, Mutation mutation) {
    var codec = new RowCodec(catalog.getTable(admin.getTableId()).schema());
    Map<String, Object> row = admin.createRow(mutation);
    row.put(COLUMN.name(), 1L);
    return RowBlock.forMutation(
        codec.encodeKey(admin.toRowKey(mutation.key()).toColumns()), codec.encodeValue(row));
  }

  private WriteRequest createWrite(RowBlock rows) {
    ProducerId producer = ProducerId.forClient(prober.getTimeMicros() / 1000, events.getRandom());
    return new WriteRequest(
        partition, prober.getEpoch(), 0, new Batch(producer, 0, 1, 0, admin.getTableId(), rows));
  }

  private WriteRequest createChunk(long chunkNumber, long rowVersion) {
    int tableId = admin.getTableId();
    ChunkTree tree = admin.createChunk(List.of()).tree();
    return new WriteRequest(
        partition,
        prober.getEpoch(),
        0,
        new Batch(
            ProducerId.forLoad(tableId, LOAD_ID),
            chunkNumber,
            chunkNumber + 1,
            0,
            tableId,
            chunkNumber == 0
                ? BatchAttributes.forChunk(rowVersion, /* contentHash= */ 0)
                : BatchAttributes.forChunk(rowVersion, tree.getRoot())
                    .withHashPath(tree.getPath(partition)),
            RowBlock.EMPTY));
  }

  private void sendProbe(Destination server, Message request, Predicate<Message> showsOldState) {
    prober
        .getRouter()
        .send(
            server,
            request,
            response -> {
              responseCount += response instanceof Failure failure && failure.epoch() == 0 ? 0 : 1;
              if (!stopped && showsOldState.test(response)) {
                admin.reportViolation(
                    "after %s had returned, %s answered %s with %s"
                        .formatted(change, server, request, response));
              }
            });
  }

  @Override
  public CompletableFuture<?> stop() {
    stopped = true;
    return lastStep.handle((_, failure) -> Objects.isNull(failure));
  }

  @Override
  public CompletableFuture<?> finish() {
    if (change != Change.UNDROP_TABLE || lastStep.isCompletedExceptionally() || mayHaveLostRows()) {
      return admin.dropTables();
    }
    return admin
        .readValue(KEPT_ROW.key())
        .thenCompose(value -> {
          if (!value.equals(Optional.ofNullable(KEPT_ROW.value()))) {
            admin.reportViolation("the undropped table has %s, not %s".formatted(value, KEPT_ROW));
          }
          return admin.dropTables();
        });
  }

  private boolean mayHaveLostRows() {
    return !pair.getLossReports().isEmpty()
        || pair.getClusters().stream().flatMap(pair::streamRestores).findAny().isPresent();
  }
}
