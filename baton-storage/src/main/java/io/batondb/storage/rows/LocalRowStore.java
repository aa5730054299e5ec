package io.batondb.storage.rows;

import io.batondb.core.port.CopyFailure;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RowStoreMetrics;
import io.batondb.core.port.RunImport;
import io.batondb.core.port.RunInfo;
import io.batondb.core.port.SalvageQuery;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import io.batondb.protocol.schema.SalvagePage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowStore} that buffers rows on the heap, and flushes them into sorted files.
 *
 * <p>The owner thread copies rows into the buffers, and never touches a file. The keys of
 * checkpointed states are independent of keyspaces.
 */
public final class LocalRowStore implements RowStore, AutoCloseable {
  private static final int LOOKUP_BATCH_SIZE = 32;
  private static final RowPage EMPTY_PAGE = new RowPage(RowBlock.EMPTY, null);

  /**
   * With the longest keys, a tracked key takes about this much heap. All take at most one buffer.
   */
  private static final int MAX_TRACKED_KEY_BYTES = 20 << 10;

  private final RunEngine engine;
  private final Workers workers;
  private final StoreMetadata recovered;
  private final FlushPipeline pipeline;
  private final SegmentCatalog catalog;
  private final ReadQueue lookups;
  private final ReadQueue scans;
  private final LookupPlanner planner;
  private final RunCopier copier;
  private final AtomicBoolean closed = new AtomicBoolean();
  private boolean checkpointInProgress;
  private long checkpointCount;

  /** Lets tests replace the file system. */
  interface DirectoryOpener {
    RunDirectory openDirectory(Path directory) throws IOException;
  }

  private LocalRowStore(RunEngine engine, Workers workers, RowStoreSettings settings) {
    this.engine = engine;
    this.workers = workers;
    recovered = engine.getRecoveredMetadata();
    pipeline = new FlushPipeline(engine, workers, settings.bufferBytes());
    catalog = new SegmentCatalog(recovered, pipeline::deleteSegment);
    lookups =
        new ReadQueue(
            workers,
            engine.getDamagedSegments(),
            new ReaderPool.Adaptive(
                workers.createPool("rows-lookup", settings.readerThreadCount()),
                workers.createPool("rows-lookup-disk", settings.getDiskReaderThreadCount()),
                new DiskReadProbe(DiskReadProbe::readThreadDiskBytes)),
            LOOKUP_BATCH_SIZE);
    scans =
        new ReadQueue(
            workers,
            engine.getDamagedSegments(),
            new ReaderPool.Fixed(
                workers.createPool("rows-scan", Math.ceilDiv(settings.readerThreadCount(), 2))),
            1);
    planner =
        new LookupPlanner(
            lookups,
            scans,
            engine::getView,
            Math.ceilDiv(settings.bufferBytes(), MAX_TRACKED_KEY_BYTES));
    copier = new RunCopier(engine, pipeline, catalog, planner, workers, settings);
  }

  /** Opens the store with the settings for this process's maximum heap size. */
  public static LocalRowStore open(Path directory, Executor owner, Consumer<Throwable> onFatal)
      throws IOException {
    return open(
        directory, RowStoreSettings.forHeap(Runtime.getRuntime().maxMemory()), owner, onFatal);
  }

  /**
   * Opens the store in {@code directory}, or creates it. This blocks, and may be called on any
   * thread.
   *
   * @param owner runs tasks in order on the owner thread
   * @param onFatal called at most once, on any thread, when a read or a flush fails for another
   *     reason than damaged rows; no callback runs afterwards
   * @throws CorruptRowStoreException if the metadata is damaged or missing, or an earlier run has
   *     found that
   */
  public static LocalRowStore open(
      Path directory, RowStoreSettings settings, Executor owner, Consumer<Throwable> onFatal)
      throws IOException {
    return open(directory, settings, LocalRunDirectory::new, owner, onFatal);
  }

  static LocalRowStore open(
      Path directory,
      RowStoreSettings settings,
      DirectoryOpener opener,
      Executor owner,
      Consumer<Throwable> onFatal)
      throws IOException {
    var storeDirectory = new StoreDirectory(directory);
    storeDirectory.prepareForOpen();
    var workers = new Workers(owner, onFatal, storeDirectory);
    return new LocalRowStore(
        RunEngine.open(storeDirectory, opener.openDirectory(directory), settings, workers),
        workers,
        settings);
  }

