package io.batondb.server.http;

import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.client.TableHandle;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The endpoints' access to the cluster. Used only on the gateway's thread.
 *
 * @param router pinned to this server's cluster
 * @param parserPool parses large bodies; the memory budget bounds its queue
 */
record Gateway(Router router, ClientCore core, ErrorRenderer errors, Executor parserPool) {
  /** How long a request other than a load's is retried inside the cluster. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Up to this size, parsing costs less than two thread switches and delays no other request
   * noticeably.
   */
  private static final int MAX_INLINE_BODY_BYTES = 16 << 10;

  /** A request's body, as it was parsed with the schema of {@code table}. */
  record Parsed<T>(TableHandle table, T body) {}

  /**
   * Returns the {@link PartitionWrite#requiredEpoch} of {@code request}, or throws if this cluster
   * would refuse the write.
   */
  long admitWrite(Request request) {
    long requiredEpoch = request.getRequiredEpoch();
    BatonException refusal = router.findWriteRefusal(requiredEpoch);
    if (refusal != null) {
      throw refusal;
    }
    return requiredEpoch;
  }

  CompletableFuture<TableHandle> resolveTable(Request request) {
    return core.resolveTable(request.getTableName(), List.of());
  }

  /**
   * Parses the body of {@code request} with its table's schema. A column may just have been added
   * through another server, so a body that is invalid, or that {@code hasInvalidRows}, is parsed
   * again if the role store has a newer schema.
   */
  <T> CompletableFuture<Parsed<T>> parseBody(
      Request request, Function<TableHandle, T> parse, Predicate<T> hasInvalidRows) {
    return resolveTable(request)
        .thenCompose(table -> {
          CompletableFuture<Parsed<T>> first = runParser(request, table, parse);
          return first
              .handle((parsed, failure) ->
                  failure != null ? !isMemoryRefusal(failure) : hasInvalidRows.test(parsed.body()))
              .thenCompose(invalid ->
                  !invalid
                      ? first
                      : refreshTable(request, table)
                          .thenCompose(current ->
                              current.table().equals(table.table())
                                  ? first
                                  : runParser(request, current, parse)));
        });
  }

  /**
   * Runs {@code write} once more if it fails with NOT_FOUND because its table has been dropped and
   * created again. This gateway's catalog can trail that of its server.
   */
  CompletableFuture<Response> repeatForRecreatedTable(
      Request request, Supplier<CompletableFuture<Response>> write) {
    return resolveTable(request)
        .thenCompose(table ->
            write
                .get()
                .exceptionallyCompose(failure ->
                    (isNotFound(failure)
                            ? refreshTable(request, table)
                            : CompletableFuture.completedFuture(table))
                        .thenCompose(current ->
                            current.table().id() == table.table().id()
                                ? CompletableFuture.failedFuture(failure)
                                : write.get())));
  }

  static boolean isNotFound(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof BatonException refusal
        && refusal.getCode() == ErrorCode.NOT_FOUND;
  }

  private static boolean isMemoryRefusal(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof BatonException refusal
        && (refusal.getCode() == ErrorCode.OVERLOADED || refusal.getCode() == ErrorCode.TOO_LARGE);
  }

  private CompletableFuture<TableHandle> refreshTable(Request request, TableHandle table) {
    return core.listTables().thenCompose(_ -> resolveTable(request)).exceptionally(_ -> table);
  }

  /** Parses on a thread that suits the size of the body, and completes on the gateway's thread. */
  private <T> CompletableFuture<Parsed<T>> runParser(
      Request request, TableHandle table, Function<TableHandle, T> parse) {
    Supplier<Parsed<T>> task =
        () -> {
          try {
            return new Parsed<>(table, parse.apply(table));
          } catch (RuntimeException e) {
            // At once, so that one of the requests that compete for the budget can finish.
            request.reservation().setBytes(request.headBytes() + request.body().length);
            throw e;
          }
        };
    if (request.body().length <= MAX_INLINE_BODY_BYTES) {
      return CompletableFuture.supplyAsync(task, Runnable::run);
    }
    return returnToGateway(CompletableFuture.supplyAsync(task, parserPool));
  }

  /** Returns a future with the outcome of {@code future} that completes on the gateway's thread. */
  <T> CompletableFuture<T> returnToGateway(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, router.getScheduler());
  }
}
