package io.batondb.raft;

import io.batondb.raft.RaftMessage.LogMissing;
import io.batondb.raft.RaftMessage.LogQuery;
import io.batondb.raft.RaftMessage.LogReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of a member that may have lost its last writes, to a damaged batch or to an old copy of
 * its disk. They may have held a term, a vote and acknowledged entries, so the member ignores
 * appends and elections until the other voters have reported their terms and logs. It then votes as
 * if it had the best of those logs.
 *
 * <p>If there is a reason to doubt the log, no timeout ends the wait. A member whose log looks
 * intact waits only as a precaution against an undetected image of its disk, and continues with any
 * quorum after the longest election timeout.
 */
final class Uncertainty {
  private static final int REPORT_VALIDITY_TIMEOUTS = 3;

  /** More terms than a silent voter can have used within the seconds that an image may lack. */
  static final int SKIPPED_TERM_COUNT = 100;

  private record TimedReport(LogReport report, long receivedNanos) {}

  private final RaftContext context;
  private final RaftLog log;

  /** Excludes the reports that were sent before this member's restart. */
  private final long nonce;

  private final Map<Long, TimedReport> reportsByMember = new TreeMap<>();

  /** The last sender of another message, which the local membership may lack. */
  private long contactId;

  /** Selects the voters with which the lost writes cannot have formed a quorum. */
  private LongPredicate isExempt = _ -> false;

  private Runnable onSuspectMajority = () -> {};
  private final Set<Long> lostMemberIds = new TreeSet<>();

  private final long startNanos;
  private long queryNanos;
  private long waitStartNanos;

  /** Every committed entry that was in the lost write is in a log that reaches this point. */
  private @Nullable LogPoint requiredPoint;

  Uncertainty(RaftContext context, RaftLog log) {
    this.context = context;
    this.log = log;
    nonce = context.drawNonce();
    startNanos = context.getNanos();
    waitStartNanos = startNanos;
    queryNanos = waitStartNanos - context.heartbeatNanos;
  }

  /** Returns whether the member may follow leaders, and vote by {@link #allowsLog}. */
  boolean isSettled() {
    return requiredPoint != null;
  }

  boolean allowsLog(LogPoint lastPoint) {
    return requiredPoint != null && lastPoint.isAtLeast(requiredPoint);
  }

  void exemptVoters(LongPredicate next) {
    isExempt = next;
  }

  void setSuspectMajorityListener(Runnable listener) {
    onSuspectMajority = listener;
  }

  private boolean isPrecaution() {
    return !log.getState().isUncertain();
  }

  /**
   * A lost log is the one faulty log that a group tolerates, so this member stops waiting for it,
   * unless its own log is known to have dropped a write.
   */
  void handleMissingLog(long memberId, LogMissing missing) {
    if (missing.nonce() == nonce && !log.getState().hasDroppedWrite()) {
      lostMemberIds.add(memberId);
    }
  }

  void recordContact(long memberId) {
    contactId = memberId;
  }

  /** The caller has adopted the term of {@code report}. */
  void handleReport(long memberId, LogReport report) {
    if (report.nonce() != nonce) {
      return;
    }
    lostMemberIds.remove(memberId);
    reportsByMember.put(memberId, new TimedReport(report, context.getNanos()));
    if (isConclusive(reportsByMember)) {
      settle(reportsByMember);
    }
  }

  /**
   * Repeats the queries. Returns a term that the lost writes cannot have held if this member
   * continues without another log that could have them, else 0. The only voter starts a new era.
   */
  long tick() {
    if (context.isHeartbeatDue(queryNanos)) {
      queryNanos = context.getNanos();
      var memberIds = new TreeSet<>(getMembership(reportsByMember).voters());
      memberIds.add(contactId);
      memberIds.remove(0L);
      memberIds.forEach(
          id -> context.sendMessage(id, new LogQuery(log.getState().getTerm(), nonce)));
    }
    Map<Long, TimedReport> recent = selectRecentReports();
    if (isConclusive(recent)) {
      settle(recent);
    } else if (isPrecautionOver(recent)) {
      boolean skipsTerms = !isSettled() && !hasLeader(recent);
      settle(recent);
      return skipsTerms ? log.getState().getTerm() + SKIPPED_TERM_COUNT : 0;
    }
    if (!isBlockingQuorum(recent)) {
      waitStartNanos = context.getNanos();
      return 0;
    }
    if (!getMembership(recent).voters().equals(List.of(context.selfId))) {
      return 0;
    }
    settle(recent);
    long term = log.getState().getTerm();
    // An earlier run may have started an era that has no leader yet.
    return Eras.isInLaterEra(term, findBestPoint(recent).term()) ? 0 : Eras.getNextEraStart(term);
  }

  private boolean isPrecautionOver(Map<Long, TimedReport> reports) {
    return isPrecaution()
        && context.getNanos() - startNanos > context.maxElectionNanos
        && hasQuorum(reports);
  }

