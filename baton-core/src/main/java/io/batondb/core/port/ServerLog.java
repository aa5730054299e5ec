package io.batondb.core.port;

import io.batondb.raft.LogStore;
import io.batondb.raft.LogWrite;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A server's write-ahead log, with what the server must know about it as a whole. */
public interface ServerLog extends LogStore {
  /**
   * A group whose recovered state is {@link #BATCH_DAMAGED} or {@link #BATCH_TORN} if the log has
   * dropped its last batch. The state remains until an empty one is written.
   */
  int DROPPED_BATCH_GROUP_ID = Integer.MAX_VALUE - 1;

  /** The dropped batch may have been synced and acknowledged. */
  byte BATCH_DAMAGED = 1;

  /** A part of the dropped batch had never reached the disk. */
  byte BATCH_TORN = 2;

  /**
   * A group whose state is not empty while a stream may be on a majority of old disks, until the
   * Standby has confirmed it.
   */
  int UNCONFIRMED_STREAMS_GROUP_ID = Integer.MAX_VALUE - 3;

  /** A group whose state is not empty while the server's cluster replicates to a Standby. */
  int STANDBY_GROUP_ID = Integer.MAX_VALUE - 4;

  /**
   * A group whose recovered state is not empty if the log may be an old copy, for example because
   * its files are not those that it was written to. The state remains until an empty one is
   * written.
   */
  int SUSPECTED_COPY_GROUP_ID = Integer.MAX_VALUE - 5;

  /** A group whose state is not empty while the server works without updating its record. */
  int STALE_RECORD_GROUP_ID = Integer.MAX_VALUE - 6;

  /** A group whose state in a segment's checkpoint identifies the segment's file. */
  int FILE_IDENTITY_GROUP_ID = Integer.MAX_VALUE - 7;

  /** A group whose state lets the next run start without the role store. */
  int RESUME_STATE_GROUP_ID = Integer.MAX_VALUE - 8;

  /** A group whose state has the runs that other servers have started without the role store. */
  int RESUMED_RUNS_GROUP_ID = Integer.MAX_VALUE - 9;

  /** Learns of an entry that a {@link #read} cannot return, just before that read's callback. */
  @FunctionalInterface
  interface DamageListener {
    void onDamagedEntry(int groupId, long index);
  }

  void setDamageListener(DamageListener listener);

  /** Returns whether recovery has found a state of {@link #DROPPED_BATCH_GROUP_ID}. */
  default boolean hasDroppedBatch() {
    return hasRecoveredState(DROPPED_BATCH_GROUP_ID);
  }

  /** Returns whether recovery has found {@link #BATCH_DAMAGED}. */
  default boolean hasDamagedBatch() {
    return Arrays.equals(
        getRecoveredLog(DROPPED_BATCH_GROUP_ID).state(), new byte[] {BATCH_DAMAGED});
  }

  /** Replaces the state of one of the groups above. It is durable before every later write. */
  default void writeState(int groupId, byte... state) {
    write(new LogWrite(groupId, null, List.of(), state), () -> {});
  }

  /** Writes the state 1 if {@code value} is true, else an empty one. */
  default void writeFlag(int groupId, boolean value) {
    writeState(groupId, value ? new byte[] {1} : new byte[0]);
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

  /**
   * Like {@link #findCompactionTargets}, for the entries that are so old that they must go, because
   * they may have values that have been deleted since.
   */
  default Map<Integer, Long> findErasureTargets() {
    return Map.of();
  }

  /** Returns how soon a deleted value must have left this server's disk. */
  default Duration getErasureDelay() {
    return Duration.ofDays(30);
  }
}
