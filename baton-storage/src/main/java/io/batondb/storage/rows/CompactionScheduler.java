package io.batondb.storage.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDBException;

/**
 * Chooses the next round of background jobs: an estimate of garbage, the sweeps and compactions of
 * all families that an estimate calls for, or one of the other {@link ManualCompactions}. It runs
 * on the flush thread.
 */
final class CompactionScheduler {
  /** A full compaction is worth its cost once deletes hide this share of a family. */
  private static final double FULL_COMPACTION_DELETED_SHARE = 0.25;

  /** An {@link OverwriteSweep} precedes a compaction if this share of the garbage needs it. */
  private static final double SWEEP_GARBAGE_SHARE = 0.25;

  /** Below the limit, so that a round also covers the overwrites that arrive during it. */
  private static final double TARGET_GARBAGE_SHARE = 0.1;

  private static final int CHECKS_PER_WINDOW = 4;

  /** A window is complete once it has grown by less than this share between two checks. */
  private static final double COMPLETE_WINDOW_GROWTH = 0.02;

  /** A complete window is merged unless its oldest run has this share of it already. */
  private static final double MERGED_WINDOW_SHARE = 0.9;

  private static final int MAX_UNMERGED_RUN_COUNT = 2;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SWEEP_POLL_MILLIS = 20;
  private static final long COLLECTING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RowFiles files;
  private final GarbageMonitor garbage;
  private final Consumer<Workers.Task> runNow;
  private final Consumer<Workers.Task> runAfterOpenViews;
  private final List<Consumer<Workers.Task>> sweepThreads;
  private int sweepCount;
  private int smallFileCheckCount;
  private final Queue<Family> sweptFamilies = new ConcurrentLinkedQueue<>();
  private long collectedAtNanos = System.nanoTime() - COLLECTING_NANOS;

  /** At most one per family. */
  private final AtomicInteger pendingJobCount = new AtomicInteger();

  /** Whether no garbage has been collected since the last estimate. */
  private boolean estimatesFresh;

  /** A merge of small runs does not wait for a job, which may itself wait long for a view. */
  private volatile boolean mergePending;

  /** {@code runNow} and {@code runAfterOpenViews} run their task on the reclaim thread. */
  CompactionScheduler(
      RowFiles files,
      GarbageMonitor garbage,
      Consumer<Workers.Task> runNow,
      Consumer<Workers.Task> runAfterOpenViews,
      List<Consumer<Workers.Task>> sweepThreads) {
    this.sweepThreads = sweepThreads;
    this.files = files;
    this.garbage = garbage;
    this.runNow = runNow;
    this.runAfterOpenViews = runAfterOpenViews;
  }

  /**
   * Returns whether garbage was collected so recently that the next job may be due at any moment.
   */
  boolean isCollecting() {
    return System.nanoTime() - collectedAtNanos < COLLECTING_NANOS;
  }

  /** Does one bounded step of work. */
  void runStep() throws IOException, RocksDBException {
    if (!mergePending) {
      mergeRunsWithoutSpace();
    }
    for (Family family = sweptFamilies.poll(); family != null; family = sweptFamilies.poll()) {
      family.estimate = new GarbageSampler.Estimate(family.estimate.garbageBytes(), 0);
      if (!family.dropped && canCompact(family)) {
        compactFamily(family, true);
      }
      pendingJobCount.decrementAndGet();
    }
    if (pendingJobCount.get() == 0) {
      startNextRound();
    }
  }

