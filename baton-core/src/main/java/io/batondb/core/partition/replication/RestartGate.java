package io.batondb.core.partition.replication;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.SuspensionStatus.State;
import io.batondb.protocol.cluster.Transition;
import org.jspecify.annotations.Nullable;

/** Derives from a replica's {@link RestartState} and the roles what it must wait for as leader. */
public final class RestartGate {
  /** At least the gap of a branch, so that a stream that continues unconfirmed has one. */
  static final long STANDBY_TIMEOUT_MILLIS = BranchHistory.MIN_GAP_MILLIS;

  /** A restart's wait for its epoch becomes a problem after this time. */
  private static final long NEW_EPOCH_TIMEOUT_MILLIS = STANDBY_TIMEOUT_MILLIS + 3000;

  private final ShardContext context;
  private final AppliedLog log;
  private final RestartState state;
  private final LossCoverage coverage;
  private final long startNanos;
  private @Nullable Long firstLeadershipNanos;

  public RestartGate(ShardContext context, AppliedLog log, RestartState state) {
    this.context = context;
    this.log = log;
    this.state = state;
    coverage = new LossCoverage(context.views(), log.getPartition());
    startNanos = context.getNanoTime();
  }

  void recordLeadership() {
    if (firstLeadershipNanos == null) {
      firstLeadershipNanos = context.getNanoTime();
    }
  }

  /** Returns what the leader waits for, or null. */
  @Nullable State findWait() {
    if (isAwaitingFirstReport()) {
      return State.AWAITING_STANDBY;
    } else if (isUnconfirmed()) {
      return State.UNCONFIRMED;
    }
    return needsNewEpoch() ? State.AWAITING_EPOCH : null;
  }

  /**
   * A record from after this replica's start shows that an earlier leader has done the waiting. The
   * election counts toward the wait for a cluster that sends no heartbeats.
   */
  private boolean isAwaitingFirstReport() {
    RoleRecord roles = context.getView().getRoles();
    return state.isUnreported()
        && roles.hasStandby(context.getCluster())
        && (context.getElapsedMillis(startNanos) <= STANDBY_TIMEOUT_MILLIS || isStandbyAlive())
        && !hasLedFor(STANDBY_TIMEOUT_MILLIS)
        && (needsNewEpoch()
            || log.getHead().timeMillis()
                < context.getTimeMillis() - context.getElapsedMillis(startNanos));
  }

  private boolean isStandbyAlive() {
    String standby = context.getView().getRoles().getPeer(context.getCluster());
    return standby != null
        && context.getView().getTopology().getServers(standby).stream()
            .anyMatch(server -> context.peers().isAlive(server.id()));
  }

  /** Only the other cluster ends this wait, or an operator who has accepted a loss. */
  boolean isUnconfirmed() {
    if (state.getPhase() != RestartState.Phase.UNCONFIRMED || !context.getRole().isOwner()) {
      return false;
    }
    long epoch = log.getHead().role().epoch();
    PartitionRecovery recovery =
        context.getView().findRecovery(context.getCluster(), log.getPartition());
    return !context.getView().getRoles().hasTransition(Transition.Kind.FAILOVER)
        && (recovery == null || recovery.epoch() < epoch)
        && !coverage.isReported(Suspension.forPossibleLoss(epoch));
  }

  /** Returns whether the only witness is discarded, so that a report and an epoch must follow. */
  boolean needsLossReport(long streamEpoch) {
    long epoch = state.getDiscardEpoch();
    return epoch > 0
        && epoch >= streamEpoch
        && context.getRole().isOwner()
        && !coverage.isReported(Suspension.forPossibleLoss(epoch));
  }

  /** Returns whether only a new epoch keeps this stream's receipts apart from a lost branch's. */
  public boolean needsNewEpoch() {
    RoleRecord roles = context.getView().getRoles();
    return state.mayHaveUsedEpoch(roles.epoch())
        && roles.getPeer(context.getCluster()) != null
        && context.getRole() == Role.ACTIVE
        && !roles.hasTransition(Transition.Kind.FAILOVER);
  }

  boolean isEpochOverdue() {
    return hasLedFor(NEW_EPOCH_TIMEOUT_MILLIS);
  }

  private boolean hasLedFor(long millis) {
    return firstLeadershipNanos != null && context.getElapsedMillis(firstLeadershipNanos) > millis;
  }
}
