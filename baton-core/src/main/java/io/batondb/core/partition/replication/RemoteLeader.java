package io.batondb.core.partition.replication;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StreamPoint;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.raft.Incarnations;
import org.jspecify.annotations.Nullable;

/**
 * What a replica last heard from its partition's leader in the other cluster. Followers keep it
 * too, to take over at once.
 */
public final class RemoteLeader {
  private static final long RESPONSE_TIMEOUT_MILLIS = 1000;

  private final ShardContext context;
  private final AppliedLog log;
  private final CatchUpProof catchUpProof;
  private final RestartState restart;
  private PeerMessage.@Nullable StreamProgress progress;
  private int serverId;
  private long heardAtNanos;

  /** The latest point that the other cluster has ever reported as applied. */
  private StreamPoint witnessed = StreamPoint.ORIGIN;

  /** The last point whose time this replica has seen in the future. */
  private StreamPoint ownFuturePoint = StreamPoint.ORIGIN;

  /** The same, as reported by the other cluster. This replica may not have reached it. */
  private StreamPoint reportedFuturePoint = StreamPoint.ORIGIN;

  public RemoteLeader(ShardContext context, AppliedLog log) {
    this.context = context;
    catchUpProof = new CatchUpProof(context);
    this.log = log;
    restart = new RestartState(context, log.getPartition());
  }

  /**
   * Records {@code next} unless a leader of a later term is still reporting, or it is too old to
   * end a wait, and returns whether it did.
   */
  public boolean recordProgress(int fromServerId, PeerMessage.StreamProgress next) {
    witnessed = witnessed.selectLater(next.applied());
    if (!context.getRole().isOwner()) {
      reportedFuturePoint = reportedFuturePoint.selectLater(next.lastFuturePoint());
    }
    if (restart.isOutdated(next.echo())) {
      return false;
    }
    restart.recordReport(
        next.applied().position() == 0 && hasDiscardedData(next),
        witnessed.isAfter(log.getHead().role().epoch(), log.getHead().position()));
    if (progress != null && next.term() < progress.term() && !isUnresponsive()) {
      return false;
    }
    catchUpProof.recordProgress(next);
    progress = next;
    serverId = fromServerId;
    heardAtNanos = context.getNanoTime();
    return true;
  }

  /** A discard empties the other cluster, and so does a recovery without a survivor. */
  private boolean hasDiscardedData(PeerMessage.StreamProgress report) {
    String peer = context.getView().getRoles().getPeer(context.getCluster());
    return peer != null
        && (context.getView().getTopology().getGeneration(peer) > 1
            || (report.tailPosition() == 0 && Incarnations.getIncarnation(report.term()) > 0));
  }

  /** Returns the position that the other cluster last reported as applied, or null. */
  public @Nullable Long findPosition() {
    return progress == null ? null : progress.applied().position();
  }

  /**
   * Returns the position that the other cluster last reported as applied if its stream had not
   * reached {@code epoch}, else 0.
   */
  public long getPositionBefore(long epoch) {
    return progress == null || progress.roleEpoch() >= epoch ? 0 : progress.applied().position();
  }

  /** Returns up to where the other cluster has reported the stream of {@code state}, or -1. */
  public long findSharedPosition(PartitionState state) {
    return progress == null || progress.forked()
        ? -1
        : Math.min(progress.applied().position(), state.getSharedLimit(progress.roleEpoch()));
  }

  /** Returns the highest position that the other cluster has applied, or has seen applied here. */
  long getKnownPosition() {
    return progress == null
        ? 0
        : Math.max(progress.applied().position(), progress.witnessed().position());
  }

  /** Records, for the other cluster too, that the time of {@code point} is in the future. */
  public void setOwnFuturePoint(StreamPoint point) {
    ownFuturePoint = point;
  }

  /** See {@link CatchUpProof#findTimeMillis}. */
  public @Nullable Long findCaughtUpTimeMillis(long position) {
    return catchUpProof.findTimeMillis(position);
  }

  StreamPoint getOwnFuturePoint() {
    return ownFuturePoint;
  }

  public StreamPoint getReportedFuturePoint() {
    return reportedFuturePoint;
  }

  StreamPoint getWitnessedPoint() {
    return witnessed;
  }

  public RestartState getRestartState() {
    return restart;
  }

  /** Records that most of the group's logs were suspect in {@code epoch}. */
  public void requireConfirmation(long epoch) {
    progress = restart.recordSuspicion(epoch) ? null : progress;
  }

  PeerMessage.@Nullable StreamProgress findProgress() {
    return progress;
  }

  public int getServerId() {
    return serverId;
  }

  boolean isUnresponsive() {
    return progress == null || context.getElapsedMillis(heardAtNanos) > RESPONSE_TIMEOUT_MILLIS;
  }
}
