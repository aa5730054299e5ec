package io.batondb.raft;

/** The randomized election timeout, and the detection of a pause of this process. */
final class ElectionTimer {
  private static final int VOTE_SYNC_FACTOR = 3;

  /** Keeps one hang of the disk from delaying the next election for long. */
  private static final long MAX_VOTE_SYNC_NANOS = 5_000_000_000L;

  private final RaftContext context;
  private long timeoutNanos;
  private long restartNanos;
  private long lastTickNanos;
  private long graceEndNanos;

  /** For how long this node has stored its latest vote, until it knows of a leader. */
  private long voteSyncNanos;

  ElectionTimer(RaftContext context) {
    this.context = context;
    timeoutNanos = context.drawElectionTimeoutNanos();
  }

  void restart() {
    restartNanos = context.getNanos();
  }

  void restartWithNewTimeout() {
    timeoutNanos = context.drawElectionTimeoutNanos();
    restart();
  }

  /** Restarts the timer, after {@code syncNanos} of storing a vote. */
  void restartDuringVoteSync(long syncNanos) {
    voteSyncNanos = Math.min(syncNanos, MAX_VOTE_SYNC_NANOS);
    restart();
  }

  void recordLeader() {
    voteSyncNanos = 0;
  }

  long getElapsedNanos() {
    return context.getNanos() - restartNanos;
  }

  /**
   * Candidates whose timeouts differ by less than the sync of a vote would split the vote again.
   */
  boolean isExpired() {
    double spread = (double) (timeoutNanos - context.minElectionNanos) / context.minElectionNanos;
    return getElapsedNanos() >= timeoutNanos + (long) (VOTE_SYNC_FACTOR * spread * voteSyncNanos);
  }

  /**
   * Records a tick, and returns whether timeouts may be acted on. After a gap between ticks,
   * messages may be queued unread, so timeouts are suspended for a grace period. A gap never
   * extends a running grace period: ticks that are always late must still lead to an election.
   */
  boolean recordTick() {
    long nowNanos = context.getNanos();
    long graceNanos = 2 * context.heartbeatNanos;
    if (nowNanos - lastTickNanos > graceNanos && lastTickNanos >= graceEndNanos) {
      graceEndNanos = nowNanos + graceNanos;
    }
    lastTickNanos = nowNanos;
    return nowNanos >= graceEndNanos;
  }
}
