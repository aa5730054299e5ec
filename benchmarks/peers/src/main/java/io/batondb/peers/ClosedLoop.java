package io.batondb.peers;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Keeps a fixed number of requests in flight until a deadline, and records their latencies. */
final class ClosedLoop {
  private static final int DRAIN_TIMEOUT_SECONDS = 60;
  private static final Executor AFTER_ERROR =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS);

  /**
   * {@code seconds} includes the completion of the requests that were in flight at the deadline.
   */
  record Result(double seconds, Histogram latencyMicros, long errorCount) {}

  private final Supplier<CompletionStage<?>> requests;
  private final long deadlineNanos;
  private final CountDownLatch inFlightRequests;
  private final Recorder latencyMicros = new Recorder(3);
  private final AtomicLong errorCount = new AtomicLong();

  private ClosedLoop(Supplier<CompletionStage<?>> requests, int concurrency, long deadlineNanos) {
    this.requests = requests;
    this.deadlineNanos = deadlineNanos;
    this.inFlightRequests = new CountDownLatch(concurrency);
  }

  static Result runRequests(Supplier<CompletionStage<?>> requests, int concurrency, int seconds)
      throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    var loop =
        new ClosedLoop(requests, concurrency, startNanos + TimeUnit.SECONDS.toNanos(seconds));
    for (int index = 0; index < concurrency; index++) {
      loop.sendRequest();
    }
    if (!loop.inFlightRequests.await(seconds + DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new TimeoutException(
          "requestCount=%d still in flight %d s after the deadline"
              .formatted(loop.inFlightRequests.getCount(), DRAIN_TIMEOUT_SECONDS));
    }
    return new Result(
        (System.nanoTime() - startNanos) / 1e9,
        loop.latencyMicros.getIntervalHistogram(),
        loop.errorCount.get());
  }

  private void sendRequest() {
    long startNanos = System.nanoTime();
    if (startNanos >= deadlineNanos) {
      inFlightRequests.countDown();
      return;
    }
    requests
        .get()
        .whenComplete((result, error) -> {
          if (error == null) {
            latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
            sendRequest();
          } else {
            errorCount.incrementAndGet();
            AFTER_ERROR.execute(this::sendRequest);
          }
        });
  }
}
