package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.rocksdb.FlushOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Frees the space of dropped segments, expired windows and tombstones. It runs on the flush thread,
 * between flushes, and leaves full compactions to a thread of its own, one family at a time.
 */
final class SpaceReclaimer {
  /** A full compaction is worth its cost once this share of a family is garbage. */
  private static final double FULL_COMPACTION_GARBAGE_SHARE = 0.25;

  private static final int CHECKS_PER_WINDOW = 4;

  /** A window is complete once it has grown by less than this share between two checks. */
  private static final double COMPLETE_WINDOW_GROWTH = 0.02;

  /** A complete window is merged unless its oldest run has this share of it already. */
  private static final double MERGED_WINDOW_SHARE = 0.9;

  private static final int MAX_UNMERGED_RUN_COUNT = 2;

  private final RowFiles files;
  private final Workers workers;
  private final Executor reclaimThread;
  private final Runnable publishView;
  private final Map<Long, Retention> retentionsBySegment = new HashMap<>();
  private final Sweeper sweeper;
  private final Map<Family, FamilySalvage> salvages = new HashMap<>();

  /** Whether something waits for the open views, so that the current one must be replaced. */
  private boolean viewObsolete;

  SpaceReclaimer(RowFiles files, Workers workers, Runnable publishView) {
    this.files = files;
    this.workers = workers;
    this.publishView = publishView;
    reclaimThread = workers.createPool("rows-reclaim", 1);
    sweeper = new Sweeper(files);
  }

  void setRetention(long segmentId, Retention retention) {
    retentionsBySegment.put(segmentId, retention);
    sweeper.requestSweep(segmentId, retention);
  }

  /** Frees the rows of {@code segmentIds}, which no view's reader refers to. */
  void deleteSegments(List<Long> segmentIds) throws IOException, RocksDBException {
    for (long segmentId : segmentIds) {
      files.getDamagedSegments().removeSegment(segmentId);
    }
    segmentIds.forEach(retentionsBySegment::remove);
    segmentIds.forEach(sweeper::forgetSegment);
    for (Family family : files.listFamilies()) {
      List<Long> presentIds = segmentIds.stream().filter(family.getSegmentIds()::remove).toList();
      if (family.getSegmentIds().isEmpty()) {
        dropFamily(family);
      } else if (!presentIds.isEmpty() && !family.isDamaged()) {
        deleteRanges(family, presentIds);
      }
    }
    reclaimFamilies();
  }

  /** Deletes the files that hold only rows of {@code segmentIds}, and hides their other rows. */
  private void deleteRanges(Family family, List<Long> segmentIds) throws RocksDBException {
    RocksDB database = files.getDatabase();
    try (var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions()) {
      for (long segmentId : segmentIds) {
        byte[] start = RowFormat.createSegmentStart(segmentId);
        byte[] end = RowFormat.createSegmentStart(segmentId + 1);
        database.deleteFilesInRanges(family.getHandle(), List.of(start, end), false);
        family.garbageBytes += files.estimateBytes(family, start, end);
        database.deleteRange(family.getHandle(), writeOptions, start, end);
      }
      database.flush(flushOptions.setAllowWriteStall(true), family.getHandle());
    }
    viewObsolete = true;
  }

  /** Does one bounded step of work. It is called at a fixed delay. */
  void runStep() throws IOException, RocksDBException {
    if (sweeper.hasRequests() && files.getFlushDelay().isZero()) {
      sweeper.sweepSegments();
    }
    reclaimFamilies();
    files.checkCompactions();
    for (Family family : files.listFamilies()) {
      if (family.isDamaged()) {
        salvageFamily(family);
      }
    }
  }

  private void salvageFamily(Family family) throws IOException, RocksDBException {
    FamilySalvage salvage = salvages.get(family);
    if (salvage == null) {
      salvage = new FamilySalvage(files, family);
      salvages.put(family, salvage);
    }
    salvage.copyChunk();
    if (salvage.isComplete()) {
      dropFamily(family);
    }
  }

  private void reclaimFamilies() throws RocksDBException {
    for (Family family : files.listFamilies()) {
      if (isExpired(family)) {
        dropFamily(family);
      } else if (!family.compacting
          && !family.isDamaged()
          && (hasMuchGarbage(family) || isUnmergedCompleteWindow(family))) {
        compactFamily(family);
      }
    }
    if (viewObsolete) {
      viewObsolete = false;
      publishView.run();
    }
  }

  private boolean isExpired(Family family) {
    return family.getSegmentIds().stream()
        .allMatch(segmentId ->
            retentionsBySegment
                .getOrDefault(segmentId, Retention.NONE)
                .isForgotten(family.getName().endMicros()));
  }

  private boolean hasMuchGarbage(Family family) throws RocksDBException {
    return family.garbageBytes > 0
        && family.garbageBytes > FULL_COMPACTION_GARBAGE_SHARE * files.getSizeBytes(family);
  }

  /**
   * A look-up probes every run of every window, so a window that no longer grows is merged into one
   * run.
   */
  private boolean isUnmergedCompleteWindow(Family family) throws RocksDBException {
    long intervalNanos = family.getName().windowMicros() * 1000 / CHECKS_PER_WINDOW;
    if (!family.getName().isWindow() || System.nanoTime() - family.checkedAtNanos < intervalNanos) {
      return false;
    }
    long sizeBytes = files.getSizeBytes(family);
    boolean complete = family.ingestedBytes < COMPLETE_WINDOW_GROWTH * sizeBytes;
    family.checkedAtNanos = System.nanoTime();
    family.ingestedBytes = 0;
    if (!complete) {
      return false;
    }
    List<LevelMetaData> levels =
        files.getDatabase().getColumnFamilyMetaData(family.getHandle()).levels();
    long runCount =
        levels.getFirst().files().size()
            + levels.stream().skip(1).filter(level -> level.size() > 0).count();
    return runCount > MAX_UNMERGED_RUN_COUNT
        && levels.getLast().size() < MERGED_WINDOW_SHARE * sizeBytes;
  }

  private void dropFamily(Family family) throws RocksDBException {
    salvages.remove(family);
    files.dropFamily(family);
    runAfterOpenViews(() -> files.closeFamily(family));
  }

  private void compactFamily(Family family) {
    family.compacting = true;
    family.garbageBytes = 0;
    runAfterOpenViews(() -> {
      files.compactFamily(family);
      family.compacting = false;
    });
  }

  /** A view can read a dropped family, and compaction keeps the rows that any view can see. */
  private void runAfterOpenViews(Workers.Task task) {
    files.runAfterOpenViews(() -> reclaimThread.execute(workers.guardTask(task)));
    viewObsolete = true;
  }
}
