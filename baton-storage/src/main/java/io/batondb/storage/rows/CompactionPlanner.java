package io.batondb.storage.rows;

import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.FrameCodec.Compression;
import io.batondb.storage.rows.MergePolicy.Merge;
import io.batondb.storage.rows.RunCatalog.Edit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** Finds the runs to drop, and groups merges into jobs. Its caller holds the catalog's monitor. */
final class CompactionPlanner {
  /** The runs of a file are moved once less than this share of it is listed. */
  private static final double MIN_LIVE_SHARE = 0.7;

  /** Sparse files may waste the inverse of this share of the store, up to so many write buffers. */
  private static final int SPARSE_ALLOWANCE_DIVISOR = 8;

  private static final int MAX_SPARSE_BUFFER_COUNT = 4;

  /** A merge of at least the inverse of this, in write buffers, gets a file of its own. */
  private static final int DEDICATED_FILES_PER_BUFFER = 4;

  private static final int ERASURE_CHECKS_PER_DELAY = 64;

  /** Look-ups can make a merge due without any change of the segment. */
  private static final long MAX_CHECK_INTERVAL_MILLIS = 10_000;

  /** One table's garbage unpacks the runs of all, so it does that at most once in this time. */
  private static final long GARBAGE_UNPACKING_INTERVAL_MILLIS = 60_000;

  private final RunCatalog catalog;
  private final MergePolicy policy;
  private final long bufferBytes;

  /**
   * A window is cleaned after half of this, and a file is freed of its replaced runs after a
   * further quarter. The rest is for the compactions themselves.
   */
  private final long erasureDelayMillis;

  private long checkedAtMillis;

  /** The segments whose last flush was not packed, as of the latest job. */
  private int largeSegmentCount;

  /** Merges that write one file, with one sync and one manifest. */
  final class Job {
    final List<CompactionTask> tasks = new ArrayList<>();
    private final long maxOutputBytes;
    private final boolean mayBeLong;
    private long rawBytes;
    private long outputBytes;
    private boolean full;

    private Job(long maxOutputBytes, boolean mayBeLong) {
      this.maxOutputBytes = maxOutputBytes;
      this.mayBeLong = mayBeLong;
    }

    /** Returns an estimate of the size of the file. */
    long getOutputBytes() {
      return outputBytes;
    }

    boolean isLong() {
      return tasks.size() == 1 && rawBytes >= bufferBytes;
    }

    /** Returns false if {@code merge} must wait for another job. */
    private boolean addMerge(SegmentRuns segment, Merge merge) {
      long mergedBytes = SegmentRuns.sumRawBytes(merge.inputs());
      double keptShare =
          merge.collectsGarbage() ? 1 - segment.getGarbageShare(merge.inputs().getFirst()) : 1;
      long writtenBytes = (long) (keptShare * SegmentRuns.sumSizeBytes(merge.inputs()));
      boolean dedicated =
          segment.id == StateSegment.ID || mergedBytes >= bufferBytes / DEDICATED_FILES_PER_BUFFER;
      if (full
          || (dedicated && !tasks.isEmpty())
          || (mergedBytes >= bufferBytes && !mayBeLong)
          || outputBytes + writtenBytes > maxOutputBytes) {
        return false;
      }
      segment.setCompacting(merge.inputs(), true);
      tasks.add(
          new CompactionTask(
              segment,
              catalog.openBackgroundView(segment),
              merge.inputs(),
              segment.retention,
              merge.collectsGarbage(),
              merge.compression(),
              System.currentTimeMillis()));
      rawBytes += mergedBytes;
      outputBytes += writtenBytes;
      full = dedicated || rawBytes >= bufferBytes;
      return true;
    }
  }

  CompactionPlanner(RunCatalog catalog, RowStoreSettings settings) {
    this.catalog = catalog;
    bufferBytes = settings.bufferBytes();
    erasureDelayMillis = settings.erasureDelay().toMillis();
    policy = new MergePolicy(bufferBytes);
  }

