package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowStoreMetrics;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Keeps the rows in RocksDB, in column families that segments share. */
final class FamilyEngine implements FileEngine {
  private static final Duration COMPACTION_POLL_INTERVAL = Duration.ofMillis(20);
  private static final long IDLE_ITERATOR_TIMEOUT_MILLIS = 1000;
  private static final long RECLAIM_DELAY_MILLIS = 100;
  private static final long URGENT_RECLAIM_DELAY_MILLIS = 10;
  private static final long SPACE_CHECK_DELAY_MILLIS = 100;

  private final RowFiles files;
  private final Workers workers;
  private final StoreMetadata recovered;
  private final ScheduledExecutorService flushThread;
  private final FlushPacer pacer;
  private final SpaceReclaimer reclaimer;
  private final LargeTables largeTables;
  private Shared<FileView> view;
  private volatile RowStoreMetrics.Disk diskMetrics = RowStoreMetrics.Disk.NONE;

  FamilyEngine(
      RowFiles files, Workers workers, StoreMetadata recovered, RowStoreSettings settings) {
    this.files = files;
    this.workers = workers;
    this.recovered = recovered;
    files.setFullDiskRetryEnabled(true);
    largeTables = new LargeTables(files, settings.bufferBytes());
    flushThread = workers.createBackgroundPool("rows-flush", 1);
    pacer = new FlushPacer(workers, System::nanoTime);
    reclaimer = new SpaceReclaimer(files, workers, () -> publishView(() -> {}));
    view = shareView(files.openView());
    workers
        .createPool("rows-space", 1)
        .scheduleWithFixedDelay(
            workers.guardTask(() -> files.getCompactionSpace().enforceBudget(files.getDatabase())),
            0,
            SPACE_CHECK_DELAY_MILLIS,
            TimeUnit.MILLISECONDS);
    flushThread.scheduleWithFixedDelay(
        workers.guardTask(files::closeIdleIterators),
        IDLE_ITERATOR_TIMEOUT_MILLIS,
        IDLE_ITERATOR_TIMEOUT_MILLIS,
        TimeUnit.MILLISECONDS);
    scheduleReclaimStep();
    FileScrubber.start(files, workers, settings.scrubInterval());
  }

  static FamilyEngine open(StoreDirectory directory, RowStoreSettings settings, Workers workers)
      throws IOException {
    RocksLibrary.loadLibrary();
    RowFiles files = null;
    FamilyEngine engine = null;
    try {
      files = openFiles(directory, settings);
      if (IngestionRecovery.restoreFiles(directory, files)) {
        // A compaction may already have failed on a file that was missing.
        files.close();
        files = null;
        files = new RowFiles(directory, settings);
      }
      directory.deleteStagingFiles();
      StoreMetadata recovered = files.recoverMetadata();
      List<Long> orphanIds = files.findOrphanSegments(recovered);
      engine = new FamilyEngine(files, workers, recovered, settings);
      if (!orphanIds.isEmpty()) {
        engine.deleteSegments(orphanIds);
      }
      return engine;
    } catch (RocksDBException failure) {
      throw directory.translateFailure(failure);
    } finally {
      if (engine == null && files != null) {
        files.close();
      }
    }
  }

  private static RowFiles openFiles(StoreDirectory directory, RowStoreSettings settings)
      throws IOException, RocksDBException {
    try {
      return new RowFiles(directory, settings);
    } catch (RocksDBException failure) {
      if (StoreDirectory.isDamage(failure)
          && TornManifest.truncateTornAppend(directory, settings)) {
        return new RowFiles(directory, settings);
      }
      throw failure;
    }
  }

  private void scheduleReclaimStep() {
    flushThread.schedule(
        workers.guardTask(() -> {
          reclaimer.runStep();
          diskMetrics = files.collectMetrics();
          scheduleReclaimStep();
        }),
        reclaimer.hasUrgentWork() ? URGENT_RECLAIM_DELAY_MILLIS : RECLAIM_DELAY_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public StoreMetadata getRecoveredMetadata() {
    return recovered;
  }

  @Override
  public DamagedSegments getDamagedSegments() {
    return files.getDamagedSegments();
  }

  @Override
  public Shared<FileView> getView(long segmentId) {
    return view;
  }

  @Override
  public void startFlush(
      List<FlushInput> inputs,
      long memoryBytes,
      @Nullable StoreMetadata metadata,
      Runnable onFlushed) {
    flushThread.execute(
        workers.guardTask(() -> writeFiles(inputs, memoryBytes, metadata, onFlushed)));
  }

  private void writeFiles(
      List<FlushInput> inputs,
      long memoryBytes,
      @Nullable StoreMetadata metadata,
      Runnable onFlushed)
      throws IOException, RocksDBException, InterruptedException {
    files.paceCompaction();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < files.getFlushDelay().toNanos()
        || !files.getCompactionSpace().canFlush(memoryBytes)) {
      if (workers.isStopped()) {
        return;
      }
      Thread.sleep(COMPACTION_POLL_INTERVAL);
    }
    largeTables.updateTables(inputs);
    pacer.runTasks(FlushWriter.createTasks(files, pacer, largeTables, inputs));
    if (workers.isStopped()) {
      return; // A task has failed or was skipped, so the metadata must not be checkpointed.
    }
    if (metadata != null) {
      files.writeMetadata(metadata);
    }
    files.getCompactionSpace().updateBudget();
    publishView(onFlushed);
  }

  /**
   * Called on the flush thread. Replaces the view on the owner thread, and then runs {@code
   * onPublished} there.
   */
  private void publishView(Runnable onPublished) {
    FileView nextView = files.openView();
    workers.runOnOwner(() -> {
      view.release();
      view = shareView(nextView);
      onPublished.run();
    });
  }

  private Shared<FileView> shareView(FileView fileView) {
    return new Shared<>(
        fileView,
        released -> flushThread.execute(workers.guardTask(() -> files.closeView(released))));
  }

  @Override
  public void setBacklog(double backlog) {
    pacer.setBacklog(backlog);
  }

  @Override
  public void deleteSegments(List<Long> segmentIds) {
    flushThread.execute(workers.guardTask(() -> reclaimer.deleteSegments(segmentIds)));
  }

  @Override
  public void setRetention(long segmentId, Retention retention) {
    flushThread.execute(() -> reclaimer.setRetention(segmentId, retention));
  }

  @Override
  public long getFreeDiskBytes() {
    return files.getCompactionSpace().getMeasuredFreeBytes();
  }

  @Override
  public RowStoreMetrics.Disk getDiskMetrics() {
    return diskMetrics;
  }

  @Override
  public void close() {
    workers.stop();
    files.getManualCompactions().cancelFullCompaction();
    files.setFullDiskRetryEnabled(false);
    workers.close();
    files.close();
  }
}
