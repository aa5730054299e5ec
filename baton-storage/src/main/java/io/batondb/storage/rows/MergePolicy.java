package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.FrameCodec.Compression;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which runs of one window to merge. A merge must be some factor larger than its largest
 * input, so a row is rewritten a logarithmic number of times. Sizes are relative to the write
 * buffer. {@code journal/partition-files.md} has the measurements.
 */
record MergePolicy(long bufferBytes) {
  /** A window is rewritten once that drops this share of it. */
  static final double MAX_GARBAGE_SHARE = 0.15;

  /** Bounds the memory of a merge. */
  static final int MAX_MERGE_WIDTH = 64;

  private static final double GROWTH_FACTOR = 12;

  /** Tiny runs cost more heap and probes than rewrites, as with thousands of segments. */
  private static final double TINY_GROWTH_FACTOR = 4;

  private static final int TINY_MERGES_PER_BUFFER = 1024;

  /** A window that takes no more rows ends as one run, so that a look-up reads it once. */
  private static final double COMPLETE_GROWTH_FACTOR = 1.25;

  /** See {@link CompactionTask}. */
  record Merge(List<Run> inputs, boolean collectsGarbage, Compression compression) {}

  /** Returns the merge that is due among the runs of {@code window}, or null. */
  @Nullable Merge findMerge(List<Run> window, Retention retention) {
    List<Run> idleRuns = sortIdleRuns(window);
    List<Run> inputs =
        selectSmallestRuns(
            idleRuns.stream().filter(run -> isComplete(run, retention)).toList(), true);
    if (!inputs.isEmpty()) {
      return new Merge(inputs, false, Compression.ZSTD);
    }
    inputs = selectSmallestRuns(idleRuns, false);
    return inputs.isEmpty() ? null : createMerge(inputs);
  }

  /** Returns the merge that moves {@code run} out of its file, together with runs of its size. */
  Merge createEvacuation(Run run, List<Run> window, Retention retention) {
    List<Run> similarRuns =
        sortIdleRuns(window).stream()
            .filter(other -> other.getRawBytes() <= 2 * run.getRawBytes())
            .limit(MAX_MERGE_WIDTH)
            .toList();
    List<Run> inputs = similarRuns.contains(run) ? similarRuns : List.of(run);
    return isComplete(run, retention)
        ? new Merge(inputs, false, Compression.ZSTD)
        : createMerge(inputs);
  }

  private Merge createMerge(List<Run> inputs) {
    boolean permanent = inputs.getFirst().getLabel().windowEndMicros() == ExpiryRule.NEVER;
    // A smaller run is soon merged again, so it is not worth zstd, which doubles the cost.
    boolean large = SegmentRuns.sumRawBytes(inputs) >= bufferBytes;
    return new Merge(inputs, false, permanent && large ? Compression.ZSTD : Compression.LZ4);
  }

  private static List<Run> sortIdleRuns(List<Run> window) {
    return window.stream()
        .filter(run -> !run.compacting)
        .sorted(Comparator.comparingLong(Run::getRawBytes))
        .toList();
  }

  /** Returns whether new rows go to a later window, and time has advanced since the run's flush. */
  private static boolean isComplete(Run run, Retention retention) {
    long ttlMicros = WindowWriter.getTtlMicros(retention);
    return ttlMicros > 0
        && run.getLabel().windowEndMicros() - ttlMicros <= retention.timeMicros()
        && run.getLabel().flushTimeMicros() < retention.timeMicros();
  }

  /** Returns the longest prefix of {@code sortedRuns} whose merge grows enough, or none. */
  private List<Run> selectSmallestRuns(List<Run> sortedRuns, boolean complete) {
    int selectedCount = 0;
    long totalBytes = 0;
    for (int count = 1; count <= Math.min(sortedRuns.size(), MAX_MERGE_WIDTH); count++) {
      long largestBytes = sortedRuns.get(count - 1).getRawBytes();
      totalBytes += largestBytes;
      double factor =
          complete
              ? COMPLETE_GROWTH_FACTOR
              : totalBytes < bufferBytes / TINY_MERGES_PER_BUFFER
                  ? TINY_GROWTH_FACTOR
                  : GROWTH_FACTOR;
      if (totalBytes >= factor * largestBytes || (count == MAX_MERGE_WIDTH && selectedCount == 0)) {
        selectedCount = count;
      }
    }
    return sortedRuns.subList(0, selectedCount);
  }
}