  /** Returns the edits that drop expired windows, and the removals that all runs have applied. */
  List<Edit> findObsoleteRuns() {
    if (hasAge(
        checkedAtMillis,
        Math.min(erasureDelayMillis / ERASURE_CHECKS_PER_DELAY, MAX_CHECK_INTERVAL_MILLIS))) {
      checkedAtMillis = System.currentTimeMillis();
      catalog.getUnplannedSegments().addAll(catalog.getSegments());
    }
    List<Edit> edits = new ArrayList<>();
    for (SegmentRuns segment : catalog.getUnplannedSegments()) {
      if (!segment.mayHaveObsoleteRuns) {
        continue;
      }
      segment.mayHaveObsoleteRuns = false;
      List<Run> obsoleteRuns =
          segment.runs.stream().filter(run -> !run.compacting && isObsolete(segment, run)).toList();
      if (!obsoleteRuns.isEmpty()) {
        edits.add(new Edit(segment, obsoleteRuns, List.of()));
      }
    }
    return edits;
  }

  private static boolean isObsolete(SegmentRuns segment, Run run) {
    RunDescriptor.Label label = run.getLabel();
    return label.removals()
        ? segment.runs.stream()
            .noneMatch(other ->
                !other.getLabel().removals() && other.getLabel().sequence() < label.sequence())
        : segment.retention.isForgotten(label.windowEndMicros());
  }

  /**
   * Returns a job, which has no task if nothing is due or fits into {@code maxOutputBytes}.
   *
   * @param mayBeLong whether it may merge more than a write buffer at once
   */
  Job planJob(long maxOutputBytes, boolean mayBeLong) {
    var job = new Job(maxOutputBytes, mayBeLong);
    if (!catalog.getUnplannedSegments().isEmpty()) {
      largeSegmentCount =
          (int) catalog.getSegments().stream().filter(segment -> !segment.small).count();
    }
    for (Iterator<SegmentRuns> segments = catalog.getUnplannedSegments().iterator();
        segments.hasNext() && !job.full; ) {
      if (planSegment(job, segments.next())) {
        segments.remove();
      }
    }
    if (job.tasks.isEmpty()) {
      planEvacuations(job);
    }
    return job;
  }

  /** Returns whether nothing is left to do for {@code segment}. */
  private boolean planSegment(Job job, SegmentRuns segment) {
    boolean planned = true;
    for (List<Run> window : SegmentRuns.groupRuns(segment.runs)) {
      if (window.getFirst().isPacked()) {
        planned &= planUnpacking(job, segment, window, needsUnpacking(segment, window));
        continue;
      }
      if (window.stream().anyMatch(run -> !run.compacting && isObsolete(segment, run))) {
        planned = false;
        continue;
      }
      if (segment.getGarbageShare(window.getFirst()) > MergePolicy.MAX_GARBAGE_SHARE
          || window.stream().anyMatch(run -> isErasureDue(segment, run.getLabel()))) {
        if (window.size() <= MergePolicy.MAX_MERGE_WIDTH
            && window.stream().noneMatch(run -> run.compacting)) {
          planned &= job.addMerge(segment, new Merge(window, true, Compression.ZSTD));
        }
      }
      // With thousands of segments, most windows are complete, and planning them would dominate.
      if (window.size() == 1) {
        continue;
      }
      Merge merge =
          segment.small
              ? policy.findSmallMerge(window, segment.retention, catalog.getSegments().size())
              : policy.findMerge(window, segment.retention, largeSegmentCount);
      planned &= merge == null || job.addMerge(segment, merge);
    }
    return planned;
  }

  private boolean needsUnpacking(SegmentRuns segment, List<Run> packedRuns) {
    Run oldest = packedRuns.getFirst();
    return MergePolicy.needsUnpacking(packedRuns, segment.getGarbageShare(oldest))
        || (segment.getGarbageShare(oldest) > MergePolicy.MAX_GARBAGE_SHARE
            && hasAge(segment.unpackedAtMillis, GARBAGE_UNPACKING_INTERVAL_MILLIS))
        || isErasureDue(segment, oldest.getLabel());
  }

