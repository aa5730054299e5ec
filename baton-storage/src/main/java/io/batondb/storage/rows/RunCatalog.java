package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.StoreMetadata.SegmentEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;

/**
 * The runs of all segments, and their {@link Manifest}. Thread-safe: its monitor guards all {@link
 * SegmentRuns}. It is held while the manifest is written, so the owner thread never calls this.
 *
 * <p>The catalog holds a reference to the file of each run, and releases it only after a manifest
 * without that run is durable.
 */
final class RunCatalog {
  private final RunFiles files;
  private final IndexCache cache;
  private final FullDiskRetry retry;
  private int openCount;
  private boolean migrating;
  private final Map<Long, SegmentRuns> segments = new HashMap<>();
  private final SequencedSet<SegmentRuns> unplannedSegments = new LinkedHashSet<>();

  /** The manifest omits the runs of all other segments, so a crash discards those. */
  private List<SegmentEntry> checkpointedEntries;

  private long changeCount;

  /** The size of all listed runs. */
  private long liveBytes;

  /** Whether a packed run has lost its first segment, and the others are yet to be planned. */
  private boolean unpackingBegun;

  /** Is called with the monitor, so in the order of the changes. */
  interface Publisher {
    Publisher NONE = _ -> {};

    /** May take over the new views of the changed segments, by segment id. */
    void publishViews(Supplier<Map<Long, RunView>> openViews);
  }

  /** An atomic change of one segment. */
  record Edit(SegmentRuns segment, List<Run> removedRuns, List<Run> addedRuns) {}

  /** Takes over the references of the runs of {@code manifest}. */
  RunCatalog(RunFiles files, IndexCache cache, FullDiskRetry retry, Manifest manifest) {
    this.files = files;
    this.cache = cache;
    this.retry = retry;
    openCount = manifest.openCount() + 1;
    checkpointedEntries = manifest.segments();
    for (SegmentRuns segment : manifest.segmentRuns()) {
      segments.put(segment.id, segment);
      segment.lastSequence = segment.deleteSequence;
      for (Run run : segment.runs) {
        countRun(run);
        segment.lastSequence = Math.max(segment.lastSequence, run.getLabel().sequence());
      }
      segment.recordReclaimableChange();
      unplannedSegments.add(segment);
    }
  }

  private void countRun(Run run) {
    if (!run.isPacked() || run.getPacking().segmentCount++ == 0) {
      run.getFile().liveBytes += run.getSizeBytes();
      liveBytes += run.getSizeBytes();
    }
    run.getFile().createdAtMillis = run.getDescriptor().createdAtMillis();
  }

  /** Until {@link #finishMigration}, the manifest says that a {@link LegacyStore} has more rows. */
  synchronized void startMigration(int legacyOpenCount) throws IOException {
    openCount = Math.max(openCount, legacyOpenCount + 1);
    migrating = true;
    writeManifest();
  }

  synchronized void finishMigration() throws IOException {
    migrating = false;
    writeManifest();
  }

  synchronized List<SegmentEntry> getCheckpointedEntries() {
    return checkpointedEntries;
  }

  synchronized int getOpenCount() {
    return openCount;
  }

  RunFiles getFiles() {
    return files;
  }

  synchronized SegmentRuns getOrCreateSegment(long segmentId) {
    return segments.computeIfAbsent(segmentId, SegmentRuns::new);
  }

  /** The caller must hold the monitor while it uses the result. */
  Collection<SegmentRuns> getSegments() {
    return segments.values();
  }

  /**
   * Returns the segments that may need a compaction, from which the planner removes those that do
   * not. The caller must hold the monitor while it uses the result.
   */
  SequencedSet<SegmentRuns> getUnplannedSegments() {
    if (unpackingBegun) {
      unpackingBegun = false;
      unplannedSegments.addAll(segments.values());
    }
    return unplannedSegments;
  }

  /** Makes the planner and the metrics examine {@code segment} again. */
  synchronized void recordChange(SegmentRuns segment) {
    changeCount++;
    segment.mayHaveObsoleteRuns = true;
    if (!segment.deleted) {
      unplannedSegments.add(segment);
    }
  }

  synchronized long getChangeCount() {
    return changeCount;
  }

  /** Returns the number of a new flush of {@code segment}. */
  synchronized long takeSequence(SegmentRuns segment, boolean hasDeletes) {
    segment.lastSequence++;
    segment.small = false;
    segment.deleteSequence = hasDeletes ? segment.lastSequence : segment.deleteSequence;
    return segment.lastSequence;
  }

  /**
   * Returns the number of one new flush of the segments of all {@code inputs}, which are packed.
   */
  synchronized long takePackedSequence(List<FlushInput> inputs) {
    long sequence = 0;
    for (FlushInput input : inputs) {
      sequence = Math.max(sequence, getOrCreateSegment(input.segmentId()).lastSequence + 1);
    }
    for (FlushInput input : inputs) {
      SegmentRuns segment = getOrCreateSegment(input.segmentId());
      segment.lastSequence = sequence;
      segment.deleteSequence = input.hasDeletes() ? sequence : segment.deleteSequence;
      segment.packedTableId = input.tableId();
      segment.small = true;
    }
    return sequence;
  }

