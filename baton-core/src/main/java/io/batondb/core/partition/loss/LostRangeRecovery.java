package io.batondb.core.partition.loss;

import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.partition.PermitQueue;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.link.RouterPool;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.replication.StreamComparison;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.producer.Router;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Transition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader of the old cluster does after a forced failover: seal its stream, export the tail,
 * and rewind.
 */
public final class LostRangeRecovery {
  /** How long a leader whose log lacks the tail waits for a follower that has it. */
  private static final long OFFER_TIMEOUT_MILLIS = 2000;

  /** How long a recovered group behind the cut waits for the Active's next record. */
  private static final long CATCH_UP_TIMEOUT_MILLIS = 10_000;

  private final ShardContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final RouterPool routers;
  private final StreamComparison comparison;
  private final PermitQueue.Permit permit;
  private boolean permitNeeded;
  private @Nullable LostRangeExport export;
  private @Nullable Rewind rewind;
  private LossReport.@Nullable Tail emptyTail;
  private long offeredAtNanos;
  private long caughtUpPosition = -1;
  private long caughtUpAtNanos;
  private boolean compared;

  /** A position before the cut after which this stream differs from the Active's. */
  private @Nullable Long forkPosition;

  private boolean snapshotRequired;

  public LostRangeRecovery(
      ShardContext context,
      AppliedLog log,
      StreamTail tail,
      StreamComparison comparison,
      RouterPool routers) {
    this.comparison = comparison;
    this.context = context;
    this.log = log;
    this.tail = tail;
    this.routers = routers;
    permit = context.memory().getLostRanges().createPermit();
    offeredAtNanos = context.getNanoTime();
  }

  /**
   * Returns the cut of a stream that has not been rewound since a failover, or null if there is
   * none or it is not reported yet.
   */
  private static @Nullable Long findCutPosition(ShardContext context, AppliedLog log) {
    RoleRecord roles = context.getView().getRoles();
    LossReport report = context.getView().findAbandonmentReport();
    return report != null
            && context.getRole() == Role.OFFLINE
            && roles.isAbandoned(context.getCluster(), log.getHead().role().epoch())
            && report.partitions().get(log.getPartition()).isAffected()
        ? report.partitions().get(log.getPartition()).cutPosition()
        : null;
  }

  /**
   * Returns whether {@code log} has the whole of a lost tail. One that was filled from a snapshot
   * does not.
   */
  public static boolean hasLostRange(ShardContext context, AppliedLog log) {
    Long cutPosition = findCutPosition(context, log);
    return cutPosition != null && log.getFirstPosition() <= cutPosition;
  }

  /** Returns whether a follower that has the tail should lead instead. */
  public boolean acceptOffer() {
    offeredAtNanos = context.getNanoTime();
    return findCutPosition(context, log) != null && !hasLostRange(context, log);
  }

  /** Runs on every tick. */
  public void advance() {
    permitNeeded = false;
    runNextStep();
    if (!permitNeeded) {
      permit.release();
    }
  }

  private void runNextStep() {
    RoleRecord roles = context.getView().getRoles();
    RoleRecord.Abandonment abandonment = roles.abandonment();
    if (abandonment == null
        || context.getRole() != Role.OFFLINE
        || !roles.isAbandoned(context.getCluster(), tail.getRole().epoch())
        || abandonment.generation() != context.generation()) {
      close();
      return;
    }
    LossReport report = context.getView().findAbandonmentReport();
    if (report == null
        ? !roles.hasTransition(Transition.Kind.FAILOVER)
        : !report.partitions().get(log.getPartition()).isAffected()) {
      return;
    }
    if (isCatchingUp(report)) {
      checkCatchUp(roles, report);
      return;
    }
    if (report == null && comparison.mayBeRolledBack()) {
      // The seal could take the position of a lost write, and be counted as that write in the cut.
      return;
    }
    if (report != null
        && report.partitions().get(log.getPartition()).cutPosition() > tail.getPosition()) {
      tail.recordRollback();
    }
    // The seal is a fence, after which no leader can append to the epoch, whatever role record it
    // has.
    tail.appendControl(StreamRecord.Type.FENCE, abandonment.epoch());
    RoleEntry role = log.getHead().role();
    if (report == null || !role.fence() || role.epoch() != abandonment.epoch()) {

      return;
    }
    long cutPosition = report.partitions().get(log.getPartition()).cutPosition();
    if (!compared) {
      comparison.compareUpToCut(
          cutPosition,
          position -> {
            compared = true;
            forkPosition = position;
          });
    } else if (forkPosition == null && log.getHead().position() == cutPosition) {
      // The seal itself has reached the Active before the cut. There is no tail, and the Active's
      // stream may continue this one at any moment.
      emptyTail = createEmptyTail(cutPosition);
    } else if (log.getFirstPosition() > cutPosition
        && context.getElapsedMillis(offeredAtNanos) < OFFER_TIMEOUT_MILLIS) {
      close();
    } else if (!report.isFinal()) {
      advanceExport(roles, report);
    } else if (roles.hasTransition(Transition.Kind.REJOIN)) {
      advanceRewind(roles, cutPosition);
    }
  }

