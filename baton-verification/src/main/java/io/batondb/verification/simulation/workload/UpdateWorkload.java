package io.batondb.verification.simulation.workload;

import io.batondb.client.ClientCore;
import io.batondb.client.Condition;
import io.batondb.client.Futures;
import io.batondb.client.KeyRange;
import io.batondb.client.MultiQuery;
import io.batondb.client.ReadOptions;
import io.batondb.client.RowWrite;
import io.batondb.client.TaggedRow;
import io.batondb.producer.PathChoice;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.FieldComparison;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.verification.history.History;
import io.batondb.verification.history.UpdateHistory;
import io.batondb.verification.history.Violation;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SideWorkload;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Clients in both sites that race on a few keys of a table of their own, with conditional, partial,
 * plain and atomic writes, range deletes, and reads of many keys. An {@link UpdateHistory} checks
 * them, and a {@link ChangeFeedCheck} follows the table.
 */
public final class UpdateWorkload implements SideWorkload {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CHANGE_RETENTION = Duration.ofDays(1);
  private static final int PARCEL_COUNT = 6;
  private static final int HOP_COUNT = 3;
  private static final int MAX_PENDING_COUNT = 100;
  private static final List<String> VALUE_COLUMNS = List.of("value", "note");
  private static final String TIME_COLUMN = "at";

  private final Deployment deployment;
  private final SimulatedPair pair;
  private final EventQueue events;
  private final boolean hasVersionColumn;
  private final String table;
  private final UpdateHistory history;
  private final List<ClientCore> clients = new ArrayList<>();
  private final Map<RowKey, TaggedRow> lastRows = new HashMap<>();
  private final CompletableFuture<Boolean> idle = new CompletableFuture<>();
  private @Nullable ChangeFeedCheck feedCheck;
  private Set<Integer> exemptPartitions = Set.of();
  private int pendingCount;
  private int valueCount;
  private int appliedCount;
  private int failedCount;
  private boolean stopped;

  /**
   * Creates the table, and then starts a burst of requests every {@code meanInterval} on average.
   */
  public UpdateWorkload(
      Deployment deployment, History parent, boolean hasVersionColumn, Duration meanInterval) {
    this.hasVersionColumn = hasVersionColumn;
    this.deployment = deployment;
    pair = deployment.getPair();
    events = deployment.getEvents();
    table = hasVersionColumn ? "latest" : "updates";
    String versionColumn = hasVersionColumn ? TIME_COLUMN : null;
    history = new UpdateHistory(parent, versionColumn);
    for (String site : pair.getClusters()) {
      for (PathChoice path : List.of(PathChoice.DIRECT, PathChoice.GATEWAYS)) {
        SimulatedProcess process = deployment.addClientMachine("updater", site).startProcess();
        clients.add(new ClientCore(pair.startClientRouter(process, path), TIMEOUT));
      }
    }
    var columns = new ArrayList<>(RowKey.SCHEMA.columns());
    columns.addAll(
        List.of(
            new Column("note", ColumnType.TEXT), new Column(TIME_COLUMN, ColumnType.TIMESTAMP)));
    CompletableFuture<Table> creation =
        clients
            .getFirst()
            .createTable(
                table,
                RowKey.SCHEMA
                    .withColumns(columns)
                    .withVersionColumn(versionColumn)
                    .withChangeRetention(CHANGE_RETENTION));
    awaitOutcome(
        creation,
        created -> {
          feedCheck = new ChangeFeedCheck(deployment, created);
          scheduleBurst(meanInterval);
        },
        () -> {});
    deployment.addSideWorkload(this);
  }

  private void scheduleBurst(Duration meanInterval) {
    events.scheduleNanos(
        events.getRandom().nextLong(2 * meanInterval.toNanos()),
        () -> {
          if (!stopped) {
            int parcel = events.getRandom().nextInt(PARCEL_COUNT);
            for (int count = events.getRandom().nextInt(1, 6);
                count > 0 && pendingCount < MAX_PENDING_COUNT;
                count--) {
              startRequest(
                  events.drawElement(clients),
                  new RowKey("u" + parcel, events.getRandom().nextInt(HOP_COUNT)));
            }
            if (events.drawChance(0.02) && pendingCount < MAX_PENDING_COUNT) {
              overfillWindow(events.drawElement(clients), "u" + parcel);
            }
            scheduleBurst(meanInterval);
          }
        });
  }

  /** The updates that wait behind a full window share batches. */
  private void overfillWindow(ClientCore client, String parcel) {
    for (int count = 0; count < 2 * Limits.PRODUCER_WINDOW; count++) {
      var key = new RowKey(parcel, count % HOP_COUNT);
      updateRow(client, key, RowWrite.Kind.PATCH, createRow(key, events.drawChance(0.7)));
    }
  }

