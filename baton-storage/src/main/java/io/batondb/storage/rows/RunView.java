package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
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

  /** Many segments read the same pages of a packed run, so only those use the caches. */
  RunCursor openScan(Run run, KeyInterval interval) {
    return new RunCursor(
        run, packedTableId, interval, run.isPacked() ? cache : null, uncached && !run.isPacked());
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
      IndexCache cache = interval.singlePartitionKey() ? view.cache() : null;
      boolean prefetches = cache != null && options.diskBound();
      if (cache != null && prefetches) {
        for (Run run : view.runs()) {
          if (isLive(run)) {
            run.prefetchPage(getInterval(run), cache);
          }
        }
      }
      for (Run run : view.runs()) {
        if (cache == null && isLive(run)) {
          cursors.add(view.openScan(run, interval));
        } else if (cache != null && isLive(run) && run.mayContain(getInterval(run), cache)) {
          cursors.add(new RunCursor(run, view.packedTableId(), interval, cache, false));
          run.lookupCount++;
        }
      }
      // The merger reads the first cursor's block at once.
      for (int index = 1; prefetches && index < cursors.size(); index++) {
        cursors.get(index).prefetchFirstBlock();
      }
      return new RunMerger(cursors, interval.reverse(), false);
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
