package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.WriteRequest;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Duplicates the late writes of a {@link ProducerPipeline}, in the order of its window. A hedge
 * that overtakes an earlier write is refused as a gap, so the order never depends on the routes.
 *
 * @param createRequest returns the request for an index of {@code window}
 */
record WindowHedger(
    Router router,
    int partition,
    WriteWindow window,
    IntFunction<WriteRequest> createRequest,
    BiConsumer<InFlightWrite, Message> onResponse) {
  /** See {@link Operation#sendHedges}. */
  long sendHedges(Route route, @Nullable Failure lastFailure, long nowNanos) {
    // A hedge adds to an overload, and would keep a refused write waiting for its outcome.
    boolean sending =
        lastFailure == null
            || (lastFailure.code().isRetryable() && lastFailure.code() != ErrorCode.OVERLOADED);
    long nextDueNanos = Router.NO_DEADLINE;
    for (int index = 0; index < window.size(); index++) {
      InFlightWrite pending = window.get(index);
      if (pending.currentAttemptId != 0 && pending.response == null) {
        if (pending.getHedgeDueNanos() <= nowNanos) {
          int hedgeIndex = pending.advanceHedge(router, nowNanos);
          sending = sending && tryHedgeWrite(route, index, hedgeIndex);
        }
        nextDueNanos = Math.min(nextDueNanos, pending.getHedgeDueNanos());
      }
    }
    return nextDueNanos;
  }

  private boolean tryHedgeWrite(Route route, int index, int hedgeIndex) {
    Route hedgeRoute = router.findRelayRoute(partition, route, hedgeIndex);
    InFlightWrite pending = window.get(index);
    boolean sent =
        hedgeRoute != null
            && pending.trySendHedge(
                router,
                hedgeRoute,
                createRequest.apply(index),
                response -> onResponse.accept(pending, response));
    if (sent) {
      pending.inFlightCount++;
    }
    return sent;
  }
}
