package io.batondb.raft;

import io.batondb.raft.RaftMessage.AppendAccepted;
import io.batondb.raft.RaftMessage.AppendRequest;
import io.batondb.raft.RaftMessage.VoteKind;
import io.batondb.raft.RaftMessage.VoteRequest;
import io.batondb.raft.RaftMessage.VoteResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the safety properties of Raft after every event of a {@link SimulatedGroup}. */
final class InvariantChecker {
  /** An entry that a leader has sent, with the term of the entry before it. */
  private record SentEntry(LogEntry entry, long previousTerm) {}

  /** {@code commitTerm} is the term of the leader that committed the entry first. */
  private record CommittedEntry(LogPoint point, long commitTerm, Membership membership) {}

  private final SimulatedGroup group;
  private final Map<Long, Long> leaderIdsByTerm = new HashMap<>();
  private final Map<LogPoint, SentEntry> sentEntries = new HashMap<>();
  private final Map<Long, LogEntry> appliedEntries = new HashMap<>();
  private final List<CommittedEntry> committedEntries = new ArrayList<>();
  private int confirmedReadCount;

  InvariantChecker(SimulatedGroup group) {
    this.group = group;
  }

  long getCommitIndex() {
    return committedEntries.size();
  }

  int getConfirmedReadCount() {
    return confirmedReadCount;
  }

  private CommittedEntry getCommitted(long index) {
    return committedEntries.get((int) index - 1);
  }

  void checkMember(SimulatedMember member) {
    RaftNode raft = member.getRaft();
    checkProperty(raft.getOverruledIndex() == 0, "no committed entry is overruled", member);
    if (raft.isLeader()) {
      Long knownLeaderId = leaderIdsByTerm.putIfAbsent(raft.getTerm(), member.id);
      checkProperty(knownLeaderId == null || knownLeaderId == member.id, "election safety", member);
      if (knownLeaderId == null) {
        checkLeaderCompleteness(member);
      }
    }
    long commitIndex = raft.getCommitIndex();
    if (commitIndex > getCommitIndex()) {
      recordCommit(member);
    }
    if (commitIndex > 0) {
      checkProperty(
          raft.getLogPoint(commitIndex).equals(getCommitted(commitIndex).point()),
          "agreement on committed entries",
          member);
      checkProperty(
          raft.getMembershipAt(commitIndex).equals(getCommitted(commitIndex).membership()),
          "agreement on the committed membership",
          member);
    }
  }

  private void checkLeaderCompleteness(SimulatedMember leader) {
    RaftNode raft = leader.getRaft();
    for (long index = raft.getBaseIndex() + 1;
        index <= getCommitIndex() && getCommitted(index).commitTerm() < raft.getTerm();
        index++) {
      checkProperty(
          index <= raft.getLastIndex()
              && raft.getLogPoint(index).equals(getCommitted(index).point()),
          "leader completeness",
          leader);
    }
  }

  private void recordCommit(SimulatedMember leader) {
    RaftNode raft = leader.getRaft();
    LogPoint point = raft.getLogPoint(raft.getCommitIndex());
    List<Long> voters = raft.getMembership().voters();
    long durableCount =
        voters.stream().filter(id -> group.getMember(id).store.wasDurable(point)).count();
    checkProperty(
        2 * durableCount > voters.size(), "durability of a committed entry on a quorum", leader);
    checkProperty(
        point.term() == raft.getTerm(), "commit through an entry of the current term", leader);
    for (long index = getCommitIndex() + 1; index <= point.index(); index++) {
      committedEntries.add(
          new CommittedEntry(raft.getLogPoint(index), raft.getTerm(), raft.getMembershipAt(index)));
    }
  }

  void checkMessage(SimulatedMember sender, long toMemberId, RaftMessage message) {
    switch (message) {
      case AppendRequest request -> checkLogMatching(sender, request);
      case AppendAccepted accepted ->
          checkProperty(
              sender.store.isDurable(
                      sender
                          .getRaft()
                          .getLogPoint(
                              Math.max(accepted.matchIndex(), sender.getRaft().getBaseIndex())))
                  || accepted.matchIndex() < sender.getRaft().getBaseIndex(),
              "durability of acknowledged entries",
              sender);
      case VoteRequest request when request.kind() != VoteKind.PRE_VOTE ->
          checkDurableVote(sender, request.term(), sender.id);
      case VoteResponse response when response.granted() && !response.preVote() ->
          checkDurableVote(sender, response.term(), toMemberId);
      default -> {}
    }
  }

  private void checkDurableVote(SimulatedMember voter, long term, long candidateId) {
    PersistentState state = voter.store.getDurableState();
    checkProperty(
        state.getTerm() == term && state.getVotedFor() == candidateId,
        "durability of a vote",
        voter);
  }

  /**
   * By induction, two logs with the same point are equal up to it if each point has one content and
   * one predecessor.
   */
  private void checkLogMatching(SimulatedMember sender, AppendRequest request) {
    long previousTerm = request.previous().term();
    for (LogEntry entry : request.entries()) {
      SentEntry known =
          sentEntries.putIfAbsent(
              new LogPoint(entry.index(), entry.term()), new SentEntry(entry, previousTerm));
      checkProperty(
          known == null
              || (known.previousTerm() == previousTerm && isSameEntry(known.entry(), entry)),
          "log matching",
          sender);
      previousTerm = entry.term();
    }
  }

  void checkAppliedEntry(LogEntry entry) {
    LogEntry known = appliedEntries.putIfAbsent(entry.index(), entry);
    checkProperty(
        entry.term() == getCommitted(entry.index()).point().term()
            && (known == null || isSameEntry(known, entry)),
        "state machine safety",
        entry);
  }

  /** {@code minIndex} is the highest index that any member had committed when the read began. */
  void checkRead(long minIndex, long readIndex) {
    if (readIndex != RaftNode.NO_READ_INDEX) {
      checkProperty(readIndex >= minIndex, "linearizability of a read", readIndex);
      confirmedReadCount++;
    }
  }

  private static boolean isSameEntry(LogEntry first, LogEntry second) {
    return first.type() == second.type() && Arrays.equals(first.payload(), second.payload());
  }

  private void checkProperty(boolean condition, String property, Object subject) {
    if (!condition) {
      throw new AssertionError(
          "%s is violated at timeMillis=%d by %s%nmembers=%s"
              .formatted(property, group.getNowMillis(), subject, group.members));
    }
  }
}
