package io.batondb.core.partition.shard;

import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StandbyWait;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.partition.replication.RestartState;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftNode;
import java.util.List;

/**
 * Passes a server's {@link RestartEvidence} to a replica's Raft node, and the events of the group
 * to its {@link RestartState}. See journal/intact-majority.md.
 */
public final class RestartCheck {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RemoteLeader remote;
  private final RestartState state;
  private Runnable storeWait = () -> {};

  RestartCheck(ShardContext context, RaftNode raft, AppliedLog log, RemoteLeader remote) {
    this.remote = remote;
    this.context = context;
    this.raft = raft;
    this.log = log;
    state = remote.getRestartState();
  }

  /** Runs at start-up, before the replica's first message. */
  void applyEvidence(RestartEvidence evidence, StoredWaits storedWaits) {
    long epoch = context.getView().getRoles().epoch();
    state.recordStart(
        storedWaits.getRecoveredWait(log.getPartition(), epoch),
        evidence.unwitnessed() ? epoch : 0);
    storeWait =
        () ->
            storedWaits.storeWait(
                log.getPartition(), state.getWait(), context.getView().getRoles().epoch());
    long selfId = raft.getSelfId();
    boolean wasUncertain = raft.isUncertain();
    boolean onlyVoter = raft.getMembership().voters().equals(List.of(selfId));
    switch (evidence.condition()) {
      case COMPLETE -> {}
      case INTACT -> {
        if (!onlyVoter) {
          raft.awaitReports();
        }
      }
      case SUSPECT -> {
        if (onlyVoter) {
          handleSuspectMajority(evidence);
        } else {
          raft.markUncertain(/* droppedWrite= */ false);
        }
      }
      case DAMAGED -> raft.markUncertain(/* droppedWrite= */ true);
    }
    raft.exemptVoters(
        voterId -> evidence.coversVoter(log.getPartition(), selfId, voterId, wasUncertain));
    raft.setSuspectMajorityListener(() -> handleSuspectMajority(evidence));
  }

  /**
   * Only the Standby can have what a majority of old disks lacks. Every quorum has a suspect voter,
   * so the next leader learns of the wait from a vote. A leader that was paused during the restarts
   * would need no vote, so the term advances.
   */
  private void handleSuspectMajority(RestartEvidence evidence) {
    RoleRecord roles = context.getView().getRoles();
    if (evidence.hadStandby() || roles.hasStandby(context.getCluster())) {
      requireConfirmation(roles.epoch());
      raft.advanceTerm();
    }
  }

  /** Adopts the wait that a voter announces, unless the stream has passed it. */
  void observeMessage(PeerMessage.RaftEnvelope envelope) {
    StandbyWait voterWait = envelope.standbyWait();
    StreamHead head = log.getHead();
    if (voterWait.isPendingAt(head.role().epoch(), head.position()) && !isCurrent()) {
      requireConfirmation(voterWait.epoch());
    }
  }

  /** An uncertain replica stores the wait at once, because the wait replaces its uncertainty. */
  private void requireConfirmation(long epoch) {
    remote.requireConfirmation(epoch);
    if (raft.isUncertain() || raft.getMembership().voters().size() == 1) {
      storeWait.run();
    }
  }

  public RestartState getState() {
    return state;
  }

  StandbyWait getStandbyWait() {
    return state.getWait();
  }

  boolean isAwaitingStandby() {
    return state.isAwaitingStandby();
  }

  /** See {@link RaftNode#isUncertain}. */
  boolean isUncertain() {
    return raft.isUncertain();
  }

  /** Ends the wait for the Standby, or for a new epoch, once a leader has continued the stream. */
  void checkProgress() {
    if (isCurrent()) {
      state.recordHead(log.getHead().role().epoch(), log.getHead().position());
    }
  }

  public List<Long> listVoters() {
    return raft.getMembership().voters();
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
