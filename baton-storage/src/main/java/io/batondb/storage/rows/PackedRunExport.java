package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.FrameCodec.Compression;
import io.batondb.storage.rows.RunDescriptor.Label;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A copy has runs of one table each, so it gets a table's part of the packed runs as a new run.
 * That is encoded on the heap, once for the listing and again when it is read, so a sender needs no
 * disk space for it. A flush packs only a small share of a write buffer per table, which bounds the
 * run.
 *
 * @param packedRuns those of {@code view} that have a position from {@code minPosition} on
 */
record PackedRunExport(RunView view, List<Run> packedRuns, long minPosition, long runId) {
  static PackedRunExport create(RunView view, long minPosition) {
    return new PackedRunExport(
        view,
        view.runs().stream()
            .filter(Run::isPacked)
            .filter(run -> minPosition <= 0 || run.getDescriptor().maxPosition() >= minPosition)
            .toList(),
        minPosition,
        ThreadLocalRandom.current().nextLong());
  }

  /** Returns a run with the same bytes on each call, or null if there is no row to send. */
  @Nullable Run encodeRun(RunFiles files) throws IOException {
    if (packedRuns.isEmpty()) {
      return null;
    }
    RunFileWriter file = RunFileWriter.createOnHeap(files);
    var writer = new RunWriter(file);
    var cursor = new CompactionCursor(view, packedRuns, false, Retention.NONE, KeyInterval.ALL);
    writer.startRun(Compression.LZ4, runId);
    while (cursor.advanceKey()) {
      StoredRow row = cursor.findOutputRow();
      if (row != null && (minPosition <= 0 || row.getPosition() >= minPosition)) {
        writer.addRow(row);
      }
    }
    if (writer.isEmpty()) {
      return null;
    }
    Run run = writer.finishRun(createLabel());
    file.finishFile();
    return run;
  }

  /** The rows are permanent until a merge of the receiver moves them to their windows. */
  private Label createLabel() {
    return new Label(
        CompactionTask.findMax(view.runs(), run -> run.getLabel().sequence()),
        ExpiryRule.NEVER,
        /* removals= */ false,
        /* flushTimeMicros= */ 0,
        CompactionTask.findMin(packedRuns, run -> run.getLabel().cleanedSequence()),
        CompactionTask.findMin(packedRuns, run -> run.getLabel().cleanedAtMillis()));
  }
}
