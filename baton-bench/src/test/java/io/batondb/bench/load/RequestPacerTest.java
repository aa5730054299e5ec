package io.batondb.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.bench.check.Findings;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.NettyRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RequestPacerTest {
  private final NettyRuntime runtime =
      NettyRuntime.create("test", MessageCodec.CLIENT, 0, Map.of());
  private final Findings findings = new Findings();
  private int inFlightCount;
  private int maxInFlightCount;

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  private static Timeline createTimeline() {
    long startNanos = System.nanoTime();
    return new Timeline(startNanos, startNanos, startNanos + Duration.ofSeconds(1).toNanos(), 0);
  }

  @Test
  void latencyIncludesTheWaitBehindAStalledRequest() {
    Timeline timeline = createTimeline();
    Measurement result =
        RequestPacer.startRequests(
                runtime.getScheduler(),
                timeline,
                100,
                1,
                onFinished ->
                    runtime
                        .getScheduler()
                        .schedule(
                            Duration.ofNanos(timeline.endNanos() - System.nanoTime()),
                            () -> onFinished.accept(1)),
                findings)
            .join();
    assertThat(result.decodeHistogram().getTotalCount()).isEqualTo(100);
    assertThat(result.decodeHistogram().getValueAtPercentile(50)).isGreaterThan(400_000);
    assertThat(result.count()).as("requests that succeeded before the end").isZero();
  }

  @Test
  void overdueRequestsOfAStalledThreadAreSentOnceAndTimedFromTheirDueTime() {
    Timeline timeline = createTimeline();
    var schedules = new CopyOnWriteArrayList<RequestSchedule>();
    var resume = new CompletableFuture<Boolean>();
    try (var stalled = NettyRuntime.create("stalled", MessageCodec.CLIENT, 0, Map.of())) {
      stalled.getScheduler().execute(resume::join);
      List<CompletableFuture<Measurement>> results =
          Stream.of(stalled, runtime)
              .map(each ->
                  RequestPacer.startRequests(
                      each.getScheduler(),
                      timeline,
                      1000,
                      100,
                      onFinished -> onFinished.accept(1),
                      findings,
                      (_, _, _, _) -> {},
                      schedules))
              .toList();

      Histogram latencyMicros = results.getLast().join().decodeHistogram();
      resume.complete(true);

      long stalledCount = results.getFirst().join().decodeHistogram().getTotalCount();
      assertThat(latencyMicros.getTotalCount() + stalledCount).isEqualTo(2000);
      assertThat(stalledCount).isLessThan(1000);
      assertThat(latencyMicros.getCountBetweenValues(9_900, latencyMicros.getMaxValue()))
          .isGreaterThanOrEqualTo(1000 - stalledCount);
    }
  }

  @Test
  void closedLoopNeverExceedsItsConcurrency() {
    RequestPacer.startRequests(
            runtime.getScheduler(),
            createTimeline(),
            Workload.MAX_RATE,
            7,
            onFinished -> {
              maxInFlightCount = Math.max(maxInFlightCount, ++inFlightCount);
              runtime
                  .getScheduler()
                  .schedule(
                      Duration.ofMillis(1),
                      () -> {
                        inFlightCount--;
                        onFinished.accept(1);
                      });
            },
            findings)
        .join();
    assertThat(maxInFlightCount).isEqualTo(7);
    assertThat(inFlightCount).isZero();
  }
}
