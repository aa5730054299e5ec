package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what a compaction of each window would drop, by compacting small key ranges without
 * writing them. One rule therefore covers overwritten, removed and expired rows, and tombstones. It
 * runs on a thread of its own, and takes the segment that has changed most.
 */
final class GarbageEstimator {
  private static final int SAMPLE_COUNT = 8;
  private static final int SAMPLE_BYTES = 8 << 10;

  /** Bounds a sample whose keys are mostly removals. */
  private static final int MAX_SAMPLE_KEYS = 1024;

  /** A segment is sampled once the inverse of this share of it has changed. */
  private static final int MIN_CHANGE_DIVISOR = 32;

  /** While it finds little garbage, it pauses for this many times as long as it has worked. */
  private static final int PAUSE_FACTOR = 100;

  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A sample of a large segment takes thousands of disk reads. */
  private static final long MAX_UNCACHED_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long IDLE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final RunCatalog catalog;
  private final RunDamage damage;
  private final Workers workers;
  private final ScheduledExecutorService thread;
  private final SplittableRandom random = new SplittableRandom();

  private GarbageEstimator(RunCatalog catalog, RunDamage damage, Workers workers) {
    this.catalog = catalog;
    this.damage = damage;
    this.workers = workers;
    thread = workers.createBackgroundPool("rows-sample", 1);
  }

  static void start(RunCatalog catalog, RunDamage damage, Workers workers) {
    new GarbageEstimator(catalog, damage, workers).scheduleStep(IDLE_PAUSE_NANOS);
  }

  private void scheduleStep(long pauseNanos) {
    var _ =
        thread.schedule(
            workers.guardTask(() -> scheduleStep(runStep())), pauseNanos, TimeUnit.NANOSECONDS);
  }

  /** Returns the pause before the next step. */
  private long runStep() throws IOException {
    SegmentRuns segment;
    RunView view;
    Retention retention;
    synchronized (catalog) {
      segment = findMostChangedSegment();
      if (segment == null) {
        return IDLE_PAUSE_NANOS;
      }
      segment.changedBytes = 0;
      view = catalog.openBackgroundView(segment);
      retention = segment.retention;
    }
    long startNanos = System.nanoTime();
    Map<Run, Double> shares = new HashMap<>();
    try {
      for (List<Run> window : SegmentRuns.groupRuns(view.runs())) {
        if (isWorthRewriting(window.getFirst().getLabel(), retention)) {
          shares.put(window.getFirst(), estimateShare(view, window, retention));
        }
      }
    } catch (DamagedRunException failure) {
      damage.reportDamage(segment, failure);
    }
    long pauseNanos =
        Math.min(
            PAUSE_FACTOR * (System.nanoTime() - startNanos),
            view.uncached() ? MAX_UNCACHED_PAUSE_NANOS : MAX_PAUSE_NANOS);
    publishShares(segment, shares);
    view.releaseRuns(catalog.getFiles());
    return shares.values().stream().anyMatch(share -> share > MergePolicy.MAX_GARBAGE_SHARE)
        ? 0
        : pauseNanos;
  }

  /** A window whose rows have begun to expire is soon dropped unread. */
  private static boolean isWorthRewriting(RunDescriptor.Label label, Retention retention) {
    return !label.removals() && !WindowWriter.hasBegunToExpire(label, retention);
  }

  private @Nullable SegmentRuns findMostChangedSegment() {
    SegmentRuns selected = null;
    for (SegmentRuns segment : catalog.getSegments()) {
      if (segment.changedBytes > (selected == null ? 0 : selected.changedBytes)
          && segment.changedBytes >= SegmentRuns.sumRawBytes(segment.runs) / MIN_CHANGE_DIVISOR) {
        selected = segment;
      }
    }
    return selected;
  }

  /**
   * {@code shares} has one run of each window, which shows whether that has been rewritten since.
   */
  private void publishShares(SegmentRuns segment, Map<Run, Double> shares) {
    synchronized (catalog) {
      segment.garbageShares = new HashMap<>();
      shares.forEach((run, share) -> {
        if (share > 0 && !segment.runs.contains(run)) {
          segment.recordReclaimableChange();
        } else if (share > 0) {
          segment.garbageShares.put(SegmentRuns.getGroupKey(run), share);
        }
      });
      catalog.recordChange(segment);
    }
  }

  private double estimateShare(RunView view, List<Run> window, Retention retention)
      throws IOException {
    long windowBytes = SegmentRuns.sumRawBytes(window);
    // The index of a packed run cannot choose a key of one table, so its sample is the lowest
    // hashes.
    if (windowBytes <= SAMPLE_COUNT * SAMPLE_BYTES || window.getFirst().isPacked()) {
      return sampleRange(
          new CompactionCursor(view, window, true, retention, KeyInterval.ALL),
          SAMPLE_COUNT * SAMPLE_BYTES);
    }
    double shareSum = 0;
    for (int count = 0; count < SAMPLE_COUNT; count++) {
      KeyInterval interval = KeyInterval.startAt(chooseKey(window, windowBytes, view.uncached()));
      shareSum +=
          sampleRange(new CompactionCursor(view, window, true, retention, interval), SAMPLE_BYTES);
    }
    return shareSum / SAMPLE_COUNT;
  }

  /** Returns the start of a block, which is chosen with a probability that follows its size. */
  private byte[] chooseKey(List<Run> window, long windowBytes, boolean uncached)
      throws IOException {
    int index = 0;
    for (long offset = random.nextLong(windowBytes);
        offset >= window.get(index).getRawBytes();
        index++) {
      offset -= window.get(index).getRawBytes();
    }
    Run run = window.get(index);
    var page = new IndexPage();
    run.loadPage(random.nextInt(run.getPageTable().getPageCount()), page, null, uncached);
    page.seekShare(random.nextDouble());
    return page.copySeparator();
  }

  private static double sampleRange(CompactionCursor cursor, long maxBytes) throws IOException {
    long inputBytes = 0;
    long outputBytes = 0;
    for (int count = 0;
        count < MAX_SAMPLE_KEYS && inputBytes < maxBytes && cursor.advanceKey();
        count++) {
      inputBytes += cursor.sumInputBytes();
      StoredRow row = cursor.findOutputRow();
      outputBytes += row == null ? 0 : row.getByteCount();
    }
    return inputBytes == 0 ? 0 : 1 - (double) outputBytes / inputBytes;
  }
}
