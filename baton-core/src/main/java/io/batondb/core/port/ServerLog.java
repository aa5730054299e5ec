package io.batondb.core.port;

import io.batondb.raft.LogStore;
import java.util.Map;

/** A server's write-ahead log, with what the server must know about it as a whole. */
public interface ServerLog extends LogStore {
  /**
   * A group whose recovered state is not empty if the log has dropped a torn or damaged last batch.
   * That batch may have been synced. The state remains until an empty one is written.
   */
  int TORN_BATCH_GROUP_ID = Integer.MAX_VALUE - 1;

  /**
   * A group whose state is not empty from a crash that no server of the Active has outlived, until
   * the Standby has confirmed the streams.
   */
  int UNCONFIRMED_STREAMS_GROUP_ID = Integer.MAX_VALUE - 3;

  /** A group whose state is not empty while the server's cluster replicates to a Standby. */
  int STANDBY_GROUP_ID = Integer.MAX_VALUE - 4;

  /** Learns of an entry that a {@link #read} cannot return, just before that read's callback. */
  @FunctionalInterface
  interface DamageListener {
    void onDamagedEntry(int groupId, long index);
  }

  void setDamageListener(DamageListener listener);

  /** Returns whether recovery has found the state of {@link #TORN_BATCH_GROUP_ID}. */
  default boolean hasTornBatch() {
    return hasRecoveredState(TORN_BATCH_GROUP_ID);
  }

  default boolean hasRecoveredState(int groupId) {
    byte[] state = getRecoveredLog(groupId).state();
    return state != null && state.length > 0;
  }

  /**
   * Returns a number that grows with every sync. A log that starts with a lower one than it once
   * had has lost data.
   */
  long getDurableSequence();

  /** Returns the calls of {@link #write} since the log was opened. */
  long getWriteCount();

  /** Returns how many of {@link #getWriteCount} are durable. They become so in order. */
  long getDurableWriteCount();

  long getSizeBytes();

  /** Returns the free space of the log's disk. */
  long getUsableDiskBytes();

  /** Returns the part of {@link #getUsableDiskBytes} that is not in the log's spare files. */
  long getFreeDiskBytes();

  /** Makes a log that has spare files give them up while less than {@code byteCount} is free. */
  default void setMinFreeDiskBytes(long byteCount) {}

  /**
   * Runs {@code action}. Its writes may wait until it has returned, so that they share an fsync.
   */
  default void groupWrites(Runnable action) {
    action.run();
  }

  /**
   * Returns, by group, the index to which the base must advance to bring the log down to {@code
   * budgetBytes}.
   */
  Map<Integer, Long> findCompactionTargets(long budgetBytes);
}
