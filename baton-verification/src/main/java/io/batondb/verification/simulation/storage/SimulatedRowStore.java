package io.batondb.verification.simulation.storage;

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
import io.batondb.protocol.schema.SalvagePage;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's row store. Only {@link #checkpointStates} makes rows certainly durable. */
public final class SimulatedRowStore implements RowStore {
  private static final int CHECKPOINT_DUE_ROW_COUNT = 400;
  private static final int ROWS_PER_MERGE_READ = 16;

  /** Sees each row that the server applies, also when it replays its log. */
  @FunctionalInterface
  public interface Observer {
    void onRowApplied(int partition, StoredRow row);
  }

  /** A change that a crash loses or, unless it follows a drop, may keep. */
  private record UncheckpointedChange(int keyspace, Consumer<PartitionRows> change, boolean drop) {}

  private final SimulatedProcess process;
  private final SimulatedDisk disk;
  private final Observer observer;
  private final DiskImage memory;
  private final Queue<UncheckpointedChange> uncheckpointedRows = new ArrayDeque<>();
  private final Set<Integer> detectedKeyspaces;
  private Map<Integer, RunImport> interruptedImports = new TreeMap<>();
  private boolean checkpointing;
  private long bufferedRowCount;

  public SimulatedRowStore(SimulatedProcess process, SimulatedDisk disk, Observer observer) {
    this.process = process;
    this.disk = disk;
    this.observer = observer;
    Map<Integer, ImportedRuns> imports = disk.getImage().getImports();
    imports.values().forEach(files -> files.applyCrash(process.getRandom()));
    imports.values().removeIf(files -> files.bytesByRun.isEmpty());
    imports.forEach((partition, files) -> interruptedImports.put(partition, createImport(files)));
    memory = disk.getImage().createBlockImage();
    detectedKeyspaces = disk.getImage().getDamageMarkers();
  }

  @Override
  public byte @Nullable [] getRecoveredState(int partition) {
    return memory.getStates().get(partition);
  }

  @Override
  public void releaseRecoveredState(int stateKey) {
    memory.getStates().remove(stateKey);
  }

  @Override
  public Set<Integer> getRecoveredStateKeys() {
    return memory.getStates().keySet();
  }

  @Override
  public void write(int keyspace, List<RowBatch> batches) {
    for (RowBatch batch : batches) {
      for (StoredRow row : StoredRow.parseBatch(batch)) {
        // Rows that a snapshot or a rewind copies have no stream position.
        if (batch.firstPosition() > 0) {
          observer.onRowApplied(keyspace % Limits.MAX_PARTITION_COUNT, row);
        }
        bufferedRowCount++;
        applyChange(new UncheckpointedChange(keyspace, rows -> rows.mergeRow(row), false));
      }
    }
  }

  @Override
  public void removeKeys(int keyspace, int tableId, RowBlock keys) {
    for (RowBlock.Reader reader = keys.createReader(); reader.advance(); ) {
      byte[] key = reader.copyKey();
      applyChange(new UncheckpointedChange(keyspace, rows -> rows.removeKey(tableId, key), false));
    }
  }

  @Override
  public void dropKeyspace(int keyspace) {
    applyChange(new UncheckpointedChange(keyspace, PartitionRows::removeAllTables, true));
  }

  @Override
  public void dropTable(int keyspace, int tableId) {
    applyChange(
        new UncheckpointedChange(keyspace, rows -> rows.removeTables(id -> id == tableId), true));
  }

  @Override
  public List<Integer> listTables(int keyspace) {
    return memory.getRows(keyspace).listTables();
  }

  /** Reclaims at random times, so that replicas differ in what they still store. */
  @Override
  public void setRetention(int keyspace, int tableId, Retention retention) {
    if (memory.getRows(keyspace).hasReclaimableRows(tableId, retention)
        && process.getRandom().nextInt(3) == 0) {
      applyChange(
          new UncheckpointedChange(keyspace, rows -> rows.reclaimRows(tableId, retention), false));
    }
  }

  private void applyChange(UncheckpointedChange uncheckpointed) {
    uncheckpointed.change().accept(memory.getRows(uncheckpointed.keyspace()));
    uncheckpointedRows.add(uncheckpointed);
  }

  @Override
  public void read(int keyspace, RowQuery query, Consumer<RowPage> onRead, Runnable onDamaged) {
    readPage(keyspace, memory.getRows(keyspace), query, onRead, onDamaged);
  }

  @Override
  public boolean isDamaged(int keyspace) {
    return detectedKeyspaces.contains(keyspace) && memory.getRows(keyspace).isDamaged();
  }

