package io.batondb.client;

import io.batondb.producer.Router;
import io.batondb.producer.WriteTracer;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Caller;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.RowCodec;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client's logic, without I/O or threads. {@link BatonClient} documents the operations.
 *
 * <p>Every method must be called on the thread of the router's scheduler, and every future
 * completes there, possibly before the method returns. A future fails with a {@link
 * BatonException}, which {@link Futures#unwrapFailure} extracts. The owner starts and closes the
 * router, bounds the number of unfinished operations, and leaves the arguments of each unmodified
 * until it ends.
 */
public final class ClientCore {
  private final Router router;
  private final Duration timeout;
  private final long maxDeadlineNanos;
  private final TableResolver tables;
  private final TableResolver invalidRowResolver;
  private final LossTracker losses;
  private final PartitionWriters writers;

  /** By table name. A writer exists only while it has a call. */
  private final Map<String, TableWriter> tableWriters;

  private final LongConsumer reservePageBytes;
  private final @Nullable WriteTracer tracer;

  /** Creates a client whose operations each retry for {@code timeout}. */
  public ClientCore(Router router, Duration timeout) {
    this(router, timeout, null);
  }

  /** Creates a client that reports its slow writes to {@code tracer}, unless that is null. */
  public ClientCore(Router router, Duration timeout, @Nullable WriteTracer tracer) {
    this.tracer = tracer;
    this.router = router;
    this.timeout = timeout;
    maxDeadlineNanos = Router.NO_DEADLINE;
    tables = new TableResolver(router);
    invalidRowResolver = new TableResolver(router);
    losses = new LossTracker(router);
    writers = new PartitionWriters(router, tracer);
    tableWriters = new HashMap<>();
    reservePageBytes = byteCount -> {};
  }

  private ClientCore(ClientCore source, long maxDeadlineNanos, LongConsumer reservePageBytes) {
    router = source.router;
    timeout = source.timeout;
    this.maxDeadlineNanos = maxDeadlineNanos;
    tables = source.tables;
    invalidRowResolver = source.invalidRowResolver;
    losses = source.losses;
    writers = source.writers;
    tableWriters = source.tableWriters;
    tracer = source.tracer;
    this.reservePageBytes = reservePageBytes;
  }

  /**
   * Returns a view of this client whose reads pass {@code reserveBytes} the size of rows before
   * they keep or decode them. A {@link BatonException} from it fails the read.
   */
  public ClientCore withPageBudget(LongConsumer reserveBytes) {
    return new ClientCore(this, maxDeadlineNanos, reserveBytes);
  }

  /** Returns a view of this client whose operations all end by {@code deadlineNanos}. */
  public ClientCore withDeadline(long deadlineNanos) {
    return new ClientCore(this, deadlineNanos, reservePageBytes);
  }

  private long computeDeadline() {
    return Math.min(router.computeDeadline(timeout), maxDeadlineNanos);
  }

  public CompletableFuture<Receipt> put(String table, Map<String, ?> row) {
    return writeRows(table, List.of(row), TableHandle::encodePut).get(0);
  }

  public CompletableFuture<Receipt> delete(String table, Map<String, ?> key) {
    return writeRows(table, List.of(key), TableHandle::encodeDelete).get(0);
  }

  public CompletableFuture<Receipt> deleteRange(String table, KeyRange range) {
    return writeRows(table, List.of(Map.of()), (handle, item) -> handle.encodeRangeDelete(range))
        .get(0);
  }

  public CompletableFuture<List<WriteResult>> putAll(
      String table, List<? extends Map<String, ?>> rows) {
    long deadlineNanos = computeDeadline();
    return Futures.collectResults(writeRows(table, rows, TableHandle::encodePut))
        .thenCompose(results -> losses.rejectLostReceipts(results, deadlineNanos));
  }

  public CompletableFuture<Receipt> putAtomically(
      String table, List<? extends Map<String, ?>> rows) {
    // The table's writer sees one item.
    return writeRows(
            table,
            List.of(Map.of()),
            collectColumns(rows),
            (handle, item) -> Mutation.encodeAtomically(rows, handle::encodePut))
        .get(0);
  }

  /** Writes one row as a conditional or partial write, in order with the table's other writes. */
  public CompletableFuture<ConditionalResult> updateRow(String table, RowWrite write) {
    var call = new UpdateCall(this, write);
    return writeRows(
            table,
            List.of(write.row()),
            write.collectColumns(),
            (handle, item) -> call.encodeMutation(handle))
        .get(0)
        .thenCompose(call::fetchResult);
  }

  /** Decides {@code writes} together, in order with the table's other writes. */
  public CompletableFuture<AtomicResult> writeAtomically(String table, List<RowWrite> writes) {
    var call = new AtomicCall(writes);
    var columns = new HashSet<String>();
    writes.forEach(write -> columns.addAll(write.collectColumns()));
    return writeRows(
            table, List.of(Map.of()), columns, (handle, item) -> call.encodeMutation(handle))
        .get(0)
        .thenCompose(receipt -> call.fetchResult(this, receipt));
  }

  /** Writes mutations that the caller has encoded, and returns a future for each. */
  public List<CompletableFuture<Receipt>> writeMutations(List<Mutation> mutations) {
    List<CompletableFuture<Receipt>> results = createResults(mutations.size());
    writers.submitMutations(mutations::get, results, readStartNanos(), computeDeadline());
    return results;
  }

  private List<CompletableFuture<Receipt>> writeRows(
      String table,
      List<? extends Map<String, ?>> rows,
      BiFunction<TableHandle, Map<String, ?>, Mutation> encodeRow) {
    return writeRows(table, rows, collectColumns(rows), encodeRow);
  }

  private List<CompletableFuture<Receipt>> writeRows(
      String table,
      List<? extends Map<String, ?>> rows,
      Set<String> columns,
      BiFunction<TableHandle, Map<String, ?>, Mutation> encodeRow) {
    List<CompletableFuture<Receipt>> results = createResults(rows.size());
    var call =
        new TableWriter.Call(
            rows, columns, encodeRow, results, readStartNanos(), computeDeadline());
    TableWriter writer = tableWriters.get(table);
    if (writer == null) {
      writer =
          new TableWriter(
              table, tables, invalidRowResolver, this::sendRows, () -> tableWriters.remove(table));
      tableWriters.put(table, writer);
    }
    writer.writeRows(call);
    return results;
  }

  private void sendRows(
      TableWriter.Call call,
      TableHandle table,
      int[] rowIndexes,
      List<CompletableFuture<Receipt>> results) {
    writers.submitMutations(
        index -> call.encodeRow().apply(table, call.rows().get(rowIndexes[index])),
        results,
        call.startNanos(),
        call.deadlineNanos());
  }

  /** Only the tracer needs the start of a write. */
  private long readStartNanos() {
    return tracer == null ? 0 : router.getScheduler().getNanoTime();
  }

  private static Set<String> collectColumns(List<? extends Map<String, ?>> rows) {
    if (rows.size() == 1) {
      return rows.get(0).keySet();
    }
    var columns = new HashSet<String>();
    rows.forEach(row -> columns.addAll(row.keySet()));
    return columns;
  }

  private static List<CompletableFuture<Receipt>> createResults(int count) {
    var results = new ArrayList<CompletableFuture<Receipt>>(count);
    for (int index = 0; index < count; index++) {
      results.add(new CompletableFuture<>());
    }
    return results;
  }

  public CompletableFuture<Optional<Map<String, @Nullable Object>>> get(
      String table, Map<String, ?> key, ReadOptions options) {
    return getPage(table, key, options).thenApply(page -> page.rows().stream().findFirst());
  }

  public CompletableFuture<Optional<TaggedRow>> getTagged(
      String table, Map<String, ?> key, ReadOptions options) {
    return getPage(table, key, options)
        .thenApply(page ->
            Optional.ofNullable(page.tag()).map(tag -> new TaggedRow(page.rows().get(0), tag)));
  }

  TableHandle refreshHandle(TableHandle table) {
    return tables.refreshHandle(table);
  }

  /** Like {@link #get}, but returns the row with its staleness. */
  public CompletableFuture<Page> getPage(String table, Map<String, ?> key, ReadOptions options) {
    return readPage(
            table,
            key.keySet(),
            codec -> RowRange.forKey(codec.encodeKey(key)),
            options.withLimit(1).withPageToken(null))
        .thenApply(page -> new Page(page.rows(), null, page.stalenessMillis(), page.tag()));
  }

  public CompletableFuture<Page> query(String table, KeyRange range, ReadOptions options) {
    return readPage(table, List.of(), range::encode, options);
  }

  public CompletableFuture<Page> scan(String table, ReadOptions options) {
    return readPage(table, List.of(), codec -> RowRange.ALL, options);
  }

  /** Returns a reader of encoded rows of {@code table}, whose timeout starts now. */
  public RangeReader createRangeReader(TableHandle table) {
    return new RangeReader(router, table, ReadOptions.STRONG, computeDeadline(), reservePageBytes);
  }

  private CompletableFuture<Page> readPage(
      String table,
      Collection<String> columns,
      Function<RowCodec, RowRange> createRange,
      ReadOptions options) {
    long deadlineNanos = computeDeadline();
    Function<TableHandle, CompletableFuture<Page>> readTable =
        handle ->
            new PageReader(
                    router,
                    tables,
                    handle,
                    createRange.apply(handle.codec()),
                    options,
                    deadlineNanos,
                    reservePageBytes)
                .readPage();
    return resolveTable(table, columns)
        .thenCompose(handle -> {
          Supplier<CompletableFuture<TableHandle>> resolveRecreated =
              () -> resolveTable(table, columns, handle.table().id(), deadlineNanos);
          try {
            return readTable
                .apply(handle)
                .exceptionallyCompose(failure ->
                    // The table may have been created again. A page token is only for the old one.
                    failure instanceof BatonException refusal
                            && refusal.getCode() == ErrorCode.NOT_FOUND
                            && options.pageToken() == null
                        ? resolveRecreated.get().thenCompose(readTable)
                        : CompletableFuture.failedFuture(failure));
          } catch (BatonException invalid) {
            // The key may be valid for a table that has been created again with another schema.
            return resolveRecreated
                .get()
                .exceptionallyCompose(unchanged -> CompletableFuture.failedFuture(invalid))
                .thenCompose(readTable);
          }
        });
  }

  /**
   * Returns {@code table}, after fetching the catalog if the view lacks it or any of {@code
   * columns}. The result may still lack a column. Fails with NOT_FOUND.
   */
  public CompletableFuture<TableHandle> resolveTable(String table, Collection<String> columns) {
    return resolveTable(table, columns, TableResolver.NO_TABLE_ID, computeDeadline());
  }

  private CompletableFuture<TableHandle> resolveTable(
      String table, Collection<String> columns, int refusedTableId, long deadlineNanos) {
    var result = new CompletableFuture<TableHandle>();
    tables.resolve(
        new TableResolver.Lookup(
            table,
            columns,
            refusedTableId,
            deadlineNanos,
            result::complete,
            result::completeExceptionally));
    return result;
  }

  public CompletableFuture<Table> createTable(String name, TableSchema schema) {
    return createTable(name, schema, Caller.UNRESTRICTED);
  }

  /** For a server, which creates the table in the name of {@code caller}. */
  public CompletableFuture<Table> createTable(String name, TableSchema schema, Caller caller) {
    Message request =
        AdminRequest.attributeToCaller(new AdminRequest.CreateTable(name, schema), caller);
    return callForTable(name, (AdminRequest) request, computeDeadline());
  }

  public CompletableFuture<Table> addColumn(String table, Column column) {
    long deadlineNanos = computeDeadline();
    return fetchTable(table, deadlineNanos)
        .thenCompose(found ->
            callForTable(table, new AdminRequest.AddColumn(found.id(), column), deadlineNanos));
  }

  /** Returns the table that was dropped. */
  public CompletableFuture<Table> dropTable(String table) {
    return dropTable(table, Limits.DEFAULT_DROPPED_TABLE_KEEP);
  }

  /**
   * Like {@link #dropTable(String)}. The table can be restored for {@code keep}, which may be zero.
   */
  public CompletableFuture<Table> dropTable(String table, Duration keep) {
    long deadlineNanos = computeDeadline();
    return fetchTable(table, deadlineNanos)
        .thenCompose(found ->
            Futures.callAdmin(
                    router,
                    new AdminRequest.DropTable(found.id(), keep.toMillis()),
                    Catalog.class,
                    deadlineNanos)
                .thenApply(catalog -> found));
  }

  /** See {@link AdminRequest.SetTtl}. */
  public CompletableFuture<Table> setTtl(
      String table, @Nullable Duration ttl, @Nullable String column) {
    long deadlineNanos = computeDeadline();
    Long ttlMicros = ttl == null ? null : ttl.toNanos() / 1000;
    return fetchTable(table, deadlineNanos)
        .thenCompose(found ->
            callForTable(
                table, new AdminRequest.SetTtl(found.id(), ttlMicros, column), deadlineNanos));
  }

  /** Completes once the feed has every later write. A null {@code retention} removes the feed. */
  public CompletableFuture<Table> setChangeRetention(String table, @Nullable Duration retention) {
    long deadlineNanos = computeDeadline();
    Long retentionMillis = retention == null ? null : retention.toMillis();
    return fetchTable(table, deadlineNanos)
        .thenCompose(found ->
            callForTable(
                table,
                new AdminRequest.SetChangeRetention(found.id(), retentionMillis),
                deadlineNanos))
        .thenCompose(changed -> {
          var started = new CompletableFuture<Table>();
          router.getScheduler().schedule(Table.FEED_START_WAIT, () -> started.complete(changed));
          return started;
        });
  }

  /** Restores the latest dropped {@code table} as {@code newName}. */
  public CompletableFuture<Table> undropTable(String table, String newName) {
    long deadlineNanos = computeDeadline();
    return fetchCatalog(deadlineNanos)
        .thenCompose(catalog ->
            callForTable(
                newName,
                new AdminRequest.UndropTable(catalog.getDroppedTable(table).id(), newName),
                deadlineNanos));
  }

  /** Removes the rows of the latest dropped {@code table} for good, and returns it. */
  public CompletableFuture<Table> purgeTable(String table) {
    long deadlineNanos = computeDeadline();
    return fetchCatalog(deadlineNanos)
        .thenApply(catalog -> catalog.getDroppedTable(table))
        .thenCompose(found ->
            Futures.callAdmin(
                    router, new AdminRequest.PurgeTable(found.id()), Catalog.class, deadlineNanos)
                .thenApply(catalog -> found));
  }

  public CompletableFuture<List<Table>> listDroppedTables() {
    return fetchCatalog(computeDeadline()).thenApply(Catalog::droppedTables);
  }

  public CompletableFuture<Table> getTable(String table) {
    return fetchTable(table, computeDeadline());
  }

  public CompletableFuture<List<Table>> listTables() {
    return fetchCatalog(computeDeadline()).thenApply(Catalog::tables);
  }

  /**
   * A server without the role store answers with its own copy, which may be older than this
   * client's.
   */
  private CompletableFuture<Catalog> fetchCatalog(long deadlineNanos) {
    return Futures.callAdmin(router, new AdminRequest.GetCatalog(), Catalog.class, deadlineNanos)
        .thenApply(response -> Objects.requireNonNull(router.getView()).catalog());
  }

  public CompletableFuture<PairStatus> getStatus() {
    return Futures.callAdmin(
            router,
            new AdminRequest.GetStatus(),
            AdminRequest.StatusResponse.class,
            computeDeadline())
        .thenApply(AdminRequest.StatusResponse::status);
  }

  /**
   * Passes the current role record to {@code listener}, and then each one with other roles or
   * another epoch.
   */
  public Scheduler.Cancellable addRoleListener(Consumer<RoleRecord> listener) {
    var filter =
        new Consumer<PairView>() {
          private @Nullable RoleRecord previous;

          @Override
          public void accept(PairView view) {
            RoleRecord next = view.roles();
            if (previous == null
                || previous.epoch() != next.epoch()
                || !previous.roles().equals(next.roles())) {
              previous = next;
              listener.accept(next);
            }
          }
        };
    Optional.ofNullable(router.getView()).ifPresent(filter);
    return router.addViewListener(filter);
  }

  public CompletableFuture<List<LossReport>> getLossReports() {
    return losses.fetchReports(computeDeadline());
  }

  public CompletableFuture<Boolean> isLost(Receipt receipt) {
    return getLossReports().thenApply(reports -> LossTracker.isLost(reports, receipt));
  }

  public CompletableFuture<LossStatus> getLossStatus(Receipt receipt) {
    return getLossReports().thenApply(reports -> LossTracker.getLossStatus(reports, receipt));
  }

  public Scheduler.Cancellable addLossListener(Consumer<LossReport> listener) {
    return losses.addListener(listener);
  }

  /**
   * Reads the table from the role store, because the view may still have a dropped table of that
   * name.
   */
  private CompletableFuture<Table> fetchTable(String name, long deadlineNanos) {
    return fetchCatalog(deadlineNanos).thenApply(catalog -> catalog.getTable(name));
  }

  private CompletableFuture<Table> callForTable(
      String name, AdminRequest request, long deadlineNanos) {
    return Futures.callAdmin(router, request, Catalog.class, deadlineNanos)
        .thenApply(catalog -> catalog.getTable(name));
  }
}
