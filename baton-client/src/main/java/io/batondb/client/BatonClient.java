package io.batondb.client;

import io.batondb.client.OperationDispatcher.Operation;
import io.batondb.producer.PathChoice;
import io.batondb.producer.Router;
import io.batondb.producer.WriteTracer;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Limits;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.SlowWrite;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.LossStatus;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.Table;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client of one pair. It is thread-safe, and a process needs only one.
 *
 * <p>It routes each request to its partition's leader, and retries until the deadline, across
 * elections and switchovers. A retried write takes effect once. Successful writes that one thread
 * makes to one key take effect in the order of the calls.
 *
 * <p>A row is a map from column name to a value of {@link ColumnType#getValueClass}; an absent
 * column is null. Arguments are copied before a method returns.
 *
 * <p>A failure is a {@link BatonException}. An {@link OutcomeUnknownException} means that the write
 * may have been applied. Any other means that it was not, and never will be.
 *
 * <p>Futures complete and listeners run on the client's event loop, where code must not block.
 * Cancelling a future does not stop its operation.
 */
public final class BatonClient implements AutoCloseable {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  public static final long DEFAULT_MAX_BUFFER_BYTES = 64 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(BatonClient.class);

  private final NettyRuntime runtime;
  private final boolean ownsRuntime;
  private final Router router;
  private final ClientCore core;
  private final FeedClient feeds;
  private final OperationDispatcher dispatcher;
  private final AtomicBoolean closed = new AtomicBoolean();

  BatonClient(BatonClientBuilder builder) {
    ownsRuntime = builder.runtime == null;
    runtime =
        builder.runtime != null
            ? builder.runtime
            : NettyRuntime.create(
                "baton-client",
                MessageCodec.CLIENT,
                0,
                builder.addressMap,
                TransportSecurity.create(builder.tlsDirectory, builder.insecure));
    router = builder.createRouter(runtime);
    router.setPathChoice(PathChoice.BY_CLUSTER_SIZE);
    Consumer<SlowWrite> listener = builder.slowWriteListener;
    WriteTracer tracer =
        listener == null
            ? null
            : new WriteTracer(
                router,
                runtime.getStallClock(),
                builder.slowWriteThreshold,
                write -> notifyListener(listener, write));
    core = new ClientCore(router, builder.timeout, tracer);
    feeds = new FeedClient(builder, runtime);
    dispatcher = new OperationDispatcher(runtime.getOwnerLoop(), builder.maxBufferBytes, tracer);
    dispatcher.runOnLoop(router::start);
  }

  public static BatonClientBuilder builder() {
    return new BatonClientBuilder();
  }

  /**
   * Writes {@code row}, which replaces the whole row with its key. It is saved when this method
   * returns.
   */
  public Receipt put(String table, Map<String, ?> row) {
    return dispatcher.call(prepareRow(row, copy -> core.put(table, copy)));
  }

  public CompletableFuture<Receipt> putAsync(String table, Map<String, ?> row) {
    return dispatcher.submit(prepareRow(row, copy -> core.put(table, copy)));
  }

  /** Deletes the row with the key columns of {@code key}, whether or not it exists. */
  public Receipt delete(String table, Map<String, ?> key) {
    return dispatcher.call(prepareRow(key, copy -> core.delete(table, copy)));
  }

  public CompletableFuture<Receipt> deleteAsync(String table, Map<String, ?> key) {
    return dispatcher.submit(prepareRow(key, copy -> core.delete(table, copy)));
  }

  /**
   * Deletes the rows of {@code range} in one write, whose cost does not depend on their number. It
   * needs feature level 2.
   */
  public Receipt deleteRange(String table, KeyRange range) {
    return dispatcher.call(prepareRange(range, copy -> core.deleteRange(table, copy)));
  }

  public CompletableFuture<Receipt> deleteRangeAsync(String table, KeyRange range) {
    return dispatcher.submit(prepareRange(range, copy -> core.deleteRange(table, copy)));
  }

  /**
   * Writes {@code rows}, and returns their results in the same order. Each row succeeds or fails by
   * itself.
   */
  public List<WriteResult> putAll(String table, List<? extends Map<String, ?>> rows) {
    return dispatcher.call(prepareRows(rows, copies -> core.putAll(table, copies)));
  }

  public CompletableFuture<List<WriteResult>> putAllAsync(
      String table, List<? extends Map<String, ?>> rows) {
    return dispatcher.submit(prepareRows(rows, copies -> core.putAll(table, copies)));
  }

  /**
   * Writes all of {@code rows} or none. They must have one partition key, and at most {@link
   * Limits#MAX_ROW_BYTES} together. Returns the receipt of the first, which holds for all: a
   * failover keeps or loses them together.
   */
  public Receipt putAtomically(String table, List<? extends Map<String, ?>> rows) {
    return dispatcher.call(prepareRows(rows, copies -> core.putAtomically(table, copies)));
  }

  public CompletableFuture<Receipt> putAtomicallyAsync(
      String table, List<? extends Map<String, ?>> rows) {
    return dispatcher.submit(prepareRows(rows, copies -> core.putAtomically(table, copies)));
  }

  /** Like {@link #putAtomically}, for any writes of distinct rows, if all their conditions hold. */
  public AtomicResult writeAtomically(String table, List<RowWrite> writes) {
    return dispatcher.call(prepareAtomicWrites(table, writes));
  }

  public CompletableFuture<AtomicResult> writeAtomicallyAsync(String table, List<RowWrite> writes) {
    return dispatcher.submit(prepareAtomicWrites(table, writes));
  }

  /**
   * Sets the columns of {@code row}, and keeps the other columns of the row with its key. A missing
   * row is created. The leader merges the two, so concurrent writers of different columns lose
   * neither.
   */
  public Receipt patch(String table, Map<String, ?> row) {
    return patchIf(table, row, Condition.NONE).receipt();
  }

  public CompletableFuture<Receipt> patchAsync(String table, Map<String, ?> row) {
    return dispatcher.submit(
        prepareRow(
            row,
            copy ->
                core.updateRow(table, new RowWrite(RowWrite.Kind.PATCH, copy, Condition.NONE))
                    .thenApply(ConditionalResult::receipt)));
  }

  /**
   * Like {@link #put}, if the current row satisfies {@code condition}. The check and the write are
   * one linearizable step, and a retry keeps its outcome.
   */
  public ConditionalResult putIf(String table, Map<String, ?> row, Condition condition) {
    return dispatcher.call(prepareUpdate(table, RowWrite.Kind.PUT, row, condition));
  }

  public CompletableFuture<ConditionalResult> putIfAsync(
      String table, Map<String, ?> row, Condition condition) {
    return dispatcher.submit(prepareUpdate(table, RowWrite.Kind.PUT, row, condition));
  }

  /** Like {@link #patch}, under a condition as in {@link #putIf}. */
  public ConditionalResult patchIf(String table, Map<String, ?> row, Condition condition) {
    return dispatcher.call(prepareUpdate(table, RowWrite.Kind.PATCH, row, condition));
  }

  public CompletableFuture<ConditionalResult> patchIfAsync(
      String table, Map<String, ?> row, Condition condition) {
    return dispatcher.submit(prepareUpdate(table, RowWrite.Kind.PATCH, row, condition));
  }

  /** Like {@link #delete}, under a condition as in {@link #putIf}. */
  public ConditionalResult deleteIf(String table, Map<String, ?> key, Condition condition) {
    return dispatcher.call(prepareUpdate(table, RowWrite.Kind.DELETE, key, condition));
  }

  public CompletableFuture<ConditionalResult> deleteIfAsync(
      String table, Map<String, ?> key, Condition condition) {
    return dispatcher.submit(prepareUpdate(table, RowWrite.Kind.DELETE, key, condition));
  }

  /** Like {@link #get}, with the row's tag for {@link Condition#ifUnchanged}. */
  public Optional<TaggedRow> getTagged(String table, Map<String, ?> key, ReadOptions options) {
    return dispatcher.call(prepareRow(key, copy -> core.getTagged(table, copy, options)));
  }

  public CompletableFuture<Optional<TaggedRow>> getTaggedAsync(
      String table, Map<String, ?> key, ReadOptions options) {
    return dispatcher.submit(prepareRow(key, copy -> core.getTagged(table, copy, options)));
  }

  /** Returns the row with the key columns of {@code key}, by a strong read. */
  public Optional<Map<String, @Nullable Object>> get(String table, Map<String, ?> key) {
    return get(table, key, ReadOptions.STRONG);
  }

  public Optional<Map<String, @Nullable Object>> get(
      String table, Map<String, ?> key, ReadOptions options) {
    return dispatcher.call(prepareRow(key, copy -> core.get(table, copy, options)));
  }

  public CompletableFuture<Optional<Map<String, @Nullable Object>>> getAsync(
      String table, Map<String, ?> key) {
    return getAsync(table, key, ReadOptions.STRONG);
  }

  public CompletableFuture<Optional<Map<String, @Nullable Object>>> getAsync(
      String table, Map<String, ?> key, ReadOptions options) {
    return dispatcher.submit(prepareRow(key, copy -> core.get(table, copy, options)));
  }

  /**
   * Returns one page of the rows of a partition key, in sort key order. Pages do not share a
   * snapshot.
   */
  public Page query(String table, KeyRange range, ReadOptions options) {
    return dispatcher.call(prepareQuery(table, range, options));
  }

  public CompletableFuture<Page> queryAsync(String table, KeyRange range, ReadOptions options) {
    return dispatcher.submit(prepareQuery(table, range, options));
  }

  /**
   * Returns the rows of all pages of a {@link #query}. The stream blocks while it fetches a page.
   */
  public Stream<Map<String, @Nullable Object>> queryAll(
      String table, KeyRange range, ReadOptions options) {
    KeyRange copy = new RowCopier().copyRange(range);
    return streamRows(options, pageOptions -> query(table, copy, pageOptions));
  }

  /**
   * Returns one page for each of up to {@link MultiQuery#MAX_RANGE_COUNT} {@code ranges}, in their
   * order and in one round trip. The limit of {@code options} applies to each, and a page's token
   * continues a {@link #query} of its range. The pages do not share a snapshot. If one read fails,
   * the call fails.
   */
  public List<Page> queryMany(String table, List<KeyRange> ranges, ReadOptions options) {
    return dispatcher.call(prepareQueries(table, ranges, options));
  }

  public CompletableFuture<List<Page>> queryManyAsync(
      String table, List<KeyRange> ranges, ReadOptions options) {
    return dispatcher.submit(prepareQueries(table, ranges, options));
  }

  /** Returns one page of the whole table, in the order of the partition key's hash. */
  public Page scan(String table, ReadOptions options) {
    return dispatcher.call(prepareCall(() -> core.scan(table, options)));
  }

  public CompletableFuture<Page> scanAsync(String table, ReadOptions options) {
    return dispatcher.submit(prepareCall(() -> core.scan(table, options)));
  }

  /**
   * Returns the rows of all pages of a {@link #scan}. The stream blocks while it fetches a page.
   */
  public Stream<Map<String, @Nullable Object>> scanAll(String table, ReadOptions options) {
    return streamRows(options, pageOptions -> scan(table, pageOptions));
  }

  /**
   * Creates a table in both clusters, unless it exists. Fails with CONFLICT if it has another
   * schema.
   */
  public Table createTable(String name, TableSchema schema) {
    return dispatcher.call(prepareCall(() -> core.createTable(name, schema)));
  }

  /**
   * Appends {@code column}, unless the table has it. Fails with CONFLICT if it has another type.
   */
  public Table addColumn(String table, Column column) {
    return dispatcher.call(prepareCall(() -> core.addColumn(table, column)));
  }

  /**
   * Drops {@code table}, and returns its last definition. {@code baton table undrop} restores it
   * for a day.
   */
  public Table dropTable(String table) {
    return dispatcher.call(prepareCall(() -> core.dropTable(table)));
  }

  /** Returns the current definition of {@code table}, or fails with NOT_FOUND. */
  public Table getTable(String table) {
    return dispatcher.call(prepareCall(() -> core.getTable(table)));
  }

  public List<Table> listTables() {
    return dispatcher.call(prepareCall(core::listTables));
  }

  public PairStatus getStatus() {
    return dispatcher.call(prepareCall(core::getStatus));
  }

  /**
   * Passes the current role record to {@code listener} as soon as it is known, and then each one
   * with other roles or another epoch. A client that was disconnected skips to the newest.
   *
   * @return removes the listener; any thread may call it
   */
  public Scheduler.Cancellable addRoleListener(Consumer<RoleRecord> listener) {
    return addListener(core::addRoleListener, listener);
  }

  /**
   * Returns the reports of all forced failovers before this call, the oldest first. It needs an
   * Active. A write has the highest {@link LossReport#getLossStatus} of any of them. Once reports
   * have been deleted, the first one is {@linkplain LossReport#isRetired a placeholder} for those.
   */
  public List<LossReport> getLossReports() {
    return dispatcher.call(prepareCall(core::getLossReports));
  }

  /**
   * Returns whether the write of {@code receipt} is lost or may be lost. For many receipts, use
   * {@link #getLossReports}.
   */
  public boolean isLost(Receipt receipt) {
    return dispatcher.call(prepareCall(() -> core.isLost(receipt)));
  }

  /** Like {@link #isLost}, but tells a lost write from one that may have survived. */
  public LossStatus getLossStatus(Receipt receipt) {
    return dispatcher.call(prepareCall(() -> core.getLossStatus(receipt)));
  }

  /**
   * Passes each loss report to {@code listener}, the existing ones first. One that was not final is
   * passed again if it is final at a later role change, such as the rejoin.
   *
   * @return removes the listener; any thread may call it
   */
  public Scheduler.Cancellable addLossListener(Consumer<LossReport> listener) {
    return addListener(core::addLossListener, listener);
  }

  private <T> Scheduler.Cancellable addListener(
      Function<Consumer<T>, Scheduler.Cancellable> register, Consumer<T> listener) {
    var registration =
        CompletableFuture.supplyAsync(
            () -> register.apply(event -> notifyListener(listener, event)), runtime.getScheduler());
    return () -> registration.thenAccept(Scheduler.Cancellable::cancel);
  }

  private static <T> void notifyListener(Consumer<T> listener, T event) {
    try {
      listener.accept(event);
    } catch (RuntimeException e) {
      LOGGER.warn("A listener failed on {}", event, e);
    }
  }

  /**
   * Refuses new operations, lets the unfinished ones run until they end or reach their deadline,
   * and disconnects. It waits for that, unless it is called on the event loop.
   */
  @Override
  public void close() {
    if (closed.getAndSet(true) || runtime.getOwnerLoop().isShuttingDown()) {
      return;
    }
    CompletableFuture<?> disconnected =
        dispatcher
            .close()
            .thenRunAsync(
                () -> {
                  feeds.close();
                  router.close();
                },
                runtime.getOwnerLoop());
    if (runtime.getOwnerLoop().inEventLoop()) {
      disconnected.thenRun(this::closeOwnRuntime);
    } else {
      disconnected.join();
      closeOwnRuntime();
    }
  }

  /** Returns the next page of the change feed of {@code table}, which needs a change retention. */
  public ChangePage readChanges(String table, ChangeOptions options) {
    return dispatcher.call(prepareCall(() -> feeds.readPage(table, options)));
  }

  public CompletableFuture<ChangePage> readChangesAsync(String table, ChangeOptions options) {
    return dispatcher.submit(prepareCall(() -> feeds.readPage(table, options)));
  }

  private void closeOwnRuntime() {
    if (ownsRuntime) {
      runtime.close();
    }
  }

  private static <T> Operation<T> prepareCall(Supplier<CompletableFuture<T>> body) {
    return new Operation<>(new RowCopier().getByteCount(), body);
  }

  private static <T> Operation<T> prepareRow(
      Map<String, ?> row, Function<Map<String, ?>, CompletableFuture<T>> body) {
    var copier = new RowCopier();
    Map<String, ?> copy = copier.copyRow(row);
    return new Operation<>(copier.getByteCount(), () -> body.apply(copy));
  }

  private static <T> Operation<T> prepareRows(
      List<? extends Map<String, ?>> rows,
      Function<List<Map<String, ?>>, CompletableFuture<T>> body) {
    var copier = new RowCopier();
    List<Map<String, ?>> copies = rows.stream().<Map<String, ?>>map(copier::copyRow).toList();
    return new Operation<>(copier.getByteCount(), () -> body.apply(copies));
  }

  private Operation<ConditionalResult> prepareUpdate(
      String table, RowWrite.Kind kind, Map<String, ?> row, Condition condition) {
    var copier = new RowCopier();
    RowWrite write = copier.copyWrite(new RowWrite(kind, row, condition));
    return new Operation<>(copier.getByteCount(), () -> core.updateRow(table, write));
  }

  private Operation<AtomicResult> prepareAtomicWrites(String table, List<RowWrite> writes) {
    var copier = new RowCopier();
    List<RowWrite> copies = writes.stream().map(copier::copyWrite).toList();
    return new Operation<>(copier.getByteCount(), () -> core.writeAtomically(table, copies));
  }

  private Operation<Page> prepareQuery(String table, KeyRange range, ReadOptions options) {
    return prepareRange(range, copy -> core.query(table, copy, options));
  }

  private static <T> Operation<T> prepareRange(
      KeyRange range, Function<KeyRange, CompletableFuture<T>> call) {
    var copier = new RowCopier();
    KeyRange copy = copier.copyRange(range);
    return new Operation<>(copier.getByteCount(), () -> call.apply(copy));
  }

  private Operation<List<Page>> prepareQueries(
      String table, List<KeyRange> ranges, ReadOptions options) {
    var copier = new RowCopier();
    List<KeyRange> copies = ranges.stream().map(copier::copyRange).toList();
    return new Operation<>(
        copier.getByteCount(),
        () -> MultiQuery.readPages(core, table, copies, options, byteCount -> {}));
  }

  private static Stream<Map<String, @Nullable Object>> streamRows(
      ReadOptions options, Function<ReadOptions, Page> readPage) {
    return Stream.iterate(
            readPage.apply(options),
            Objects::nonNull,
            page ->
                page.nextPageToken() == null
                    ? null
                    : readPage.apply(options.withPageToken(page.nextPageToken())))
        .flatMap(page -> page.rows().stream());
  }
}
