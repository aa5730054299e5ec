package io.batondb.verification.simulation.check;

import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.verification.history.History;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** P1 and P6: the role record changes only by legal transitions, and an epoch names one cluster. */
public final class RoleTransitionCheck {
  /**
   * The roles of an epoch's owner and of its peer, before and after, and the increase of the epoch.
   */
  private static final Set<String> LEGAL_CHANGES =
      Set.of(
          "Active, Standby to ActiveToStandby, Standby +0",
          "ActiveToStandby, Standby to Standby, Active +1",
          "ActiveToStandby, Standby to Active, Standby +1",
          "Active, Standby to Offline, StandbyToActive +0",
          "ActiveToStandby, Standby to Offline, StandbyToActive +0",
          "Offline, StandbyToActive to Offline, Active +1",
          "Offline, StandbyToActive to Active, Standby +1",
          "Active, Offline to Offline, StandbyToActive +0",
          "Active, Standby to Active, Offline +0",
          "Active, Offline to Active, Standby +0");

  private RoleTransitionCheck() {}

  public static void install(SimulatedPair pair, History history) {
    history.recordEpochOwner(pair.getRoles().epoch(), pair.getRoles().getOwner());
    // The servers whose restart has not ended before the current epoch.
    var restartedServers = new HashSet<SimulatedServer>();
    pair.addRestartObserver((server, _) -> restartedServers.add(server));
    pair.addRoleObserver((previous, next) -> {
      boolean ownerRestarted =
          restartedServers.stream()
              .anyMatch(server -> server.getInfo().cluster().equals(previous.getOwner()));
      if (next.version() != previous.version() + 1 || !isLegal(previous, next, ownerRestarted)) {
        throw new AssertionError("P1: illegal transition from %s to %s".formatted(previous, next));
      }
      if (next.epoch() > previous.epoch()) {
        restartedServers.removeIf(server -> !server.isStarting());
      }
      history.recordEpochOwner(next.epoch(), next.getOwner());
    });
  }

  private static boolean isLegal(RoleRecord previous, RoleRecord next, boolean ownerRestarted) {
    if (next.getActive() == null && next.transition() == null) {
      return false;
    }
    if (previous.getActive() != null
        && next.epoch() > previous.epoch()
        && !next.lossEpochs().equals(previous.lossEpochs())) {
      // The Active reports a loss of its own, or gives up the other cluster's side of a fork.
      return next.epoch() == previous.epoch() + 1
          && next.lossEpochs().getLast() == next.epoch()
          && previous.getActive().equals(next.getActive())
          && (next.roles().equals(previous.roles()) || next.roles().containsValue(Role.OFFLINE));
    }
    if (previous.getActive() != null
        && next.epoch() == previous.epoch() + 1
        && next.roles().equals(previous.roles())) {
      // The Active has restarted without the other cluster.
      return ownerRestarted
          && !previous.hasTransition(Transition.Kind.FAILOVER)
          && Objects.equals(next.transition(), previous.transition());
    }
    boolean lastResort = next.recoveryVersion() > previous.recoveryVersion();
    if (next.roles().equals(previous.roles())) {
      return next.epoch() == previous.epoch()
          && (next.getActive() != null
              || (lastResort && Objects.equals(next.transition(), previous.transition())));
    }
    if (previous.roles().containsValue(Role.OFFLINE)
        && next.roles().containsValue(Role.STANDBY_TO_ACTIVE)
        && !lastResort) {
      return false;
    }
    String owner = previous.getOwner();
    String peer = Objects.requireNonNull(previous.getPeer(owner));
    return (next.epoch() == previous.epoch()
            || next.transition() == null
            || SimulatedPair.isTakeover(previous, next))
        && LEGAL_CHANGES.contains(
            "%s, %s to %s, %s +%d"
                .formatted(
                    previous.getRole(owner),
                    previous.getRole(peer),
                    next.getRole(owner),
                    next.getRole(peer),
                    next.epoch() - previous.epoch()));
  }
}
