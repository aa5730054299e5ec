package io.batondb.storage.rows;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;

/**
 * Chooses the next job of the reclaim thread: an estimate of garbage, or one of the {@link
 * ManualCompactions}. At most one job is pending. It runs on the flush thread.
 */
final class CompactionScheduler {
  /** A full compaction is worth its cost once deletes hide this share of a family. */
  private static final double FULL_COMPACTION_DELETED_SHARE = 0.25;

  /** An {@link OverwriteSweep} precedes a compaction if this share of the garbage needs it. */
  private static final double SWEEP_GARBAGE_SHARE = 0.25;

  private static final int CHECKS_PER_WINDOW = 4;

  /** A window is complete once it has grown by less than this share between two checks. */
  private static final double COMPLETE_WINDOW_GROWTH = 0.02;

  /** A complete window is merged unless its oldest run has this share of it already. */
  private static final double MERGED_WINDOW_SHARE = 0.9;

  private static final int MAX_UNMERGED_RUN_COUNT = 2;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long COLLECTING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RowFiles files;
  private final GarbageMonitor garbage;
  private final Consumer<Workers.Task> runNow;
  private final Consumer<Workers.Task> runAfterOpenViews;
  private @Nullable OverwriteSweep sweep;
  private long collectedAtNanos = System.nanoTime() - COLLECTING_NANOS;
  private volatile boolean jobPending;

  /** Whether no garbage has been collected since the last estimate. */
  private boolean estimatesFresh;

  /** A merge of small runs does not wait for a job, which may itself wait long for a view. */
  private volatile boolean mergePending;

  /** Both consumers run their task on the reclaim thread. */
  CompactionScheduler(
      RowFiles files,
      GarbageMonitor garbage,
      Consumer<Workers.Task> runNow,
      Consumer<Workers.Task> runAfterOpenViews) {
    this.files = files;
    this.garbage = garbage;
    this.runNow = runNow;
    this.runAfterOpenViews = runAfterOpenViews;
  }

  /**
   * Returns whether garbage was collected so recently that the next job may be due at any moment.
   */
  boolean isCollecting() {
    return (sweep != null && !sweep.isComplete())
        || System.nanoTime() - collectedAtNanos < COLLECTING_NANOS;
  }

  /** Does one bounded step of work. */
  void runStep() throws IOException, RocksDBException {
    if (!mergePending) {
      mergeRunsWithoutSpace();
    }
    if (sweep != null) {
      sweep.runStep();
    }
    if (!jobPending) {
      startNextJob();
    }
  }

  private void mergeRunsWithoutSpace() throws RocksDBException {
    long budgetBytes = files.getCompactionSpace().getBudgetBytes();
    for (Family family : files.listFamilies()) {
      if (isAvailable(family)
          && files.getSizeBytes(family) > budgetBytes
          && files.countLevel0Files(family)
              >= RocksOptions.SORTED_RUN_TARGET + RocksOptions.MIN_MERGE_WIDTH) {
        mergePending = true;
        runNow.accept(() -> {
          if (!files.getManualCompactions().mergeSmallestRuns(family)) {
            family.retryAtNanos = System.nanoTime() + RETRY_DELAY_NANOS;
          }
          mergePending = false;
        });
        return;
      }
    }
  }

  private void startNextJob() throws RocksDBException {
    if (sweep != null && sweep.isComplete()) {
      Family family = sweep.getFamily();
      family.estimate = new GarbageSampler.Estimate(family.estimate.garbageBytes(), 0);
      sweep = null;
      if (!family.dropped && canCompact(family)) {
        compactFamily(family);
        return;
      }
    }
    // A compaction precedes the next estimate, which continuous overwrites always make due.
    Family worst = sweep == null && garbage.hasExcessGarbage() ? findWorstFamily() : null;
    if (worst != null && (estimatesFresh || !garbage.isSamplingDue())) {
      estimatesFresh = false;
      if (worst.estimate.crossFamilyBytes() > SWEEP_GARBAGE_SHARE * worst.getGarbageBytes()) {
        sweep = new OverwriteSweep(files, runNow, worst);
      } else {
        compactFamily(worst);
      }
      return;
    }
    for (Family family : files.listFamilies()) {
      if ((hasManyDeletes(family) || isUnmergedCompleteWindow(family)) && canCompact(family)) {
        compactFamily(family);
        return;
      }
    }
    if (sweep == null && garbage.isSamplingDue()) {
      estimatesFresh = true;
      startJob(runNow, garbage.createSamplingTask());
    }
  }

