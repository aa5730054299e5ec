package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.storage.rows.FrameCodec.Compression;
import io.batondb.storage.rows.RunDescriptor.Label;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The merge of some runs of one window, or of the segment's rows in some packed runs.
 *
 * @param view the segment's runs when {@code retention} was read. The task holds their references.
 * @param collectsGarbage see {@link CompactionCursor#CompactionCursor}
 */
record CompactionTask(
    SegmentRuns segment,
    RunView view,
    List<Run> inputs,
    Retention retention,
    boolean collectsGarbage,
    Compression compression,
    long plannedAtMillis) {
  /** The segment has been deleted, or the store is closing. */
  static final class CancelledException extends IOException {
    private static final long serialVersionUID = 1;

    CancelledException(long segmentId) {
      super("the compaction of segmentId=" + segmentId + " is cancelled");
    }
  }

  /** Returns the runs that replace the inputs. */
  List<Run> writeRuns(RunWriter writer, BooleanSupplier isStopped) throws IOException {
    Label first = inputs.getFirst().getLabel();
    long sequence =
        findMax(first.removals() ? inputs : view.runs(), run -> run.getLabel().sequence());
    var label =
        new Label(
            sequence,
            first.windowEndMicros(),
            first.removals(),
            inputs.getFirst().isPacked()
                ? retention.timeMicros()
                : findMax(inputs, run -> run.getLabel().flushTimeMicros()),
            collectsGarbage ? sequence : findMin(inputs, run -> run.getLabel().cleanedSequence()),
            collectsGarbage
                ? plannedAtMillis
                : findMin(inputs, run -> run.getLabel().cleanedAtMillis()));
    long nowMicros =
        Math.max(retention.timeMicros(), findMax(inputs, run -> run.getDescriptor().maxVersion()));
    return new WindowWriter(writer, compression, retention, nowMicros)
        .writeRuns(
            inputs.getFirst().isPacked() ? loadRows(isStopped) : () -> openRows(isStopped), label);
  }

  /**
   * Packed rows may be of many windows, each of which takes a pass. They are at most 1/16 of a
   * write buffer, or 1 MiB, so they are read once.
   */
  private Supplier<WindowWriter.RowSource> loadRows(BooleanSupplier isStopped) throws IOException {
    List<StoredRow> rows = new ArrayList<>();
    WindowWriter.RowSource source = openRows(isStopped);
    for (StoredRow row = source.readRow(); row != null; row = source.readRow()) {
      rows.add(row.createCopy());
    }
    return () -> {
      Iterator<StoredRow> iterator = rows.iterator();
      return () -> iterator.hasNext() ? iterator.next() : null;
    };
  }

  static long findMax(List<Run> runs, ToLongFunction<Run> getValue) {
    return runs.stream().mapToLong(getValue).max().orElseThrow();
  }

  static long findMin(List<Run> runs, ToLongFunction<Run> getValue) {
    return runs.stream().mapToLong(getValue).min().orElseThrow();
  }

  private WindowWriter.RowSource openRows(BooleanSupplier isStopped) {
    var cursor = new CompactionCursor(view, inputs, collectsGarbage, retention, KeyInterval.ALL);
    return () -> {
      while (cursor.advanceKey()) {
        if (segment.deleted || isStopped.getAsBoolean()) {
          throw new CancelledException(segment.id);
        }
        StoredRow row = cursor.findOutputRow();
        if (row != null) {
          return row;
        }
      }
      return null;
    };
  }
}
