package io.batondb.raft;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRejected;
import io.batondb.raft.RaftMessage.AppendRequest;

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

  Follower(RaftContext context, RaftLog log, long leaderId) {
    this.context = context;
    this.log = log;
    this.leaderId = leaderId;
    term = log.getState().getTerm();
  }

  long getLeaderId() {
    return leaderId;
  }

  void handleAppend(AppendRequest request) {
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
