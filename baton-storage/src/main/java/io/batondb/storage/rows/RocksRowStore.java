package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowQuery;
import io.batondb.core.port.RowStore;
import io.batondb.core.port.RowStoreMetrics;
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
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A {@link RowStore} that buffers rows on the heap, and flushes them into RocksDB as sorted files.
 *
 * <p>The owner thread copies rows into the buffers, and never calls RocksDB. The keys of
 * checkpointed states are independent of keyspaces.
 */
public final class RocksRowStore implements RowStore, AutoCloseable {
  private static final int LOOKUP_BATCH_SIZE = 32;
  private static final RowPage EMPTY_PAGE = new RowPage(RowBlock.EMPTY, null);

  /**
   * With the longest keys, a tracked key takes about this much heap. All take at most one buffer.
   */
  private static final int MAX_TRACKED_KEY_BYTES = 20 << 10;

  private final RowFiles files;
  private final Workers workers;
  private final StoreMetadata recovered;
  private final FlushPipeline pipeline;
  private final SegmentCatalog catalog;
  private final ReadQueue lookups;
  private final ReadQueue scans;
  private final LookupPlanner planner;
  private final AtomicBoolean closed = new AtomicBoolean();
  private boolean checkpointInProgress;
  private long checkpointCount;

  private RocksRowStore(
      RowFiles files, Workers workers, StoreMetadata recovered, RowStoreSettings settings) {
    this.files = files;
    this.workers = workers;
    this.recovered = recovered;
    files.setFullDiskRetryEnabled(true);
    pipeline = new FlushPipeline(files, workers, settings.bufferBytes());
    catalog = new SegmentCatalog(recovered, pipeline::deleteSegment);
    lookups =
        new ReadQueue(
            workers,
            files.getDamagedSegments(),
            new ReaderPool.Adaptive(
                workers.createPool("rows-lookup", settings.readerThreadCount()),
                workers.createPool("rows-lookup-disk", settings.getDiskReaderThreadCount()),
                new DiskReadProbe(DiskReadProbe::readThreadDiskBytes)),
            LOOKUP_BATCH_SIZE);
    scans =
        new ReadQueue(
            workers,
            files.getDamagedSegments(),
            new ReaderPool.Fixed(
                workers.createPool("rows-scan", Math.ceilDiv(settings.readerThreadCount(), 2))),
            1);
    planner =
        new LookupPlanner(
            lookups,
            scans,
            pipeline::getView,
            Math.ceilDiv(settings.bufferBytes(), MAX_TRACKED_KEY_BYTES));
    FileScrubber.start(files, workers, settings.scrubInterval());
  }

  /** Opens the store with the settings for this process's maximum heap size. */
  public static RocksRowStore open(Path directory, Executor owner, Consumer<Throwable> onFatal)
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
  public static RocksRowStore open(
      Path directory, RowStoreSettings settings, Executor owner, Consumer<Throwable> onFatal)
      throws IOException {
    var storeDirectory = new StoreDirectory(directory);
    storeDirectory.prepareForOpen();
    RocksLibrary.loadLibrary();
    RowFiles files = null;
    RocksRowStore store = null;
    try {
      files = openFiles(storeDirectory, settings);
      if (IngestionRecovery.restoreFiles(storeDirectory, files)) {
        // A compaction may already have failed on a file that was missing.
        files.close();
        files = null;
        files = new RowFiles(storeDirectory, settings);
      }
      storeDirectory.deleteStagingFiles();
      StoreMetadata recovered = files.recoverMetadata();
      List<Long> orphanIds = files.findOrphanSegments(recovered);
      store =
          new RocksRowStore(
              files, new Workers(owner, onFatal, storeDirectory), recovered, settings);
      if (!orphanIds.isEmpty()) {
        store.pipeline.deleteSegments(orphanIds);
      }
      return store;
    } catch (RocksDBException failure) {
      throw storeDirectory.translateFailure(failure);
    } finally {
      if (store == null && files != null) {
        files.close();
      }
    }
  }

  private static RowFiles openFiles(StoreDirectory directory, RowStoreSettings settings)
      throws IOException, RocksDBException {
    try {
      return new RowFiles(directory, settings);
    } catch (RocksDBException failure) {
      if (StoreDirectory.isDamage(failure)
          && TornManifest.truncateTornAppend(directory, settings)) {
        return new RowFiles(directory, settings);
      }
      throw failure;
    }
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
        planner.recordWrites(catalog.getOrCreateSegment(keyspace, tableId), batch.rows());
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
      pipeline.updateRetention(segment);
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
              segment, pipeline.getView(), segment.get().getBuffers(), query, onRead, onDamaged));
    }
  }

  @Override
  public boolean isDamaged(int keyspace) {
    DamagedSegments damaged = files.getDamagedSegments();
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
            salvage.tableId(), RowRange.ALL, Limits.MAX_PAGE_ROWS, false, salvage.retention());
    scans.submitSalvage(
        new ReadQueue.Read(
            segment, pipeline.getView(), segment.get().getBuffers(), query, _ -> {}, () -> {}),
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
    return pipeline.getFreeDiskBytes();
  }

  @Override
  public RowStoreMetrics getMetrics() {
    return new RowStoreMetrics(
        pipeline.getPendingBytes(),
        catalog.getSegmentCount(),
        planner.getTrackedKeyCount(),
        checkpointCount,
        pipeline.getDiskMetrics());
  }

  /**
   * Discards the buffers and pending callbacks, as a crash would, and closes the files. It blocks.
   * Any thread may call it, except from within {@code onFatal}.
   */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      workers.stop();
      files.getManualCompactions().cancelFullCompaction();
      workers.stop();
      files.setFullDiskRetryEnabled(false);
      workers.close();
      files.close();
    }
  }

  private final class KeyspaceSnapshot implements RowStore.Snapshot {
    private final Map<Integer, SegmentSnapshot> segmentsByTable = new HashMap<>();
    private final int keyspace;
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
      if (released) {
        throw new IllegalStateException(
            "the snapshot of keyspace=" + keyspace + " is already released");
      }
      SegmentSnapshot segment = segmentsByTable.get(query.tableId());
      if (segment == null) {
        returnEmptyPage(onRead);
      } else {
        submitRead(segment.createRead(query, onRead, onDamaged));
      }
    }

    @Override
    public void release() {
      released = true;
      segmentsByTable.values().forEach(SegmentSnapshot::release);
      segmentsByTable.clear();
    }
  }
}
