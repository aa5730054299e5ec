package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.FrameCodec.Compression;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToDoubleFunction;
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

  private static final double MIN_GROWTH_SHARE = 0.7;

  /**
   * A window with fewer runs is merged only for its look-ups. A probe of a filter costs far less
   * than the rewrites that a wider merge saves.
   */
  private static final int MAX_TRIGGER_RUN_COUNT = 48;

  /** For tiny runs and many segments. Segments that merge together leave no sparse files. */
  private static final int MIN_TRIGGER_RUN_COUNT = 12;

  /**
   * Waiting for the trigger leaves one run per this much write buffer, which bounds the manifest.
   */
  private static final int BUFFER_BYTES_PER_RUN = 1024;

  /** A look-up's read of one run costs as much as the merge of this many rows. */
  private static final int MERGED_ROWS_PER_READ = 4;

  /** Late rows of a complete window are collected for the inverse of this, in windows. */
  private static final int LATE_MERGES_PER_WINDOW = 16;

  /** Tiny runs cost more heap and probes than rewrites, as with thousands of segments. */
  private static final double TINY_GROWTH_FACTOR = 4;

  private static final int TINY_RUNS_PER_BUFFER = 4096;

  /** Four runs of about one size reach it. */
  private static final double SMALL_GROWTH_FACTOR = 3;

  /** A window that takes no more rows ends as one run, so that a look-up reads it once. */
  private static final double COMPLETE_GROWTH_FACTOR = 1.25;

  /** See {@link CompactionTask}. */
  record Merge(List<Run> inputs, boolean collectsGarbage, Compression compression) {}

  /** Returns the merge that is due among the runs of {@code window}, or null. */
  @Nullable Merge findMerge(List<Run> window, Retention retention, int segmentCount) {
    List<Run> idleRuns = sortIdleRuns(window);
    List<Run> inputs =
        selectSmallestRuns(
            idleRuns.stream().filter(run -> isComplete(run, retention)).toList(),
            _ -> COMPLETE_GROWTH_FACTOR);
    if (!inputs.isEmpty()) {
      return new Merge(inputs, false, Compression.ZSTD);
    }
    inputs =
        selectSmallestRuns(
            idleRuns, rawBytes -> isTiny(rawBytes) ? TINY_GROWTH_FACTOR : GROWTH_FACTOR);
    if (inputs.isEmpty()) {
      return null;
    }
    if (isReadOften(inputs)) {
      return createMerge(inputs);
    }
    long triggerCount =
        isTiny(inputs.getLast().getRawBytes())
            ? MIN_TRIGGER_RUN_COUNT
            : Math.clamp(
                countAllowedRuns(segmentCount), MIN_TRIGGER_RUN_COUNT, MAX_TRIGGER_RUN_COUNT);
    return idleRuns.size() < triggerCount ? null : createMerge(selectHighestGrowth(inputs));
  }

  /**
   * Like {@link #findMerge}, for a segment whose flushes are packed. If thousands are, their runs
   * cost more heap than an earlier merge costs time, because each run has many flushes.
   */
  @Nullable Merge findSmallMerge(List<Run> window, Retention retention, int segmentCount) {
    Merge merge = findMerge(window, retention, segmentCount);
    if (merge != null || countAllowedRuns(segmentCount) >= MIN_TRIGGER_RUN_COUNT) {
      return merge;
    }
    List<Run> inputs = selectSmallestRuns(sortIdleRuns(window), _ -> SMALL_GROWTH_FACTOR);
    return inputs.isEmpty() ? null : createMerge(inputs);
  }

  /** Returns whether a segment unpacks its {@code packedRuns}, of which it would drop a share. */
  static boolean needsUnpacking(List<Run> packedRuns, double garbageShare) {
    return packedRuns.size() >= MAX_TRIGGER_RUN_COUNT
        || (packedRuns.size() >= MIN_TRIGGER_RUN_COUNT && garbageShare > MAX_GARBAGE_SHARE)
        || (packedRuns.size() >= TINY_GROWTH_FACTOR && isReadOften(packedRuns));
  }

  private long countAllowedRuns(int segmentCount) {
    return bufferBytes / BUFFER_BYTES_PER_RUN / Math.max(1, segmentCount);
  }

  private boolean isTiny(long rawBytes) {
    return rawBytes < bufferBytes / TINY_RUNS_PER_BUFFER;
  }

  /** Returns whether look-ups have spent as much on {@code runs} as their merge would cost. */
  private static boolean isReadOften(List<Run> runs) {
    long readCount = runs.stream().mapToLong(run -> Integer.toUnsignedLong(run.lookupCount)).sum();
    return MERGED_ROWS_PER_READ * readCount
        >= runs.stream().mapToLong(run -> run.getDescriptor().rowCount()).sum();
  }

  /**
   * Returns the longest prefix of {@code sortedRuns} with nearly the highest growth. The tolerance
   * includes the larger runs of one level, which would otherwise be left in sparse files.
   */
  private static List<Run> selectHighestGrowth(List<Run> sortedRuns) {
    int selectedCount = 0;
    double maxGrowth = 0;
    double totalBytes = 0;
    for (int count = 1; count <= sortedRuns.size(); count++) {
      long largestBytes = sortedRuns.get(count - 1).getRawBytes();
      totalBytes += largestBytes;
      maxGrowth = Math.max(maxGrowth, totalBytes / largestBytes);
      if (totalBytes / largestBytes >= MIN_GROWTH_SHARE * maxGrowth) {
        selectedCount = count;
      }
    }
    return sortedRuns.subList(0, selectedCount);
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

  /**
   * Returns whether new rows go to a later window, and the period of the run's flush has ended.
   * Without periods, a load of old rows would be merged again after each flush.
   */
  private static boolean isComplete(Run run, Retention retention) {
    long ttlMicros = WindowWriter.getTtlMicros(retention);
    long periodMicros = ttlMicros / WindowWriter.WINDOWS_PER_TTL / LATE_MERGES_PER_WINDOW;
    return ttlMicros > 0
        && run.getLabel().windowEndMicros() - ttlMicros <= retention.timeMicros()
        && run.getLabel().flushTimeMicros() / periodMicros < retention.timeMicros() / periodMicros;
  }

  /**
   * Returns the longest prefix of {@code sortedRuns} whose merge grows enough, or none.
   *
   * @param getFactor returns the growth that is needed, from the size of the largest input
   */
  private static List<Run> selectSmallestRuns(
      List<Run> sortedRuns, LongToDoubleFunction getFactor) {
    int selectedCount = 0;
    long totalBytes = 0;
    for (int count = 1; count <= Math.min(sortedRuns.size(), MAX_MERGE_WIDTH); count++) {
      long largestBytes = sortedRuns.get(count - 1).getRawBytes();
      totalBytes += largestBytes;
      double factor = getFactor.applyAsDouble(largestBytes);
      if (totalBytes >= factor * largestBytes || (count == MAX_MERGE_WIDTH && selectedCount == 0)) {
        selectedCount = count;
      }
    }
    return sortedRuns.subList(0, selectedCount);
  }
}
