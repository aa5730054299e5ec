package io.batondb.core.port;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs that are being received from another {@link RowStore}. They belong to no keyspace until
 * {@link #addRuns}. Operations complete in order, under the threading rules of the store. No
 * callback runs after {@link #close}.
 */
public interface RunImport {
  /** Returns whether the descriptor of {@code run} is intact. No other run may be passed. */
  boolean isValid(RunInfo run);

  /** Returns the disk space that {@code run} will take. */
  long estimateDiskBytes(RunInfo run);

  /** Returns the server whose runs an interrupted import was receiving, or 0 for another import. */
  int getInterruptedSenderId();

  /**
   * Verifies which of {@code runs} an interrupted import has, and discards all others. No other
   * operation may be started until {@code onRecovered}, and only {@link #retainRuns} before.
   *
   * @param onRecovered gets the complete runs, and at most one incomplete one, which the next slice
   *     may continue
   */
  void recoverRuns(
      List<RunInfo> runs, Consumer<List<RunInfo.Prefix>> onRecovered, Runnable onDiskFull);

  /**
   * Stores {@code data}, the concatenation of {@code slices}. A slice either starts a run, which
   * abandons an incomplete one, or continues the previous slice.
   *
   * @param onStored gets the ids of the completed runs whose checksum is wrong. They are discarded.
   * @param onDiskFull runs instead, after which the import can only be closed
   */
  void appendBytes(
      List<RunInfo.Slice> slices, byte[] data, Consumer<List<Long>> onStored, Runnable onDiskFull);

  /**
   * Reads the concatenation of {@code slices}, as they were stored.
   *
   * @param onMissing runs instead of {@code onRead} if any is discarded, or cannot be read
   */
  void readRuns(List<RunInfo.Slice> slices, Consumer<byte[]> onRead, Runnable onMissing);

  /**
   * Discards the complete and incomplete runs that are not in {@code runIds}, which are those of
   * the server {@code senderId}.
   */
  void retainRuns(int senderId, Set<Long> runIds);

  /**
   * Syncs {@code runs}, and checks that each is complete and matches its descriptor.
   *
   * @param onFailure runs instead of {@code onSynced}, after which the import can only be closed
   */
  void syncRuns(List<RunInfo> runs, Runnable onSynced, Consumer<CopyFailure> onFailure);

  /**
   * Writes the runs of the completed {@link #syncRuns} to {@code keyspace}, which must be empty,
   * and closes the import. Checkpoints and drops treat this as a write, but reads and snapshots see
   * the rows only from {@code onAdded} on. The keyspace must not be written until then.
   */
  void addRuns(int keyspace, Runnable onAdded);

  /** Frees the runs, unless they have been added. */
  void close();
}
