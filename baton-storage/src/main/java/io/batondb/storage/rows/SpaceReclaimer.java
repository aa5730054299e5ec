package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * Frees the space of dropped segments, expired windows and tombstones. It runs on the flush thread,
 * between flushes, and leaves full compactions to a thread of its own, one family at a time.
 */
final class SpaceReclaimer {
  private static final int SWEEP_THREAD_COUNT = 2;

  private final RowFiles files;
  private final Workers workers;
  private final List<Consumer<Workers.Task>> sweepThreads;
  private final Executor reclaimThread;
  private final Runnable publishView;
  private final Map<Long, Retention> retentionsBySegment = new HashMap<>();
  private final Sweeper sweeper;
  private final CompactionScheduler compactions;
  private final Map<Family, FamilySalvage> salvages = new HashMap<>();

  /** Whether something waits for the open views, so that the current one must be replaced. */
  private boolean viewObsolete;

  SpaceReclaimer(RowFiles files, Workers workers, Runnable publishView) {
    this.files = files;
    this.workers = workers;
    this.publishView = publishView;
    sweepThreads =
        Stream.generate(() -> workers.createPool("rows-sweep", 1))
            .limit(SWEEP_THREAD_COUNT)
            .<Consumer<Workers.Task>>map(thread -> task -> thread.execute(workers.guardTask(task)))
            .toList();
    reclaimThread = workers.createPool("rows-reclaim", 1);
    sweeper = new Sweeper(files, this::runOnReclaimThread);
    compactions =
        new CompactionScheduler(
            files,
            new GarbageMonitor(files, workers, System::nanoTime),
            this::runOnReclaimThread,
            this::runAfterOpenViews,
            sweepThreads);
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
      if (!presentIds.isEmpty() && !family.getSegmentIds().isEmpty() && !family.isDamaged()) {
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
        family.deletedBytes += files.estimateBytes(family, start, end);
        database.deleteRange(family.getHandle(), writeOptions, start, end);
      }
      database.flush(flushOptions.setAllowWriteStall(true), family.getHandle());
    }
    viewObsolete = true;
  }

  /** Returns whether the steps must keep up with overwrites. */
  boolean hasUrgentWork() {
    return compactions.isCollecting();
  }

  /** Does one bounded step of work. */
  void runStep() throws IOException, RocksDBException {
    if (sweeper.hasRequests() && files.getFlushDelay().isZero()) {
      sweeper.sweepSegments();
    }
    compactions.runStep();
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
      salvage = new FamilySalvage(files, this::runOnReclaimThread, family);
      salvages.put(family, salvage);
    }
    salvage.copyChunk();
    if (salvage.isComplete()) {
      dropFamilies(List.of(family));
    }
  }

  /** Drops the families that are expired or have no segment. */
  private void reclaimFamilies() throws RocksDBException {
    dropFamilies(files.listFamilies().stream().filter(this::isExpired).toList());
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

  private void dropFamilies(List<Family> families) throws RocksDBException {
    if (!families.isEmpty()) {
      families.forEach(salvages::remove);
      files.dropFamilies(families);
      // Earlier tasks may still use the handles, so the close passes through each thread's queue.
      Workers.Task close =
          () -> {
            families.forEach(files::closeFamily);
            files.deleteOrphanedFiles();
          };
      for (Consumer<Workers.Task> thread : sweepThreads) {
        Workers.Task next = close;
        close = () -> thread.accept(next);
      }
      runAfterOpenViews(close);
    }
  }

  private void runOnReclaimThread(Workers.Task task) {
    reclaimThread.execute(workers.guardTask(task));
  }

  /** A view can read a dropped family, and compaction keeps the rows that any view can see. */
  private void runAfterOpenViews(Workers.Task task) {
    files.runAfterOpenViews(() -> runOnReclaimThread(task));
    viewObsolete = true;
  }
}