  private void mergeRunsWithoutSpace() throws RocksDBException {
    // RocksDB reserves the input of an automatic full compaction twice.
    long budgetBytes = files.getCompactionSpace().getBudgetBytes() / 2;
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

  private void startNextRound() throws RocksDBException {
    // A compaction precedes the next estimate, which continuous overwrites always make due.
    if (garbage.hasExcessGarbage() && (estimatesFresh || !garbage.isSamplingDue())) {
      List<Family> worstFamilies = findWorstFamilies();
      if (!worstFamilies.isEmpty()) {
        estimatesFresh = false;
        worstFamilies.forEach(this::collectGarbage);
        return;
      }
    }
    for (Family family : files.listFamilies()) {
      if ((hasManyDeletes(family) || isUnmergedCompleteWindow(family)) && canCompact(family)) {
        compactFamily(family, false);
        return;
      }
    }
    if (garbage.isSamplingDue()) {
      estimatesFresh = true;
      startJob(runNow, garbage.createSamplingTask());
    }
    mergeSmallFiles();
  }

  /** Examines one family per call, because listing its files is expensive. */
  private void mergeSmallFiles() {
    List<Family> families = files.listFamilies();
    if (families.isEmpty()) {
      return;
    }
    Family family = families.get(Math.floorMod(smallFileCheckCount, families.size()));
    ManualCompactions compactions = files.getManualCompactions();
    List<String> names = isAvailable(family) ? compactions.findSmallFiles(family) : List.of();
    if (names.isEmpty()) {
      smallFileCheckCount++;
      return;
    }
    startJob(
        runNow,
        () -> {
          if (!compactions.mergeSmallFiles(family, names)) {
            family.retryAtNanos = System.nanoTime() + RETRY_DELAY_NANOS;
          }
        });
  }

  /**
   * Returns enough families to reach {@link #TARGET_GARBAGE_SHARE}: those that fit, and whose
   * compaction frees the most per written byte.
   */
  private List<Family> findWorstFamilies() throws RocksDBException {
    List<Map.Entry<Family, Double>> shares = new ArrayList<>();
    for (Family family : files.listFamilies()) {
      double share = (double) family.getGarbageBytes() / Math.max(1, files.getSizeBytes(family));
      // A store above the limit has such a family, so none below it is worth a rewrite.
      if (share > GarbageMonitor.MAX_GARBAGE_SHARE && canCompact(family)) {
        shares.add(Map.entry(family, share));
      }
    }
    shares.sort(Map.Entry.comparingByValue());
    List<Family> worstFamilies = new ArrayList<>();
    double excessBytes = files.getGarbageBytes() - TARGET_GARBAGE_SHARE * files.getTotalBytes();
    while (excessBytes > 0 && !shares.isEmpty()) {
      worstFamilies.add(shares.removeLast().getKey());
      excessBytes -= worstFamilies.getLast().getGarbageBytes();
    }
    return worstFamilies;
  }

  private void collectGarbage(Family family) {
    if (family.estimate.crossFamilyBytes() > SWEEP_GARBAGE_SHARE * family.getGarbageBytes()) {
      collectedAtNanos = System.nanoTime();
      pendingJobCount.incrementAndGet();
      continueSweep(
          family,
          new OverwriteSweep(files, runNow, family),
          sweepThreads.get(Math.floorMod(sweepCount++, sweepThreads.size())));
    } else {
      compactFamily(family, true);
    }
  }

  /** Each step is a task of its own, so that dropped families are closed in between. */
  private void continueSweep(Family family, OverwriteSweep sweep, Consumer<Workers.Task> thread) {
    thread.accept(() -> {
      if (!sweep.runStep()) {
        Thread.sleep(SWEEP_POLL_MILLIS);
      }
      if (sweep.isComplete()) {
        sweptFamilies.add(family);
      } else {
        continueSweep(family, sweep, thread);
      }
    });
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

  private void compactFamily(Family family, boolean urgent) {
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
          if (files
              .getManualCompactions()
              .compactFamily(family, garbageBytes - remainingBytes, urgent)) {
            family.estimate = new GarbageSampler.Estimate(remainingBytes, remainingBytes);
          } else {
            family.retryAtNanos = System.nanoTime() + RETRY_DELAY_NANOS;
          }
        });
  }

  private void startJob(Consumer<Workers.Task> executor, Workers.Task job) {
    pendingJobCount.incrementAndGet();
    executor.accept(() -> {
      job.run();
      pendingJobCount.decrementAndGet();
    });
  }
}
