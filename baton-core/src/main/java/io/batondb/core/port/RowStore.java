package io.batondb.core.port;

import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.SalvagePage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all partitions of one server, each in a keyspace that the caller numbers. For each
 * key it keeps the mutation with the highest (version, position), so writes are idempotent and
 * commute.
 *
 * <p>It has no log of its own. After a crash it holds exactly the writes that preceded the last
 * durable {@link #checkpointStates}.
 *
 * <p>All methods are called on the server's owner thread and never block. Callbacks run on that
 * thread, never inside the call that registered them. An I/O failure other than damaged rows ends
 * the process.
 */
public interface RowStore {
  /**
   * Returns the state of {@code stateKey} that was durable at start-up, or null if none was
   * checkpointed.
   */
  byte @Nullable [] getRecoveredState(int stateKey);

  /** Lets the store free a recovered state, which the caller does not ask for again. */
  void releaseRecoveredState(int stateKey);

  /** Returns the keys that {@link #getRecoveredState} has a state for. */
  Set<Integer> getRecoveredStateKeys();

  /** Stores {@code batches}. Every later read and snapshot sees them. */
  void write(int keyspace, List<RowBatch> batches);

  /**
   * Forgets every earlier mutation of {@code keys}, whatever its version. It is as durable as a
   * write.
   */
  void removeKeys(int keyspace, int tableId, RowBlock keys);

  /**
   * Removes all rows of {@code keyspace}, which may be written again. This becomes durable
   * atomically with the next {@link #checkpointStates}. The space is freed after that, once no
   * snapshot has the rows.
   */
  void dropKeyspace(int keyspace);

  /** Like {@link #dropKeyspace}, for one table. */
  void dropTable(int keyspace, int tableId);

  /**
   * Returns a copy of the ids of the tables that have been written in {@code keyspace} and not
   * dropped.
   */
  List<Integer> listTables(int keyspace);

  /**
   * Lets the store reclaim, at any later time, what {@code retention} hides in an existing table.
   * It must date from before a {@link #checkpointStates} that has completed. No write since that
   * call may be below its horizon, and reads and snapshots since then must hide at least as much.
   * It is not durable.
   */
  void setRetention(int keyspace, int tableId, Retention retention);

  /**
   * Reads a page. It sees every earlier write, and may see later ones, but never a part of a batch.
   *
   * @param onDamaged runs instead of {@code onRead} if the table has lost rows
   */
  void read(int keyspace, RowQuery query, Consumer<RowPage> onRead, Runnable onDamaged);

  /**
   * Returns whether a table of {@code keyspace} is known to have lost rows. It can still be
   * written, and its remaining files are kept until it is dropped.
   */
  boolean isDamaged(int keyspace);

  /** Reads a page of a table that may have lost rows. It sees every earlier write. */
  void salvagePage(int keyspace, SalvageQuery salvage, Consumer<SalvagePage> onRead);

  /** Returns a view of {@code keyspace} with exactly the earlier writes. */
  Snapshot openSnapshot(int keyspace);

  /** Returns a receiver for the runs of another store's {@link Snapshot} of {@code partition}. */
  RunImport openImport(int partition);

  /**
   * Returns the imports that were open when the previous process ended, by partition. Only the
   * first call gets them, and its caller closes them. They may have lost any of their runs.
   */
  Map<Integer, RunImport> takeInterruptedImports();

  /**
   * Adds the rows of {@code sourceKeyspace} to {@code targetKeyspace}, without reading them. The
   * source must have no removals, and keeps its rows. Checkpoints and drops treat this as a write,
   * but reads and snapshots see the rows only from {@code onMerged} on. Damage is inherited.
   */
  void mergeKeyspace(int sourceKeyspace, int targetKeyspace, Runnable onMerged);

  /**
   * Makes every earlier write durable, and then {@code states}, atomically. A state key without an
   * entry keeps its previous state, and an empty state is deleted. At most one call is in progress.
   */
  void checkpointStates(Map<Integer, byte[]> states, Runnable onDurable);

  /**
   * Returns whether enough has been written since the last {@link #checkpointStates} that it should
   * be called again.
   */
  boolean isCheckpointDue();

  /**
   * Returns whether the buffers are full. The caller then stops writing, which bounds their memory.
   */
  boolean isOverloaded();

  /**
   * Returns whether the buffers are nearly full. A snapshot then waits, and so do the loads and
   * inbound links of a partition that applications write to. That leaves the rest of the buffers to
   * the applications.
   */
  boolean isBacklogged();

  /** Returns the current sizes. Those of the files are as of the end of the last flush or later. */
  RowStoreMetrics getMetrics();

  /**
   * Returns the free space of the disk, as of the end of the last flush or later. An older value
   * would count the flushed rows neither as buffered nor as stored.
   */
  long getFreeDiskBytes();

  /** An unchanging view of one keyspace. */
  interface Snapshot extends RunSource {
    /** See {@link RowStore#read}. */
    void read(RowQuery query, Consumer<RowPage> onRead, Runnable onDamaged);
  }
}