  private Map<Long, TimedReport> selectRecentReports() {
    var recent = new TreeMap<>(reportsByMember);
    long oldestNanos = context.getNanos() - REPORT_VALIDITY_TIMEOUTS * context.maxElectionNanos;
    recent.values().removeIf(timed -> timed.receivedNanos() < oldestNanos);
    return recent;
  }

  /** See {@link RaftNode#listAwaitedVoters}. */
  List<Long> listAwaitedVoters() {
    Map<Long, TimedReport> recent = selectRecentReports();
    return isPrecaution() || allowsLog(findBestPoint(recent))
        ? List.of()
        : listMissingVoters(recent);
  }

  private List<Long> listMissingVoters(Map<Long, TimedReport> reports) {
    return getMembership(reports).voters().stream()
        .filter(id -> id != context.selfId && !reports.containsKey(id) && !isExempt.test(id))
        .filter(id -> !lostMemberIds.contains(id))
        .toList();
  }

  /** See {@link RaftNode#isBlockingQuorum}. */
  boolean isBlockingQuorum() {
    return context.getNanos() - waitStartNanos > context.maxElectionNanos
        && isBlockingQuorum(selectRecentReports());
  }

  /**
   * Returns whether the senders of {@code reports} have no leader, and could elect one with this
   * member.
   */
  private boolean isBlockingQuorum(Map<Long, TimedReport> reports) {
    return !isPrecaution()
        && hasQuorum(reports)
        && !allowsLog(findBestPoint(reports))
        && !hasLeader(reports);
  }

  private boolean hasQuorum(Map<Long, TimedReport> reports) {
    return isMajority(reports, id -> id == context.selfId || reports.containsKey(id));
  }

  private static boolean hasLeader(Map<Long, TimedReport> reports) {
    return reports.values().stream().anyMatch(timed -> timed.report().leading());
  }

  private boolean isMajority(Map<Long, TimedReport> reports, LongPredicate condition) {
    Membership membership = getMembership(reports);
    return membership.voters().stream().filter(condition::test).count()
        >= membership.getQuorumSize();
  }

  /** Returns whether the log of {@code voterId} may lack writes that this one lacks too. */
  private boolean isSuspect(Map<Long, TimedReport> reports, long voterId) {
    TimedReport timed = reports.get(voterId);
    boolean incomplete =
        lostMemberIds.contains(voterId) || (timed != null && timed.report().uncertain());
    return voterId == context.selfId || (incomplete && !isExempt.test(voterId));
  }

  /**
   * Returns whether every other voter has reported or is exempt, or a quorum of certain ones has
   * reported with the current leader. Only that leader can still count an acknowledgement from
   * before the restart.
   */
  private boolean isConclusive(Map<Long, TimedReport> reports) {
    Membership membership = getMembership(reports);
    List<LogReport> certain =
        reports.entrySet().stream()
            .filter(entry -> membership.isVoter(entry.getKey()))
            .map(entry -> entry.getValue().report())
            .filter(report -> !report.uncertain())
            .toList();
    return (membership.voters().stream().anyMatch(id -> id != context.selfId)
            && listMissingVoters(reports).isEmpty())
        || (certain.size() >= membership.getQuorumSize()
            && certain.stream()
                .anyMatch(report -> report.leading() && report.term() == log.getState().getTerm()));
  }

  /** Each conclusive set of reports gives a sufficient point, so the lowest one is kept. */
  private void settle(Map<Long, TimedReport> reports) {
    if (!isSettled() && !isPrecaution() && isMajority(reports, id -> isSuspect(reports, id))) {
      if (!hasQuorum(reports)) {
        // A replica that has moved is missing too, and the next report may have its successor.
        return;
      }
      onSuspectMajority.run();
    }
    PersistentState state = log.getState();
    if (requiredPoint == null && state.getVotedFor() == 0) {
      // The lost write may have held a vote in this term, but not in a later one.
      state.setVote(state.getTerm(), context.selfId);
    }
    LogPoint best = findBestPoint(reports);
    if (!allowsLog(best)) {
      requiredPoint = best;
    }
    context.requestFlush();
  }

  private LogPoint findBestPoint(Map<Long, TimedReport> reports) {
    var intact = new TreeMap<>(reports);
    // A damaged log counts as a lost one: see handleMissingLog.
    intact
        .values()
        .removeIf(timed -> timed.report().damaged() && !log.getState().hasDroppedWrite());
    LogReport best = findBetterReport(intact);
    return best == null ? log.getLastPoint() : best.lastPoint();
  }

  private Membership getMembership(Map<Long, TimedReport> reports) {
    LogReport best = findBetterReport(reports);
    return best == null ? log.getState().getMembership() : best.membership();
  }

  /** Returns the report of the best log, or null if none is ahead of this member's. */
  private @Nullable LogReport findBetterReport(Map<Long, TimedReport> reports) {
    return reports.values().stream()
        .map(TimedReport::report)
        .filter(report -> !log.getLastPoint().isAtLeast(report.lastPoint()))
        .max(
            Comparator.comparingLong((LogReport report) -> report.lastPoint().term())
                .thenComparingLong(report -> report.lastPoint().index()))
        .orElse(null);
  }
}