  @Override
  public void salvagePage(int keyspace, SalvageQuery salvage, Consumer<SalvagePage> onRead) {
    SalvagePage page = memory.getRows(keyspace).salvagePage(salvage);
    process.execute(() -> onRead.accept(page));
  }

  /** Flips a bit in the files of one table. The next read or a later checkpoint detects it. */
  public void damageTable(int keyspace, int tableId) {
    detectedKeyspaces.removeIf(detected -> !isDamaged(detected));
    memory.getRows(keyspace).damageTable(tableId);
    disk.getImage().getRows(keyspace).damageTable(tableId);
    uncheckpointedRows.add(
        new UncheckpointedChange(keyspace, rows -> rows.damageTable(tableId), false));
  }

  /** Includes damage that no read has detected, and that no checkpoint has stored. */
  public boolean hasDamagedRows(int keyspace) {
    return memory.getRows(keyspace).isDamaged();
  }

  /** Gives each row the position 0, as a snapshot of the other cluster did in earlier releases. */
  public void erasePositions() {
    for (int keyspace : memory.listKeyspaces()) {
      applyChange(new UncheckpointedChange(keyspace, PartitionRows::erasePositions, false));
    }
  }

  private void readPage(
      int keyspace,
      PartitionRows rows,
      RowQuery query,
      Consumer<RowPage> onRead,
      Runnable onDamaged) {
    // A read may be served before or after a later write.
    RowPage earlyResult = process.getRandom().nextBoolean() ? rows.readPage(query) : null;
    disk.startRead(
        process,
        () -> {
          if (rows.isDamaged(query.tableId())) {
            detectedKeyspaces.add(keyspace);
            process.execute(onDamaged);
            return;
          }
          RowPage page = earlyResult != null ? earlyResult : rows.readPage(query);
          process.execute(() -> onRead.accept(page));
        });
  }

  @Override
  public Snapshot openSnapshot(int keyspace) {
    disk.recordOpenedSnapshot();
    return new KeyspaceSnapshot(keyspace, memory.getRows(keyspace).copy());
  }

  @Override
  public RunImport openImport(int partition) {
    var files = new ImportedRuns();
    disk.getImage().getImports().put(partition, files);
    return createImport(files);
  }

  @Override
  public Map<Integer, RunImport> takeInterruptedImports() {
    Map<Integer, RunImport> imports = interruptedImports;
    interruptedImports = Map.of();
    return imports;
  }

  private RunImport createImport(ImportedRuns files) {
    return new SimulatedRunImport(process, disk, files, this::fillKeyspace);
  }

  private void fillKeyspace(int keyspace, List<StoredRow> added) {
    if (!listTables(keyspace).isEmpty()) {
      throw new IllegalStateException("keyspace=" + keyspace + " must be empty to receive runs");
    }
    // Until the next checkpoint, the rows count as used space in this way.
    bufferedRowCount += added.size();
    applyChange(new UncheckpointedChange(keyspace, rows -> added.forEach(rows::mergeRow), false));
  }

  /**
   * Reads see the rows only after one disk read per few rows, so that a slow disk lets a test act
   * during a merge.
   */
  @Override
  public void mergeKeyspace(int sourceKeyspace, int targetKeyspace, Runnable onMerged) {
    PartitionRows source = memory.getRows(sourceKeyspace).copy();
    var change = new UncheckpointedChange(targetKeyspace, rows -> rows.mergeRows(source), false);
    uncheckpointedRows.add(change);
    PartitionRows target = memory.getRows(targetKeyspace);
    long dropCount = target.getDropCount();
    runAfterReads(
        1 + source.getRows().size() / ROWS_PER_MERGE_READ,
        () -> {
          if (target.getDropCount() == dropCount) {
            change.change().accept(target);
          }
          onMerged.run();
        });
  }

  private void runAfterReads(int readCount, Runnable action) {
    if (readCount == 0) {
      process.execute(action);
    } else {
      disk.startRead(process, () -> runAfterReads(readCount - 1, action));
    }
  }

  @Override
  public void checkpointStates(Map<Integer, byte[]> states, Runnable onDurable) {
    if (checkpointing) {
      throw new IllegalStateException("saveStates is already in progress");
    }
    checkpointing = true;
    // Stands for the compaction that reads every block in the end.
    memory.listDamagedKeyspaces().stream()
        .filter(_ -> process.getRandom().nextBoolean())
        .forEach(detectedKeyspaces::add);
    int rowCount = uncheckpointedRows.size();
    long flushedRowCount = bufferedRowCount;
    disk.startOperation(
        process,
        () -> {
          for (int count = 0; count < rowCount; count++) {
            persistRow(uncheckpointedRows.remove());
          }
          bufferedRowCount -= flushedRowCount;
          disk.getImage().getStates().putAll(states);
          disk.getImage().getStates().values().removeIf(state -> state.length == 0);
          process.execute(() -> {
            checkpointing = false;
            onDurable.run();
          });
        });
  }

