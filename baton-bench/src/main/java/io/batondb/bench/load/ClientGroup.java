package io.batondb.bench.load;

import io.batondb.bench.check.Findings;
import io.batondb.bench.check.ScanSeries;
import io.batondb.bench.check.Series;
import io.batondb.cli.ClientConfig;
import io.batondb.client.BatonClient;
import io.batondb.client.KeyRange;
import io.batondb.client.Page;
import io.batondb.client.ReadOptions;
import io.batondb.client.WriteResult;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.RowKeys;
import io.batondb.server.command.Failures;
import io.batondb.transport.NettyRuntime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Separate {@link BatonClient}s on one event loop. Each request has one row or one query, and goes
 * to a random client.
 */
final class ClientGroup implements AutoCloseable {
  private static final int CONNECT_BATCH_SIZE = 32;
  private static final int PRELOAD_BATCH_SIZE = 2048;

  private final WorkerContext context;
  private final Workload workload;
  private final String table;
  private final NettyRuntime runtime;
  private final Transport transport;
  private final List<BatonClient> clients = new ArrayList<>();
  private final ScanSeries ordinaryParcels;
  private final Series hotParcels;
  private final Series sharedKeys;
  private final RandomGenerator random;
  private final SlowWriteCollector slowWrites;

  ClientGroup(WorkerContext context, Workload workload, String threadName) {
    this.context = context;
    this.workload = workload;
    ClientConfig config = context.getPlan().config();
    Duration roundTripTime = context.getPlan().emulatedRoundTripTime();
    runtime =
        context.createRuntime(
            threadName, roundTripTime == null ? config : config.withAddressMap(Map.of()));
    transport =
        roundTripTime == null
            ? runtime.getTransport()
            : new DelayedTransport(runtime, config.addressMap().keySet(), roundTripTime);
    table = context.getPlan().table();
    slowWrites = new SlowWriteCollector(context.getPlan().formatProcessName());
    Workload.KeyMix mix = workload.keyMix();
    ordinaryParcels =
        context.createOrdinarySeries(
            workload.clientRate() * (100 - mix.hotPercent() - mix.sharedPercent()) / 100);
    hotParcels = context.createHotSeries();
    sharedKeys = context.createSharedKeys();
    random =
        new SplittableRandom(RowKeys.mixBits(context.getPlan().seed()) + ordinaryParcels.getId());
  }

  /** Connects the clients, a few at a time, and writes the preloaded rows. It blocks. */
  void prepareClients() {
    var firstReads = new ArrayList<CompletableFuture<Page>>();
    while (clients.size() < workload.clientCount()) {
      BatonClient client =
          WorkerContext.configureClient(context.getPlan().config(), runtime, transport)
              .slowWriteListener(SlowWrites.THRESHOLD, slowWrites::receiveReport)
              .build();
      clients.add(client);
      firstReads.add(
          client.queryAsync(table, KeyRange.of("connect-" + clients.size()), ReadOptions.STRONG));
      if (firstReads.size() == CONNECT_BATCH_SIZE || clients.size() == workload.clientCount()) {
        firstReads.forEach(CompletableFuture::join);
        firstReads.clear();
      }
    }
    for (int remainingCount = workload.preloadRowCount();
        remainingCount > 0;
        remainingCount -= PRELOAD_BATCH_SIZE) {
      List<Series.Write> writes =
          Stream.generate(() -> ordinaryParcels.beginWrite(random))
              .limit(Math.min(remainingCount, PRELOAD_BATCH_SIZE))
              .toList();
      List<WriteResult> results =
          clients
              .getFirst()
              .putAll(table, writes.stream().map(write -> write.getRow().toMap()).toList());
      for (int index = 0; index < writes.size(); index++) {
        context.recordWrite(
            writes.get(index), results.get(index).receipt(), results.get(index).error());
      }
    }
  }

  CompletableFuture<Measurement> startWrites(Timeline timeline) {
    slowWrites.setMeasurementStart(
        Instant.now().plusNanos(timeline.measureNanos() - System.nanoTime()));
    return startRequests(
        RequestKind.CLIENT,
        timeline,
        workload.clientRate(),
        this::sendWrite,
        slowWrites::recordWrite);
  }

  /** Call this once the result of {@link #startWrites} is complete. */
  SlowWrites collectSlowWrites() {
    return slowWrites.collectResult();
  }

  CompletableFuture<Measurement> startReads(Timeline timeline) {
    return startRequests(
        RequestKind.READ, timeline, workload.readRate(), this::sendRead, (_, _, _, _) -> {});
  }

  private CompletableFuture<Measurement> startRequests(
      RequestKind kind,
      Timeline timeline,
      double rate,
      RequestPacer.Sender sender,
      RequestPacer.Observer observer) {
    int maxInFlightCount =
        Double.isInfinite(rate)
            ? workload.concurrency()
            : WorkerContext.getMaxInFlightCount() / context.getPlan().threadCount();
    return RequestPacer.startRequests(
        runtime.getScheduler(),
        timeline,
        rate,
        maxInFlightCount,
        sender,
        context.getFindings(),
        observer,
        context.getSchedules(kind));
  }

  private Series selectSeries() {
    int percentile = random.nextInt(100);
    Workload.KeyMix mix = workload.keyMix();
    if (percentile < mix.hotPercent()) {
      return hotParcels;
    }
    return percentile < mix.hotPercent() + mix.sharedPercent() ? sharedKeys : ordinaryParcels;
  }

  private BatonClient selectClient() {
    return clients.get(random.nextInt(clients.size()));
  }

  private void sendWrite(IntConsumer onFinished) {
    Series.Write write = selectSeries().beginWrite(random);
    CompletableFuture<Receipt> result =
        write.isDelete()
            ? selectClient().deleteAsync(table, write.getRow().toKey())
            : selectClient().putAsync(table, write.getRow().toMap());
    context.observeResult(
        result,
        (receipt, failure) -> onFinished.accept(context.recordWrite(write, receipt, failure)));
  }

  private Series.Read beginRead() {
    int unknownPercent = workload.keyMix().unknownPercent();
    if (unknownPercent > 0 && random.nextInt(100) < unknownPercent) {
      return ordinaryParcels.beginUnknownRead(random);
    }
    // Only ordinary parcels are preloaded.
    return (workload.clientRate() == 0 ? ordinaryParcels : selectSeries()).beginRead(random);
  }

  private void sendRead(IntConsumer onFinished) {
    Series.Read read = beginRead();
    context.observeResult(
        selectClient().queryAsync(table, read.getRange(), ReadOptions.STRONG),
        (page, failure) -> {
          if (failure == null) {
            read.checkResponse(
                page.rows().stream()
                    .<@Nullable Object[]>map(row -> row.values().toArray())
                    .toList());
          } else {
            read.markFailed();
            context
                .getFindings()
                .addFinding(Findings.Kind.FAILED_READ, () -> Failures.describe(failure));
          }
          onFinished.accept(failure == null ? 1 : 0);
        });
  }

  /** Closes the connections of all clients at once, without waiting for requests in flight. */
  @Override
  public void close() {
    runtime.close();
  }
}
