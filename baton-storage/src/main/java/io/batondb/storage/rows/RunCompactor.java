package io.batondb.storage.rows;

import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.CompactionPlanner.Job;
import io.batondb.storage.rows.RunCatalog.Edit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops obsolete runs, and runs compactions on its threads. Thread-safe. */
final class RunCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunCompactor.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RunCatalog catalog;
  private final CompactionPlanner planner;
  private final CompactionBudget budget;
  private final Workers workers;
  private final Executor threads;
  private final int threadCount;
  private final RunDamage damage;
  private final RunCatalog.Publisher publisher;

  // Guarded by the catalog.
  private final List<Job> runningJobs = new ArrayList<>();
  private long retryAtNanos = System.nanoTime();

  RunCompactor(
      RunCatalog catalog,
      CompactionBudget budget,
      RunDamage damage,
      Workers workers,
      RowStoreSettings settings,
      RunCatalog.Publisher publisher) {
    this.catalog = catalog;
    this.budget = budget;
    this.damage = damage;
    this.workers = workers;
    this.publisher = publisher;
    planner = new CompactionPlanner(catalog, settings);
    threadCount = settings.compactionThreadCount();
    threads = workers.createBackgroundPool("rows-compact", threadCount);
  }

  /** Starts all work that is due, as far as threads and space allow. It blocks. */
  void startDueWork() throws IOException {
    List<Edit> edits;
    synchronized (catalog) {
      edits = planner.findObsoleteRuns();
      edits.forEach(edit -> edit.removedRuns().forEach(run -> run.compacting = true));
    }
    if (!edits.isEmpty()) {
      catalog.commitEdits(edits, publisher);
    }
    budget.measureFreeBytes();
    synchronized (catalog) {
      while (runningJobs.size() < threadCount && System.nanoTime() - retryAtNanos >= 0) {
        // One thread stays free for the runs of new flushes.
        boolean mayBeLong =
            runningJobs.stream().filter(Job::isLong).count() < Math.max(1, threadCount - 1);
        long reservedBytes = runningJobs.stream().mapToLong(Job::getOutputBytes).sum();
        Job job = planner.planJob(budget.getBudgetBytes() - reservedBytes, mayBeLong);
        if (job.tasks.isEmpty()) {
          return;
        }
        runningJobs.add(job);
        threads.execute(workers.guardTask(() -> runJob(job)));
      }
    }
  }

  private void runJob(Job job) throws IOException {
    List<CompactionTask> intactTasks = new ArrayList<>(job.tasks);
    // A compaction does not wait for space: it frees what it has taken.
    var file =
        new RunFileWriter(
            catalog.getFiles(), new FullDiskRetry(), budget.createThrottle(job.getOutputBytes()));
    boolean aborted = !writeAndCommit(job, file, intactTasks);
    file.close();
    synchronized (catalog) {
      runningJobs.remove(job);
      // The inputs of a task that has met damage are never chosen again.
      intactTasks.forEach(this::endTask);
      retryAtNanos = aborted ? System.nanoTime() + RETRY_DELAY_NANOS : retryAtNanos;
    }
    for (CompactionTask task : job.tasks) {
      task.view().releaseRuns(catalog.getFiles());
    }
    startDueWork();
  }

  /** Returns false if the disk has too little space. */
  private boolean writeAndCommit(Job job, RunFileWriter file, List<CompactionTask> intactTasks)
      throws IOException {
    List<Edit> edits = new ArrayList<>();
    try {
      var writer = new RunWriter(file);
      for (CompactionTask task : job.tasks) {
        try {
          edits.add(
              new Edit(task.segment(), task.inputs(), task.writeRuns(writer, workers::isStopped)));
        } catch (DamagedRunException failure) {
          intactTasks.remove(task);
          damage.reportDamage(task.segment(), failure);
        } catch (CompactionTask.CancelledException _) {
          // The other tasks' runs follow the incomplete one.
        }
      }
      file.finishFile();
    } catch (IOException failure) {
      if (!(failure instanceof CompactionBudget.NoSpaceException)
          && !FullDiskRetry.isCausedByFullDisk(failure)) {
        throw failure;
      }
      LOGGER.info("a compaction was aborted: {}", failure.getMessage());
      return false;
    }
    if (!workers.isStopped()) {
      catalog.commitEdits(edits, publisher);
    }
    return true;
  }

  private void endTask(CompactionTask task) {
    SegmentRuns segment = task.segment();
    segment.setCompacting(task.inputs(), false);
    if (task.collectsGarbage() || task.inputs().getFirst().isPacked()) {
      // Tombstones in other windows may have become collectable.
      segment.garbageShares = new HashMap<>(segment.garbageShares);
      segment.garbageShares.remove(SegmentRuns.getGroupKey(task.inputs().getFirst()));
      segment.recordReclaimableChange();
    }
    catalog.recordChange(segment);
  }
}
