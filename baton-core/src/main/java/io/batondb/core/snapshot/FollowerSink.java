package io.batondb.core.snapshot;

import io.batondb.core.log.AppliedLog;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.stream.PartitionState;
import io.batondb.protocol.schema.RowPage;
import io.batondb.raft.Incarnations;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftNode;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Restores one replica from its group's leader. The state is saved first, and only then does the
 * Raft log skip ahead.
 */
final class FollowerSink implements SnapshotFetcher.Sink {
  private final NodeContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final Consumer<Runnable> requestSave;
  private long index;
  private long incarnation;
  private int liveKeyspace;
  private long minPosition;
  private boolean saving;

  FollowerSink(NodeContext context, RaftNode raft, AppliedLog log, Consumer<Runnable> requestSave) {
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.requestSave = requestSave;
  }

  @Override
  public boolean begin(SnapshotHeader header) {
    index = header.point().index();
    incarnation = Incarnations.getIncarnation(header.point().term());
    liveKeyspace = log.getKeyspaces().getLive();
    minPosition = computeMinPosition(header);
    if (isValid()) {
      log.getKeyspaces().beginRestore();
    } else if (isOwnIncarnation()
        && index < log.getAppliedIndex()
        && raft.isMissing(header.point())
        && !saving) {
      // The rows were saved ahead of the log before a crash. The leader may need this replica to
      // commit, and so to reach a later snapshot.
      log.discardPositions();
      saveAndSkipAhead(header);
    }
    return isValid();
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
   * An equal index is accepted, since a crash may have come between the saved state and the log's
   * new base.
   */
  @Override
  public boolean isValid() {
    return !saving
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
    return !saving
        && (!log.isMerging() || log.isDamaged())
        && !context.environment().rowStore().isBacklogged();
  }

  @Override
  public boolean isInstalling() {
    return saving;
  }

  @Override
  public boolean isDamaged() {
    return !saving && log.isDamaged();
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
    if (minPosition > 0) {
      log.getKeyspaces()
          .finishIncrementRestore(
              PartitionState.decode(header.state()).getHead().position(), header.tables());
    } else {
      log.getKeyspaces().finishRestore(header.stagedTables(), header.copiedPosition());
    }
    log.restore(header.point(), header.recoveredIndex(), header.state(), header.suspension());
    saveAndSkipAhead(header);
  }

  private void saveAndSkipAhead(SnapshotHeader header) {
    saving = true;
    requestSave.accept(() -> {
      saving = false;
      raft.restoreSnapshot(
          header.point(), Membership.readFrom(ByteBuffer.wrap(header.membership())), () -> {});
    });
  }
}
