package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs of one segment at one moment. It holds a reference to the file of each. */
record RunView(List<Run> runs, IndexCache cache) {
  /** The caller must hold the lock of the {@link RunCatalog}, which lists {@code runs}. */
  static RunView retainRuns(List<Run> runs, IndexCache cache) {
    runs.forEach(run -> run.getFile().retain());
    return new RunView(runs, cache);
  }

  /** Deletes the files that nothing else refers to, so it blocks. */
  void releaseRuns(RunFiles files) throws IOException {
    for (Run run : runs) {
      files.releaseFile(run.getFile());
    }
  }

  /** Returns the winning mutation of each key. It may omit what {@code retention} has forgotten. */
  Cursor openCursor(KeyInterval interval, Retention retention) {
    return new Cursor(this, interval, retention);
  }

  static final class Cursor implements RowCursor {
    private final RunView view;
    private final KeyInterval interval;
    private final Retention retention;
    private final List<RunCursor> cursors = new ArrayList<>();
    private @Nullable RunMerger merger;
    private StoredRow row = new StoredRow();

    private Cursor(RunView view, KeyInterval interval, Retention retention) {
      this.view = view;
      this.interval = interval;
      this.retention = retention;
    }

    private RunMerger createMerger() throws IOException {
      IndexCache cache = interval.singlePartitionKey() ? view.cache() : null;
      for (Run run : view.runs()) {
        if (!retention.isForgotten(run.getLabel().windowEndMicros())
            && (cache == null || run.mayContain(interval, cache))) {
          cursors.add(new RunCursor(run, interval, cache));
        }
      }
      return new RunMerger(cursors, interval.reverse(), false);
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
