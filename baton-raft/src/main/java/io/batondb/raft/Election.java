package io.batondb.raft;

import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The state of a candidate in one round of pre-votes or votes. */
final class Election {
  private final RaftContext context;
  private final Membership membership;
  private final List<Long> tieBreakingQuorum;
  private final VoteRequest request;
  private final Set<Long> grantingVoters = new HashSet<>();
  private boolean requestsDue = true;
  private long requestNanos;

  Election(RaftContext context, Membership membership, VoteRequest request) {
    this.context = context;
    this.membership = membership;
    this.request = request;
    tieBreakingQuorum = context.findTieBreakingQuorum(membership);
    requestNanos = context.getNanos();
    recordGrant(context.selfId);
  }

  boolean isPreVote() {
    return request.kind() == VoteKind.PRE_VOTE;
  }

  void handleResponse(long memberId, VoteResponse response) {
    if (response.granted()
        && response.term() == request.term()
        && response.preVote() == isPreVote()) {
      recordGrant(memberId);
      context.requestFlush();
    }
  }

  private void recordGrant(long memberId) {
    if (membership.isVoter(memberId)) {
      grantingVoters.add(memberId);
    }
  }

  boolean isWon() {
    return grantingVoters.size() >= membership.getQuorumSize()
        || (!tieBreakingQuorum.isEmpty() && grantingVoters.containsAll(tieBreakingQuorum));
  }

  /**
   * Repeats the requests at each heartbeat interval, so that a lost message does not cost an
   * election timeout.
   */
  void tick() {
    if (context.isHeartbeatDue(requestNanos)) {
      requestsDue = true;
      context.requestFlush();
    }
  }

  void sendDueRequests() {
    if (!requestsDue) {
      return;
    }
    requestsDue = false;
    requestNanos = context.getNanos();
    for (long memberId : membership.voters()) {
      if (!grantingVoters.contains(memberId)) {
        context.sendMessage(memberId, request);
      }
    }
  }
}