  @Override
  public byte @Nullable [] getRecoveredState(int stateKey) {
    return recovered.states().get(stateKey);
  }

  @Override
  public void releaseRecoveredState(int stateKey) {
    recovered.states().remove(stateKey);
  }

  @Override
  public Set<Integer> getRecoveredStateKeys() {
    return Collections.unmodifiableSet(recovered.states().keySet());
  }

  @Override
  public void write(int keyspace, List<RowBatch> batches) {
    for (RowBatch batch : batches) {
      appendBatch(keyspace, batch, false);
    }
  }

  @Override
  public void removeKeys(int keyspace, int tableId, RowBlock keys) {
    appendBatch(keyspace, new RowBatch(tableId, 0, 0, keys), true);
  }

  private void appendBatch(int keyspace, RowBatch batch, boolean removal) {
    if (batch.rows().length() > 0) {
      // With many tables, a segment is not in the processor's cache, so most writes avoid it.
      int tableId = batch.tableId();
      Shared<WriteBuffer> buffer = pipeline.getWritableBuffer(keyspace);
      if (buffer.get().addTable(tableId)) {
        pipeline.addSegment(catalog.getOrCreateSegment(keyspace, tableId), buffer);
      }
      if (planner.hasTrackedKeys(tableId)) {
        planner.recordWrites(catalog.getOrCreateSegment(keyspace, tableId), batch.rows(), removal);
      }
      pipeline.appendBatch(buffer.get(), batch, removal);
    }
  }

  @Override
  public void dropKeyspace(int keyspace) {
    pipeline.sealBuffer(keyspace);
    catalog.dropKeyspace(keyspace);
  }

  @Override
  public void dropTable(int keyspace, int tableId) {
    pipeline.sealBuffer(keyspace);
    catalog.dropTable(keyspace, tableId);
  }

  @Override
  public List<Integer> listTables(int keyspace) {
    return List.copyOf(catalog.getSegments(keyspace).keySet());
  }

  @Override
  public void setRetention(int keyspace, int tableId, Retention retention) {
    Segment segment = catalog.setRetention(keyspace, tableId, retention);
    if (segment != null) {
      engine.setRetention(segment.getId(), retention);
    }
  }

  @Override
  public void read(int keyspace, RowQuery query, Consumer<RowPage> onRead, Runnable onDamaged) {
    Shared<Segment> segment = catalog.getSegments(keyspace).get(query.tableId());
    if (segment == null) {
      returnEmptyPage(onRead);
    } else if (query.range().prefix() != null && !query.includeTombstones()) {
      planner.submitLookup(new LookupPlanner.Lookup(segment, query, onRead, onDamaged));
    } else {
      submitRead(
          new ReadQueue.Read(
              segment,
              engine.getView(segment.get().getId()),
              segment.get().getBuffers(),
              query,
              onRead,
              onDamaged));
    }
  }

  @Override
  public boolean isDamaged(int keyspace) {
    DamagedSegments damaged = engine.getDamagedSegments();
    return !damaged.isEmpty()
        && catalog.getSegments(keyspace).values().stream()
            .anyMatch(segment -> damaged.contains(segment.get().getId()));
  }

  @Override
  public void salvagePage(int keyspace, SalvageQuery salvage, Consumer<SalvagePage> onRead) {
    Shared<Segment> segment = catalog.getSegments(keyspace).get(salvage.tableId());
    if (segment == null) {
      workers.runOnOwner(() -> onRead.accept(SalvagePage.EMPTY));
      return;
    }
    var query =
        new RowQuery(
            salvage.tableId(), RowRange.ALL, Limits.MAX_PAGE_ROWS, true, salvage.retention());
    scans.submitSalvage(
        new ReadQueue.Read(
            segment,
            engine.getView(segment.get().getId()),
            segment.get().getBuffers(),
            query,
            _ -> {},
            () -> {}),
        salvage,
        onRead);
  }

  private void submitRead(ReadQueue.Read read) {
    ReadQueue queue = read.query().range().prefix() == null ? scans : lookups;
    queue.submitRead(read);
  }

