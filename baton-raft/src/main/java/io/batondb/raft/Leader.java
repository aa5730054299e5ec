package io.batondb.raft;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.TimeoutNow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state of a leader for one term: quorums, heartbeats, membership changes and the leadership
 * transfer.
 */
final class Leader {
  private final RaftContext context;
  private final RaftLog log;
  private final Replicator replicator;
  private final long termStartIndex;
  private Membership membership = Membership.EMPTY;
  private List<FollowerProgress> followers = List.of();

  /** The voters among {@link #followers}. */
  private List<FollowerProgress> otherVoters = List.of();

  /** See {@link Membership#findTieBreakingQuorum}. */
  private List<Long> tieBreakingQuorum = List.of();

  /** Scratch space for {@link #getQuorumValue}, with one element per voter. */
  private long[] voterValues = new long[0];

  /** The time of the election or the last membership change, at which a quorum is assumed. */
  private long quorumGraceStartNanos;

  private long heartbeatNanos;
  private long heartbeatCommitIndex;
  private long retentionLimit;
  private @Nullable FollowerProgress transferTarget;
  private long transferStartNanos;
  private boolean timeoutNowDue;

  /** Appends the first entry of the term. */
  Leader(RaftContext context, RaftLog log) {
    this.context = context;
    this.log = log;
    replicator = new Replicator(context, log);
    quorumGraceStartNanos = context.getNanos();
    heartbeatNanos = quorumGraceStartNanos;
    adoptMembership(log.getState().getMembership());
    termStartIndex = appendFirstEntry();
  }

  /** The report of a possible loss comes first, so that no log has the new era without it. */
  private long appendFirstEntry() {
    byte[] lossCommand =
        Eras.isInLaterEra(log.getState().getTerm(), log.getLastPoint().term())
            ? context.createPossibleLossCommand()
            : null;
    if (log.getLastIndex() == 0) {
      // The first entry of a log records the initial membership for members that join later.
      log.appendEntry(LogEntry.Type.MEMBERSHIP, membership.encode());
    } else if (lossCommand == null) {
      log.appendEntry(LogEntry.Type.NO_OP, new byte[0]);
    }
    return lossCommand == null
        ? log.getLastIndex()
        : log.appendEntry(LogEntry.Type.COMMAND, lossCommand);
  }

  private void adoptMembership(Membership next) {
    var nextFollowers = new ArrayList<FollowerProgress>();
    for (long memberId : next.getMembers()) {
      if (memberId != context.selfId) {
        FollowerProgress progress = findProgress(memberId);
        nextFollowers.add(
            progress != null ? progress : new FollowerProgress(memberId, log.getLastIndex() + 1));
      }
    }
    membership = next;
    followers = nextFollowers;
    otherVoters = followers.stream().filter(progress -> next.isVoter(progress.memberId)).toList();
    voterValues = new long[next.voters().size()];
    tieBreakingQuorum = context.findTieBreakingQuorum(next);
  }

  private @Nullable FollowerProgress findProgress(long memberId) {
    for (FollowerProgress progress : followers) {
      if (progress.memberId == memberId) {
        return progress;
      }
    }
    return null;
  }

  private boolean isVoter() {
    return otherVoters.size() < voterValues.length;
  }

  /**
   * Returns the highest value that a quorum has reached. {@code ownValue} counts only if the leader
   * is a voter.
   */
  private long getQuorumValue(long ownValue, ToLongFunction<FollowerProgress> getValue) {
    for (int position = 0; position < voterValues.length; position++) {
      voterValues[position] =
          position < otherVoters.size()
              ? getValue.applyAsLong(otherVoters.get(position))
              : ownValue;
    }
    Arrays.sort(voterValues);
    long majorityValue = voterValues[voterValues.length - membership.getQuorumSize()];
    if (tieBreakingQuorum.isEmpty()) {
      return majorityValue;
    }
    long tieBreakingValue = Long.MAX_VALUE;
    for (long memberId : tieBreakingQuorum) {
      FollowerProgress progress = findProgress(memberId);
      tieBreakingValue =
          Math.min(tieBreakingValue, progress == null ? ownValue : getValue.applyAsLong(progress));
    }
    return Math.max(majorityValue, tieBreakingValue);
  }

  void handleAcceptance(long memberId, AppendAccepted accepted) {
    FollowerProgress progress = findProgress(memberId);
    if (progress != null) {
      replicator.handleAcceptance(progress, accepted);
    }
  }

  void handleRejection(long memberId, AppendRejected rejected) {
    FollowerProgress progress = findProgress(memberId);
    if (progress != null) {
      replicator.handleRejection(progress, rejected);
    }
  }

  void reportUnreachable(long memberId) {
    FollowerProgress progress = findProgress(memberId);
    if (progress != null) {
      progress.startProbing(progress.getNextIndex() - 1, replicator.getLastSequence());
    }
  }

  void tick() {
    for (FollowerProgress progress : followers) {
      progress.recordTick(context.isBatching());
      progress.lagTracker.recordProgress(
          progress.getMatchIndex(),
          Math.max(termStartIndex, log.getCommitIndex()),
          context.getNanos());
    }
    if (transferTarget != null
        && context.getNanos() - transferStartNanos >= context.minElectionNanos) {
      transferTarget = null;
      context.requestFlush();
    }
    if (context.isHeartbeatDue(heartbeatNanos)) {
      heartbeatNanos = context.getNanos();
      heartbeatCommitIndex = log.getCommitIndex();
      timeoutNowDue = true;
      followers.forEach(progress -> progress.heartbeatDue |= !progress.isStreaming());
      context.requestFlush();
    }
    for (FollowerProgress progress : followers) {
      if (!progress.isStreaming()
          && !progress.isProbing()
          && progress.announcedCommitIndex
              < Math.min(log.getCommitIndex(), progress.getNextIndex() - 1)) {
        progress.announcementDue = true;
        context.requestFlush();
      }
    }
  }

