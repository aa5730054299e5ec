package io.batondb.core.snapshot;

import io.batondb.core.log.AppliedLog;
import io.batondb.core.peer.NodeContext;
import io.batondb.protocol.schema.RowBlock;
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
        && liveKeyspace == log.getKeyspaces().getLive();
  }

  private boolean isOwnIncarnation() {
    return !raft.hasLeftGroup() && incarnation == Incarnations.getIncarnation(raft.getTerm());
  }

  @Override
  public boolean hasCapacity() {
    return !saving && !context.environment().rowStore().isBacklogged();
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
  public void addRows(boolean staged, int tableId, RowBlock rows) {
    log.getKeyspaces().restoreRows(staged, tableId, rows);
  }

  @Override
  public void finish(SnapshotHeader header) {
    log.restore(
        header.point(),
        header.recoveredIndex(),
        header.state(),
        header.stagedTables(),
        header.suspension());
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
