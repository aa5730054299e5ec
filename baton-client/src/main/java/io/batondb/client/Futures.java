package io.batondb.client;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.message.AdminRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Helpers for the futures of this library. */
public final class Futures {
  private Futures() {}

  /** Returns the exception that a dependent stage has wrapped in {@code failure}. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Like {@link Router#call} to any server, with the outcome as a future. */
  public static <T extends Message> CompletableFuture<T> callAdmin(
      Router router, AdminRequest request, Class<T> responseType, long deadlineNanos) {
    var result = new CompletableFuture<T>();
    router.call(
        Destination.ANY_SERVER,
        request,
        responseType,
        deadlineNanos,
        result::complete,
        result::completeExceptionally);
    return result;
  }

  /** Waits for all {@code receipts}, and returns their outcomes in the same order. */
  public static CompletableFuture<List<WriteResult>> collectResults(
      List<CompletableFuture<Receipt>> receipts) {
    return CompletableFuture.allOf(receipts.toArray(CompletableFuture<?>[]::new))
        .handle((ignored, failure) ->
            receipts.stream()
                .map(receipt -> receipt.handle(Futures::createResult).join())
                .toList());
  }

  private static WriteResult createResult(@Nullable Receipt receipt, @Nullable Throwable failure) {
    return failure == null
        ? new WriteResult(receipt, null)
        : new WriteResult(null, (BatonException) unwrapFailure(failure));
  }
}
