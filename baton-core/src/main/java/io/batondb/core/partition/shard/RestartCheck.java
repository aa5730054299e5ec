package io.batondb.core.partition.shard;

import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftMessage;
import io.batondb.raft.RaftNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** Decides who must confirm a replica's log after a crash. See journal/restored-disk-forks.md. */
public final class RestartCheck {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RemoteLeader remote;
  private final Set<Long> crashedMemberIds = new HashSet<>();
  private LongPredicate isCovered = _ -> false;
  private boolean hadStandby;
  private long unconfirmedEpoch;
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
    isCovered = voterId -> evidence.coversVoter(log.getPartition(), selfId, voterId, wasUncertain);
    raft.exemptVoters(isCovered);
    if (raft.isUncertain()) {
      crashedMemberIds.add(selfId);
      hadStandby = evidence.hadStandby();
    }
    long epoch = context.getView().getRoles().epoch();
    if (context.logStore().hasRecoveredState(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID)) {
      unconfirmedEpoch = epoch;
    }
    remote.setConfirmationRequired(evidence.needsStandby());
    remote.setRestartEpoch(evidence.unwitnessed() ? epoch : 0);
  }

  /**
   * If a majority of the voters have crashed or lost their logs, their disks may be old copies, and
   * a survivor may have been cut off before their last writes. A crashed voter learns that from the
   * others before it votes, and every quorum has such a voter, so its vote informs the next leader.
   */
  void observeMessage(PeerMessage.RaftEnvelope envelope) {
    long memberId = envelope.fromMemberId();
    long voterEpoch = envelope.unconfirmedEpoch();
    // A stream that has reached a later epoch has continued since the voter's wait began.
    if (voterEpoch > 0 && voterEpoch >= log.getHead().role().epoch() && !isCurrent()) {
      requireConfirmation(voterEpoch);
    }
    if (!isEvidenceOfCrash(memberId, envelope.message()) || isCurrent()) {
      return;
    }
    crashedMemberIds.add(memberId);
    List<Long> voters = raft.getMembership().voters();
    RoleRecord roles = context.getView().getRoles();
    if (voters.stream().filter(crashedMemberIds::contains).count() > voters.size() / 2
        && (roles.hasStandby(context.getCluster()) || (hadStandby && !isCovered.test(memberId)))) {
      requireConfirmation(roles.epoch());
    }
  }

  /** A probe has the nonce 0, and so has its response. */
  private boolean isEvidenceOfCrash(long memberId, RaftMessage message) {
    return switch (message) {
      case RaftMessage.LogQuery query -> query.nonce() != 0;
      case RaftMessage.LogReport report ->
          report.nonce() != 0 && report.uncertain() && !isCovered.test(memberId);
      case RaftMessage.LogMissing missing -> missing.nonce() != 0 && !isCovered.test(memberId);
      default -> false;
    };
  }

  private void requireConfirmation(long epoch) {
    unconfirmedEpoch = Math.max(unconfirmedEpoch, epoch);
    if (!remote.isConfirmationRequired()) {
      firstCurrentPosition = Long.MAX_VALUE;
      remote.requireNewReport();
    }
  }

  /** See {@link PeerMessage.RaftEnvelope#unconfirmedEpoch}. */
  long getUnconfirmedEpoch() {
    return unconfirmedEpoch;
  }

  public boolean isAwaitingStandby() {
    return remote.isConfirmationMissing();
  }

  /** See {@link RemoteLeader#needsNewEpoch}. */
  public boolean needsNewEpoch() {
    return remote.needsNewEpoch();
  }

  /** A report of the Standby is only in memory, and counts once a leader has acted on it. */
  boolean isConfirmed() {
    return !remote.isConfirmationRequired();
  }

  /** Ends the wait for the Standby, or for a new epoch, once a leader has continued the stream. */
  void checkProgress() {
    if (isCurrent()) {
      crashedMemberIds.clear();
      hadStandby = false;
      long position = log.getHead().position();
      firstCurrentPosition = Math.min(firstCurrentPosition, position);
      if (position > firstCurrentPosition) {
        unconfirmedEpoch = 0;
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
