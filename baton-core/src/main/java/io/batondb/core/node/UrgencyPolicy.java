package io.batondb.core.node;

import io.batondb.core.control.ControlContext;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Urgency;
import java.time.Duration;

/** Tells the scheduler, from the role record, who waits for this server's commits. */
final class UrgencyPolicy {
  /** Outlasts the interval between the rounds of markers of one dry run. */
  private static final long MARKER_NANOS = Duration.ofSeconds(1).toNanos();

  private final ControlContext context;
  private long markersEndNanos;

  UrgencyPolicy(ControlContext context) {
    this.context = context;
  }

  /** A dry run must time the commits that a switchover would have. */
  void recordMeasurement() {
    markersEndNanos = context.getNanoTime() + MARKER_NANOS;
    updateUrgency();
  }

  /** Runs after each new role record, and on every tick. */
  void updateUrgency() {
    RoleRecord roles = context.metadata().getRoles();
    context.pauseWindow().followRoles(roles);
    Urgency urgency;
    if (context.pauseWindow().isOpen()) {
      urgency = Urgency.CRITICAL;
    } else if (context.getRole().isOwner()
        || roles.hasTransition(Transition.Kind.SWITCHOVER)
        || context.getNanoTime() < markersEndNanos) {
      // The markers that choose the moment of the fence wait for the Standby's commits.
      urgency = Urgency.NORMAL;
    } else {
      urgency = Urgency.BACKGROUND;
    }
    context.scheduler().setNeighborCount((int) context.peers().getDetector().countNeighbors());
    context.scheduler().setUrgency(urgency);
  }
}
