package io.batondb.storage.rows;

import com.github.luben.zstd.util.Native;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowStoreMetrics;
import io.batondb.protocol.Batcher;
import io.batondb.storage.files.FullDiskRetry;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link LocalRowStore} that is on disk: the immutable {@linkplain Run runs} of each
 * segment. The owner thread calls it, and only opening and closing block.
 */
final class RunEngine implements AutoCloseable {
  /** Each further run in one window delays every flush by {@link #DELAY_PER_EXCESS_RUN}. */
  static final int MAX_UNDELAYED_RUN_COUNT = 120;

  private static final Duration DELAY_PER_EXCESS_RUN = Duration.ofMillis(50);
  private static final Duration DELAY_POLL_INTERVAL = Duration.ofMillis(20);
  private static final long MAINTENANCE_DELAY_MILLIS = 100;
  private static final int MAX_FLUSH_FILE_COUNT = 3;

  /** Compaction may write this many times as fast as flushes: twice what a steady state needs. */
  private static final int COMPACTION_RATE_FACTOR = 6;

  /** With thousands of segments, the metrics are computed in this small a share of the time. */
  private static final int METRICS_PAUSE_FACTOR = 100;

  private static final long MAX_METRICS_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RunCatalog catalog;
  private final IndexCache cache;
  private final FullDiskRetry retry;
  private final RunDamage damage;
  private final Workers workers;
  private final StoreMetadata recovered;
  private final long bufferBytes;
  private final CompactionBudget budget;
  private final RunCompactor compactor;
  private final Executor flushThread;
  private final FlushPacer flushPacer;
  private final ScheduledExecutorService maintenanceThread;

  // Only the flush thread uses these.
  private final CompactionPacer compactionPacer = new CompactionPacer(System.nanoTime());
  private long flushedBytes;

  // Only the owner thread uses these.
  private final LongObjectMap<Shared<RunView>> viewsBySegment = new LongObjectHashMap<>();
  private final Shared<RunView> emptyView;
  private final Batcher<RunView> releasedViews;
  private int viewCount;

  /** Only the maintenance thread uses this. */
  private long metricsDueNanos = System.nanoTime();

  private volatile RunMetrics metrics = RunMetrics.NONE;

  private RunEngine(RunRecovery recovery, RowStoreSettings settings, Workers workers) {
    this.workers = workers;
    catalog = recovery.catalog();
    cache = recovery.cache();
    retry = recovery.retry();
    damage = recovery.damage();
    recovered = recovery.metadata();
    bufferBytes = settings.bufferBytes();
    budget =
        new CompactionBudget(
            catalog.getFiles().getDirectory()::getUsableBytes, settings.diskReserveBytes());
    flushThread = workers.createBackgroundPool("rows-flush", 1);
    flushPacer = new FlushPacer(workers, System::nanoTime);
    maintenanceThread = workers.createPool("rows-catalog", 1);
    compactor =
        new RunCompactor(
            catalog,
            budget,
            damage,
            workers,
            settings,
            openViews -> publishViews(openViews.get(), () -> {}));
    // Deleting files needs no lock, so it can free the space for which a manifest waits.
    ScheduledExecutorService spaceThread = workers.createPool("rows-space", 1);
    releasedViews =
        new Batcher<>(
            workers::runOnOwner,
            Integer.MAX_VALUE,
            views -> spaceThread.execute(workers.guardTask(() -> releaseViews(views))));
    emptyView = new Shared<>(new RunView(List.of(), cache), _ -> {});
    for (StoreMetadata.SegmentEntry entry : recovered.segments()) {
      replaceView(
          entry.segmentId(), catalog.openView(catalog.getOrCreateSegment(entry.segmentId())));
    }
    retry.setEnabled(true);
    repeatTask(spaceThread, budget::measureFreeBytes);
    repeatTask(maintenanceThread, this::runMaintenance);
    GarbageEstimator.start(catalog, damage, workers);
    IndexLoader.start(catalog, cache, damage, workers);
    RunScrubber.start(catalog, damage, workers, settings.scrubInterval());
  }

  /** Takes over {@code runDirectory}. */
  static RunEngine open(
      StoreDirectory directory,
      RunDirectory runDirectory,
      RowStoreSettings settings,
      Workers workers)
      throws IOException {
    // The library is extracted to the temporary directory, which may be full later.
    Native.load();
    return new RunEngine(
        RunRecovery.recoverStore(directory, runDirectory, settings), settings, workers);
  }

