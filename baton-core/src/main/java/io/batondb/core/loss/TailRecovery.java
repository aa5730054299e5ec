package io.batondb.core.loss;

import io.batondb.core.link.RouterPool;
import io.batondb.core.log.AppliedLog;
import io.batondb.core.log.StreamTail;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.stream.RoleEntry;
import io.batondb.core.stream.StreamRecord;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.routing.Router;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader of the old cluster does after a forced failover: seal its stream, export the tail,
 * and rewind.
 */
public final class TailRecovery {
  /** How long a leader whose log lacks the tail waits for a follower that has it. */
  private static final long OFFER_TIMEOUT_MILLIS = 2000;

  private final NodeContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final RouterPool routers;
  private @Nullable TailExport export;
  private @Nullable Rewind rewind;
  private LossReport.@Nullable Tail emptyTail;
  private long offeredAtNanos;

  public TailRecovery(NodeContext context, AppliedLog log, StreamTail tail, RouterPool routers) {
    this.context = context;
    this.log = log;
    this.tail = tail;
    this.routers = routers;
    offeredAtNanos = context.getNanoTime();
  }

  /**
   * Returns the cut of a stream that has not been rewound since a failover, or null if there is
   * none or it is not reported yet.
   */
  private static @Nullable Long findCutPosition(NodeContext context, AppliedLog log) {
    RoleRecord roles = context.metadata().getRoles();
    LossReport report = context.metadata().findLossReport();
    return report != null
            && context.getRole() == Role.OFFLINE
            && roles.isAbandoned(context.getCluster(), log.getHead().role().epoch())
            && report.epoch() == roles.epoch()
        ? report.partitions().get(log.getPartition()).cutPosition()
        : null;
  }

  /**
   * Returns whether {@code log} has the whole of a lost tail. One that was filled from a snapshot
   * does not.
   */
  public static boolean hasTail(NodeContext context, AppliedLog log) {
    Long cutPosition = findCutPosition(context, log);
    return cutPosition != null && log.getFirstPosition() <= cutPosition;
  }

  /** Returns whether a follower that has the tail should lead instead. */
  public boolean acceptOffer() {
    offeredAtNanos = context.getNanoTime();
    return findCutPosition(context, log) != null && !hasTail(context, log);
  }

  /** Runs on every tick. */
  public void advance() {
    RoleRecord roles = context.metadata().getRoles();
    RoleRecord.Abandonment abandonment = roles.abandonment();
    if (abandonment == null
        || context.getRole() != Role.OFFLINE
        || !roles.isAbandoned(context.getCluster(), tail.getRole().epoch())
        || abandonment.generation() != context.generation()) {
      close();
      return;
    }
    // The seal is a fence, after which no leader can append to the epoch, whatever role record it
    // has.
    tail.appendControl(StreamRecord.Type.FENCE, abandonment.epoch());
    LossReport report = context.metadata().findLossReport();
    RoleEntry role = log.getHead().role();
    if (report == null
        || report.epoch() != abandonment.epoch() + 1
        || !role.fence()
        || role.epoch() != abandonment.epoch()) {
      return;
    }
    long cutPosition = report.partitions().get(log.getPartition()).cutPosition();
    if (log.getHead().position() == cutPosition) {
      // The seal itself has reached the Active before the cut. There is no tail, and the Active's
      // stream may continue this one at any moment.
      emptyTail = new LossReport.Tail(cutPosition, true, List.of());
    } else if (log.getFirstPosition() > cutPosition
        && context.getElapsedMillis(offeredAtNanos) < OFFER_TIMEOUT_MILLIS) {
      close();
    } else if (!report.isFinal()) {
      if (export == null || export.hasFailed()) {
        export = new TailExport(context, log, getActiveRouter(roles), report);
      }
    } else if (roles.hasTransition(Transition.Kind.REJOIN)) {
      if (rewind == null) {
        rewind = new Rewind(log, tail, getActiveRouter(roles), cutPosition);
      }
      rewind.advance();
    }
  }

  private Router getActiveRouter(RoleRecord roles) {
    return routers.getRouter(
        context.metadata().getTopology().getServers(roles.getOwner()).stream()
            .map(ServerInfo::address)
            .toList());
  }

  public LossReport.@Nullable Tail findTail() {
    return export == null ? emptyTail : export.findResult();
  }

  /** Returns whether the tail has been reported, and a snapshot must replace it. */
  public boolean needsSnapshot() {
    return rewind != null && rewind.isImpossible();
  }

  public void close() {
    emptyTail = null;
    if (export != null) {
      export.close();
      export = null;
    }
    if (rewind != null) {
      rewind.close();
      rewind = null;
    }
  }
}
