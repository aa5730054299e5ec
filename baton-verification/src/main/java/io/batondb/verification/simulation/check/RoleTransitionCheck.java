package io.batondb.verification.simulation.check;

import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.SimulatedPair;

/** P1 and P6: the role record changes only by legal transitions, and an epoch names one cluster. */
public final class RoleTransitionCheck {
  private RoleTransitionCheck() {}

  public static void install(SimulatedPair pair, History history) {
    history.recordEpochOwner(pair.getRoles().epoch(), pair.getRoles().getOwner());
    pair.addRoleObserver((previous, next) -> {
      if (next.version() != previous.version() + 1 || !isLegal(previous, next)) {
        throw new AssertionError("P1: illegal transition from %s to %s".formatted(previous, next));
      }
      history.recordEpochOwner(next.epoch(), next.getOwner());
    });
  }

  private static boolean isLegal(RoleRecord previous, RoleRecord next) {
    if (next.roles().values().stream().filter(role -> role != Role.STANDBY).count() != 1) {
      return false;
    }
    boolean wasActive = previous.getActive() != null;
    if (next.epoch() == previous.epoch()) {
      return wasActive
          && next.getOwner().equals(previous.getOwner())
          && (next.getActive() != null || next.transition() != null);
    }
    return next.epoch() == previous.epoch() + 1
        && !wasActive
        && next.getActive() != null
        && next.transition() == null;
  }
}