  /**
   * Follows the segments that have begun to unpack some of {@code packedRuns}. Taking later runs as
   * well would make those segments follow in turn, without end.
   *
   * @param needed whether to begin, if no segment has
   * @return whether nothing is left to do
   */
  private static boolean planUnpacking(
      Job job, SegmentRuns segment, List<Run> packedRuns, boolean needed) {
    if (segment.isCompacting(packedRuns.getFirst())) {
      return true;
    }
    List<Run> inputs = new ArrayList<>(packedRuns);
    inputs.removeIf(run -> !run.getPacking().isUnpackingDue());
    inputs = inputs.isEmpty() && needed ? packedRuns : inputs;
    return inputs.isEmpty()
        || job.addMerge(
            segment,
            new Merge(
                inputs.stream().limit(MergePolicy.MAX_MERGE_WIDTH).toList(),
                false,
                Compression.LZ4));
  }

  private boolean isErasureDue(SegmentRuns segment, RunDescriptor.Label label) {
    return !label.removals()
        && hasAge(label.cleanedAtMillis(), erasureDelayMillis / 2)
        && (label.cleanedSequence() < segment.deleteSequence
            // Its rows become collectable when the horizon passes it.
            || SegmentRuns.hasRangeDeletes(segment.runs)
            || (segment.retention.rule() != null && label.windowEndMicros() == ExpiryRule.NEVER)
            || WindowWriter.hasBegunToExpire(label, segment.retention));
  }

  /**
   * Returns whether {@code timeMillis} is {@code ageMillis} ago, or from a clock that was ahead.
   */
  private static boolean hasAge(long timeMillis, long ageMillis) {
    return Math.abs(System.currentTimeMillis() - timeMillis) >= ageMillis;
  }

  /**
   * Omits the fullest sparse files while their unlisted bytes are within an allowance. Their runs
   * are usually merged soon, and moving them costs up to two rewrites of all rows with many tables.
   */
  private Set<RunFile> findSparseFiles() {
    List<RunFile> files =
        catalog.getFiles().listOpenFiles().stream()
            .filter(file -> file.liveBytes > 0)
            .sorted(Comparator.comparingDouble(file -> -(double) file.liveBytes / file.sizeBytes))
            .toList();
    long allowanceBytes =
        Math.min(
            MAX_SPARSE_BUFFER_COUNT * bufferBytes,
            files.stream().mapToLong(file -> file.liveBytes).sum() / SPARSE_ALLOWANCE_DIVISOR);
    Set<RunFile> sparseFiles = new HashSet<>();
    for (RunFile file : files) {
      boolean sparse = file.liveBytes < MIN_LIVE_SHARE * file.sizeBytes;
      allowanceBytes -= sparse ? file.sizeBytes - file.liveBytes : 0;
      if (file.liveBytes < file.sizeBytes
          && (file.isDamaged()
              || (sparse && allowanceBytes < 0)
              || hasAge(file.createdAtMillis, erasureDelayMillis / 4))) {
        sparseFiles.add(file);
      }
    }
    return sparseFiles;
  }

  /** Moves the runs that would keep a mostly replaced file on the disk. */
  private void planEvacuations(Job job) {
    Set<RunFile> sparseFiles = findSparseFiles();
    if (sparseFiles.isEmpty()) {
      return;
    }
    for (SegmentRuns segment : catalog.getSegments()) {
      for (Run run : segment.runs) {
        if (!job.full
            && !segment.isCompacting(run)
            && sparseFiles.contains(run.getFile())
            && !isObsolete(segment, run)) {
          List<Run> window =
              segment.runs.stream()
                  .filter(other -> SegmentRuns.getGroupKey(other) == SegmentRuns.getGroupKey(run))
                  .toList();
          if (run.isPacked()) {
            planUnpacking(job, segment, window, true);
          } else {
            job.addMerge(segment, policy.createEvacuation(run, window, segment.retention));
          }
        }
      }
    }
  }
}
