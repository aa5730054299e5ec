package io.batondb.bench.load;

import io.batondb.bench.check.Expiry;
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
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs a load through the {@link Loader}, with chunks that are generated when they are due. All
 * rows of a load expire together, so a table with a time to live gets a sequence of loads.
 */
final class BulkWriter implements AutoCloseable {
  private static final int CHUNKS_PER_SECOND = 10;
  private static final int MAX_CHUNK_ROW_COUNT = 8192;

  /** One thread generates fewer rows than the servers accept. */
  private static final int PARALLEL_CHUNK_COUNT = 4;

  private static final int LOADS_PER_TTL = 4;

  private final WorkerContext context;
  private final Loader loader;
  private final LoadTable table;
  private final ScanSeries series;
  private final double rate;
  private final int chunkRowCount;
  private final RowCodec codec = new RowCodec(ScanRows.SCHEMA);
  private final ExecutorService threads;
  private final Map<Long, CompletableFuture<LoadChunk>> nextChunks = new ConcurrentHashMap<>();

  private final List<Load> loads = new CopyOnWriteArrayList<>();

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
    rate = context.getPlan().workload().bulkRate();
    series = context.createOrdinarySeries(rate);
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
    Future<?> starter = threads.submit(() -> startLoads(timeline));
    Timeline.sleepUntil(timeline.measureNanos());
    long warmupRowCount = countCommittedRows();
    Timeline.sleepUntil(timeline.endNanos());
    long measuredRowCount = countCommittedRows() - warmupRowCount;
    PairSession.await(starter);
    for (Load load : loads) {
      load.recordResult();
    }
    return Measurement.forCount(measuredRowCount);
  }

  /** Starts each load when the previous one has read its last chunk. */
  private void startLoads(Timeline timeline) {
    Duration ttl = context.getPlan().workload().ttl();
    long chunkCount =
        ttl == null
            ? Long.MAX_VALUE
            : (long) Math.ceil(rate * (double) ttl.toSeconds() / LOADS_PER_TTL / chunkRowCount);
    Load load;
    do {
      load = new Load(loads.size() * chunkCount, chunkCount, timeline);
      loads.add(load);
      load.endOfInput.join();
    } while (load.highestChunk == chunkCount && !timeline.isAfterEnd(System.nanoTime()));
  }

  private long countCommittedRows() {
    return loads.stream().mapToLong(load -> load.running.getState().rowCount()).sum();
  }

  /** A load of up to {@code chunkCount} chunks, which follow {@code chunkOffset} earlier ones. */
  private final class Load {
    private final Expiry expiry = context.getRows().expiry();
    private final int startMillis = expiry.getNowMillis();
    private final CompletableFuture<Boolean> endOfInput = new CompletableFuture<>();
    private final CompletableFuture<Integer> endMillis;
    private final RunningLoad running;

    /**
     * The loader asks for one chunk at a time, so there is one writer. The first chunk is sent even
     * after the end of the run.
     */
    private volatile long highestChunk = 1;

    Load(long chunkOffset, long chunkCount, Timeline timeline) {
      ChunkSource source =
          (chunkNumber, onChunk, _) ->
              threads.execute(() -> {
                LoadChunk chunk =
                    chunkNumber > chunkCount
                        ? null
                        : awaitChunk(
                            chunkOffset + chunkNumber, chunkNumber > highestChunk, timeline);
                if (chunk == null) {
                  endOfInput.complete(true);
                } else {
                  highestChunk = Math.max(highestChunk, chunkNumber);
                }
                onChunk.accept(chunk);
              });
      running =
          loader.startLoad(
              table.createTarget(
                  "bench-%d-%d".formatted(context.getPlan().processId(), loads.size()), null),
              LoadSettings.DEFAULT,
              source,
              Loader.UNLIMITED_RATE);
      endMillis =
          running
              .getResult()
              .handle((_, _) -> {
                endOfInput.complete(true);
                return expiry.getNowMillis();
              });
    }

    /** Waits for the end, and records the rows. A load that completes has acknowledged all. */
    void recordResult() throws InterruptedException {
      long committedCount;
      try {
        PairSession.await(running.getResult());
        committedCount = highestChunk * chunkRowCount;
      } catch (BatonException exception) {
        committedCount = running.getState().rowCount();
        context
            .getFindings()
            .addFindings(
                Findings.Kind.FAILED_WRITE,
                Math.max(1, highestChunk * chunkRowCount - committedCount),
                () -> "the load failed: " + exception.getMessage());
      }
      series.recordLoad(
          highestChunk * chunkRowCount, committedCount, startMillis, endMillis.join());
    }
  }

  /**
   * Returns the chunk when it is due, or null if it {@code isNew} and the run is over. Time that
   * was lost in a stall is made up.
   */
  private @Nullable LoadChunk awaitChunk(long chunkNumber, boolean isNew, Timeline timeline) {
    long dueNanos = timeline.getDueNanos((double) getFirstRow(chunkNumber), rate);
    if (isNew && (timeline.isAfterEnd(dueNanos) || timeline.isAfterEnd(System.nanoTime()))) {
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