  private void startRequest(ClientCore client, RowKey key) {
    switch (events.getRandom().nextInt(18)) {
      case 0 -> readParcels(client);
      case 1 -> readTag(client, key);
      case 2 -> {
        List<Map<String, Object>> rows =
            IntStream.range(0, HOP_COUNT)
                .mapToObj(hop -> createRow(new RowKey(key.parcel(), hop), true))
                .toList();
        writePlain(key, RowWrite.Kind.PUT, rows, () -> client.putAtomically(table, rows));
      }
      case 3 -> {
        Map<String, Object> row = createRow(key, true);
        writePlain(key, RowWrite.Kind.PUT, List.of(row), () -> client.put(table, row));
      }
      case 4 ->
          writePlain(
              key,
              RowWrite.Kind.DELETE,
              List.of(key.toColumns()),
              () -> client.delete(table, key.toColumns()));
      case 5 -> updateRow(client, key, RowWrite.Kind.DELETE, key.toColumns());
      case 6, 7 -> updateRow(client, key, RowWrite.Kind.PUT, createRow(key, true));
      case 8, 9 -> writeAtomically(client, key.parcel());
      case 10, 11, 12 ->
          updateRow(client, key, RowWrite.Kind.IMPLICIT_PATCH, createImplicitRow(key));
      case 13 -> deleteRange(client, key);
      default ->
          updateRow(client, key, RowWrite.Kind.PATCH, createRow(key, events.drawChance(0.7)));
    }
  }

  /** In the model, it is an atomic delete of the rows from {@code first} on. */
  private void deleteRange(ClientCore client, RowKey first) {
    long endHop = events.getRandom().nextLong(first.hop(), HOP_COUNT) + 1;
    var range =
        new KeyRange(
            first.parcel(),
            first.hop() == 0 ? List.of() : List.of(first.hop()),
            endHop == HOP_COUNT ? List.of() : List.of(endHop),
            false);
    KeyRange sameRows =
        events.drawChance(0.5) ? range : range.withAfter(first.hop() - 1).withThrough(endHop - 1);
    deployment.recordSideMutation(RowKey.createRangeEntry(first.parcel()).key(), null);
    writePlain(
        first,
        RowWrite.Kind.DELETE,
        LongStream.range(first.hop(), endHop)
            .mapToObj(hop -> new RowKey(first.parcel(), hop).toColumns())
            .toList(),
        () -> client.deleteRange(table, sameRows));
  }

  /** The times are slightly late or early, and coarse, so that some are equal. */
  private Map<String, Object> createRow(RowKey key, boolean hasTime) {
    var row = new HashMap<>(key.toColumns());
    row.put(events.drawElement(VALUE_COLUMNS), table + "#" + ++valueCount);
    if (hasTime) {
      long tenths = Machine.getTrueMicros(events) / 100_000 + events.getRandom().nextInt(-4, 6);
      row.put(TIME_COLUMN, Instant.ofEpochMilli(100 * tenths));
    }
    return row;
  }

  /** Returns a row with a value, or one that clears every column. */
  private Map<String, ?> createImplicitRow(RowKey key) {
    if (events.drawChance(0.6)) {
      return createRow(key, true);
    }
    var row = new HashMap<String, @Nullable Object>(key.toColumns());
    VALUE_COLUMNS.forEach(column -> row.put(column, null));
    row.put(TIME_COLUMN, null);
    return row;
  }

  private void writeAtomically(ClientCore client, String parcel) {
    var writes = new ArrayList<RowWrite>();
    for (int hop = events.getRandom().nextInt(2); hop < HOP_COUNT; hop++) {
      var key = new RowKey(parcel, hop);
      RowWrite.Kind kind = events.drawElement(List.of(RowWrite.Kind.values()));
      Map<String, ?> row =
          switch (kind) {
            case PUT, PATCH -> createRow(key, true);
            case IMPLICIT_PATCH -> createImplicitRow(key);
            case DELETE -> key.toColumns();
          };
      writes.add(
          new RowWrite(
              kind,
              row,
              events.drawChance(0.5) ? drawCondition(lastRows.get(key)) : Condition.NONE));
    }
    UpdateHistory.Call call = beginCall(parcel, writes);
    awaitOutcome(client.writeAtomically(table, writes), call::acknowledge, call::refuse);
  }

  private UpdateHistory.Call beginCall(String parcel, List<RowWrite> writes) {
    for (RowWrite write : writes) {
      // A patch of the other column leaves an earlier value, or none.
      RowKey.Entry entry = RowKey.toEntry(new HashMap<>(write.row()));
      deployment.recordSideMutation(entry.key(), entry.value());
    }
    return history.beginCall(parcel, writes, pair.getRoles().epoch());
  }

  private void writePlain(
      RowKey key,
      RowWrite.Kind kind,
      List<Map<String, Object>> rows,
      Supplier<CompletableFuture<Receipt>> send) {
    UpdateHistory.Call call =
        beginCall(
            key.parcel(),
            rows.stream().map(row -> new RowWrite(kind, row, Condition.NONE)).toList());
    awaitOutcome(send.get(), call::acknowledge, call::refuse);
  }