  private void repeatTask(ScheduledExecutorService thread, Workers.Task task) {
    var _ =
        thread.scheduleWithFixedDelay(
            workers.guardTask(task), 0, MAINTENANCE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void runMaintenance() throws IOException {
    compactor.startDueWork();
    long startNanos = System.nanoTime();
    if (startNanos - metricsDueNanos >= 0) {
      metrics = metrics.update(catalog, damage.segments());
      metricsDueNanos =
          startNanos
              + Math.min(
                  METRICS_PAUSE_FACTOR * (System.nanoTime() - startNanos), MAX_METRICS_PAUSE_NANOS);
    }
  }

  /** Returns the metadata that was durable at start-up. */
  StoreMetadata getRecoveredMetadata() {
    return recovered;
  }

  RunCatalog getCatalog() {
    return catalog;
  }

  /**
   * Adds existing runs like a flush, after those that have started. {@code createEdits} is called
   * with the catalog's monitor.
   */
  void addRuns(FullDiskRetry.Operation<List<RunCatalog.Edit>> createEdits, Runnable onAdded) {
    flushThread.execute(
        workers.guardTask(() -> {
          synchronized (catalog) {
            catalog.commitFlush(
                createEdits.run(), openViews -> publishViews(openViews.get(), onAdded));
          }
        }));
  }

  DamagedSegments getDamagedSegments() {
    return damage.segments();
  }

  /** Returns the view that has exactly the flushes of {@code segmentId} that have completed. */
  Shared<RunView> getView(long segmentId) {
    Shared<RunView> view = viewsBySegment.get(segmentId);
    return view != null ? view : emptyView;
  }

  /**
   * Writes {@code inputs}, and then makes {@code metadata} durable. Flushes complete in order.
   *
   * @param onFlushed runs in the owner thread's task that replaces the views
   */
  void startFlush(
      List<FlushInput> inputs,
      long memoryBytes,
      @Nullable StoreMetadata metadata,
      Runnable onFlushed) {
    int fileCount =
        Math.clamp(
            Math.ceilDiv(MAX_FLUSH_FILE_COUNT * memoryBytes, bufferBytes), 1, MAX_FLUSH_FILE_COUNT);
    flushThread.execute(
        workers.guardTask(() -> writeFlush(inputs, fileCount, metadata, onFlushed)));
  }

  private void writeFlush(
      List<FlushInput> inputs, int fileCount, @Nullable StoreMetadata metadata, Runnable onFlushed)
      throws IOException, InterruptedException {
    awaitCompaction();
    // After a failure, the files stay for the next start, because the manifest may list them.
    var flush = new RunFlush(catalog, retry);
    flushPacer.runTasks(flush.createTasks(inputs, bufferBytes, fileCount, flushPacer));
    if (workers.isStopped()) {
      return; // A task has failed or was skipped, so the metadata must not be checkpointed.
    }
    if (metadata != null) {
      flush.writeStates(metadata.states());
    }
    flushedBytes += flush.getWrittenBytes();
    budget.measureFreeBytes();
    if (metadata == null) {
      catalog.commitFlush(flush.getEdits(), openViews -> publishViews(openViews.get(), onFlushed));
    } else {
      catalog.commitCheckpoint(
          flush.getEdits(),
          metadata.segments(),
          openViews -> publishViews(openViews.get(), onFlushed));
    }
    flush.close();
    maintenanceThread.execute(workers.guardTask(this::runMaintenance));
  }

  /**
   * Slows flushes to what compaction can take. The delay grows with the backlog but is finite,
   * because a compaction may lack the space. See journal/compaction-stalls.md.
   */
  private void awaitCompaction() throws InterruptedException {
    long startNanos = System.nanoTime();
    budget.setRate(
        compactionPacer.updateRate(
            startNanos, COMPACTION_RATE_FACTOR * flushedBytes, metrics.maxWindowRunCount()));
    while (!workers.isStopped()
        && System.nanoTime() - startNanos
            < DELAY_PER_EXCESS_RUN.toNanos()
                * (metrics.maxWindowRunCount() - MAX_UNDELAYED_RUN_COUNT)) {
      Thread.sleep(DELAY_POLL_INTERVAL);
    }
  }

  /**
   * Any thread may call this. The owner thread replaces the views, and runs {@code onPublished}.
   */
  private void publishViews(Map<Long, RunView> views, Runnable onPublished) {
    workers.runOnOwner(() -> {
      views.forEach(this::replaceView);
      onPublished.run();
    });
  }

  private void replaceView(long segmentId, @Nullable RunView view) {
    Shared<RunView> previous;
    if (view == null) {
      previous = viewsBySegment.remove(segmentId);
    } else {
      viewCount++;
      previous = viewsBySegment.put(segmentId, new Shared<>(view, this::disposeView));
    }
    if (previous != null) {
      previous.release();
    }
  }

  private void disposeView(RunView view) {
    viewCount--;
    releasedViews.add(view, 1);
  }

  private void releaseViews(List<RunView> views) throws IOException {
    for (RunView view : views) {
      view.releaseRuns(catalog.getFiles());
    }
  }

  /** See {@link FlushPacer#setBacklog}. */
  void setBacklog(double backlog) {
    flushPacer.setBacklog(backlog);
  }

  /** Frees the space of segments that no checkpoint, read or snapshot refers to. */
  void deleteSegments(List<Long> segmentIds) {
    maintenanceThread.execute(
        workers.guardTask(() -> {
          catalog.deleteSegments(segmentIds);
          // This follows the last views that compactions have published.
          workers.runOnOwner(() -> segmentIds.forEach(segmentId -> replaceView(segmentId, null)));
          for (long segmentId : segmentIds) {
            damage.segments().removeSegment(segmentId);
          }
        }));
  }

  void setRetention(long segmentId, Retention retention) {
    maintenanceThread.execute(() -> catalog.setRetention(segmentId, retention));
  }

  long getFreeDiskBytes() {
    return budget.getMeasuredFreeBytes();
  }

  RowStoreMetrics.Disk getDiskMetrics() {
    RunMetrics current = metrics;
    return new RowStoreMetrics.Disk(
        current.sizeBytes(),
        current.garbageBytes(),
        budget.getBudgetBytes(),
        current.runCount(),
        current.maxWindowRunCount(),
        viewCount - viewsBySegment.size() + 1);
  }

  /** Closes the workers, and then the files. Any thread may call this. */
  @Override
  public void close() {
    workers.stop();
    retry.setEnabled(false);
    workers.close();
    try (cache) {
      catalog.getFiles().close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
