package io.batondb.core.partition.snapshot;

import io.batondb.core.message.MemberIds;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.port.RunImport;
import io.batondb.raft.LogPoint;
import io.batondb.raft.RaftNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stages a snapshot of the other cluster on one replica; see {@link CopyStaging}. It comes either
 * from that cluster, or from a member that has it. Only a leader accepts the former, but it
 * finishes the transfer as a follower too.
 */
final class StandbySink implements SnapshotSink {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final CopyStaging staging;

  /** Null if a member relays the copy. */
  private final StandbyLeader.@Nullable Acceptance acceptance;

  private long copyId;
  private @Nullable SnapshotHeader header;
  private StreamHead snapshotHead = StreamHead.EMPTY;

  /** The entry with which this replica has begun the staging. */
  private @Nullable LogPoint beginPoint;

  private StandbySink(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      CopyStaging staging,
      StandbyLeader.@Nullable Acceptance acceptance,
      long copyId) {
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.staging = staging;
    this.acceptance = acceptance;
    this.copyId = copyId;
  }

  static StandbySink forRemoteSender(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      CopyStaging staging,
      StandbyLeader leader) {
    return new StandbySink(context, raft, log, staging, leader.new Acceptance(), 0);
  }

  static StandbySink forRelay(
      ShardContext context, RaftNode raft, AppliedLog log, CopyStaging staging, long copyId) {
    return new StandbySink(context, raft, log, staging, null, copyId);
  }

  long getCopyId() {
    return copyId;
  }

  SnapshotHeader getHeader() {
    return Objects.requireNonNull(header);
  }

  @Override
  public boolean isRelay() {
    return acceptance == null;
  }

  @Override
  public boolean acceptHeader(SnapshotHeader offered) {
    header = offered;
    PartitionState state = PartitionState.decode(offered.state());
    snapshotHead = state.getHead();
    if (acceptance != null) {
      return acceptance.tryAccept(state, offered.rows().copiedPosition()) && isValid();
    }
    if (isValid() && !needsRuns()) {
      staging.recordStagedCopy(offered, snapshotHead);
    }
    return isValid();
  }

  @Override
  public boolean needsRuns() {
    return !log.getKeyspaces().hasStagedCopy(copyId);
  }

  /** A relay has only the rows that the group needs. */
  @Override
  public long getMinPosition() {
    return acceptance == null ? 0 : acceptance.getMinPosition();
  }

  @Override
  public boolean isForNewReplica() {
    return !MemberIds.hasVoterOn(raft.getMembership(), context.self().id());
  }

  @Override
  public void beginRuns(long minPosition) {
    if (acceptance != null) {
      header = getHeader().withMinPosition(minPosition);
      copyId = context.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
      acceptance.appendCommand(new LocalCommand.BeginCopy(copyId));
      beginPoint = raft.getLogPoint(raft.getLastIndex());
      staging.recordOwnCopy(copyId);
    }
  }

  @Override
  public boolean isValid() {
    if (StandbyLeader.isGivenUp(context, log, snapshotHead)) {
      return false;
    }
    if (acceptance != null && beginPoint == null) {
      return acceptance.isCurrent();
    }
    return isReady()
        || (beginPoint != null
            && beginPoint.index() > log.getAppliedIndex()
            && !raft.isMissing(beginPoint));
  }

  @Override
  public boolean isReady() {
    return copyId != 0 && log.getKeyspaces().getStagingId() == copyId;
  }

  @Override
  public void installRuns(RunImport runs, Runnable onFinished) {
    SnapshotHeader received = getHeader();
    log.getKeyspaces()
        .stageRuns(
            runs,
            received.rows(),
            () -> {
              if (!needsRuns()) {
                staging.recordStagedCopy(received, snapshotHead);
                // The entry that installs the copy may have arrived first.
                log.applyCommitted();
              }
              onFinished.run();
            });
  }

  @Override
  public boolean isInstalled() {
    return !needsRuns();
  }
}