  private void persistRow(UncheckpointedChange uncheckpointed) {
    uncheckpointed.change().accept(disk.getImage().getRows(uncheckpointed.keyspace()));
  }

  @Override
  public boolean isCheckpointDue() {
    return !checkpointing && uncheckpointedRows.size() >= CHECKPOINT_DUE_ROW_COUNT;
  }

  /** The simulation has no segments or files. */
  @Override
  public long getFreeDiskBytes() {
    return disk.getUsableRowBytes();
  }

  @Override
  public RowStoreMetrics getMetrics() {
    return new RowStoreMetrics(
        bufferedRowCount * disk.getRowBytes(), 0, 0, 0, RowStoreMetrics.Disk.NONE);
  }

  @Override
  public boolean isOverloaded() {
    return checkpointing && disk.isSlow();
  }

  @Override
  public boolean isBacklogged() {
    return isOverloaded() || disk.hasFlushBacklog();
  }

  /**
   * Returns the intact rows and tombstones of {@code keyspace}. It reads every block, like {@code
   * baton verify}, and so detects any damage.
   */
  public List<StoredRow> getRows(int keyspace) {
    if (memory.getRows(keyspace).isDamaged()) {
      detectedKeyspaces.add(keyspace);
    }
    return memory.getRows(keyspace).getRows();
  }

  /**
   * Loses the uncheckpointed rows. With {@code mayKeepRows} a random subset stays, as in the store
   * of an earlier release. Call it once the process has ended.
   */
  public void crash(boolean mayKeepRows) {
    if (process.getRandom().nextBoolean()) {
      uncheckpointedRows.stream()
          .takeWhile(uncheckpointed -> !uncheckpointed.drop())
          .filter(_ -> process.getRandom().nextBoolean() && mayKeepRows)
          .forEach(this::persistRow);
    }
    uncheckpointedRows.clear();
  }

  /** Makes every applied row durable, as a flush of an earlier release's store does. */
  public void flushWithoutCheckpoint() {
    uncheckpointedRows.stream()
        .takeWhile(uncheckpointed -> !uncheckpointed.drop())
        .forEach(this::persistRow);
  }

  private final class KeyspaceSnapshot implements Snapshot {
    private final int keyspace;
    private final PartitionRows rows;
    private Queue<Runnable> pendingCallbacks = new ArrayDeque<>();
    private @Nullable SimulatedRuns runs;
    private boolean released;

    KeyspaceSnapshot(int keyspace, PartitionRows rows) {
      this.keyspace = keyspace;
      this.rows = rows;
    }

    private void requireUnreleased() {
      if (released) {
        throw new IllegalStateException(
            "the snapshot of keyspace=%d is released".formatted(keyspace));
      }
    }

    @Override
    public void read(RowQuery query, Consumer<RowPage> onRead, Runnable onDamaged) {
      requireUnreleased();
      readPage(keyspace, rows, query, onRead, onDamaged);
    }

    @Override
    public void listRuns(
        long minPosition, Consumer<List<RunInfo>> onListed, Consumer<CopyFailure> onFailure) {
      cancelCallbacks();
      var listed = new SimulatedRuns(rows.getRows(), minPosition, process.getMachine().toString());
      runs = listed;
      completeInOrder(() -> {
        if (rows.isDamaged()) {
          detectedKeyspaces.add(keyspace);
          onFailure.accept(CopyFailure.DAMAGED);
        } else if (minPosition > 0 && disk.getUsableRowBytes() <= 0) {
          onFailure.accept(CopyFailure.NO_SPACE);
        } else {
          onListed.accept(listed.getListing());
        }
      });
    }

    @Override
    public void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onDamaged) {
      byte[] data = Objects.requireNonNull(runs, "no runs are listed").readSlices(slices);
      completeInOrder(() -> {
        // The snapshot shares its files with the keyspace.
        if (memory.getRows(keyspace).isDamaged()) {
          detectedKeyspaces.add(keyspace);
          onDamaged.run();
        } else {
          onRead.accept(data);
        }
      });
    }

    private void completeInOrder(Runnable callback) {
      requireUnreleased();
      Queue<Runnable> callbacks = pendingCallbacks;
      callbacks.add(callback);
      runAfterReads(
          1,
          () -> {
            if (!callbacks.isEmpty()) {
              callbacks.remove().run();
            }
          });
    }

    private void cancelCallbacks() {
      pendingCallbacks.clear();
      pendingCallbacks = new ArrayDeque<>();
    }

    @Override
    public void release() {
      released = true;
      cancelCallbacks();
    }
  }
}
