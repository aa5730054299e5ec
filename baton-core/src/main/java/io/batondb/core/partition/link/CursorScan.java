package io.batondb.core.partition.link;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Reads one producer's cursor in a range of target partitions. At most one scan is in progress. */
final class CursorScan {
  private final Router router;
  private final ProducerId producer;
  private final TargetRange range;
  private final List<Scheduler.Cancellable> calls = new ArrayList<>();
  private int pendingCount;

  CursorScan(Router router, ProducerId producer, TargetRange range) {
    this.router = router;
    this.producer = producer;
    this.range = range;
  }

  boolean isRunning() {
    return pendingCount > 0;
  }

  /** Retries until every partition has answered. An error that is not retryable ends the scan. */
  void start(
      Destination destination,
      Consistency consistency,
      Consumer<long[]> onCursors,
      Consumer<BatonException> onFailure) {
    cancel();
    var cursors = new long[range.size()];
    pendingCount = cursors.length;
    for (int index = 0; index < cursors.length; index++) {
      int cursorIndex = index;
      calls.add(
          router.call(
              destination,
              new CursorRequest(range.firstPartition() + index, producer, consistency),
              CursorResponse.class,
              Router.NO_DEADLINE,
              response -> {
                cursors[cursorIndex] = response.sequence();
                if (--pendingCount == 0) {
                  onCursors.accept(cursors);
                }
              },
              failure -> {
                cancel();
                onFailure.accept(failure);
              }));
    }
  }

  /** Returns the lowest source position of {@code cursors}. */
  static long getMinimumPosition(long[] cursors) {
    return LinkSequence.getPosition(Arrays.stream(cursors).min().orElseThrow());
  }

  /** Returns whether none of {@code cursors} is inside a backfill. */
  static boolean isComplete(long[] cursors) {
    return Arrays.stream(cursors).allMatch(LinkSequence::isComplete);
  }

  void cancel() {
    calls.forEach(Scheduler.Cancellable::cancel);
    calls.clear();
    pendingCount = 0;
  }
}
