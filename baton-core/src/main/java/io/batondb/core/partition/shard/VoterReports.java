package io.batondb.core.partition.shard;

import io.batondb.raft.LogPoint;
import io.batondb.raft.RaftMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the other members have answered to a crashed replica's queries and probes. */
final class VoterReports {
  private final List<Long> initialVoters;
  private final LogPoint initialPoint;
  private final Set<Long> reportedMemberIds = new HashSet<>();
  private final Set<Long> missingMemberIds = new HashSet<>();
  private RaftMessage.@Nullable LogReport bestReport;
  private long leaderTerm;

  /** The arguments describe the replica's log at its start. */
  VoterReports(List<Long> initialVoters, LogPoint initialPoint) {
    this.initialVoters = initialVoters;
    this.initialPoint = initialPoint;
  }

  void recordMessage(long memberId, RaftMessage message) {
    if (message instanceof RaftMessage.LogMissing missing && missing.nonce() != 0) {
      missingMemberIds.add(memberId);
    } else if (message instanceof RaftMessage.LogReport report) {
      if (reportedMemberIds.add(memberId) && report.leading()) {
        leaderTerm = Math.max(leaderTerm, report.term());
      }
      LogPoint bestPoint = bestReport == null ? initialPoint : bestReport.lastPoint();
      if (!bestPoint.isAtLeast(report.lastPoint())) {
        bestReport = report;
      }
    }
  }

  boolean hasReport(long memberId) {
    return reportedMemberIds.contains(memberId);
  }

  boolean hasMissingLog() {
    return !missingMemberIds.isEmpty();
  }

  /**
   * Returns the highest term in which a member has sent its first report as the leader, or 0. A
   * later leadership has begun after this replica's start.
   */
  long getLeaderTerm() {
    return leaderTerm;
  }

  /**
   * Returns the voters of the best log if they have replaced a voter whose log is missing, else an
   * empty list. A replacement takes two changes, so the first one is committed, and the old voters
   * form no quorum that the new ones could have missed.
   */
  List<Long> listSuccessorVoters() {
    List<Long> voters = bestReport == null ? initialVoters : bestReport.membership().voters();
    boolean replaced =
        voters.size() >= initialVoters.size()
            && initialVoters.stream()
                .anyMatch(id -> missingMemberIds.contains(id) && !voters.contains(id));
    return replaced ? voters : List.of();
  }
}