  /**
   * Makes this flush ask every voter for a response, and returns the lowest sequence of those
   * requests.
   */
  long startConfirmationRound() {
    for (FollowerProgress progress : otherVoters) {
      progress.confirmationDue = true;
    }
    return replicator.getLastSequence() + 1;
  }

  /**
   * Returns the highest sequence that a quorum has answered, or 0 while the commit index may be out
   * of date.
   */
  long getConfirmedSequence() {
    return hasCommittedInTerm()
        ? getQuorumValue(Long.MAX_VALUE, FollowerProgress::getRespondedSequence)
        : 0;
  }

  private boolean hasCommittedInTerm() {
    return log.getCommitIndex() >= termStartIndex;
  }

  /** Advances the commit index and sends what is due. */
  void flush() {
    long quorumIndex = getQuorumValue(log.getDurableIndex(), FollowerProgress::getMatchIndex);
    // An entry of an earlier term can be overwritten even if a quorum has it (Raft paper, figure
    // 8).
    if (quorumIndex >= termStartIndex) {
      log.advanceCommitIndex(quorumIndex);
    }
    boolean removed = isRemoved();
    long compactableIndex = getCompactableIndex();
    for (FollowerProgress progress : followers) {
      progress.announcementDue |= removed;
      replicator.sendAppend(progress, compactableIndex);
    }
    if (removed) {
      sendTimeoutNow(
          Collections.max(otherVoters, Comparator.comparingLong(FollowerProgress::getMatchIndex)));
    } else if (transferTarget != null
        && timeoutNowDue
        && transferTarget.getMatchIndex() == log.getLastIndex()) {
      sendTimeoutNow(transferTarget);
    }
  }

  private void sendTimeoutNow(FollowerProgress target) {
    timeoutNowDue = false;
    context.sendMessage(target.memberId, new TimeoutNow(log.getState().getTerm()));
  }

  /** Returns whether a membership in which this leader is no voter has been committed. */
  boolean isRemoved() {
    return !isVoter() && !log.hasPendingMembershipChange();
  }

  boolean hasRecentQuorum() {
    long nowNanos = context.getNanos();
    return Math.max(
            quorumGraceStartNanos, getQuorumValue(nowNanos, FollowerProgress::getResponseNanos))
        > nowNanos - context.maxElectionNanos;
  }

  boolean isTransferring() {
    return transferTarget != null;
  }

  void transferLeadership(long memberId) {
    FollowerProgress target = findProgress(memberId);
    if (target != null && transferTarget == null && membership.isVoter(memberId)) {
      transferTarget = target;
      transferStartNanos = context.getNanos();
      timeoutNowDue = true;
      context.requestFlush();
    }
  }

  boolean changeMembership(Membership next) {
    if (!hasCommittedInTerm() || log.hasPendingMembershipChange() || isTransferring()) {
      return false;
    }
    if (!membership.allowsChangeTo(next)) {
      throw new IllegalArgumentException(
          "next=%s must have a voter, and differ from current=%s by at most one voter"
              .formatted(next, membership));
    }
    adoptMembership(next);
    log.appendEntry(LogEntry.Type.MEMBERSHIP, next.encode());
    // A new voter has not responded yet, which must not count as a lost quorum.
    quorumGraceStartNanos = context.getNanos();
    return true;
  }

  long getMatchIndex(long memberId) {
    if (memberId == context.selfId) {
      return log.getDurableIndex();
    }
    FollowerProgress progress = findProgress(memberId);
    return progress == null ? 0 : progress.getMatchIndex();
  }

  boolean isCaughtUp(long memberId) {
    FollowerProgress progress = findProgress(memberId);
    if (progress == null) {
      return memberId == context.selfId;
    }
    return !progress.isProbing()
        && progress.getMatchIndex() >= Math.max(termStartIndex, heartbeatCommitIndex)
        && hasRecentResponse(memberId);
  }

  boolean isKeepingUp(long memberId) {
    FollowerProgress progress = findProgress(memberId);
    return isCaughtUp(memberId)
        || (progress != null
            && !progress.isProbing()
            && progress.lagTracker.isKeepingUp(context.getNanos())
            && hasRecentResponse(memberId));
  }

  boolean hasRecentResponse(long memberId) {
    FollowerProgress progress = findProgress(memberId);
    return progress != null
        && progress.getResponseNanos() > context.getNanos() - context.minElectionNanos;
  }

  List<Long> getMembersNeedingSnapshot() {
    return followers.stream()
        .filter(replicator::needsSnapshot)
        .map(progress -> progress.memberId)
        .toList();
  }

  void setRetentionLimit(long index) {
    retentionLimit = index;
  }

  long getCompactableIndex() {
    long index = Math.min(retentionLimit, log.getDurableIndex());
    for (FollowerProgress progress : followers) {
      index = Math.min(index, progress.getMatchIndex());
    }
    return index;
  }
}
