package io.batondb.core.partition.replication;

import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StreamPoint;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a replica last heard from its partition's leader in the other cluster. Followers keep it
 * too, to take over at once.
 */
public final class RemoteLeader {
  private static final long RESPONSE_TIMEOUT_MILLIS = 1000;

  private final ShardContext context;
  private final CatchUpProof catchUpProof;
  private PeerMessage.@Nullable StreamProgress progress;
  private int serverId;
  private boolean confirmationRequired;
  private long unwitnessedEpoch;
  private long restartEpoch;
  private long heardAtNanos;
  private final long startNanos;
  private @Nullable Long firstLeadershipNanos;

  /** The time of the last {@link #requireNewReport}. */
  private @Nullable Long reportRequiredNanos;

  /** The latest point that the other cluster has ever reported as applied. */
  private StreamPoint witnessed = StreamPoint.ORIGIN;

  /** The last point whose time this replica has seen in the future. */
  private StreamPoint ownFuturePoint = StreamPoint.ORIGIN;

  /** The same, as reported by the other cluster. This replica may not have reached it. */
  private StreamPoint reportedFuturePoint = StreamPoint.ORIGIN;

  public RemoteLeader(ShardContext context) {
    this.context = context;
    catchUpProof = new CatchUpProof(context);
    startNanos = context.getNanoTime();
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
    if (isConfirmationMissing() && mayPrecedeWait(next.echo())) {
      return false;
    }
    if (isConfirmationMissing() && next.applied().position() == 0 && hasDiscardedData()) {
      unwitnessedEpoch = context.getView().getRoles().epoch();
    }
    if (progress != null && next.term() < progress.term() && !isUnresponsive()) {
      return false;
    }
    catchUpProof.recordProgress(next);
    progress = next;
    serverId = fromServerId;
    heardAtNanos = context.getNanoTime();
    return true;
  }

  /** A report that the network has delayed since before the crashes confirms nothing. */
  private boolean mayPrecedeWait(PeerMessage.Stamp echo) {
    return reportRequiredNanos != null
        && !(context.peers().isOwnStamp(echo) && echo.nanos() >= reportRequiredNanos);
  }

  private boolean hasDiscardedData() {
    String otherCluster = context.getView().getRoles().getPeer(context.getCluster());
    return otherCluster != null && context.getView().getTopology().getGeneration(otherCluster) > 1;
  }

  /**
   * Returns the epoch in which the other cluster was to confirm this stream, but had discarded its
   * data, or 0.
   */
  long getUnwitnessedEpoch() {
    return unwitnessedEpoch;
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

  void recordLeadership() {
    if (firstLeadershipNanos == null) {
      firstLeadershipNanos = context.getNanoTime();
    }
  }

  long getMillisSinceFirstLeadership() {
    return context.getElapsedMillis(Objects.requireNonNull(firstLeadershipNanos));
  }

  /** See {@link io.batondb.core.common.RestartEvidence#needsStandby}. */
  public void setConfirmationRequired(boolean required) {
    confirmationRequired = required;
    if (!required) {
      // The stream has continued, so a later leadership has no wait to end with a report.
      unwitnessedEpoch = 0;
    }
  }

  /** Requires a confirmation, for which the reports so far are too old. */
  public void requireNewReport() {
    confirmationRequired = true;
    reportRequiredNanos = context.getNanoTime();
    progress = null;
    unwitnessedEpoch = 0;
  }

  public boolean isConfirmationRequired() {
    return confirmationRequired;
  }

  /** Returns whether the stream must not continue without the other cluster. */
  public boolean isConfirmationMissing() {
    return confirmationRequired && progress == null;
  }

  /** Sets the epoch in which an unwitnessed server has started, or 0. */
  public void setRestartEpoch(long epoch) {
    restartEpoch = epoch;
  }

  /**
   * Returns whether a later copy of this disk may have issued receipts in the current epoch. A new
   * epoch keeps the receipts of both branches apart.
   */
  public boolean needsNewEpoch() {
    RoleRecord roles = context.getView().getRoles();
    return progress == null
        && roles.epoch() <= restartEpoch
        && roles.getPeer(context.getCluster()) != null
        && context.getRole() == Role.ACTIVE
        && !roles.hasTransition(Transition.Kind.FAILOVER);
  }

  /** A record from after this replica's start shows that an earlier leader has done the waiting. */
  boolean isUnreported(StreamHead head) {
    return progress == null
        && head.timeMillis() < context.getTimeMillis() - context.getElapsedMillis(startNanos);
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
