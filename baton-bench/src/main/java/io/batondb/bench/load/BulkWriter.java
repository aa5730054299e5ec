package io.batondb.bench.load;

import io.batondb.bench.check.Findings;
import io.batondb.bench.check.ScanRows;
import io.batondb.bench.check.ScanSeries;
import io.batondb.cli.PairSession;
import io.batondb.cli.load.LoadTable;
import io.batondb.cli.load.Loader;
import io.batondb.cli.load.RunningLoad;
import io.batondb.producer.load.ChunkSource;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowCodec;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs one load through the {@link Loader}, with chunks that are generated when they are due. */
final class BulkWriter implements AutoCloseable {
  private static final int CHUNKS_PER_SECOND = 10;
  private static final int MAX_CHUNK_ROW_COUNT = 8192;

  /** One thread generates fewer rows than the servers accept. */
  private static final int PARALLEL_CHUNK_COUNT = 4;

  private final WorkerContext context;
  private final Loader loader;
  private final LoadTable table;
  private final ScanSeries series;
  private final double rate;
  private final int chunkRowCount;
  private final RowCodec codec = new RowCodec(ScanRows.SCHEMA);
  private final ExecutorService threads;
  private final Map<Long, CompletableFuture<LoadChunk>> nextChunks = new ConcurrentHashMap<>();

  /**
   * The loader asks for one chunk at a time, so there is one writer. The first chunk is sent even
   * after the end of the run.
   */
  private volatile long highestChunk = 1;

  BulkWriter(WorkerContext context, LoadTable table) {
    this.context = context;
    this.table = table;
    threads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform()
                .name("bench-bulk-", 0)
                .daemon()
                .uncaughtExceptionHandler((_, failure) -> context.reportFatal(failure))
                .factory());
    loader = new Loader(context.getPlan().config());
    series = context.createOrdinarySeries();
    rate = context.getPlan().workload().bulkRate();
    chunkRowCount = Math.clamp((long) (rate / CHUNKS_PER_SECOND), 1, MAX_CHUNK_ROW_COUNT);
  }

  CompletableFuture<Measurement> startLoad(Timeline timeline) {
    var result = new CompletableFuture<Measurement>();
    threads.execute(() -> {
      try {
        result.complete(runLoad(timeline));
      } catch (InterruptedException exception) {
        result.completeExceptionally(exception);
      }
    });
    return result;
  }

  private Measurement runLoad(Timeline timeline) throws InterruptedException {
    ChunkSource source =
        (chunkNumber, onChunk, _) ->
            threads.execute(() -> onChunk.accept(awaitChunk(chunkNumber, timeline)));
    RunningLoad load =
        loader.startLoad(
            table.createTarget("bench-" + context.getPlan().processId(), null),
            LoadSettings.DEFAULT,
            source,
            Loader.UNLIMITED_RATE);
    Timeline.sleepUntil(timeline.measureNanos());
    long warmupRowCount = load.getState().rowCount();
    Timeline.sleepUntil(timeline.endNanos());
    long measuredRowCount = load.getState().rowCount() - warmupRowCount;
    long committedCount = awaitCommittedCount(load);
    series.recordLoad(highestChunk * chunkRowCount, committedCount);
    return Measurement.forCount(measuredRowCount);
  }

  /**
   * Returns how many rows the final check must find. A load that completes has acknowledged all.
   */
  private long awaitCommittedCount(RunningLoad load) throws InterruptedException {
    try {
      PairSession.await(load.getResult());
      return highestChunk * chunkRowCount;
    } catch (BatonException exception) {
      long committedCount = load.getState().rowCount();
      context
          .getFindings()
          .addFindings(
              Findings.Kind.FAILED_WRITE,
              Math.max(1, highestChunk * chunkRowCount - committedCount),
              () -> "the load failed: " + exception.getMessage());
      return committedCount;
    }
  }

  /**
   * Returns the chunk when it is due, or null if the run is over. Time that was lost in a stall is
   * made up.
   */
  private @Nullable LoadChunk awaitChunk(long chunkNumber, Timeline timeline) {
    long dueNanos = timeline.getDueNanos((double) getFirstRow(chunkNumber), rate);
    if (chunkNumber > highestChunk
        && (timeline.isAfterEnd(dueNanos) || timeline.isAfterEnd(System.nanoTime()))) {
      return null;
    }
    for (long next = chunkNumber; next < chunkNumber + PARALLEL_CHUNK_COUNT; next++) {
      nextChunks.computeIfAbsent(
          next, number -> CompletableFuture.supplyAsync(() -> createChunk(number), threads));
    }
    LoadChunk chunk = Objects.requireNonNull(nextChunks.remove(chunkNumber)).join();
    try {
      Timeline.sleepUntil(dueNanos);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return null;
    }
    highestChunk = Math.max(highestChunk, chunkNumber);
    return chunk;
  }

  private long getFirstRow(long chunkNumber) {
    return (chunkNumber - 1) * chunkRowCount;
  }

  private LoadChunk createChunk(long chunkNumber) {
    var rows = new RowBlock.Builder();
    for (int row = 0; row < chunkRowCount; row++) {
      Object[] values = series.createRow(Math.toIntExact(getFirstRow(chunkNumber) + row)).toArray();
      rows.add(codec.encodeKey(values), codec.encodeValue(values), RowBlock.NO_VERSION);
    }
    return LoadChunk.split(rows.build(), table.partitionCount());
  }

  @Override
  public void close() {
    loader.close();
    threads.shutdownNow();
  }
}
