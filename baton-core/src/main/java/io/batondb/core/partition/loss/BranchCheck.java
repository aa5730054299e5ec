package io.batondb.core.partition.loss;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.change.Changes;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.EntryDecoder;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.LogEntry;
import io.batondb.raft.RaftNode;
import java.util.List;

/**
 * Finds an {@link OverruledLog} that Raft cannot, because the leader's log no longer has the index
 * at which the two differ. Before a snapshot or a removal discards a replica's entries, it compares
 * the committed ones with the branches of the leader's stream. See journal/intact-majority.md.
 */
public final class BranchCheck {
  private static final int READ_BYTES = 1 << 20;

  /** A leader that does not answer must not keep the group from repairing itself. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 10_000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private Phase phase = Phase.FINISHED;
  private long leaderTerm;
  private long queryId;
  private long startNanos;

  private enum Phase {
    QUERYING,
    SCANNING,
    FINISHED
  }

  public BranchCheck(ShardContext context, RaftNode raft, AppliedLog log) {
    this.context = context;
    this.raft = raft;
    this.log = log;
  }

  /**
   * Returns whether the leader of {@code term} may replace this replica's log. The caller repeats
   * the call. Only a group that has continued without a silent voter, and so has skipped terms, can
   * lack committed entries.
   */
  public boolean permitsReplacement(int leaderServerId, long term) {
    long ownTerm = raft.getLogPoint(raft.getLastIndex()).term();
    if (term - ownTerm < RaftNode.SKIPPED_TERM_COUNT || getLastIndex() <= raft.getBaseIndex()) {
      return true;
    }
    if (term > leaderTerm && phase != Phase.SCANNING) {
      leaderTerm = term;
      phase = Phase.QUERYING;
      queryId = context.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
      startNanos = context.getNanoTime();
    }
    if (phase == Phase.QUERYING && context.getElapsedMillis(startNanos) > RESPONSE_TIMEOUT_MILLIS) {
      phase = Phase.FINISHED;
    } else if (phase == Phase.QUERYING) {
      var query = new PeerMessage.StreamQuery(log.getPartition(), queryId);
      context.peers().send(leaderServerId, Lane.CONTROL, query);
    }
    return phase == Phase.FINISHED && !log.isOverruled();
  }

  private long getLastIndex() {
    return Math.min(raft.getKnownCommitIndex(), raft.getLastIndex());
  }

  public void receiveSummary(PeerMessage.StreamSummary summary) {
    if (phase != Phase.QUERYING || summary.queryId() != queryId) {
      return;
    }
    List<BranchHistory.Branch> branches =
        summary.branches().branches().stream()
            .filter(branch -> !log.getState().getBranches().branches().contains(branch))
            .toList();
    boolean mayBeApplied =
        branches.stream().anyMatch(branch -> branch.position() < log.getHead().position());
    phase = Phase.SCANNING;
    scanEntries(mayBeApplied ? 0 : log.getAppliedIndex() + 1, branches);
  }

  /** A damaged entry is skipped. */
  private void scanEntries(long fromIndex, List<BranchHistory.Branch> branches) {
    long index = Math.max(fromIndex, raft.getBaseIndex() + 1);
    if (branches.isEmpty() || index > getLastIndex()) {
      phase = Phase.FINISHED;
      return;
    }
    raft.readEntries(
        index,
        getLastIndex(),
        READ_BYTES,
        entries -> {
          for (LogEntry entry : entries) {
            if (EntryDecoder.parseRecords(entry).stream()
                .anyMatch(record -> isOverruled(record, branches))) {
              phase = Phase.FINISHED;
              raft.markOverruled(entry.index());
              return;
            }
          }
          scanEntries(index + Math.max(1, entries.size()), branches);
        });
  }

  /** A failover or a recovery replaces records too, and its own report covers them. */
  private boolean isOverruled(StreamRecord record, List<BranchHistory.Branch> branches) {
    return context.getView().getRoles().getLastLossEpoch() <= record.getEpoch()
        && branches.stream()
            .anyMatch(branch ->
                branch.position() == record.getPreviousPosition()
                    && branch.previousChecksum() == record.getPreviousChecksum()
                    && branch.checksum() != Changes.computeEndPoint(record).checksum());
  }
}
