package io.batondb.client;

import io.batondb.producer.Destination;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Completes a strong read in any partition of the Active, after which the router has a current role
 * record. Partition 0 has the whole deadline; while it is silent, the others are tried in turn.
 */
final class RoleProbe {
  private static final ProducerId PRODUCER = ProducerId.forName("loss-tracker");
  private static final Duration ROTATION_INTERVAL = Duration.ofMillis(500);

  private final Router router;
  private final long deadlineNanos;
  private final Runnable onConfirmed;
  private final Consumer<BatonException> onFailure;
  private Scheduler.Cancellable firstCall = () -> {};
  private Scheduler.Cancellable otherCall = () -> {};
  private Scheduler.Cancellable timer = () -> {};

  RoleProbe(
      Router router, long deadlineNanos, Runnable onConfirmed, Consumer<BatonException> onFailure) {
    this.router = router;
    this.deadlineNanos = deadlineNanos;
    this.onConfirmed = onConfirmed;
    this.onFailure = onFailure;
  }

  void start() {
    scheduleRotation(0);
    firstCall =
        readPartition(
            0,
            failure -> {
              cancelCalls();
              onFailure.accept(failure);
            });
  }

  private void scheduleRotation(int rotationCount) {
    timer =
        router
            .getScheduler()
            .schedule(
                ROTATION_INTERVAL,
                () -> {
                  scheduleRotation(rotationCount + 1);
                  PairView view = router.getView();
                  if (view != null && view.topology().partitionCount() > 1) {
                    otherCall.cancel();
                    otherCall =
                        readPartition(
                            1 + rotationCount % (view.topology().partitionCount() - 1),
                            failure -> {});
                  }
                });
  }

  private Scheduler.Cancellable readPartition(
      int partition, Consumer<BatonException> onReadFailure) {
    return router.call(
        Destination.OWNER_LEADER,
        new CursorRequest(partition, PRODUCER, Consistency.STRONG),
        CursorResponse.class,
        deadlineNanos,
        response -> {
          cancelCalls();
          onConfirmed.run();
        },
        onReadFailure);
  }

  private void cancelCalls() {
    firstCall.cancel();
    otherCall.cancel();
    timer.cancel();
  }
}
