package io.batondb.storage.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reads index pages into the {@link IndexCache} while that has free slots, so that look-ups find
 * them after a restart, a compaction or a switchover. It has one read in progress at a time.
 */
final class IndexLoader {
  private static final long STEP_DELAY_MILLIS = 500;

  /** A smaller run would leave most of its slot empty, and is loaded by its first look-up. */
  static final int MIN_ROW_COUNT = 1024;

  private final RunCatalog catalog;
  private final IndexCache cache;
  private final RunDamage damage;
  private final Workers workers;

  /** The catalog's change count when all of its runs were last found to be loaded. */
  private long loadedChangeCount = -1;

  private record PendingRun(SegmentRuns segment, Run run) {}

  IndexLoader(RunCatalog catalog, IndexCache cache, RunDamage damage, Workers workers) {
    this.catalog = catalog;
    this.cache = cache;
    this.damage = damage;
    this.workers = workers;
  }

  static void start(RunCatalog catalog, IndexCache cache, RunDamage damage, Workers workers) {
    var _ =
        workers
            .createBackgroundPool("rows-index", 1)
            .scheduleWithFixedDelay(
                workers.guardTask(new IndexLoader(catalog, cache, damage, workers)::runStep),
                STEP_DELAY_MILLIS,
                STEP_DELAY_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  void runStep() throws IOException {
    long changeCount = catalog.getChangeCount();
    if (changeCount == loadedChangeCount || !canContinue()) {
      return;
    }
    for (PendingRun pending : listPendingRuns()) {
      if (!canContinue()) {
        return;
      }
      loadRun(pending.segment(), pending.run());
    }
    loadedChangeCount = changeCount;
  }

  private boolean canContinue() {
    return !workers.isStopped() && cache.hasFreeSlot();
  }

  private List<PendingRun> listPendingRuns() {
    List<PendingRun> pendingRuns = new ArrayList<>();
    synchronized (catalog) {
      for (SegmentRuns segment : catalog.getSegments()) {
        for (Run run : segment.runs) {
          if (!run.indexLoaded && run.getDescriptor().rowCount() >= MIN_ROW_COUNT) {
            pendingRuns.add(new PendingRun(segment, run));
          }
        }
      }
    }
    return pendingRuns;
  }

  private void loadRun(SegmentRuns segment, Run run) throws IOException {
    synchronized (catalog) {
      // Several segments list a packed run.
      if (run.indexLoaded || !segment.runs.contains(run)) {
        return;
      }
      run.getFile().retain();
    }
    try {
      int pageCount = run.getPageTable().getPageCount();
      int page = 0;
      for (; page < pageCount && canContinue(); page++) {
        run.cachePageIfAbsent(page, cache);
      }
      run.indexLoaded = page == pageCount;
    } catch (DamagedRunException failure) {
      run.indexLoaded = true;
      damage.reportDamage(segment, failure);
    }
    synchronized (catalog) {
      if (!segment.runs.contains(run)) {
        run.evictPages(cache);
      }
    }
    catalog.getFiles().releaseFile(run.getFile());
  }
}
