package io.batondb.core.partition.shard;

import io.batondb.core.common.RestartEvidence;
import io.batondb.core.common.VoterExclusion;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StandbyWait;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.replication.RemoteLeader;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.port.ServerLog;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.raft.Membership;
import io.batondb.raft.RaftMessage;
import io.batondb.raft.RaftNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Decides who must confirm a replica's log after a crash. See journal/restored-disk-forks.md. */
public final class RestartCheck {
  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RemoteLeader remote;
  private final Set<Long> crashedMemberIds = new HashSet<>();
  private LongPredicate isCovered = _ -> false;
  private boolean hadStandby;

  /** The wait for the Standby, or {@link StandbyWait#NONE}. */
  private StandbyWait wait = StandbyWait.NONE;

  /** Whether votes carry {@link #wait}. */
  private boolean waitAnnounced;

  /** Whether only this replica's count of crashes requires the wait. */
  private boolean waitRevocable;

  /** Set from a start after a crash until the replica is current. */
  private @Nullable VoterReports reports;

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
      reports =
          new VoterReports(raft.getMembership().voters(), raft.getLogPoint(raft.getLastIndex()));
    }
    long epoch = context.getView().getRoles().epoch();
    waitAnnounced = context.logStore().hasRecoveredState(ServerLog.UNCONFIRMED_STREAMS_GROUP_ID);
    if (evidence.needsStandby()) {
      StandbyWait stored = StoredWaits.findWait(context.logStore(), log.getPartition());
      // After an unwitnessed crash, the disk may be a copy from a wait that has ended since.
      boolean newWait = evidence.unwitnessed() && !evidence.complete();
      wait = stored == null || newWait ? StandbyWait.forEpoch(epoch) : stored;
    }
    remote.setConfirmationRequired(wait.epoch() > 0);
    remote.setRestartEpoch(evidence.unwitnessed() ? epoch : 0);
  }

  /**
   * If a majority of the voters have crashed or lost their logs, their disks may be old copies, and
   * a survivor may have been cut off before their last writes. A crashed voter learns that from the
   * others before it votes, and every quorum has such a voter, so its vote informs the next leader.
   */
  void observeMessage(PeerMessage.RaftEnvelope envelope) {
    long memberId = envelope.fromMemberId();
    StandbyWait voterWait = envelope.standbyWait();
    StreamHead head = log.getHead();
    if (voterWait.isPendingAt(head.role().epoch(), head.position()) && !isCurrent()) {
      requireConfirmation(voterWait.epoch());
      waitRevocable = false;
    }
    if (isEvidenceOfCrash(memberId, envelope.message()) && !isCurrent()) {
      recordCrash(memberId);
    }
    if (reports != null) {
      reports.recordMessage(memberId, envelope.message());
      checkMembership(reports, memberId, envelope.message());
      deposeEarlierLeader(reports, envelope.message());
    }
  }

  private void recordCrash(long memberId) {
    crashedMemberIds.add(memberId);
    RoleRecord roles = context.getView().getRoles();
    if (isMajority(raft.getMembership().voters(), crashedMemberIds::contains)
        && (roles.hasStandby(context.getCluster()) || (hadStandby && !isCovered.test(memberId)))) {
      waitRevocable |= !remote.isConfirmationRequired();
      requireConfirmation(roles.epoch());
    }
  }

  /**
   * A replica that has moved to another server is missing too. The wait is revoked once the later
   * membership is known to have no majority of crashed voters.
   */
  private void checkMembership(VoterReports current, long senderId, RaftMessage message) {
    if (!waitRevocable || !current.hasMissingLog()) {
      return;
    }
    List<Long> voters = current.listSuccessorVoters();
    LongPredicate mayHaveCrashed =
        id -> crashedMemberIds.contains(id) || !(current.hasReport(id) || isCovered.test(id));
    if (!voters.isEmpty() && !isMajority(voters, mayHaveCrashed)) {
      crashedMemberIds.retainAll(voters);
      endWait();
    } else if (message instanceof RaftMessage.LogReport) {
      voters.stream()
          .filter(id -> !isMember(id) && !current.hasReport(id))
          .forEach(raft::probeMember);
    } else if (!current.hasReport(senderId)
        && (message instanceof RaftMessage.VoteRequest
            || message instanceof RaftMessage.AppendRequest)) {
      // The answer to a pre-vote follows the probe, so the report precedes the request for a vote.
      raft.probeMember(senderId);
    }
  }

  /** A leader that was paused during the crashes needs no vote, so it would miss the wait. */
  private void deposeEarlierLeader(VoterReports current, RaftMessage message) {
    if (message instanceof RaftMessage.AppendRequest
        && waitAnnounced
        && message.term() == raft.getTerm()
        && message.term() <= current.getLeaderTerm()
        && isMajority(raft.getMembership().voters(), crashedMemberIds::contains)
        && current.listSuccessorVoters().isEmpty()) {
      raft.advanceTerm();
    }
  }

  private static boolean isMajority(List<Long> voters, LongPredicate condition) {
    return voters.stream().filter(condition::test).count() > voters.size() / 2;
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
    wait = StandbyWait.forEpoch(Math.max(wait.epoch(), epoch));
    waitAnnounced = true;
    if (!remote.isConfirmationRequired()) {
      firstCurrentPosition = Long.MAX_VALUE;
      remote.requireNewReport();
    }
  }

  private void endWait() {
    wait = StandbyWait.NONE;
    waitAnnounced = false;
    waitRevocable = false;
    remote.setConfirmationRequired(false);
  }

  /** See {@link PeerMessage.RaftEnvelope#standbyWait}. */
  StandbyWait getStandbyWait() {
    return waitAnnounced ? wait : StandbyWait.NONE;
  }

  /** Returns the wait with which this replica's next run must start. */
  StandbyWait getWaitForRestart() {
    return wait;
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
      reports = null;
      waitRevocable = false;
      long position = log.getHead().position();
      firstCurrentPosition = Math.min(firstCurrentPosition, position);
      if (position > wait.position()) {
        endWait();
      } else if (wait.epoch() > 0) {
        wait = wait.limitPosition(position);
      }
      if (position > firstCurrentPosition) {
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
