package io.batondb.core.partition.timing;

import io.batondb.raft.RaftNode;

/**
 * Times the fsync, the quorum and the apply of one replica's entries, whether it leads or follows.
 * It omits the stalls of the owner thread, so that a pause is not attributed to the disk.
 */
public final class LogTimer {
  private final StageMetrics metrics;
  private final Probe fsync;
  private final Probe quorum;
  private final Probe apply;

  public LogTimer(StageMetrics metrics) {
    this.metrics = metrics;
    fsync = new Probe(metrics.fsync);
    quorum = new Probe(metrics.quorum);
    apply = new Probe(metrics.apply);
  }

  /** Runs whenever an index may have advanced, and at least once per tick. */
  public void recordProgress(RaftNode raft, long appliedIndex, long nowNanos) {
    long runningNanos = nowNanos - metrics.stalls.getStalledNanos(nowNanos);
    fsync.recordProgress(raft.getLastIndex(), raft.getDurableIndex(), runningNanos);
    quorum.recordProgress(
        raft.isLeader() ? raft.getDurableIndex() : 0, raft.getCommitIndex(), runningNanos);
    apply.recordProgress(raft.getCommitIndex(), appliedIndex, runningNanos);
  }

  /** Follows one entry at a time through a stage. */
  private static final class Probe {
    private final StageMetrics.Series series;

    /** 0 if no entry is in the stage. */
    private long timedIndex;

    private long startNanos;

    Probe(StageMetrics.Series series) {
      this.series = series;
    }

    void recordProgress(long enteredIndex, long completedIndex, long nowNanos) {
      if (timedIndex != 0) {
        // A truncation or the end of a leadership lowers enteredIndex, and ends the wait too.
        if (completedIndex < timedIndex && timedIndex <= enteredIndex) {
          series.recordPendingWait(nowNanos - startNanos);
          return;
        }
        series.recordWait(nowNanos - startNanos);
      }
      timedIndex = enteredIndex > completedIndex ? enteredIndex : 0;
      startNanos = nowNanos;
    }
  }
}
