package io.batondb.core.link;

import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.routing.Destination;
import io.batondb.protocol.routing.Router;
import io.batondb.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads one producer's cursor in every partition of a target. At most one scan is in progress. */
final class CursorScan {
  private final Router router;
  private final ProducerId producer;
  private final List<Scheduler.Cancellable> calls = new ArrayList<>();
  private int pendingCount;

  CursorScan(Router router, ProducerId producer) {
    this.router = router;
    this.producer = producer;
  }

  boolean isRunning() {
    return pendingCount > 0;
  }

  /**
   * Retries until every partition has answered. An error that is not retryable ends the scan
   * without a result.
   */
  void start(Destination destination, Consistency consistency, Consumer<long[]> onCursors) {
    cancel();
    var cursors = new long[Objects.requireNonNull(router.getView()).topology().partitionCount()];
    pendingCount = cursors.length;
    for (int index = 0; index < cursors.length; index++) {
      int partition = index;
      calls.add(
          router.call(
              destination,
              new CursorRequest(partition, producer, consistency),
              CursorResponse.class,
              Router.NO_DEADLINE,
              response -> {
                cursors[partition] = response.sequence();
                if (--pendingCount == 0) {
                  onCursors.accept(cursors);
                }
              },
              failure -> cancel()));
    }
  }

  void cancel() {
    calls.forEach(Scheduler.Cancellable::cancel);
    calls.clear();
    pendingCount = 0;
  }
}
