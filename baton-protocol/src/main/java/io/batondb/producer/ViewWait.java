package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairView;
import java.util.function.Consumer;

/** Waits for a router's first view. */
final class ViewWait implements Operation {
  private final Router router;
  private final long deadlineNanos;
  private final Consumer<? super PairView> onView;
  private final Consumer<? super BatonException> onFailure;
  private boolean finished;

  ViewWait(
      Router router,
      long deadlineNanos,
      Consumer<? super PairView> onView,
      Consumer<? super BatonException> onFailure) {
    this.router = router;
    this.deadlineNanos = deadlineNanos;
    this.onView = onView;
    this.onFailure = onFailure;
  }

  @Override
  public void onRouteChange() {
    PairView view = router.getView();
    if (view != null && tryFinish()) {
      onView.accept(view);
    }
  }

  @Override
  public void expire(long nowNanos) {
    if (nowNanos >= deadlineNanos && tryFinish()) {
      onFailure.accept(router.createTimeoutException(null));
    }
  }

  private boolean tryFinish() {
    boolean wasFinished = finished;
    finished = true;
    router.getOperations().remove(this);
    return !wasFinished;
  }

  @Override
  public long getDeadlineNanos() {
    return deadlineNanos;
  }
}
