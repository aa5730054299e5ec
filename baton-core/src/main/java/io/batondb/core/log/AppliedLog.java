package io.batondb.core.log;

import io.batondb.core.peer.NodeContext;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowStore;
import io.batondb.core.stream.PartitionState;
import io.batondb.core.stream.StreamHead;
import io.batondb.core.stream.StreamRecord;
import io.batondb.raft.LogEntry;
import io.batondb.raft.RaftNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The applied prefix of one partition's Raft log. It feeds committed records to the partition's
 * state and the row store, saves that state, and truncates the log behind it.
 */
public final class AppliedLog {
  private static final int STATE_FORMAT_VERSION = 1;
  private static final int APPLY_BATCH_BYTES = 1 << 20;
  private static final Duration OVERLOAD_RETRY_DELAY = Duration.ofMillis(2);

  private final int partition;
  private final RaftNode raft;
  private final NodeContext context;
  private final RowStore rowStore;
  private final Listener listener;
  private final PositionIndex positionIndex = new PositionIndex();

  /**
   * The end of the log at start-up. The row store may have rows from beyond any checkpoint up to
   * here, so those get no snapshot. A checkpoint is applied only once it is durable, so it cannot
   * have rows from beyond a later one.
   */
  private final long recoveredIndex;

  private PartitionState state = new PartitionState();
  private long appliedIndex;
  private long appliedTerm;
  private long savedIndex;
  private long evictableIndex;
  private boolean applyPending;

  /** Learns of applied records. */
  public interface Listener {
    /** Called with the state and the row store exactly at the position of a checkpoint record. */
    void onCheckpoint(long position);

    /** Called after each batch of entries. */
    void onApplied();
  }

  /** Continues from the state that the row store has recovered. */
  public AppliedLog(int partition, RaftNode raft, NodeContext context, Listener listener) {
    this.partition = partition;
    this.raft = raft;
    this.context = context;
    this.listener = listener;
    rowStore = context.environment().rowStore();
    recoveredIndex = raft.getLastIndex();
    byte[] saved = rowStore.getRecoveredState(partition);
    if (saved != null) {
      decodeState(Unpooled.wrappedBuffer(saved));
    }
  }

  public int getPartition() {
    return partition;
  }

  public PartitionState getState() {
    return state;
  }

  public StreamHead getHead() {
    return state.getHead();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Returns whether an entry of the current term has been applied, and with it everything of
   * earlier terms.
   */
  public boolean hasAppliedCurrentTerm() {
    return appliedIndex > 0 && appliedTerm == raft.getTerm();
  }

  /** Applies the next batch of committed entries, unless the row store is full. */
  public void applyCommitted() {
    if (applyPending || appliedIndex >= raft.getCommitIndex()) {
      return;
    }
    applyPending = true;
    if (rowStore.isOverloaded()) {
      context.getScheduler().schedule(OVERLOAD_RETRY_DELAY, this::resumeApplying);
    } else {
      raft.readEntries(
          appliedIndex + 1, raft.getCommitIndex(), APPLY_BATCH_BYTES, this::applyEntries);
    }
  }

  private void resumeApplying() {
    applyPending = false;
    applyCommitted();
  }

  private void applyEntries(List<LogEntry> entries) {
    if (entries.isEmpty()) {
      throw new IllegalStateException(
          "the log of partition=%d starts after index=%d, but the row store ends at index=%d"
              .formatted(partition, raft.getBaseIndex(), appliedIndex));
    }
    List<RowBatch> rows = new ArrayList<>();
    boolean awaitsDisk = false;
    for (LogEntry entry : entries) {
      List<StreamRecord> records = parseRecords(entry);
      awaitsDisk =
          entry.index() > raft.getDurableIndex()
              && records.stream().anyMatch(AppliedLog::isCheckpoint);
      if (awaitsDisk) {
        break;
      }
      for (StreamRecord record : records) {
        state.applyRecord(record, rows);
        if (isCheckpoint(record) && entry.index() > recoveredIndex) {
          rows = storeRows(rows);
          listener.onCheckpoint(record.getEndPosition());
        }
      }
      appliedIndex = entry.index();
      appliedTerm = entry.term();
      positionIndex.addEntry(entry, getHead().position());
    }
    storeRows(rows);
    if (appliedIndex < raft.getCommitIndex() && !awaitsDisk) {
      // Other partitions get a turn before the next batch.
      context.getScheduler().execute(this::resumeApplying);
    } else {
      applyPending = false;
    }
    listener.onApplied();
  }

  private static boolean isCheckpoint(StreamRecord record) {
    return record.getType() == StreamRecord.Type.CHECKPOINT;
  }

  /** Hands {@code rows} to the row store, and returns an empty list for the next rows. */
  private List<RowBatch> storeRows(List<RowBatch> rows) {
    if (rows.isEmpty()) {
      return rows;
    }
    rowStore.write(partition, rows);
    return new ArrayList<>();
  }

  static List<StreamRecord> parseRecords(LogEntry entry) {
    return entry.type() == LogEntry.Type.COMMAND
        ? StreamRecord.parseAll(entry.payload())
        : List.of();
  }

  /**
   * Returns a reader of the records that end after {@code position}, or null if the log no longer
   * has them.
   */
  public @Nullable StreamReader openReader(long position) {
    PositionIndex.Sample sample = positionIndex.findFloor(position);
    return sample.position() > position
        ? null
        : new StreamReader(this, raft, sample.index(), position);
  }

  /**
   * Lets every replica discard the entries that end at or before {@code position}. Only the leader
   * calls this.
   */
  public void releaseUpTo(long position) {
    raft.setRetentionLimit(positionIndex.findFloor(position).index());
  }

  /**
   * Truncates the log, and evicts the entries that were applied before the previous call or exceed
   * {@code cacheBytes}.
   */
  public void releaseMemoryAndDisk(long cacheBytes) {
    raft.evictCache(raft.getCachedBytes() > cacheBytes ? raft.getLastIndex() : evictableIndex);
    evictableIndex = appliedIndex;
    long limit =
        Math.min(
            Math.min(savedIndex, raft.getCompactableIndex()),
            Math.min(raft.getDurableIndex(), raft.getCommitIndex()));
    long baseIndex = positionIndex.truncate(limit);
    if (baseIndex > raft.getBaseIndex() && baseIndex <= limit) {
      raft.compactLog(baseIndex);
    }
  }

  /**
   * Adds the state to {@code states} if it has changed, and returns what to run once they are
   * durable.
   */
  public Runnable prepareSave(Map<Integer, byte[]> states) {
    long index = appliedIndex;
    if (index > savedIndex) {
      ByteBuf output =
          Unpooled.buffer()
              .writeByte(STATE_FORMAT_VERSION)
              .writeLong(appliedIndex)
              .writeLong(appliedTerm);
      positionIndex.writeTo(output);
      state.writeTo(output);
      states.put(partition, ByteBufUtil.getBytes(output));
    }
    return () -> savedIndex = index;
  }

  private void decodeState(ByteBuf input) {
    int formatVersion = input.readUnsignedByte();
    if (formatVersion != STATE_FORMAT_VERSION) {
      throw new IllegalStateException(
          "the state of partition=%d has formatVersion=%d, expected %d"
              .formatted(partition, formatVersion, STATE_FORMAT_VERSION));
    }
    appliedIndex = input.readLong();
    appliedTerm = input.readLong();
    savedIndex = appliedIndex;
    positionIndex.readFrom(input, raft.getBaseIndex());
    state = PartitionState.readFrom(input);
  }
}
