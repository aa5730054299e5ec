package io.batondb.raft;

/** The randomized election timeout, and the detection of a pause of this process. */
final class ElectionTimer {
  private final RaftContext context;
  private long timeoutNanos;
  private long restartNanos;
  private long lastTickNanos;
  private long graceEndNanos;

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

  long getElapsedNanos() {
    return context.getNanos() - restartNanos;
  }

  boolean isExpired() {
    return getElapsedNanos() >= timeoutNanos;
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
