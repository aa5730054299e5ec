package io.batondb.raft;

import io.batondb.raft.PersistentState.Completeness;
import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.AppendRequest;
import io.batondb.raft.RaftMessage.LogMissing;
import io.batondb.raft.RaftMessage.LogQuery;
import io.batondb.raft.RaftMessage.LogReport;
import io.batondb.raft.RaftMessage.TimeoutNow;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import org.jspecify.annotations.Nullable;

/**
 * A node's role, its votes and all transitions. At most one of {@link #follower}, {@link #election}
 * and {@link #leader} is set; with none, the node is idle.
 *
 * <pre>
 * any                    -> idle           a higher term
 * any but leader         -> follower       an append of the current term
 * any but leader         -> pre-candidate  the election timeout, or campaign()
 * pre-candidate          -> candidate      a quorum of pre-votes
 * pre-candidate          -> idle           a concurrent pre-candidate with a lower id
 * any but leader         -> candidate      TimeoutNow, or its nominee has a shorter log
 * follower               -> candidate      a quorum of nominations
 * candidate              -> leader         a quorum of durable votes
 * pre-candidate          -> leader         a quorum of votes for its election that has timed out
 * leader                 -> idle           no recent quorum, or its removal is committed
 * </pre>
 *
 * <p>An election takes the candidate's sync and then a voter's, which may exceed any timeout. So a
 * node that stores a vote neither times out nor grants a pre-vote, and late votes count.
 */
final class RoleMachine {
  private final RaftContext context;
  private final RaftLog log;
  private final PersistentState state;
  private final ReadIndexQueue reads;
  private final ElectionTimer timer;
  private @Nullable Follower follower;
  private @Nullable Election election;

  /** A pre-candidate's election of the current term. It sends no requests, but accepts votes. */
  private @Nullable Election expiredElection;

  private @Nullable Leader leader;
  private @Nullable Uncertainty uncertainty;
  private boolean candidacy = true;
  private boolean diverged;
  private boolean left;
  private boolean campaignDeferred;
  private boolean voteResponseDue;
  private boolean withdrewInTerm;
  private long announcedCompactableIndex;
  private long termStartNanos;
  private long overruledIndex;

  /** The term for which this node has last nominated another one. */
  private long nominationTerm;

  private ElectionCause electionCause = ElectionCause.NO_LEADER;

  RoleMachine(RaftContext context, RaftLog log, ReadIndexQueue reads) {
    this.context = context;
    this.log = log;
    this.reads = reads;
    state = log.getState();
    timer = new ElectionTimer(context);
    uncertainty = state.isUncertain() ? new Uncertainty(context, log) : null;
  }

  /** See {@link RaftNode#markUncertain}. */
  void markUncertain(boolean droppedWrite) {
    awaitReports();
    state.setCompleteness(
        droppedWrite || state.hasDroppedWrite()
            ? Completeness.DROPPED_WRITE
            : Completeness.UNCONFIRMED);
    log.writeChanges();
  }

  /** See {@link RaftNode#awaitReports}. */
  void awaitReports() {
    campaignDeferred = election != null;
    becomeIdle();
    uncertainty = new Uncertainty(context, log);
  }

  @Nullable Uncertainty getUncertainty() {
    return left ? null : uncertainty;
  }

  /** See {@link RaftNode#setCandidacy}. */
  void setCandidacy(boolean next) {
    candidacy = next;
    if (!next && follower == null) {
      becomeIdle();
    }
  }

  /** See {@link RaftNode#leaveGroup}. */
  void leaveGroup() {
    left = true;
    voteResponseDue = false;
    becomeIdle();
  }

  /** A member has promised nothing to a new group, so it is not uncertain there. */
  void enterIncarnation(long incarnation) {
    adoptTerm(Incarnations.getFirstTerm(incarnation));
    left = false;
    overruledIndex = 0;
    uncertainty = null;
    state.setCompleteness(Completeness.COMPLETE);
  }

  boolean hasLeftGroup() {
    return left;
  }

  /** See {@link RaftNode#beginEra}. */
  void beginEra() {
    adoptTerm(Eras.getNextEraStart(state.getTerm()));
    startElection(VoteKind.TRANSFER);
  }

