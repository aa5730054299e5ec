package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ControllerMandate;
import io.batondb.core.message.SwitchoverMessage.MarkerPurpose;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A graceful switchover: catch-up, fence, drain, and promotion or rollback. */
final class SwitchoverSteps implements TransitionSteps {
  private static final long LAG_MARGIN_MILLIS = 100;
  private static final long STALL_MILLIS = 3000;

  /** The maximum lag, beyond the round trip, at which the rounds of markers start. */
  private static final long MARKER_LAG_MILLIS = 400;

  /** How long the pair may be unhealthy from the request on. */
  private static final long HEALTH_CHECK_MILLIS = 5000;

  /**
   * How long the pair may be unhealthy after the health check. It covers a stall or a restart, and
   * is bounded because loads and links wait meanwhile. See journal/role-protocol.md.
   */
  private static final long MAX_OUTAGE_MILLIS = 60_000;

  private final ControlContext context;
  private final Controller controller;
  private final Transition request;
  private final DrainTracker drainTracker;
  private final ControllerMandate mandate;
  private final long startMillis;
  private long maxUnhealthyMillis;
  private long unhealthySinceMillis = -1;
  private long improvedAtMillis;
  private long bestLagMillis = Long.MAX_VALUE;
  private @Nullable FenceCriterion fenceCriterion;
  private boolean awaitingMarkers;
  private long bestMarkerMillis = MarkerProbe.TIMED_OUT;

  /**
   * @param isFirstController whether this process was the controller when the switchover began. A
   *     later one cannot know whether the health check has passed, and assumes so.
   */
  SwitchoverSteps(
      ControlContext context,
      Controller controller,
      Transition request,
      DrainTracker drainTracker,
      boolean isFirstController) {
    this.context = context;
    this.controller = controller;
    this.request = request;
    this.drainTracker = drainTracker;
    mandate = new ControllerMandate(context);
    startMillis = context.getMonotonicMillis();
    maxUnhealthyMillis = isFirstController ? HEALTH_CHECK_MILLIS : MAX_OUTAGE_MILLIS;
  }

  @Override
  public void advance(RoleRecord roles) {
    if (roles.getActive() == null) {
      advanceDrain(roles);
    } else if (context.getMonotonicMillis() - startMillis > request.timeoutMillis()) {
      controller.abort(
          roles, "the Standby did not catch up within timeoutMillis=" + request.timeoutMillis());
    } else if (context.getRole() == Role.ACTIVE && !awaitingMarkers) {
      controller.withStatus(roles, status -> advanceCatchUp(roles, status));
    }
  }

  /** Lag estimates decide only when to fence, never when to promote. */
  private void advanceCatchUp(RoleRecord roles, PairStatus status) {
    long nowMillis = context.getMonotonicMillis();
    Long lagMillis = status.lagMillis();
    if (lagMillis != null && status.switchoverBlockers().isEmpty()) {
      maxUnhealthyMillis = MAX_OUTAGE_MILLIS;
      unhealthySinceMillis = -1;
      fenceIfDue(roles, lagMillis, nowMillis);
    } else if (unhealthySinceMillis < 0) {
      unhealthySinceMillis = nowMillis;
      fenceCriterion = null;
    } else if (mandate.checkMandate() && nowMillis - unhealthySinceMillis > maxUnhealthyMillis) {
      controller.abort(roles, String.join("; ", status.switchoverBlockers()));
    }
  }

  private void fenceIfDue(RoleRecord roles, long lagMillis, long nowMillis) {
    boolean caughtUp = isCaughtUp(lagMillis, nowMillis);
    if (fenceCriterion == null
        && lagMillis <= context.peers().getRemoteRoundTripMillis() + MARKER_LAG_MILLIS) {
      fenceCriterion = new FenceCriterion(nowMillis);
    }
    if (fenceCriterion != null && !fenceCriterion.hasExpired(nowMillis)) {
      sendMarkers(roles, fenceCriterion);
    } else if (caughtUp
        || (bestMarkerMillis <= request.maxPauseMillis() / 4
            && lagMillis <= bestMarkerMillis + LAG_MARGIN_MILLIS)) {
      // Nothing waits for this round. It opens the servers' pause windows.
      controller.getMarkerProbe().measureRoundTrip(MarkerPurpose.FENCE_NEXT, _ -> {});
      controller.commit(RoleTransitions.fence(roles), List.of());
    }
  }

  /**
   * No status is collected between two rounds, so no server is creating a report during the pause.
   */
  private void sendMarkers(RoleRecord roles, FenceCriterion criterion) {
    awaitingMarkers = true;
    boolean beforeFence =
        criterion.areRoundsQuick(FenceCriterion.ROUND_COUNT - 1, context.getMonotonicMillis());
    controller
        .getMarkerProbe()
        .measureRoundTrip(
            beforeFence ? MarkerPurpose.FENCE_NEXT : MarkerPurpose.FENCE_SOON,
            roundTripMillis -> {
              awaitingMarkers = false;
              bestMarkerMillis = Math.min(bestMarkerMillis, roundTripMillis);
              long nowMillis = context.getMonotonicMillis();
              criterion.recordRound(roundTripMillis - context.peers().getRemoteRoundTripMillis());
              if (roundTripMillis == MarkerProbe.TIMED_OUT
                  || !roles.equals(context.metadata().getRoles())) {
                return;
              }
              // A partition without a marker has a new leader, whose stream has yet to catch up.
              if (beforeFence
                  && controller.getMarkerProbe().isRoundComplete()
                  && criterion.areRoundsQuick(FenceCriterion.ROUND_COUNT, nowMillis)) {
                controller.commit(RoleTransitions.fence(roles), List.of());
              } else if (!criterion.hasExpired(nowMillis)) {
                sendMarkers(roles, criterion);
              }
            });
  }

  private boolean isCaughtUp(long lagMillis, long nowMillis) {
    if (lagMillis < bestLagMillis - bestLagMillis / 10) {
      bestLagMillis = lagMillis;
      improvedAtMillis = nowMillis;
    }
    // A lag that has been stable for STALL_MILLIS is accepted if it is at most a quarter of
    // maxPauseMillis.
    return lagMillis <= context.peers().getRemoteRoundTripMillis() + LAG_MARGIN_MILLIS
        || (nowMillis - improvedAtMillis >= STALL_MILLIS
            && lagMillis <= Math.min(2 * bestLagMillis, request.maxPauseMillis() / 4));
  }

  private void advanceDrain(RoleRecord roles) {
    List<RoleChange.Watermark> watermarks =
        drainTracker.getWatermarks(roles, context.metadata().getTopology().partitionCount());
    if (request.target().equals(context.getCluster()) && !watermarks.isEmpty()) {
      controller.complete(
          roles, RoleTransitions.activate(roles, request.target()), watermarks, List.of());
    } else if (controller.getPauseMillis(request.id()) >= request.maxPauseMillis()) {
      controller.abort(
          roles, "the drain did not finish within maxPauseMillis=" + request.maxPauseMillis());
    } else {
      controller.advanceAtDeadline(
          request.maxPauseMillis() - controller.getPauseMillis(request.id()));
    }
  }
}
