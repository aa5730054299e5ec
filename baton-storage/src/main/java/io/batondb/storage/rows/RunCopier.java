package io.batondb.storage.rows;

import io.batondb.core.port.RunImport;
import io.batondb.storage.rows.RunCatalog.Edit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves whole runs out of the store, into it, and between its keyspaces. Only the owner thread
 * calls it. See journal/replicas-as-files.md.
 */
final class RunCopier {
  /** Each copy has one thread, which orders its operations. Further copies share them. */
  private static final int THREAD_COUNT = 6;

  private static final int FILTER_THREAD_COUNT = 2;

  /** A run of at least the inverse of this, in write buffers, gets a file of its own. */
  private static final int DEDICATED_FILES_PER_BUFFER = 4;

  private final RunEngine engine;
  private final FlushPipeline pipeline;
  private final SegmentCatalog segments;
  private final LookupPlanner planner;
  private final Workers workers;
  private final RowStoreSettings settings;
  private final Executor filterThreads;
  private final List<Executor> threads;
  private int threadIndex;

  /** A verified run, with the {@link SegmentRuns#deleteSequence} of its source. */
  record ImportedRun(int tableId, Run run, long deleteSequence) {}

  RunCopier(
      RunEngine engine,
      FlushPipeline pipeline,
      SegmentCatalog segments,
      LookupPlanner planner,
      Workers workers,
      RowStoreSettings settings) {
    this.engine = engine;
    this.pipeline = pipeline;
    this.segments = segments;
    this.planner = planner;
    this.workers = workers;
    this.settings = settings;
    filterThreads = workers.createBackgroundPool("rows-filter", FILTER_THREAD_COUNT);
    threads =
        Stream.<Executor>generate(() -> workers.createBackgroundPool("rows-copy", 1))
            .limit(THREAD_COUNT)
            .toList();
  }

  private Executor selectThread() {
    threadIndex = (threadIndex + 1) % THREAD_COUNT;
    return threads.get(threadIndex);
  }

  /** Flushes the buffered rows of {@code snapshots}, which are by table id. */
  RunExport openExport(Map<Integer, SegmentSnapshot> snapshots) {
    if (!snapshots.values().stream().allMatch(SegmentSnapshot::hasView)) {
      pipeline.startOpenFlushes();
    }
    return new RunExport(
        snapshots, engine, workers, selectThread(), filterThreads, settings.diskReserveBytes());
  }

  RunImport openImport(int partition) {
    RunFiles files = engine.getCatalog().getFiles();
    return createImport(new ImportIndex(files.getDirectory(), partition, files.takeNumber()), null);
  }

  /** See {@link io.batondb.core.port.RowStore#takeInterruptedImports}. */
  Map<Integer, RunImport> takeInterruptedImports() {
    return engine.getCatalog().getFiles().takeInterruptedImports().stream()
        .collect(
            Collectors.toMap(
                interrupted -> interrupted.getIndex().getPartition(),
                interrupted -> createImport(interrupted.getIndex(), interrupted)));
  }

  private RunImport createImport(ImportIndex index, @Nullable InterruptedImport interrupted) {
    return new LocalRunImport(
        this,
        engine.getCatalog().getFiles(),
        workers,
        selectThread(),
        settings.bufferBytes() / DEDICATED_FILES_PER_BUFFER,
        index,
        interrupted);
  }

  /** The caller holds a reference to the file of each run until {@code onAdded}. */
  void addRuns(int keyspace, List<ImportedRun> runs, Runnable onAdded) {
    if (!segments.getSegments(keyspace).isEmpty()) {
      throw new IllegalStateException("keyspace=" + keyspace + " must be empty to receive runs");
    }
    Map<Long, List<ImportedRun>> runsBySegment =
        runs.stream()
            .collect(
                Collectors.groupingBy(
                    run -> segments.getOrCreateSegment(keyspace, run.tableId()).getId()));
    engine.addRuns(
        () -> {
          List<Edit> edits = new ArrayList<>();
          runsBySegment.forEach((segmentId, added) -> edits.add(fillSegment(segmentId, added)));
          return edits;
        },
        onAdded);
  }

  /** The labels stay as they are, so the segment continues the sequences of its source. */
  private Edit fillSegment(long segmentId, List<ImportedRun> runs) {
    SegmentRuns segment = engine.getCatalog().getOrCreateSegment(segmentId);
    for (ImportedRun imported : runs) {
      segment.deleteSequence = Math.max(segment.deleteSequence, imported.deleteSequence());
      segment.lastSequence =
          Math.max(
              Math.max(segment.lastSequence, segment.deleteSequence),
              imported.run().getLabel().sequence());
    }
    return new Edit(segment, List.of(), runs.stream().map(ImportedRun::run).toList());
  }

  /** See {@link io.batondb.core.port.RowStore#mergeKeyspace}. */
  void mergeKeyspace(int sourceKeyspace, int targetKeyspace, Runnable onMerged) {
    // The target's buffered removals must get lower sequences than the merged runs.
    pipeline.startOpenFlushes();
    Map<Long, Segment> targetsBySource = new HashMap<>();
    segments
        .getSegments(sourceKeyspace)
        .forEach((tableId, source) ->
            targetsBySource.put(
                source.get().getId(), segments.getOrCreateSegment(targetKeyspace, tableId)));
    engine.addRuns(
        () -> {
          List<Edit> edits = new ArrayList<>();
          for (Map.Entry<Long, Segment> entry : targetsBySource.entrySet()) {
            edits.add(mergeSegment(entry.getKey(), entry.getValue().getId()));
          }
          return edits;
        },
        () -> {
          targetsBySource.values().forEach(planner::evictKeys);
          onMerged.run();
        });
  }

  /** Both segments then list the same bytes. The runs count as one new flush of the target. */
  private Edit mergeSegment(long sourceId, long targetId) throws IOException {
    RunCatalog catalog = engine.getCatalog();
    if (engine.getDamagedSegments().contains(sourceId)) {
      engine
          .getDamagedSegments()
          .addSegment(targetId, new IOException("it has the runs of segmentId=" + sourceId));
    }
    SegmentRuns source = catalog.getOrCreateSegment(sourceId);
    SegmentRuns target = catalog.getOrCreateSegment(targetId);
    // A merge is repeated after a crash.
    Set<Long> presentIds =
        target.listAllRuns().stream()
            .map(run -> run.getDescriptor().id())
            .collect(Collectors.toSet());
    long sequence = catalog.takeSequence(target, source.deleteSequence > 0);
    List<Run> runs = new ArrayList<>();
    for (Run run : source.listAllRuns()) {
      if (run.getLabel().removals()) {
        throw new IllegalStateException(
            "segmentId=" + sourceId + " has removals, which no other segment can apply");
      }
      if (!presentIds.contains(run.getDescriptor().id())) {
        runs.add(run.withSequence(sequence));
        target.packedTableId = run.isPacked() ? source.packedTableId : target.packedTableId;
      }
    }
    return new Edit(target, List.of(), runs);
  }
}