  private void returnEmptyPage(Consumer<RowPage> onRead) {
    workers.runOnOwner(() -> onRead.accept(EMPTY_PAGE));
  }

  @Override
  public RowStore.Snapshot openSnapshot(int keyspace) {
    return new KeyspaceSnapshot(keyspace);
  }

  @Override
  public RunImport openImport(int partition) {
    return copier.openImport(partition);
  }

  @Override
  public Map<Integer, RunImport> takeInterruptedImports() {
    return copier.takeInterruptedImports();
  }

  @Override
  public void mergeKeyspace(int sourceKeyspace, int targetKeyspace, Runnable onMerged) {
    copier.mergeKeyspace(sourceKeyspace, targetKeyspace, onMerged);
  }

  @Override
  public void checkpointStates(Map<Integer, byte[]> states, Runnable onDurable) {
    if (checkpointInProgress) {
      throw new IllegalStateException(
          "saveStates with keys=%s was called while another call is in progress"
              .formatted(states.keySet()));
    }
    checkpointInProgress = true;
    List<Shared<Segment>> droppedSegments = catalog.takeDroppedSegments();
    pipeline.checkpointMetadata(
        new StoreMetadata(recovered.openCount(), catalog.listEntries(), Map.copyOf(states)),
        () -> {
          checkpointInProgress = false;
          checkpointCount++;
          droppedSegments.forEach(Shared::release);
          onDurable.run();
        });
  }

  @Override
  public boolean isCheckpointDue() {
    return !checkpointInProgress
        && (pipeline.isCheckpointDue() || catalog.hasUncheckpointedDrops());
  }

  @Override
  public boolean isOverloaded() {
    return pipeline.isOverloaded();
  }

  @Override
  public boolean isBacklogged() {
    return pipeline.isBacklogged();
  }

  @Override
  public long getFreeDiskBytes() {
    return engine.getFreeDiskBytes();
  }

  @Override
  public RowStoreMetrics getMetrics() {
    return new RowStoreMetrics(
        pipeline.getPendingBytes(),
        catalog.getSegmentCount(),
        planner.getTrackedKeyCount(),
        checkpointCount,
        engine.getDiskMetrics());
  }

  /**
   * Discards the buffers and pending callbacks, as a crash would, and closes the files. It blocks.
   * Any thread may call it, except from within {@code onFatal}.
   */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      engine.close();
    }
  }

  private final class KeyspaceSnapshot implements RowStore.Snapshot {
    private final Map<Integer, SegmentSnapshot> segmentsByTable = new HashMap<>();
    private final int keyspace;
    private @Nullable RunExport export;
    private boolean released;

    KeyspaceSnapshot(int keyspace) {
      this.keyspace = keyspace;
      pipeline.sealBuffer(keyspace);
      catalog
          .getSegments(keyspace)
          .forEach((tableId, segment) ->
              segmentsByTable.put(tableId, new SegmentSnapshot(segment, pipeline)));
    }

    @Override
    public void read(RowQuery query, Consumer<RowPage> onRead, Runnable onDamaged) {
      requireUnreleased();
      SegmentSnapshot segment = segmentsByTable.get(query.tableId());
      if (segment == null) {
        returnEmptyPage(onRead);
      } else {
        submitRead(segment.createRead(query, onRead, onDamaged));
      }
    }

    private void requireUnreleased() {
      if (released) {
        throw new IllegalStateException(
            "the snapshot of keyspace=" + keyspace + " is already released");
      }
    }

    @Override
    public void listRuns(
        long minPosition, Consumer<List<RunInfo>> onListed, Consumer<CopyFailure> onFailure) {
      requireUnreleased();
      closeExport();
      export = copier.openExport(segmentsByTable);
      export.listRuns(minPosition, onListed, onFailure);
    }

    @Override
    public void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onDamaged) {
      Objects.requireNonNull(export, "no runs are listed").readRuns(slices, onRead, onDamaged);
    }

    private void closeExport() {
      if (export != null) {
        export.close();
        export = null;
      }
    }

    @Override
    public void release() {
      closeExport();
      released = true;
      segmentsByTable.values().forEach(SegmentSnapshot::release);
      segmentsByTable.clear();
    }
  }
}
