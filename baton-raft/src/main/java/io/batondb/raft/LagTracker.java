package io.batondb.raft;

import java.time.Duration;

/**
 * Measures in time how far a member is behind a commit index that keeps advancing. A <i>round</i>
 * lasts until the member has what was committed at its start (Raft dissertation, 4.2.1).
 */
public final class LagTracker {
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long SHORT_ROUND_NANOS = Duration.ofMillis(250).toNanos();

  private enum State {
    UNSTARTED,
    /** One short round suffices. */
    CATCHING_UP,
    KEEPING_UP,
    /** A short round proves nothing: after a pause, the member reads old commit indexes first. */
    FALLEN_BEHIND
  }

  private State state = State.UNSTARTED;
  private long roundIndex;
  private long roundStartNanos;

  /** The member has everything that was committed at this time. */
  private long reachedNanos;

  /** The last time at which the lag was unknown, or above the limit. */
  private long laggingNanos;

  /** Records that the member has {@code reachedIndex}, and its leader {@code commitIndex}. */
  public void recordProgress(long reachedIndex, long commitIndex, long nowNanos) {
    if (state == State.UNSTARTED) {
      state = State.CATCHING_UP;
      reachedNanos = nowNanos;
      laggingNanos = nowNanos;
    } else if (reachedIndex >= Math.min(roundIndex, commitIndex)) {
      finishRound(nowNanos);
    } else {
      return;
    }
    roundIndex = commitIndex;
    roundStartNanos = nowNanos;
  }

  private void finishRound(long nowNanos) {
    if (nowNanos - reachedNanos > MAX_LAG_NANOS) {
      laggingNanos = nowNanos;
      state = state == State.KEEPING_UP ? State.FALLEN_BEHIND : state;
    }
    reachedNanos = roundStartNanos;
    if (nowNanos - laggingNanos > MAX_LAG_NANOS
        || (state == State.CATCHING_UP && nowNanos - roundStartNanos <= SHORT_ROUND_NANOS)) {
      state = State.KEEPING_UP;
    }
  }

  /**
   * Returns whether the member is at most 3 s behind, and has either caught up or held that lag for
   * 3 s.
   */
  public boolean isKeepingUp(long nowNanos) {
    return state == State.KEEPING_UP && nowNanos - reachedNanos <= MAX_LAG_NANOS;
  }
}
