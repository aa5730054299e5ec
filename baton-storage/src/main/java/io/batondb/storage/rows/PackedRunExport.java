package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.FrameCodec.Compression;
import io.batondb.storage.rows.RunDescriptor.Label;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A copy has runs of one table each, so it gets a table's part of the packed runs as a new run. */
final class PackedRunExport {
  private PackedRunExport() {}

  /** Returns the runs to send for {@code view}. New ones are written by {@code filter}'s writer. */
  static List<Run> selectRuns(RunView view, RunFilter filter) throws IOException {
    List<Run> ownRuns = view.runs().stream().filter(run -> !run.isPacked()).toList();
    List<Run> packedRuns = view.runs().stream().filter(Run::isPacked).toList();
    List<Run> selected =
        new ArrayList<>(filter.minPosition() > 0 ? filter.selectRuns(ownRuns) : ownRuns);
    if (!packedRuns.isEmpty()) {
      writeRows(view, packedRuns, filter);
      if (!filter.writer().isEmpty()) {
        selected.add(filter.writer().finishRun(createLabel(view, packedRuns)));
      }
    }
    return selected;
  }

  private static void writeRows(RunView view, List<Run> packedRuns, RunFilter filter)
      throws IOException {
    var cursor = new CompactionCursor(view, packedRuns, false, Retention.NONE, KeyInterval.ALL);
    filter.writer().startRun(Compression.LZ4);
    while (!filter.isCancelled().getAsBoolean() && cursor.advanceKey()) {
      StoredRow row = cursor.findOutputRow();
      if (row != null && (filter.minPosition() <= 0 || row.getPosition() >= filter.minPosition())) {
        filter.writer().addRow(row);
      }
    }
  }

  /** The rows are permanent until a merge of the receiver moves them to their windows. */
  private static Label createLabel(RunView view, List<Run> packedRuns) {
    return new Label(
        CompactionTask.findMax(view.runs(), run -> run.getLabel().sequence()),
        ExpiryRule.NEVER,
        /* removals= */ false,
        /* flushTimeMicros= */ 0,
        CompactionTask.findMin(packedRuns, run -> run.getLabel().cleanedSequence()),
        CompactionTask.findMin(packedRuns, run -> run.getLabel().cleanedAtMillis()));
  }
}