  /** See {@link RaftNode#advanceTerm}. */
  void advanceTerm() {
    if (!left) {
      adoptTerm(state.getTerm() + 1);
    }
  }

  /** See {@link RaftNode#markDiverged}. */
  boolean markDiverged(long term) {
    diverged |= leader == null && Eras.isInLaterEra(state.getTerm(), term);
    return diverged;
  }

  void markOverruled(long index) {
    overruledIndex = index;
    leaveGroup();
  }

  long getOverruledIndex() {
    return overruledIndex;
  }

  boolean isDiverged() {
    return diverged;
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  long getLeaderId() {
    if (leader != null) {
      return context.selfId;
    }
    return follower == null ? 0 : follower.getLeaderId();
  }

  long getCompactableIndex() {
    return leader == null ? announcedCompactableIndex : leader.getCompactableIndex();
  }

  void tick() {
    long unusedTerm = uncertainty == null || left ? 0 : uncertainty.tick();
    if (unusedTerm > 0) {
      adoptTerm(unusedTerm);
    }
    boolean timeoutsEnabled = timer.recordTick();
    if (getLeaderId() != 0) {
      timer.recordLeader();
    }
    if (leader != null) {
      leader.tick();
      if (timeoutsEnabled && !leader.hasRecentQuorum()) {
        becomeIdle();
      }
    } else if (isStoringVote()) {
      timer.restartDuringVoteSync(context.getNanos() - termStartNanos);
    } else if (timeoutsEnabled && timer.isExpired()) {
      Election expired = isCandidate() ? election : expiredElection;
      becomeIdle();
      startElection(VoteKind.PRE_VOTE);
      expiredElection = election == null ? null : expired;
    } else if (election != null) {
      election.tick();
    }
  }

  private boolean isCandidate() {
    return election != null && !election.isPreVote();
  }

  private boolean isStoringVote() {
    return follower == null && (voteResponseDue || isCandidate()) && !log.isStateDurable();
  }

  void receive(long fromMemberId, RaftMessage message) {
    if (left
        || Incarnations.getIncarnation(message.term())
            != Incarnations.getIncarnation(state.getTerm())) {
      return;
    }
    if (message.term() > state.getTerm() && shouldAdoptTerm(message)) {
      adoptTerm(message.term());
    }
    if (uncertainty != null) {
      uncertainty.recordContact(fromMemberId);
      if (!uncertainty.isSettled()
          && !(message instanceof LogQuery
              || message instanceof LogReport
              || message instanceof LogMissing)) {
        return;
      }
    }
    boolean currentTerm = message.term() == state.getTerm();
    switch (message) {
      case AppendRequest request when currentTerm -> handleAppend(fromMemberId, request);
      // The sender may lead the current term by now, so its old sequence must not be repeated.
      case AppendRequest _ ->
          context.sendMessage(
              fromMemberId, new AppendRejected(state.getTerm(), 0, LogPoint.ORIGIN));
      case AppendAccepted accepted when currentTerm && leader != null ->
          leader.handleAcceptance(fromMemberId, accepted);
      case AppendRejected rejected when currentTerm && leader != null ->
          leader.handleRejection(fromMemberId, rejected);
      case VoteRequest request when request.kind() == VoteKind.PRE_VOTE ->
          handlePreVoteRequest(fromMemberId, request);
      case VoteRequest request -> handleVoteRequest(fromMemberId, request);
      case VoteResponse response when election != null ->
          handleVoteResponse(election, fromMemberId, response);
      case VoteResponse response
          when response.preVote() && response.granted() && response.term() == state.getTerm() + 1 ->
          handleNomination(fromMemberId);
      case TimeoutNow _ when currentTerm -> startElection(VoteKind.TRANSFER);
      case LogQuery query ->
          context.sendMessage(
              fromMemberId,
              new LogReport(
                  state.getTerm(),
                  query.nonce(),
                  log.getLastPoint(),
                  state.getMembership(),
                  state.isUncertain(),
                  leader != null,
                  !candidacy));
      case LogReport report when uncertainty != null ->
          uncertainty.handleReport(fromMemberId, report);
      case LogMissing missing when uncertainty != null ->
          uncertainty.handleMissingLog(fromMemberId, missing);
      case AppendAccepted _,
          AppendRejected _,
          VoteResponse _,
          TimeoutNow _,
          LogReport _,
          LogMissing _ -> {}
    }
  }

  private void handleVoteResponse(Election current, long voterId, VoteResponse response) {
    current.handleResponse(voterId, response);
    if (expiredElection != null) {
      expiredElection.handleResponse(voterId, response);
      if (expiredElection.isWon()) {
        election = expiredElection;
        expiredElection = null;
        timer.restart();
      }
    }
  }

  /** See {@link RaftNode#nominateSuccessor}. A nomination is a pre-vote without a request. */
  void nominateSuccessor(long memberId) {
    if (memberId == context.selfId) {
      handleNomination(memberId);
    } else if (follower != null && uncertainty == null) {
      nominationTerm = state.getTerm() + 1;
      context.sendMessage(memberId, new VoteResponse(nominationTerm, true, true));
    }
  }

  private void handleNomination(long fromMemberId) {
    if (follower != null && follower.recordNomination(fromMemberId)) {
      startTakeover();
    }
  }

  private void startTakeover() {
    startElection(VoteKind.TRANSFER);
    electionCause = ElectionCause.TAKEOVER;
  }

  ElectionCause getElectionCause() {
    return electionCause;
  }

  private boolean shouldAdoptTerm(RaftMessage message) {
    return switch (message) {
      case VoteRequest request ->
          request.kind() == VoteKind.TRANSFER
              || (request.kind() == VoteKind.VOTE && !hasLiveLeader());
      case VoteResponse response -> !(response.preVote() && response.granted());
      default -> true;
    };
  }

  private boolean hasLiveLeader() {
    return leader != null
        || (follower != null && timer.getElapsedNanos() < context.minElectionNanos);
  }

  private void handleAppend(long leaderId, AppendRequest request) {
    if (getLeaderId() != 0 && getLeaderId() != leaderId) {
      throw new IllegalStateException(
          "term=%d has two leaders: memberId=%d and memberId=%d"
              .formatted(request.term(), getLeaderId(), leaderId));
    }
    // A leader of a later era may lack entries that this member has applied.
    diverged |=
        Eras.isInLaterEra(request.term(), log.getLastPoint().term())
            && state.getVotedFor() != leaderId
            && log.isContradictedBy(request);
    if (diverged) {
      return;
    }
    overruledIndex = log.findOverruledIndex(request);
    if (overruledIndex > 0) {
      leaveGroup();
      return;
    }
    if (follower == null) {
      becomeIdle();
      follower = new Follower(context, log, leaderId);
    }
    timer.restart();
    announcedCompactableIndex = request.compactableIndex();
    follower.handleAppend(request);
  }

  private void handlePreVoteRequest(long candidateId, VoteRequest request) {
    boolean granted =
        request.term() > state.getTerm()
            && !hasLiveLeader()
            && !isStoringVote()
            && isUpToDate(request.lastPoint());
    context.sendMessage(
        candidateId, new VoteResponse(granted ? request.term() : state.getTerm(), true, granted));
    // Two pre-candidates that grant each other would split the vote. Withdrawing only once per
    // term keeps a node that cannot win from blocking this one.
    if (granted
        && election != null
        && election.isPreVote()
        && candidateId < context.selfId
        && !withdrewInTerm) {
      withdrewInTerm = true;
      becomeIdle();
    }
  }

  /** Votes whatever the local membership says, because the candidate may have a later one. */
  private void handleVoteRequest(long candidateId, VoteRequest request) {
    boolean voteAvailable =
        state.getVotedFor() == candidateId || (state.getVotedFor() == 0 && getLeaderId() == 0);
    if (request.term() == state.getTerm() && voteAvailable && isUpToDate(request.lastPoint())) {
      state.setVote(request.term(), candidateId);
      voteResponseDue = true;
      if (follower == null) {
        becomeIdle();
      }
      context.requestFlush();
    } else {
      context.sendMessage(candidateId, new VoteResponse(state.getTerm(), false, false));
      // The nominee's log is shorter. Both have left the old leader's term, so it stays shorter.
      if (request.term() == nominationTerm && request.term() == state.getTerm() && voteAvailable) {
        startTakeover();
      }
    }
  }

  private boolean isUpToDate(LogPoint candidate) {
    return candidate.isAtLeast(log.getLastPoint())
        && (uncertainty == null || uncertainty.allowsLog(candidate));
  }

  /**
   * Leaves the role. The timer of a follower or candidate keeps running, so that a candidate with a
   * stale log cannot delay a better one.
   */
  private void adoptTerm(long term) {
    if (leader != null) {
      becomeIdle();
    }
    follower = null;
    election = null;
    expiredElection = null;
    voteResponseDue = false;
    withdrewInTerm = false;
    termStartNanos = context.getNanos();
    state.setVote(term, 0);
    context.requestFlush();
  }

  private void becomeIdle() {
    announcedCompactableIndex = getCompactableIndex();
    follower = null;
    election = null;
    expiredElection = null;
    leader = null;
    reads.failAllReads();
    timer.restartWithNewTimeout();
    context.requestFlush();
  }

  /** Starts an election, unless this node leads or may not be elected. */
  void startElection(VoteKind kind) {
    if (leader != null || left || !candidacy || diverged || uncertainty != null || !isElectable()) {
      return;
    }
    electionCause = kind == VoteKind.TRANSFER ? ElectionCause.TRANSFER : ElectionCause.NO_LEADER;
    long term = state.getTerm() + 1;
    becomeIdle();
    if (kind != VoteKind.PRE_VOTE) {
      adoptTerm(term);
      state.setVote(term, context.selfId);
    }
    election =
        new Election(
            context, state.getMembership(), new VoteRequest(term, kind, log.getLastPoint()));
  }

  /**
   * A voter whose removal is not known to be committed may have the only log that can win (Raft
   * dissertation, 4.2.2).
   */
  private boolean isElectable() {
    return state.getMembership().isVoter(context.selfId)
        || (log.hasPendingMembershipChange()
            && state.getMembershipAt(state.getMembershipIndex() - 1).isVoter(context.selfId));
  }

  /** See {@link RaftNode#changeSelfId}. */
  void changeSelfId(long memberId) {
    becomeIdle();
    voteResponseDue = false;
    context.selfId = memberId;
    // A new member has promised nothing.
    uncertainty = null;
    state.setCompleteness(Completeness.COMPLETE);
  }

  /** See {@link RaftNode#restoreSnapshot}. */
  void restoreSnapshot(LogPoint point, Membership membership, Runnable onDurable) {
    if (point.term() > state.getTerm()) {
      adoptTerm(point.term());
    }
    // The state of every role refers to the log that is about to be replaced. A follower keeps its
    // leader, so that it still refuses votes.
    if (log.isMissing(point)) {
      if (follower == null) {
        becomeIdle();
      } else {
        follower = new Follower(context, log, follower.getLeaderId());
      }
    }
    log.moveBase(point, membership, onDurable);
    context.requestFlush();
  }

  void flush() {
    if (uncertainty != null && uncertainty.allowsLog(log.getLastPoint())) {
      uncertainty = null;
      state.setCompleteness(Completeness.COMPLETE);
      if (campaignDeferred && follower == null) {
        startElection(VoteKind.PRE_VOTE);
      }
    }
    if (election != null && election.isPreVote() && election.isWon()) {
      startElection(VoteKind.VOTE);
    }
    // Votes, vote requests and acknowledgements wait until the term and the vote are durable.
    boolean stateDurable = log.isStateDurable();
    if (election != null && stateDurable && election.isWon()) {
      election = null;
      leader = new Leader(context, log);
    }
    log.writeChanges();
    if (leader != null) {
      flushLeader(leader);
    } else if (stateDurable) {
      sendDeferredMessages();
    }
    reads.completeFailedReads();
  }

  private void flushLeader(Leader current) {
    reads.startBatch(current);
    current.flush();
    if (current.isRemoved()) {
      becomeIdle();
    } else {
      reads.completeConfirmedReads(current, log.getCommitIndex());
    }
  }

  private void sendDeferredMessages() {
    if (voteResponseDue) {
      voteResponseDue = false;
      context.sendMessage(state.getVotedFor(), new VoteResponse(state.getTerm(), false, true));
    }
    if (follower != null) {
      follower.flush();
    } else if (election != null) {
      election.sendDueRequests();
    }
  }
}