  private void updateRow(ClientCore client, RowKey key, RowWrite.Kind kind, Map<String, ?> row) {
    var write = new RowWrite(kind, row, drawCondition(lastRows.get(key)));
    UpdateHistory.Call call = beginCall(key.parcel(), List.of(write));
    awaitOutcome(
        client.updateRow(table, write),
        result -> {
          call.acknowledge(result);
          appliedCount += result.applied() ? 1 : 0;
          failedCount += result.applied() ? 0 : 1;
          if (result.currentRow() != null) {
            recordRow(
                key, new TaggedRow(result.currentRow(), Objects.requireNonNull(result.tag())));
          }
        },
        call::refuse);
  }

  private Condition drawCondition(@Nullable TaggedRow lastRow) {
    String column = events.drawElement(VALUE_COLUMNS);
    return switch (events.getRandom().nextInt(6)) {
      case 0 -> Condition.ifAbsent();
      case 1 -> Condition.ifExists();
      case 2 -> lastRow == null ? Condition.NONE : Condition.ifUnchanged(lastRow.tag());
      case 3 -> Condition.ifEqual(column, lastRow == null ? null : lastRow.row().get(column));
      case 4 ->
          Condition.NONE.andCompare(
              column,
              events.drawElement(List.of(FieldComparison.Operator.values())),
              Objects.requireNonNullElse(
                  lastRow == null ? null : lastRow.row().get(column), table));
      default -> Condition.NONE;
    };
  }

  private void recordRow(RowKey key, TaggedRow row) {
    // Rows without a value are equal, so the model cannot tell which of them a tag names.
    if (VALUE_COLUMNS.stream().anyMatch(column -> row.row().get(column) != null)) {
      history.recordTag(row.tag(), row.row());
      lastRows.put(key, row);
    }
  }

  private void readTag(ClientCore client, RowKey key) {
    awaitOutcome(
        client.getTagged(table, key.toColumns(), ReadOptions.STRONG),
        found -> found.ifPresent(row -> recordRow(key, row)),
        () -> {});
  }

  private void readParcels(ClientCore client) {
    List<String> parcels = IntStream.range(0, PARCEL_COUNT).mapToObj(index -> "u" + index).toList();
    List<UpdateHistory.Call> calls =
        parcels.stream().map(parcel -> beginCall(parcel, List.of())).toList();
    awaitOutcome(
        MultiQuery.readPages(
            client,
            table,
            parcels.stream().map(KeyRange::of).toList(),
            ReadOptions.STRONG,
            _ -> {}),
        pages ->
            IntStream.range(0, PARCEL_COUNT)
                .forEach(index -> calls.get(index).recordRows(pages.get(index).rows())),
        () -> {});
  }

  /** Runs the callbacks as events, because a future would swallow their exceptions. */
  private <T> void awaitOutcome(
      CompletableFuture<T> future, Consumer<T> onResult, Runnable onRefused) {
    pendingCount++;
    var _ =
        future.whenComplete((result, failure) ->
            events.schedule(
                Duration.ZERO,
                () -> {
                  if (failure == null) {
                    onResult.accept(result);
                  } else if (!(Futures.unwrapFailure(failure) instanceof BatonException refusal)
                      || !isExpected(refusal)) {
                    throw new AssertionError(
                        "table=%s has an unexpected failure".formatted(table), failure);
                  } else if (refusal.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                    onRefused.run();
                  }
                  if (--pendingCount == 0 && stopped) {
                    idle.complete(true);
                  }
                }));
  }

  /** A patch may lack the time of a new row, and wrong clocks can put a time out of bounds. */
  private boolean isExpected(BatonException refusal) {
    return refusal.getCode().isRetryable()
        || (hasVersionColumn && refusal.getMessage().contains("version column"));
  }

  /** Returns how many conditional and partial writes have taken effect. */
  public int getAppliedCount() {
    return appliedCount;
  }

  public int getFailedCount() {
    return failedCount;
  }

  @Override
  public CompletableFuture<?> stop() {
    stopped = true;
    readParcels(clients.getFirst());
    return idle;
  }

  @Override
  public void exemptPartitions(Set<Integer> partitions) {
    exemptPartitions = partitions;
  }

  @Override
  public CompletableFuture<?> finish() {
    List<Violation> violations =
        history.findViolations(
            pair.getLossReports(),
            parcel ->
                !exemptPartitions.contains(
                    new RowKey((String) parcel, 0).getPartition(pair.getPartitionCount())));
    if (!violations.isEmpty()) {
      throw new AssertionError(
          "table=%s has violationCount=%d, such as %s"
              .formatted(table, violations.size(), violations.getFirst()));
    }
    ChangeFeedCheck feed = Objects.requireNonNull(feedCheck);
    return feed.verifyChanges(exemptPartitions)
        .thenCompose(_ -> clients.getFirst().dropTable(table, Duration.ZERO));
  }
}
