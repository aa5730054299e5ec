package io.batondb.core.log;

import io.batondb.core.peer.NodeContext;
import io.batondb.core.stream.HorizonChange;
import io.batondb.core.stream.PartitionState;
import io.batondb.core.stream.RoleEntry;
import io.batondb.core.stream.StreamHead;
import io.batondb.core.stream.StreamRecord;
import io.batondb.core.stream.TableHorizon;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ProducerId;
import io.batondb.raft.RaftNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The end of a leader's log, committed or not, and the only way to append to it. It exists for one
 * term, from the moment that the leader has applied all earlier terms.
 *
 * <p>The batches of one event loop iteration form one record, which {@link #seal} proposes.
 */
public final class StreamTail {
  private static final int MAX_RECORD_BYTES = 1 << 20;
  private static final int MAX_PENDING_LOCAL_ENTRIES = 4;

  private final RaftNode raft;
  private final AppliedLog log;
  private final NodeContext context;
  private final long term;
  private final long installCount;

  /** The last sequence of each producer that has batches which are appended and not yet applied. */
  private final Map<ProducerId, Long> pendingSequences = new HashMap<>();

  private final List<Batch> openBatches = new ArrayList<>();

  /** The last horizon record of this term, which may not be applied yet. */
  private List<HorizonChange> horizonChanges = List.of();

  private long horizonPosition;
  private StreamHead head;
  private int openBytes;
  private long position;
  private long timeMillis;
  private long clock;
  private long receivedPosition;
  private boolean replaced;

  public StreamTail(RaftNode raft, AppliedLog log, NodeContext context) {
    this.raft = raft;
    this.log = log;
    this.context = context;
    term = raft.getTerm();
    installCount = log.getInstallCount();
    head = log.getHead();
    position = head.position();
  }

  public long getTerm() {
    return term;
  }

  /**
   * Returns whether this replica still leads the term, and has the stream, that the tail belongs
   * to.
   */
  public boolean isCurrent() {
    return raft.isLeader() && raft.getTerm() == term && log.getInstallCount() == installCount;
  }

  /**
   * Returns false during a leadership transfer, after the term, and after an entry that replaces
   * the stream.
   */
  public boolean canAppend() {
    return !replaced && isCurrent() && raft.canPropose();
  }

  /** Returns the partition's own role: the last role record in the log. */
  public RoleEntry getRole() {
    return head.role();
  }

  public long getPosition() {
    return position;
  }

  /**
   * Returns the end of the records that came from the other cluster in this term, which has
   * committed them.
   */
  public long getReceivedPosition() {
    return receivedPosition;
  }

  /** Returns the bytes that are appended and not yet applied. */
  public long getPendingBytes() {
    return head.byteCount() + openBytes - log.getHead().byteCount();
  }

  /** Returns the highest row version that has been appended. */
  public long getClock() {
    return Math.max(clock, log.getState().getClock());
  }

  /**
   * Advances and returns the stream time that the next batch will have. It is constant while a
   * record is open.
   */
  public long advanceTime() {
    if (openBatches.isEmpty()) {
      timeMillis = Math.max(head.timeMillis(), context.getScheduler().getWallMillis());
    }
    return timeMillis;
  }

  /**
   * Returns the last appended sequence of {@code producer}, as of the last {@link #advanceTime}.
   */
  public long getSequence(ProducerId producer) {
    Long pending = pendingSequences.get(producer);
    return pending != null
        ? pending
        : log.getState().getCursors().getSequence(producer, timeMillis);
  }

  /** Appends {@code batch} in the open epoch, at the time of the last {@link #advanceTime}. */
  public void appendBatch(Batch batch) {
    openBatches.add(batch);
    openBytes += batch.getEncodedSize();
    position += batch.getPositionCount();
    clock = Math.max(clock, batch.version());
    pendingSequences.put(batch.producer(), batch.sequence());
    if (openBytes >= MAX_RECORD_BYTES) {
      seal();
    }
  }

  /** Frees the memory of {@code batch}, which has been applied. */
  public void forgetBatch(Batch batch) {
    pendingSequences.remove(batch.producer(), batch.sequence());
  }

  /** Proposes the open record, if there is one. */
  public void seal() {
    if (!openBatches.isEmpty()) {
      proposeRecords(
          List.of(StreamRecord.encodeRows(head, head.role().epoch(), timeMillis, openBatches)));
      openBatches.clear();
      openBytes = 0;
    }
  }

  /**
   * Appends a control record of this cluster if the partition's role allows it, and returns whether
   * it did. A record from the other cluster must be applied first, because the tail does not track
   * its cursors and versions.
   */
  public boolean appendControl(StreamRecord.Type type, long epoch) {
    if (!canAppend()
        || !head.role().allows(type, epoch)
        || log.getHead().position() < receivedPosition) {
      return false;
    }
    seal();
    proposeRecords(
        List.of(
            StreamRecord.encodeControl(type, head, epoch, advanceTime(), context.getCluster())));
    if (type == StreamRecord.Type.ACTIVATE) {
      clock = PartitionState.raiseClock(getClock(), timeMillis);
    }
    return true;
  }

  /** Returns whether a horizon record is appended and not yet applied. */
  public boolean hasPendingHorizon() {
    return horizonPosition > log.getHead().position();
  }

  /** Returns the version below which {@code tableId} refuses rows at the end of the log. */
  public long getHorizon(int tableId) {
    if (hasPendingHorizon()) {
      for (HorizonChange change : horizonChanges) {
        TableHorizon horizon = change.horizon();
        if (change.tableId() == tableId && horizon != null) {
          return horizon.version();
        }
      }
    }
    return log.getState().getHorizon(tableId).version();
  }

  /** Appends a horizon record in the open epoch. None may be pending. */
  public void appendHorizon(List<HorizonChange> changes) {
    seal();
    proposeRecords(List.of(StreamRecord.encodeHorizon(head, advanceTime(), changes)));
    horizonChanges = changes;
    horizonPosition = position;
    changes.forEach(change -> clock = Math.max(clock, getHorizon(change.tableId())));
  }

  /** Appends {@code command}, which needs {@link #canAppend}. */
  public void appendLocal(LocalCommand command) {
    seal();
    replaced = command instanceof LocalCommand.InstallState;
    raft.propose(command.encode());
  }

  /**
   * Returns whether few enough entries are unapplied for another {@link #appendLocal} with rows.
   */
  public boolean hasLocalCapacity() {
    return raft.getLastIndex() - log.getAppliedIndex() < MAX_PENDING_LOCAL_ENTRIES;
  }

  /**
   * Appends records of the other cluster if they continue this stream, and returns whether they do.
   */
  public boolean appendReceived(List<StreamRecord> records) {
    seal();
    if (!head.isContinuedBy(records.getFirst())) {
      return false;
    }
    // The other cluster may advance a cursor past a batch that was never acknowledged here.
    pendingSequences.clear();
    proposeRecords(records);
    receivedPosition = position;
    return true;
  }

  private void proposeRecords(List<StreamRecord> records) {
    for (StreamRecord record : records) {
      head = head.advance(record);
    }
    position = head.position();
    raft.propose(StreamRecord.concatenate(records));
  }
}
