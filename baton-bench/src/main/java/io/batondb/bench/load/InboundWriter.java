package io.batondb.bench.load;

import io.batondb.bench.check.Series;
import io.batondb.cli.ClientConfig;
import io.batondb.cli.Durations;
import io.batondb.cli.Polling;
import io.batondb.client.BatonClient;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.transport.NettyRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Writes small batches to a third cluster, whose inbound link pushes them to the pair. */
final class InboundWriter implements AutoCloseable {
  private static final int BATCHES_PER_SECOND = 200;
  private static final int MAX_BATCH_SIZE = 256;
  private static final int CLOSED_LOOP_BATCH_COUNT = 32;
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

  private final WorkerContext context;
  private final NettyRuntime runtime;
  private final BatonClient client;
  private final Series series;
  private final double rate;
  private final int batchSize;

  InboundWriter(WorkerContext context, ClientConfig thirdConfig) {
    this.context = context;
    runtime = context.createRuntime("bench-inbound", thirdConfig);
    client = WorkerContext.configureClient(thirdConfig, runtime, runtime.getTransport()).build();
    rate = context.getPlan().workload().inboundRate();
    series = context.createOrdinarySeries(rate);
    batchSize = Math.clamp((long) (rate / BATCHES_PER_SECOND), 1, MAX_BATCH_SIZE);
  }

  CompletableFuture<Measurement> startWrites(Timeline timeline) {
    int maxBatchCount =
        Double.isInfinite(rate)
            ? CLOSED_LOOP_BATCH_COUNT
            : Math.max(1, WorkerContext.getMaxInFlightCount() / 4 / batchSize);
    return RequestPacer.startRequests(
        runtime.getScheduler(),
        timeline,
        rate / batchSize,
        maxBatchCount,
        this::sendBatch,
        context.getFindings());
  }

  private void sendBatch(IntConsumer onFinished) {
    List<Series.Write> writes =
        Stream.generate(() -> series.beginWrite(runtime.getScheduler().getRandom()))
            .limit(batchSize)
            .toList();
    context.observeResult(
        client.putAllAsync(
            context.getPlan().table(),
            writes.stream().map(write -> write.getRow().toMap()).toList()),
        (results, failure) -> {
          int acknowledgedCount = 0;
          for (int index = 0; index < batchSize; index++) {
            acknowledgedCount +=
                context.recordWrite(
                    writes.get(index),
                    null,
                    failure != null ? failure : results.get(index).error());
          }
          onFinished.accept(acknowledgedCount);
        });
  }

  /**
   * Returns once the pair has confirmed every record of the third cluster.
   *
   * @throws BatonException if that cluster has no link, or a link makes no progress for a minute
   */
  void waitUntilDelivered() throws IOException, InterruptedException {
    for (long pendingCount = countPendingPositions();
        pendingCount > 0;
        pendingCount = countPendingPositions()) {
      long previousCount = pendingCount;
      if (!Polling.waitUntil(STALL_TIMEOUT, () -> countPendingPositions() < previousCount)) {
        throw new BatonException(
            ErrorCode.UNAVAILABLE,
            "the inbound link made no progress for %s, so its rows cannot be checked: %s"
                .formatted(Durations.format(STALL_TIMEOUT), client.getStatus().links()));
      }
    }
  }

  /** Returns {@link Long#MAX_VALUE} while the count is unknown. */
  private long countPendingPositions() {
    return client.getStatus().links().stream()
        .mapToLong(link -> Objects.requireNonNullElse(link.pendingPositions(), Long.MAX_VALUE))
        .max()
        .orElseThrow(() ->
            BatonException.invalid("the third cluster has no inbound link; pass --inbound-rate 0"));
  }

  @Override
  public void close() {
    runtime.close();
  }
}