  private void advanceExport(RoleRecord roles, LossReport report) {
    if (export == null) {
      if (requestPermit()) {
        export = new LostRangeExport(context, log, getActiveRouter(roles), report, forkPosition);
      }
    } else if (export.hasFailed() || (!export.isFinished() && !keepPermit(export.getStepCount()))) {
      export.close();
      export = null;
    }
  }

  /**
   * After a fork, this cluster also lacks rows from before the cut, which no rewind would bring.
   */
  private void advanceRewind(RoleRecord roles, long cutPosition) {
    snapshotRequired = forkPosition != null;
    if (rewind == null && !snapshotRequired && requestPermit()) {
      rewind = new Rewind(log, tail, getActiveRouter(roles), cutPosition);
    }
    if (rewind == null || rewind.isImpossible()) {
      return;
    }
    if (keepPermit(rewind.getStepCount())) {
      rewind.advance();
    } else {
      rewind.close();
      rewind = null;
    }
  }

  private boolean requestPermit() {
    permitNeeded = true;
    return permit.tryAcquire();
  }

  private boolean keepPermit(long stepCount) {
    return requestPermit()
        && !permit.releaseIfStalled(stepCount, context.getNanoTime() / 1_000_000);
  }

  /** A recovered group may be behind the cut, where a seal would fork the stream. */
  private boolean isCatchingUp(@Nullable LossReport report) {
    PartitionRecovery recovery =
        context.getView().findRecovery(context.getCluster(), log.getPartition());
    return recovery != null
        && recovery.epoch() >= tail.getRole().epoch()
        && (report == null
            || tail.getPosition() < report.partitions().get(log.getPartition()).cutPosition());
  }

  /**
   * The seed of the group may end with entries that were never committed, which the Active's
   * records do not continue. It has nothing beyond the cut to export, and a snapshot replaces it.
   */
  private void checkCatchUp(RoleRecord roles, @Nullable LossReport report) {
    if (report == null || tail.getPosition() != caughtUpPosition) {
      caughtUpPosition = tail.getPosition();
      caughtUpAtNanos = context.getNanoTime();
      close();
    } else if (context.getElapsedMillis(caughtUpAtNanos) >= CATCH_UP_TIMEOUT_MILLIS) {
      emptyTail = new LossReport.Tail(null, false, List.of());
      snapshotRequired = report.isFinal() && roles.hasTransition(Transition.Kind.REJOIN);
    }
  }

  private Router getActiveRouter(RoleRecord roles) {
    return routers.getRouter(
        context.getView().getTopology().getServers(roles.getOwner()).stream()
            .map(ServerInfo::address)
            .toList());
  }

  public LossReport.@Nullable Tail findLostRange() {
    LossReport report = context.getView().findAbandonmentReport();
    if (report != null
        && !report.isFinal()
        && report.cluster().equals(context.getCluster())
        && log.getHead().role().epoch() >= report.epoch()) {
      return createEmptyTail(report.partitions().get(log.getPartition()).cutPosition());
    }
    return export == null ? emptyTail : export.findResult();
  }

  /** A stream that was suspended at the cut may once have had a tail. */
  private LossReport.Tail createEmptyTail(long cutPosition) {
    boolean complete = log.findSuspensionAt(cutPosition) == null;
    return new LossReport.Tail(complete ? cutPosition : null, complete, List.of());
  }

  /** Returns whether the tail has been reported, and a snapshot must replace it. */
  public boolean needsSnapshot() {
    return snapshotRequired || (rewind != null && rewind.isImpossible());
  }

  public void close() {
    permit.release();
    emptyTail = null;
    snapshotRequired = false;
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
