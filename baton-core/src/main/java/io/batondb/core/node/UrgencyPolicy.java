package io.batondb.core.node;

import io.batondb.core.common.ServerScope;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Urgency;

/** Tells the scheduler, from the role record, who waits for this server's commits. */
final class UrgencyPolicy {

  /** Covers the activation, and the commit of the writes that were held. */
  private static final long ACTIVATION_MILLIS = 50;

  private final ServerScope scope;
  private boolean paused;
  private long criticalUntilMillis;

  UrgencyPolicy(ServerScope scope) {
    this.scope = scope;
  }

  /** Runs after each new role record, and on every tick. */
  void updateUrgency() {
    RoleRecord roles = scope.getView().getRoles();
    long nowMillis = scope.getMonotonicMillis();
    if (paused) {
      criticalUntilMillis = nowMillis + ACTIVATION_MILLIS;
    }
    boolean switching = roles.hasTransition(Transition.Kind.SWITCHOVER);
    paused = switching && roles.getActive() == null;
    Urgency urgency;
    if (paused || nowMillis < criticalUntilMillis) {
      urgency = Urgency.CRITICAL;
    } else {
      // The markers that choose the moment of the fence wait for the Standby's commits.
      urgency = switching || scope.getRole().isOwner() ? Urgency.NORMAL : Urgency.BACKGROUND;
    }
    scope.scheduler().setUrgency(urgency);
  }
}
