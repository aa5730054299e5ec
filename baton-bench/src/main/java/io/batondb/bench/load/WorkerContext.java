package io.batondb.bench.load;

import io.batondb.bench.check.Expiry;
import io.batondb.bench.check.Findings;
import io.batondb.bench.check.ParcelOrder;
import io.batondb.bench.check.ScanRows;
import io.batondb.bench.check.ScanSeries;
import io.batondb.bench.check.Series;
import io.batondb.bench.check.SharedKeys;
import io.batondb.cli.ClientConfig;
import io.batondb.cli.PairSession;
import io.batondb.client.BatonClient;
import io.batondb.client.BatonClientBuilder;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.runtime.Transport;
import io.batondb.server.command.Failures;
import io.batondb.transport.NettyRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the writers of one process share: the plan, the findings, and the series that they have
 * created.
 */
final class WorkerContext {
  /** The estimated heap of a request in flight, with a margin for the collector. */
  private static final int HEAP_BYTES_PER_REQUEST = 8 << 10;

  private static final int MAX_IN_FLIGHT_COUNT = 500_000;

  private final WorkerPlan plan;
  private final ScanRows rows;
  private final Findings findings = new Findings();
  private final List<Series> series = new ArrayList<>();
  private final Map<RequestKind, List<RequestSchedule>> schedules = new ConcurrentHashMap<>();

  /**
   * Fails with the first exception of the generator itself. Otherwise the run would wait for its
   * request for ever.
   */
  private final CompletableFuture<Measurement> fatalFailure = new CompletableFuture<>();

  WorkerContext(WorkerPlan plan, int partitionCount) {
    this.plan = plan;
    rows =
        new ScanRows(
            plan.seed(), plan.createSlice(partitionCount), Expiry.create(plan.workload().ttl()));
  }

  WorkerPlan getPlan() {
    return plan;
  }

  ScanRows getRows() {
    return rows;
  }

  Findings getFindings() {
    return findings;
  }

  List<Series> getSeries() {
    return series;
  }

  /** Returns the schedules of all threads that send requests of {@code kind}. */
  List<RequestSchedule> getSchedules(RequestKind kind) {
    return schedules.computeIfAbsent(kind, _ -> new CopyOnWriteArrayList<>());
  }

  /** Returns how many rows or reads the process may have in flight in an open loop. */
  static int getMaxInFlightCount() {
    return (int)
        Math.min(MAX_IN_FLIGHT_COUNT, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REQUEST);
  }

  ScanSeries createOrdinarySeries(double rowsPerSecond) {
    Duration ttl = plan.workload().ttl();
    ParcelOrder order =
        ttl == null || rowsPerSecond == 0
            ? ParcelOrder.DENSE
            : ParcelOrder.createSteady(rowsPerSecond, ttl);
    return addSeries(id -> ScanSeries.forOrdinaryParcels(id, rows, findings, order));
  }

  ScanSeries createHotSeries() {
    return addSeries(id ->
        ScanSeries.forHotParcels(id, rows, findings, plan.workload().keyMix().hotParcelCount()));
  }

  SharedKeys createSharedKeys() {
    return addSeries(
        id -> new SharedKeys(id, rows, findings, plan.workload().keyMix().hotParcelCount()));
  }

  private <T extends Series> T addSeries(IntFunction<T> createSeries) {
    T created = createSeries.apply(plan.processId() * WorkerPlan.MAX_SERIES_COUNT + series.size());
    series.add(created);
    return created;
  }

  NettyRuntime createRuntime(String threadName, ClientConfig config) {
    var runtime = config.createRuntime(threadName);
    runtime.setFatalHandler(this::reportFatal);
    return runtime;
  }

  void reportFatal(Throwable failure) {
    fatalFailure.completeExceptionally(failure);
  }

  /**
   * Passes the outcome of {@code result} to {@code handler}. An exception of the handler ends the
   * run.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The action catches everything.
  <T> void observeResult(CompletableFuture<T> result, BiConsumer<T, @Nullable Throwable> handler) {
    result.whenComplete((value, failure) -> {
      try {
        handler.accept(value, failure);
      } catch (RuntimeException | Error exception) {
        reportFatal(exception);
      }
    });
  }

  /** Waits for {@code result}, or throws the generator's own failure. */
  Measurement awaitResult(CompletableFuture<Measurement> result) throws InterruptedException {
    return PairSession.await(fatalFailure.applyToEither(result, measurement -> measurement));
  }

  /**
   * Configures a client on {@code runtime}. The pacer bounds the requests in flight, so the
   * client's buffer has no limit.
   */
  static BatonClientBuilder configureClient(
      ClientConfig config, NettyRuntime runtime, Transport transport) {
    return BatonClient.builder()
        .seeds(config.seeds())
        .pair(config.pair())
        .runtime(runtime, transport)
        .maxBufferBytes(Long.MAX_VALUE);
  }

  /** Records the outcome of {@code write}, and returns the number of acknowledged rows. */
  int recordWrite(Series.Write write, @Nullable Receipt receipt, @Nullable Throwable failure) {
    if (failure == null) {
      write.markAcknowledged(receipt);
      return 1;
    }
    if (failure instanceof BatonException && !(failure instanceof OutcomeUnknownException)) {
      write.markRefused();
    }
    findings.addFinding(Findings.Kind.FAILED_WRITE, () -> Failures.describe(failure));
    return 0;
  }
}
