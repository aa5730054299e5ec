package io.batondb.core.partition.shard;

import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.message.MemberIds;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftMessage;
import io.batondb.raft.RaftNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides who must confirm a replica's log after a crash. See journal/restored-disk-forks.md. */
public final class RestartCheck {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RemoteLeader remote;
  private final Set<Long> crashedMemberIds = new HashSet<>();
  private long firstCurrentPosition = Long.MAX_VALUE;

  RestartCheck(ShardContext context, RaftNode raft, AppliedLog log, RemoteLeader remote) {
    this.remote = remote;
    this.context = context;
    this.raft = raft;
    this.log = log;
  }

  /** Runs at start-up, before the replica's first message. */
  void applyEvidence(RestartEvidence evidence) {
    long selfId = raft.getSelfId();
    boolean wasUncertain = raft.isUncertain();
    boolean onlyVoter = raft.getMembership().voters().equals(List.of(selfId));
    boolean droppedWrite = context.logStore().hasTornBatch();
    if (droppedWrite || !(evidence.complete() || onlyVoter)) {
      raft.markUncertain(droppedWrite);
    }
    raft.exemptVoters(
        voterId -> evidence.coversVoter(log.getPartition(), selfId, voterId, wasUncertain));
    remote.setConfirmationRequired(evidence.needsStandby());
    remote.setRestartEpoch(evidence.unwitnessed() ? context.getView().getRoles().epoch() : 0);
  }

  /**
   * A crashed voter queries the others before it votes. If a majority does, their disks may be old
   * copies, and a survivor may have been cut off before their last writes.
   */
  void observeMessage(long memberId, RaftMessage message) {
    if (!(message instanceof RaftMessage.LogQuery query) || query.nonce() == 0 || isCurrent()) {
      return;
    }
    crashedMemberIds.add(memberId);
    Membership membership = raft.getMembership();
    long crashedCount =
        membership.voters().stream()
            .filter(
                id -> id == raft.getSelfId() ? raft.isUncertain() : crashedMemberIds.contains(id))
            .count();
    if (crashedCount > membership.voters().size() / 2
        && !remote.isConfirmationRequired()
        && context.getView().getRoles().hasStandby(context.getCluster())) {
      firstCurrentPosition = Long.MAX_VALUE;
      remote.requireNewReport();
    }
  }

  public boolean isAwaitingStandby() {
    return remote.isConfirmationMissing();
  }

  /** A report of the Standby is only in memory, and counts once a leader has acted on it. */
  boolean isConfirmed() {
    return !remote.isConfirmationRequired();
  }

  /** Ends the wait for the Standby, or for a new epoch, once a leader has continued the stream. */
  void checkProgress() {
    if (isCurrent()) {
      crashedMemberIds.clear();
      long position = log.getHead().position();
      firstCurrentPosition = Math.min(firstCurrentPosition, position);
      if (position > firstCurrentPosition) {
        remote.setConfirmationRequired(false);
        remote.setRestartEpoch(0);
      }
    }
  }

  /** See {@link RaftNode#listAwaitedVoters}. */
  public List<Long> listAwaitedVoters() {
    return raft.listAwaitedVoters();
  }

  /** See {@link RaftNode#isBlockingQuorum}. */
  public boolean isBlockingQuorum() {
    return raft.isBlockingQuorum();
  }

  /** Returns the voters on silent servers, if the group works without them. */
  public List<VoterExclusion.Key> listAbsentVoters() {
    if (!isCurrent() || isAbsent(raft.getLeaderId())) {
      return List.of();
    }
    return raft.getMembership().voters().stream()
        .filter(this::isAbsent)
        .map(voterId -> new VoterExclusion.Key(log.getPartition(), raft.getSelfId(), voterId))
        .toList();
  }

  private boolean isCurrent() {
    return !raft.isUncertain()
        && log.hasAppliedCurrentTerm()
        && (raft.isLeader() ? raft.hasRecentQuorum() : raft.getLeaderId() != 0);
  }

  private boolean isAbsent(long memberId) {
    int serverId = MemberIds.getServerId(memberId);
    return serverId != context.self().id() && !context.peers().isAlive(serverId);
  }

  public boolean isMember(long memberId) {
    return memberId == raft.getSelfId();
  }

  /** Returns whether the group has removed a member of {@code exclusion}. */
  public boolean isObsolete(VoterExclusion exclusion) {
    Membership membership = raft.getMembership();
    return isCurrent()
        && !raft.hasPendingMembershipChange()
        && !(membership.contains(exclusion.memberId())
            && membership.contains(exclusion.excludedMemberId()));
  }

  /** See {@link RaftNode#probeMember}. */
  public void probeMember(long memberId) {
    raft.probeMember(memberId);
  }
}
