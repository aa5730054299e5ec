package io.batondb.core.control;

import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Switchover;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The legal changes of the role record. Each returns the next version, which a compare-and-set then
 * installs.
 */
final class RoleTransitions {
  private RoleTransitions() {}

  /** Active, Standby @e, with the catch-up of {@code switchover} begun. */
  static RoleRecord startSwitchover(RoleRecord roles, Switchover switchover) {
    return createNext(roles, roles.epoch(), roles.getOwner(), Role.ACTIVE, switchover);
  }

  /** Active, Standby @e, with the catch-up given up. */
  static RoleRecord cancelSwitchover(RoleRecord roles) {
    return createNext(roles, roles.epoch(), roles.getOwner(), Role.ACTIVE, null);
  }

  /** ActiveToStandby, Standby @e. */
  static RoleRecord fence(RoleRecord roles, Switchover switchover) {
    return createNext(roles, roles.epoch(), roles.getOwner(), Role.ACTIVE_TO_STANDBY, switchover);
  }

  /** Makes {@code cluster} Active @e+1: the target after a drain, or the owner in a rollback. */
  static RoleRecord activate(RoleRecord roles, String cluster) {
    return createNext(roles, roles.epoch() + 1, cluster, Role.ACTIVE, null);
  }

  private static RoleRecord createNext(
      RoleRecord roles, long epoch, String owner, Role ownerRole, @Nullable Switchover switchover) {
    var nextRoles = new TreeMap<>(roles.roles());
    nextRoles.replaceAll((cluster, role) -> cluster.equals(owner) ? ownerRole : Role.STANDBY);
    return new RoleRecord(
        roles.pairId(), roles.pairName(), roles.version() + 1, epoch, nextRoles, switchover);
  }
}