  /** Returns the family whose compaction frees the most per written byte, among those that fit. */
  private @Nullable Family findWorstFamily() throws RocksDBException {
    Family worst = null;
    // A store above the limit has such a family, so none below it is worth a rewrite.
    double maxShare = GarbageMonitor.MAX_GARBAGE_SHARE;
    for (Family family : files.listFamilies()) {
      double share = (double) family.getGarbageBytes() / Math.max(1, files.getSizeBytes(family));
      if (share > maxShare && canCompact(family)) {
        worst = family;
        maxShare = share;
      }
    }
    return worst;
  }

  private static boolean isAvailable(Family family) {
    return !family.isDamaged() && System.nanoTime() - family.retryAtNanos >= 0;
  }

  private boolean canCompact(Family family) throws RocksDBException {
    return isAvailable(family)
        && files.getSizeBytes(family) - family.getGarbageBytes()
            <= files.getCompactionSpace().getBudgetBytes();
  }

  private boolean hasManyDeletes(Family family) throws RocksDBException {
    return family.deletedBytes > 0
        && family.deletedBytes > FULL_COMPACTION_DELETED_SHARE * files.getSizeBytes(family);
  }

  /**
   * A look-up probes every run of every window, so a window that no longer grows is merged into one
   * run.
   */
  private boolean isUnmergedCompleteWindow(Family family) throws RocksDBException {
    long intervalNanos = family.getName().windowMicros() * 1000 / CHECKS_PER_WINDOW;
    if (!family.getName().isWindow() || System.nanoTime() - family.checkedAtNanos < intervalNanos) {
      return false;
    }
    long sizeBytes = files.getSizeBytes(family);
    boolean complete = family.ingestedBytes < COMPLETE_WINDOW_GROWTH * sizeBytes;
    family.checkedAtNanos = System.nanoTime();
    family.ingestedBytes = 0;
    if (!complete) {
      return false;
    }
    List<LevelMetaData> levels =
        files.getDatabase().getColumnFamilyMetaData(family.getHandle()).levels();
    long runCount =
        levels.getFirst().files().size()
            + levels.stream().skip(1).filter(level -> level.size() > 0).count();
    return runCount > MAX_UNMERGED_RUN_COUNT
        && levels.getLast().size() < MERGED_WINDOW_SHARE * sizeBytes;
  }

  private void compactFamily(Family family) {
    long garbageBytes = family.getGarbageBytes();
    family.estimate = new GarbageSampler.Estimate(garbageBytes, family.estimate.crossFamilyBytes());
    family.deletedBytes = 0;
    if (garbageBytes > 0) {
      collectedAtNanos = System.nanoTime();
    }
    startJob(
        runAfterOpenViews,
        () -> {
          long remainingBytes = family.estimate.crossFamilyBytes();
          if (files.getManualCompactions().compactFamily(family, garbageBytes - remainingBytes)) {
            family.estimate = new GarbageSampler.Estimate(remainingBytes, remainingBytes);
          } else {
            family.retryAtNanos = System.nanoTime() + RETRY_DELAY_NANOS;
          }
        });
  }

  private void startJob(Consumer<Workers.Task> executor, Workers.Task job) {
    jobPending = true;
    executor.accept(() -> {
      job.run();
      jobPending = false;
    });
  }
}
