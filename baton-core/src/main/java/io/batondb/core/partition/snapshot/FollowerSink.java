package io.batondb.core.partition.snapshot;

import io.batondb.core.message.MemberIds;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.protocol.schema.RowPage;
import io.batondb.raft.Incarnations;
import io.batondb.raft.RaftNode;
import java.util.function.Consumer;

/**
 * Restores one replica from its group's leader. The state is checkpointed first, and only then does
 * the Raft log skip ahead.
 */
final class FollowerSink implements SnapshotFetcher.Sink {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final Consumer<Runnable> requestCheckpoint;
  private long index;
  private long incarnation;
  private int liveKeyspace;
  private long minPosition;
  private boolean newReplica;
  private boolean checkpointing;

  FollowerSink(
      ShardContext context, RaftNode raft, AppliedLog log, Consumer<Runnable> requestCheckpoint) {
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.requestCheckpoint = requestCheckpoint;
  }

  @Override
  public boolean begin(SnapshotHeader header) {
    index = header.point().index();
    incarnation = Incarnations.getIncarnation(header.point().term());
    liveKeyspace = log.getKeyspaces().getLive();
    minPosition = computeMinPosition(header);
    newReplica = !MemberIds.hasVoterOn(header.decodeMembership(), context.self().id());
    if (isOwnIncarnation()
        && index < log.getAppliedIndex()
        && raft.isMissing(header.point())
        && !checkpointing) {
      // The rows were checkpointed ahead of the log before a crash. The leader may need this
      // replica to
      // commit, and so to reach a later snapshot.
      log.discardPositions();
      checkpointAndSkipAhead(header);
    }
    return isValid();
  }

  @Override
  public void clearRows() {
    log.getKeyspaces().beginRestore();
  }

  /** Staged rows have no positions, and another incarnation has another log. */
  private long computeMinPosition(SnapshotHeader header) {
    return hasCompleteRows()
            && header.stagedTables() == null
            && incarnation == Incarnations.getIncarnation(log.getAppliedPoint().term())
        ? IncrementRules.computeMinPosition(
            PartitionState.decode(header.state()), header.copiedPosition(), log.getState())
        : 0;
  }

  private boolean hasCompleteRows() {
    return !log.isDamaged() && !log.isMerging();
  }

  /**
   * An equal index is accepted, since a crash may have come between the checkpointed state and the
   * log's new base.
   */
  @Override
  public boolean isValid() {
    return !checkpointing
        && !raft.isLeader()
        && index >= log.getAppliedIndex()
        && isOwnIncarnation()
        && liveKeyspace == log.getKeyspaces().getLive()
        && (minPosition == 0 || hasCompleteRows());
  }

  private boolean isOwnIncarnation() {
    return !raft.hasLeftGroup() && incarnation == Incarnations.getIncarnation(raft.getTerm());
  }

  @Override
  public boolean hasCapacity() {
    // A snapshot that began during a merge could not be incremental.
    return !checkpointing
        && (!log.isMerging() || log.isDamaged())
        && !context.rowStore().isBacklogged();
  }

  @Override
  public boolean hasDiskSpace() {
    return context
        .getDiskSpace()
        .canStoreCopy(newReplica, context.mergeReservations().getTotalBytes());
  }

  @Override
  public void discardRows() {
    log.getKeyspaces().cancelRestore();
  }

  @Override
  public boolean isInstalling() {
    return checkpointing;
  }

  @Override
  public boolean isDamaged() {
    return !checkpointing && log.isDamaged();
  }

  @Override
  public long getMinPosition() {
    return minPosition;
  }

  @Override
  public void addRows(boolean staged, int tableId, RowPage page) {
    if (minPosition > 0) {
      log.getKeyspaces().restoreIncrementRows(tableId, page);
    } else {
      log.getKeyspaces().restoreRows(staged, tableId, page);
    }
  }

  @Override
  public void finish(SnapshotHeader header) {
    long position = PartitionState.decode(header.state()).getHead().position();
    if (minPosition > 0) {
      log.getKeyspaces().finishIncrementRestore(position, header.tables());
    } else {
      log.getKeyspaces()
          .finishRestore(position, header.tables(), header.stagedTables(), header.copiedPosition());
    }
    log.restore(header.point(), header.recoveredIndex(), header.state(), header.suspension());
    checkpointAndSkipAhead(header);
  }

  private void checkpointAndSkipAhead(SnapshotHeader header) {
    checkpointing = true;
    requestCheckpoint.accept(() -> {
      checkpointing = false;
      raft.restoreSnapshot(header.point(), header.decodeMembership(), () -> {});
    });
  }
}