  /** Returns a view of the checkpointed runs. */
  synchronized RunView openView(SegmentRuns segment) {
    return RunView.retainRuns(segment.runs, segment.packedTableId, cache);
  }

  /**
   * Like {@link #openView}, for a compaction or a sample. If the store exceeds the page cache,
   * whose size is near that of the index cache, they bypass it. The kernel would read ahead in each
   * of their many runs, and evict those pages unread. See journal/look-ups-from-disk.md.
   */
  synchronized RunView openBackgroundView(SegmentRuns segment) {
    RunView view = openView(segment);
    return liveBytes > cache.getCapacityBytes() ? view.withUncachedScans() : view;
  }

  synchronized void setRetention(long segmentId, Retention retention) {
    SegmentRuns segment = getOrCreateSegment(segmentId);
    segment.retention = retention;
    segment.mayHaveObsoleteRuns = true;
    segment.recordReclaimableChange();
    unplannedSegments.add(segment);
  }

  /** Adds the runs of a flush, which become durable with the next checkpoint. */
  synchronized void commitFlush(List<Edit> edits, Publisher publisher) {
    addFlushedRuns(edits);
    publisher.publishViews(() -> openViews(edits));
  }

  /** Makes {@code entries} and all flushes durable, the last of which has {@code edits}. */
  synchronized void commitCheckpoint(
      List<Edit> edits, List<SegmentEntry> entries, Publisher publisher) throws IOException {
    addFlushedRuns(edits);
    checkpointedEntries = entries;
    for (SegmentRuns segment : segments.values()) {
      List<Run> flushedRuns = segment.uncheckpointedRuns;
      if (!flushedRuns.isEmpty()) {
        segment.runs = segment.listAllRuns();
        segment.changedBytes += SegmentRuns.sumRawBytes(flushedRuns);
        if (flushedRuns.getFirst().getLabel().sequence() <= segment.deleteSequence) {
          segment.recordReclaimableChange();
        }
        flushedRuns.clear();
        recordChange(segment);
      }
    }
    writeManifest();
    publisher.publishViews(() -> openViews(edits));
  }

  private void addFlushedRuns(List<Edit> edits) {
    changeCount++;
    for (Edit edit : edits) {
      edit.segment().uncheckpointedRuns.addAll(edit.addedRuns());
      edit.addedRuns().forEach(this::retainRun);
    }
  }

  private void retainRun(Run run) {
    run.getFile().retain();
    countRun(run);
  }

  /** Replaces checkpointed runs durably, except in deleted segments. */
  void commitEdits(List<Edit> edits, Publisher publisher) throws IOException {
    List<Run> removedRuns = new ArrayList<>();
    synchronized (this) {
      for (Edit edit : edits) {
        if (!edit.segment().deleted) {
          applyEdit(edit);
          removedRuns.addAll(edit.removedRuns());
        }
      }
      if (!removedRuns.isEmpty()) {
        writeManifest();
      }
      publisher.publishViews(() -> openViews(edits));
    }
    releaseRuns(removedRuns);
  }

  private void applyEdit(Edit edit) {
    List<Run> runs = new ArrayList<>(edit.segment().runs);
    runs.removeAll(edit.removedRuns());
    runs.addAll(edit.addedRuns());
    edit.segment().runs = List.copyOf(runs);
    edit.addedRuns().forEach(this::retainRun);
    edit.removedRuns().forEach(this::uncountRun);
    recordChange(edit.segment());
  }

  private void uncountRun(Run run) {
    if (run.isPacked() && run.getPacking().segmentCount == run.getTableCount()) {
      unpackingBegun = true;
    }
    if (!run.isPacked() || --run.getPacking().segmentCount == 0) {
      run.getFile().liveBytes -= run.getSizeBytes();
      liveBytes -= run.getSizeBytes();
    }
  }

  private Map<Long, RunView> openViews(List<Edit> edits) {
    Map<Long, RunView> views = new HashMap<>();
    for (Edit edit : edits) {
      if (!edit.segment().deleted) {
        views.computeIfAbsent(
            edit.segment().id,
            _ ->
                RunView.retainRuns(
                    edit.segment().listAllRuns(), edit.segment().packedTableId, cache));
      }
    }
    return views;
  }

  synchronized void writeManifest() throws IOException {
    Manifest.writeFile(
        files.getDirectory(),
        retry,
        openCount,
        migrating,
        checkpointedEntries,
        this::getOrCreateSegment);
  }

  /** Frees segments that the durable manifest does not list. */
  void deleteSegments(List<Long> segmentIds) throws IOException {
    List<Run> removedRuns = new ArrayList<>();
    synchronized (this) {
      for (long segmentId : segmentIds) {
        SegmentRuns segment = getOrCreateSegment(segmentId);
        // The checkpoint that has dropped the segment has also covered its last flush.
        removedRuns.addAll(segment.runs);
        applyEdit(new Edit(segment, segment.runs, List.of()));
        segment.deleted = true;
        segments.remove(segmentId);
        unplannedSegments.remove(segment);
      }
    }
    releaseRuns(removedRuns);
  }

  private void releaseRuns(List<Run> runs) throws IOException {
    for (Run run : runs) {
      run.evictPages(cache);
      files.releaseFile(run.getFile());
    }
  }
}
