package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.metadata.Documents;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Begins the epoch in which an Active continues after a restart that the other cluster has not
 * confirmed. Each server that leads a waiting partition tries it, and a compare-and-set lets one
 * succeed. See journal/restored-majority.md.
 */
public final class RestartEpoch {
  private final ControlContext context;
  private final BooleanSupplier isEpochDue;
  private boolean committing;

  /** {@code isEpochDue} says whether a partition that this server leads awaits a new epoch. */
  public RestartEpoch(ControlContext context, BooleanSupplier isEpochDue) {
    this.context = context;
    this.isEpochDue = isEpochDue;
  }

  /** Runs every 200 ms. */
  public void advance() {
    RoleRecord roles = context.metadata().getRoles();
    if (committing
        || context.getRole() != Role.ACTIVE
        || roles.hasTransition(Transition.Kind.FAILOVER)
        || !isEpochDue.getAsBoolean()) {
      return;
    }
    committing = true;
    RoleRecord next = RoleTransitions.beginEpochAfterRestart(roles);
    context.commitAndPublish(
        List.of(Documents.put(Documents.ROLES, roles.version(), next)),
        List.of(next),
        _ -> committing = false);
  }
}
