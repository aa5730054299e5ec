package io.batondb.raft;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.AppendRequest;
import java.util.HashMap;
import java.util.Map;

/** The state of a node that follows one leader in one term. */
final class Follower {
  private final RaftContext context;
  private final RaftLog log;
  private final long leaderId;
  private final long term;

  /** The log in memory equals the leader's up to this index. */
  private long verifiedIndex;

  private long acknowledgedIndex;
  private long acceptedSequence;
  private boolean responseRequired;

  /** When each voter last nominated this node to replace the leader. */
  private final Map<Long, Long> nominationNanos = new HashMap<>();

  Follower(RaftContext context, RaftLog log, long leaderId) {
    this.context = context;
    this.log = log;
    this.leaderId = leaderId;
    term = log.getState().getTerm();
  }

  long getLeaderId() {
    return leaderId;
  }

  /** Returns whether this node and enough other voters for a quorum have nominated it recently. */
  boolean recordNomination(long memberId) {
    Membership membership = log.getState().getMembership();
    long nowNanos = context.getNanos();
    nominationNanos.put(memberId, nowNanos);
    nominationNanos
        .entrySet()
        .removeIf(entry ->
            !membership.isVoter(entry.getKey())
                || nowNanos - entry.getValue() > context.settings.heartbeatInterval().toNanos());
    return nominationNanos.containsKey(context.selfId)
        && nominationNanos.size() >= membership.getQuorumSize();
  }

  void handleAppend(AppendRequest request) {
    log.setAnnouncedCommitIndex(request.commitIndex());
    LogPoint previous = request.previous();
    TermIndex terms = log.getTerms();
    // A point below the base is rejected too. The base may come from a snapshot that a deposed
    // leader's log contradicts, and accepting by index alone would count toward that leader's
    // quorum.
    if (!terms.contains(previous.index(), previous.term())) {
      LogPoint hint =
          terms.getPoint(Math.max(terms.findPossibleMatch(previous), log.getBaseIndex()));
      context.sendMessage(leaderId, new AppendRejected(term, request.sequence(), hint));
      return;
    }
    log.mergeEntries(request.entries());
    verifiedIndex = Math.max(verifiedIndex, previous.index() + request.entries().size());
    log.advanceCommitIndex(Math.min(request.commitIndex(), verifiedIndex));
    acceptedSequence = Math.max(acceptedSequence, request.sequence());
    responseRequired |= request.responseRequired();
    context.requestFlush();
  }

  /** Sends one acknowledgement for all accepted requests. It covers only durable entries. */
  void flush() {
    long matchIndex = Math.min(verifiedIndex, log.getDurableIndex());
    if (responseRequired || matchIndex > acknowledgedIndex) {
      responseRequired = false;
      acknowledgedIndex = matchIndex;
      context.sendMessage(leaderId, new AppendAccepted(term, acceptedSequence, matchIndex));
    }
  }
}
