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
import java.util.function.Consumer;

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
  private final int openCount;
  private final Map<Long, SegmentRuns> segments = new HashMap<>();
  private final SequencedSet<SegmentRuns> unplannedSegments = new LinkedHashSet<>();

  /** The manifest omits the runs of all other segments, so a crash discards those. */
  private List<SegmentEntry> checkpointedEntries;

  private long changeCount;

  /** An atomic change of one segment. */
  record Edit(SegmentRuns segment, List<Run> removedRuns, List<Run> addedRuns) {}

  /** Takes over the references of the runs of {@code manifest}. */
  RunCatalog(RunFiles files, IndexCache cache, FullDiskRetry retry, Manifest manifest) {
    this.files = files;
    this.cache = cache;
    this.retry = retry;
    openCount = manifest.openCount() + 1;
    checkpointedEntries = manifest.segments();
    manifest
        .runsBySegment()
        .forEach((segmentId, runs) -> {
          SegmentRuns segment = getOrCreateSegment(segmentId);
          segment.runs = runs;
          for (Run run : runs) {
            run.getFile().liveBytes += run.getSizeBytes();
            segment.lastSequence = Math.max(segment.lastSequence, run.getLabel().sequence());
          }
          segment.recordReclaimableChange();
          unplannedSegments.add(segment);
        });
  }

  int getOpenCount() {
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
    return unplannedSegments;
  }

  /** Makes the planner and the metrics examine {@code segment} again. */
  synchronized void recordChange(SegmentRuns segment) {
    changeCount++;
    if (!segment.deleted) {
      unplannedSegments.add(segment);
    }
  }

  synchronized long getChangeCount() {
    return changeCount;
  }

  /** Returns the number of a new flush of {@code segment}. */
  synchronized long takeSequence(SegmentRuns segment) {
    return ++segment.lastSequence;
  }

  synchronized RunView openView(SegmentRuns segment) {
    return RunView.retainRuns(segment.runs, cache);
  }

  synchronized void setRetention(long segmentId, Retention retention) {
    SegmentRuns segment = getOrCreateSegment(segmentId);
    segment.retention = retention;
    segment.recordReclaimableChange();
    unplannedSegments.add(segment);
  }

  /** Makes {@code entries} and all of their runs, including those of {@code edits}, durable. */
  synchronized void commitCheckpoint(
      List<Edit> edits, List<SegmentEntry> entries, Consumer<Map<Long, RunView>> publish)
      throws IOException {
    checkpointedEntries = entries;
    applyEdits(edits);
    writeManifest();
    publish.accept(openViews(edits));
  }

  /**
   * Applies {@code edits}, except to deleted segments.
   *
   * @param publish takes over the new views by segment id. The calls are in the order of the edits.
   */
  void commitEdits(List<Edit> edits, Consumer<Map<Long, RunView>> publish) throws IOException {
    List<Run> removedRuns;
    synchronized (this) {
      removedRuns = applyEdits(edits);
      if (!removedRuns.isEmpty()) {
        writeManifest();
      }
      publish.accept(openViews(edits));
    }
    releaseRuns(removedRuns);
  }

  /** Returns the runs that have been removed. */
  private List<Run> applyEdits(List<Edit> edits) {
    List<Run> removedRuns = new ArrayList<>();
    for (Edit edit : edits) {
      SegmentRuns segment = edit.segment();
      if (segment.deleted) {
        continue;
      }
      List<Run> runs = new ArrayList<>(segment.runs);
      runs.removeAll(edit.removedRuns());
      runs.addAll(edit.addedRuns());
      segment.runs = List.copyOf(runs);
      for (Run run : edit.addedRuns()) {
        run.getFile().retain();
        run.getFile().liveBytes += run.getSizeBytes();
      }
      removedRuns.addAll(edit.removedRuns());
      recordChange(segment);
      if (edit.removedRuns().isEmpty()) {
        recordFlush(segment, edit.addedRuns());
      }
    }
    removedRuns.forEach(run -> run.getFile().liveBytes -= run.getSizeBytes());
    return removedRuns;
  }

  private static void recordFlush(SegmentRuns segment, List<Run> runs) {
    segment.changedBytes += SegmentRuns.sumRawBytes(runs);
    if (runs.stream().anyMatch(run -> run.getDescriptor().tombstoneCount() > 0)) {
      segment.recordReclaimableChange();
    }
  }

  private Map<Long, RunView> openViews(List<Edit> edits) {
    Map<Long, RunView> views = new HashMap<>();
    for (Edit edit : edits) {
      if (!edit.segment().deleted) {
        views.computeIfAbsent(edit.segment().id, _ -> openView(edit.segment()));
      }
    }
    return views;
  }

  synchronized void writeManifest() throws IOException {
    Manifest.writeFile(
        files.getDirectory(),
        retry,
        openCount,
        checkpointedEntries,
        id -> getOrCreateSegment(id).runs);
  }

  /** Frees segments that the durable manifest does not list. */
  void deleteSegments(List<Long> segmentIds) throws IOException {
    List<Run> removedRuns;
    synchronized (this) {
      List<SegmentRuns> deleted = segmentIds.stream().map(this::getOrCreateSegment).toList();
      removedRuns =
          applyEdits(
              deleted.stream().map(segment -> new Edit(segment, segment.runs, List.of())).toList());
      for (SegmentRuns segment : deleted) {
        segment.deleted = true;
        segments.remove(segment.id);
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
