package io.batondb.cql.statement;

import io.batondb.client.ClientCore;
import io.batondb.client.Futures;
import io.batondb.client.Mutation;
import io.batondb.cql.statement.WritePlan.AtomicWrite;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.Permission;
import io.batondb.protocol.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the atomic writes of one request, all at once.
 *
 * @param conditionResult null unless there is one write, which has a condition
 */
record WriteExecution(List<AtomicWrite> writes, @Nullable ConditionResult conditionResult)
    implements Execution {
  private static final Set<Permission> WRITE = Set.of(Permission.WRITE);
  private static final Set<Permission> READ_AND_WRITE = Set.of(Permission.READ, Permission.WRITE);
  private static final int WRITE_OVERHEAD_BYTES = 300;

  @Override
  public Set<Permission> getPermissions() {
    return conditionResult == null ? WRITE : READ_AND_WRITE;
  }

  @Override
  public long estimateBytes() {
    long byteCount = 0;
    for (AtomicWrite write : writes) {
      // A call keeps the values that it has encoded.
      int copyCount = write.call() == null ? 1 : 2;
      Mutation mutation = write.mutation();
      byteCount +=
          copyCount
              * (mutation.countBytes()
                  + (long) WRITE_OVERHEAD_BYTES * mutation.write().rows().rowCount());
    }
    return byteCount;
  }

  @Override
  public CompletableFuture<StatementResult> start(ClientCore core) {
    if (writes.size() == 1) {
      AtomicWrite write = writes.getFirst();
      return awaitResult(core, write, core.writeMutations(List.of(write.mutation())).getFirst());
    }
    List<CompletableFuture<Receipt>> receipts =
        core.writeMutations(writes.stream().map(AtomicWrite::mutation).toList());
    var results = new ArrayList<CompletableFuture<StatementResult>>(writes.size());
    writes.forEach(write -> results.add(awaitResult(core, write, receipts.get(results.size()))));
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> combineResults(results));
  }

  private CompletableFuture<StatementResult> awaitResult(
      ClientCore core, AtomicWrite write, CompletableFuture<Receipt> receipt) {
    var call = write.call();
    if (call == null) {
      return receipt.thenApply(saved -> new StatementResult(null, saved));
    }
    return receipt
        .thenCompose(saved -> call.fetchResult(core, saved))
        .thenApply(result ->
            new StatementResult(
                conditionResult == null ? null : conditionResult.createRows(result),
                result.receipt()));
  }

  /** A refusal may be reported only if it holds for every write. */
  private static StatementResult combineResults(List<CompletableFuture<StatementResult>> results) {
    List<Throwable> failures =
        results.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(result -> Futures.unwrapFailure(result.exceptionNow()))
            .toList();
    if (failures.isEmpty()) {
      return new StatementResult(null, null);
    }
    if (failures.size() == results.size()
        && failures.stream().allMatch(WriteExecution::isRefusal)) {
      throw (BatonException) failures.getFirst();
    }
    throw new OutcomeUnknownException(
        "%d of the request's %d partition keys are saved; one of the others has failed with: %s"
            .formatted(
                results.size() - failures.size(),
                results.size(),
                failures.getFirst().getMessage()));
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof BatonException refusal
        && refusal.getCode() != ErrorCode.OUTCOME_UNKNOWN;
  }
}
