package io.batondb.core.replication;

import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.PeerMessage;
import org.jspecify.annotations.Nullable;

/**
 * What a replica last heard from its partition's leader in the other cluster. Followers keep it
 * too, to take over at once.
 */
public final class RemoteLeader {
  private static final long SILENCE_TIMEOUT_MILLIS = 1000;

  private final NodeContext context;
  private PeerMessage.@Nullable StreamProgress progress;
  private int serverId;
  private long heardAtNanos;

  public RemoteLeader(NodeContext context) {
    this.context = context;
  }

  /**
   * Records {@code next} unless a leader of a later term is still reporting, and returns whether it
   * did.
   */
  public boolean recordProgress(int fromServerId, PeerMessage.StreamProgress next) {
    if (progress != null && next.term() < progress.term() && !isSilent()) {
      return false;
    }
    progress = next;
    serverId = fromServerId;
    heardAtNanos = context.getNanoTime();
    return true;
  }

  /** Returns the position that the other cluster last reported as applied, or null. */
  public @Nullable Long findPosition() {
    return progress == null ? null : progress.appliedPosition();
  }

  /**
   * Returns the position that the other cluster last reported as applied if its stream had not
   * reached {@code epoch}, else 0.
   */
  public long getPositionBefore(long epoch) {
    return progress == null || progress.roleEpoch() >= epoch ? 0 : progress.appliedPosition();
  }

  PeerMessage.@Nullable StreamProgress findProgress() {
    return progress;
  }

  int getServerId() {
    return serverId;
  }

  boolean isSilent() {
    return progress == null || context.getElapsedMillis(heardAtNanos) > SILENCE_TIMEOUT_MILLIS;
  }
}
