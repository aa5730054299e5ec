package io.batondb.core.partition.shard;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.WriteObstacle;
import io.batondb.core.partition.admission.WritePath;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.raft.ElectionCause;
import io.batondb.raft.LagTracker;
import io.batondb.raft.RaftNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives from the parts of a {@link Replica} what it can serve. */
public final class ReplicaHealth {
  /** A replica with more committed entries left to apply answers no reads. */
  private static final int MAX_READABLE_APPLY_LAG = 1000;

  /** A replica that has kept up stays caught up for this long without a current leader. */
  private static final long MAX_ELECTION_NANOS = Duration.ofMillis(500).toNanos();

  private final Scheduler scheduler;
  private final RaftNode raft;
  private final AppliedLog log;
  private final GroupMembers members;
  private final DamageRepair damageRepair;
  private final ApplyMonitor applyMonitor;
  private final WritePath writePath;
  private final LagTracker lagTracker = new LagTracker();
  private long lastLeaderNanos;

  ReplicaHealth(
      Scheduler scheduler,
      RaftNode raft,
      AppliedLog log,
      GroupMembers members,
      DamageRepair damageRepair,
      ApplyMonitor applyMonitor,
      WritePath writePath) {
    this.scheduler = scheduler;
    this.raft = raft;
    this.log = log;
    this.members = members;
    this.damageRepair = damageRepair;
    this.applyMonitor = applyMonitor;
    this.writePath = writePath;
  }

  /** Runs on every tick. */
  void recordProgress() {
    if (hasCurrentLeader()) {
      lastLeaderNanos = scheduler.getNanoTime();
      lagTracker.recordProgress(
          Math.min(log.getAppliedIndex(), raft.getDurableIndex()),
          raft.getLeaderCommitIndex(),
          scheduler.getNanoTime());
    }
  }

  /**
   * Returns whether the replica, unless it has left its group, keeps up with a leader's commits.
   */
  public boolean isCaughtUp() {
    if (raft.hasLeftGroup()) {
      // A replaced replica may still have to export its rows, also outside the placement.
      return false;
    }
    boolean needed = members.isPlaced() || (members.isVoter() && raft.getLeaderId() != 0);
    long nowNanos = scheduler.getNanoTime();
    boolean hasRecentLeader = hasCurrentLeader() || nowNanos - lastLeaderNanos < MAX_ELECTION_NANOS;
    return !needed
        || (lagTracker.isKeepingUp(nowNanos)
            && (!members.isPlaced() || (hasRecentLeader && isApplying())));
  }

  /**
   * Returns whether the replica follows a leader, and has applied nearly everything that it has
   * received. Entries that it has yet to receive do not keep its server from leading other
   * partitions.
   */
  public boolean allowsLeaderships() {
    return !members.isPlaced() || (hasCurrentLeader() && isApplying());
  }

  private boolean hasCurrentLeader() {
    return raft.getLeaderId() != 0 && log.hasAppliedCurrentTerm();
  }

  private boolean isApplying() {
    return isReadable() && !applyMonitor.isStalled() && !members.hasPredecessor();
  }

  /** Returns the server of the replica's leader, or 0 if it knows of none. */
  public int getLeaderServerId() {
    return MemberIds.getServerId(raft.getLeaderId());
  }

  public boolean isTransferring() {
    return raft.isLeader() && !raft.canPropose();
  }

  public ElectionCause getElectionCause() {
    return raft.getElectionCause();
  }

  /** Reports a dead or slow leader to the voter on {@code successorId}, which should replace it. */
  public void nominateSuccessor(int successorId) {
    members
        .getVoters(successorId)
        .filter(memberId -> memberId != raft.getSelfId() || !damageRepair.needsSnapshot())
        .forEach(raft::nominateSuccessor);
  }

  /** Returns whether the voter on {@code serverId} has this leader's log for inbound links. */
  public boolean canContinueLinksOn(int serverId) {
    return members.getVoters(serverId).anyMatch(members::canContinueLinks);
  }

  /** Returns whether every voter of the group is damaged. */
  public boolean isBeyondRepair() {
    return damageRepair.needsSnapshot() && !damageRepair.hasIntactPeer();
  }

  /** Returns null if there is none, or if this replica is not an elected leader with a quorum. */
  public @Nullable WriteObstacle findWriteObstacle() {
    if (!raft.hasRecentQuorum()) {
      return null;
    }
    return applyMonitor.isStalled() ? WriteObstacle.APPLY_STALLED : writePath.findWriteObstacle();
  }

  void collectProblems(@Nullable Leadership leadership, List<Problem> problems) {
    damageRepair.collectProblems(problems);
    if (leadership != null) {
      leadership.getWitness().collectProblems(problems);
    }
    writePath.collectRepairProblems(problems);
  }

  Optional<Long> findIntactSuccessor() {
    return members.findSuccessor(members.getPlacement()).or(members::findIntactVoter);
  }

  /** A replica that has kept up so far stays readable through a change of its leader. */
  boolean isReadable() {
    return members.isVoter()
        && members.isPlaced()
        && !damageRepair.needsSnapshot()
        && !log.isMerging()
        && (log.hasAppliedCurrentTerm() || lagTracker.isKeepingUp(scheduler.getNanoTime()))
        && raft.getCommitIndex() - log.getAppliedIndex() < MAX_READABLE_APPLY_LAG;
  }

  /** Returns whether the replica has left its group, or no leader has admitted it yet. */
  public boolean isOutsideGroup() {
    return raft.hasLeftGroup() || raft.getMembership().voters().isEmpty();
  }
}
