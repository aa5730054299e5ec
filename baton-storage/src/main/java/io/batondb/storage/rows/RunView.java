package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.storage.rows.IndexCache.ProbeResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one segment at one moment. It holds a reference to the file of each.
 *
 * @param packedTableId selects the segment's rows in packed runs
 * @param uncached whether scans bypass the page cache
 */
record RunView(
    List<Run> runs,
    int packedTableId,
    IndexCache cache,
    boolean hasRangeDeletes,
    boolean uncached) {
  /** A larger run could be evicted during its merge, which would start the kernel's read-ahead. */
  private static final long MAX_CACHED_INPUT_BYTES = 4 << 20;

  /**
   * What a cursor may omit, and how it reads.
   *
   * @param retention it may omit what this has forgotten
   * @param coveringVersion it may omit the rows below this version
   * @param diskBound whether a look-up starts the reads of all runs before it waits for one
   */
  record ReadOptions(Retention retention, long coveringVersion, boolean diskBound) {
    static final ReadOptions ALL_RUNS = new ReadOptions(Retention.NONE, Long.MIN_VALUE, false);
  }

  /** None of {@code runs} is packed. */
  RunView(List<Run> runs, IndexCache cache) {
    this(runs, 0, cache, SegmentRuns.hasRangeDeletes(runs), false);
  }

  /** Returns the runs that decide the range deletes. It is valid as long as this view. */
  RunView selectRangeDeletes() {
    return new RunView(
        hasRangeDeletes
            ? runs.stream()
                .filter(run -> run.getLabel().hasRangeDeletes() || run.getLabel().removals())
                .toList()
            : List.of(),
        cache);
  }

  /** The caller must hold the lock of the {@link RunCatalog}, which lists {@code runs}. */
  static RunView retainRuns(List<Run> runs, int packedTableId, IndexCache cache) {
    runs.forEach(run -> run.getFile().retain());
    return new RunView(runs, packedTableId, cache, SegmentRuns.hasRangeDeletes(runs), false);
  }

  /** The result takes over this view's references. */
  RunView withUncachedScans() {
    return new RunView(runs, packedTableId, cache, hasRangeDeletes, true);
  }

  /**
   * Many segments read the same pages of a packed run, so only those are added to the caches. A
   * scan without the page cache saves a disk read for each index page that is cached already.
   */
  RunCursor openScan(Run run, KeyInterval interval) {
    boolean direct = uncached && !run.isPacked() && !isStillCached(run, interval);
    return new RunCursor(
        run, packedTableId, interval, run.isPacked() || direct ? cache : null, direct);
  }

  /** Returns whether a merge finds all of a recently flushed run in the page cache. */
  private static boolean isStillCached(Run run, KeyInterval interval) {
    return interval.equals(KeyInterval.ALL)
        && run.getSizeBytes() <= MAX_CACHED_INPUT_BYTES
        && run.getFile().isCached(run.getFileOffset(), run.getSizeBytes());
  }

  /** Deletes the files that nothing else refers to, so it blocks. */
  void releaseRuns(RunFiles files) throws IOException {
    for (Run run : runs) {
      files.releaseFile(run.getFile());
    }
  }

  /** Returns the winning mutation of each key. It may omit what {@code retention} has forgotten. */
  Cursor openCursor(KeyInterval interval, Retention retention) {
    return openCursor(interval, new ReadOptions(retention, Long.MIN_VALUE, false));
  }

  Cursor openCursor(KeyInterval interval, ReadOptions options) {
    return new Cursor(this, interval, options);
  }

  static final class Cursor implements RowCursor {
    private final RunView view;
    private final KeyInterval interval;
    private final ReadOptions options;
    private final List<RunCursor> cursors = new ArrayList<>();
    private @Nullable KeyInterval packedInterval;
    private @Nullable RunMerger merger;
    private StoredRow row = new StoredRow();

    private Cursor(RunView view, KeyInterval interval, ReadOptions options) {
      this.view = view;
      this.interval = interval;
      this.options = options;
    }

    private RunMerger createMerger() throws IOException {
      if (interval.singlePartitionKey()) {
        openLookupCursors(view.cache());
      } else {
        for (Run run : view.runs()) {
          if (isLive(run)) {
            cursors.add(view.openScan(run, interval));
          }
        }
      }
      return new RunMerger(cursors, interval.reverse(), false);
    }

    private void openLookupCursors(IndexCache cache) throws IOException {
      List<Run> runsWithEvictedPage = new ArrayList<>();
      for (Run run : view.runs()) {
        switch (isLive(run) ? run.probeCachedFilter(getInterval(run), cache) : ProbeResult.ABSENT) {
          case ABSENT -> {}
          case POSSIBLE -> openLookupCursor(run, cache);
          case EVICTED -> runsWithEvictedPage.add(run);
        }
      }
      if (options.diskBound()) {
        for (Run run : runsWithEvictedPage) {
          run.prefetchPage(getInterval(run));
        }
      }
      for (Run run : runsWithEvictedPage) {
        if (run.mayContain(getInterval(run), cache)) {
          openLookupCursor(run, cache);
        }
      }
      // The merger reads the first cursor's block at once.
      for (int index = 1; options.diskBound() && index < cursors.size(); index++) {
        cursors.get(index).prefetchFirstBlock();
      }
    }

    private void openLookupCursor(Run run, IndexCache cache) {
      cursors.add(new RunCursor(run, view.packedTableId(), interval, cache, false));
      run.lookupCount++;
    }

    /** Returns the interval in terms of the keys of {@code run}. */
    private KeyInterval getInterval(Run run) {
      if (!run.isPacked()) {
        return interval;
      }
      if (packedInterval == null) {
        packedInterval = Packing.packInterval(view.packedTableId(), interval);
      }
      return packedInterval;
    }

    private boolean isLive(Run run) {
      return !options.retention().isForgotten(run.getLabel().windowEndMicros())
          && (run.getDescriptor().maxVersion() >= options.coveringVersion()
              || run.getLabel().removals());
    }

    @Override
    public boolean advance() throws IOException {
      if (merger == null) {
        merger = createMerger();
      }
      while (merger.advanceKey()) {
        RunCursor winner = merger.findWinner();
        if (winner != null) {
          row = winner.loadRow();
          return true;
        }
      }
      return false;
    }

    /** See {@link RunCursor#releaseBuffers}. */
    void releaseBuffers() {
      cursors.forEach(RunCursor::releaseBuffers);
      cursors.clear();
    }

    @Override
    public StoredRow getRow() {
      return row;
    }

    @Override
    public boolean hidesOlderRows() {
      return false;
    }
  }
}
