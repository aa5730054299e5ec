package io.batondb.core.message;

/**
 * A replica's knowledge that its group must wait for the Standby. The wait has ended in a stream
 * that has passed {@code epoch} or {@code position}.
 *
 * @param epoch the epoch in which the replica has learned of the wait
 * @param position where the stream has stopped, or {@link Long#MAX_VALUE} until the replica has
 *     caught up with a leader
 */
public record StandbyWait(long epoch, long position) {
  public static final StandbyWait NONE = forEpoch(0);

  /** Returns a wait whose position is not known yet. */
  public static StandbyWait forEpoch(long epoch) {
    return new StandbyWait(epoch, Long.MAX_VALUE);
  }

  /** Returns whether a stream with this head may still have to wait. */
  public boolean isPendingAt(long headEpoch, long headPosition) {
    return epoch > 0 && headEpoch <= epoch && headPosition <= position;
  }

  public StandbyWait limitPosition(long maxPosition) {
    return new StandbyWait(epoch, Math.min(position, maxPosition));
  }
}
