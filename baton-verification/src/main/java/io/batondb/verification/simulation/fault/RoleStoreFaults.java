package io.batondb.verification.simulation.fault;

import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.SimulatedRoleStore;
import java.time.Duration;

/** Faults of the role store, and of the ways by which its documents reach a server. */
final class RoleStoreFaults {
  private RoleStoreFaults() {}

  static Fault.Injection disconnectStore(Deployment deployment) {
    Machine store = Targets.drawPair(deployment).getRoleStore().getMachine();
    Targets.Group group =
        deployment.getEvents().drawChance(0.3)
            ? new Targets.Group("everyone", _ -> true)
            : Targets.drawGroup(deployment);
    return new Fault.Injection(
        "disconnect " + store + " from " + group.name(),
        deployment.getNetwork().block(PathFilter.between(store::equals, group.members())));
  }

  static Fault.Injection destabilizeStore(Deployment deployment) {
    SimulatedRoleStore store = Targets.drawPair(deployment).getRoleStore();
    return new Fault.Injection("destabilize " + store.getMachine(), store.destabilize());
  }

  static Fault.Injection delayReads(Deployment deployment) {
    Targets.Group group = Targets.drawGroup(deployment);
    Duration lag = deployment.getEvents().drawDuration(100, 8000);
    return new Fault.Injection(
        "delay the role store reads of " + group.name() + " by " + lag,
        deployment.getPair().getRoleStore().addReadLag(group.members(), lag));
  }

  /** Keeps role records from some servers, which still replicate and answer clients. */
  static Fault.Injection freezeRoleRecords(Deployment deployment) {
    Targets.Group group = Targets.drawGroup(deployment);
    return new Fault.Injection(
        "freeze the role records of " + group.name(),
        deployment
            .getNetwork()
            .block(
                PathFilter.fromTo(group.members().negate(), group.members())
                    .restrictToLane(Lane.CONTROL)));
  }

  /**
   * Lets a server of the Active miss a whole switchover as a follower, so that it leads a fenced
   * partition afterwards.
   */
  static Fault.Injection freezeBeforeFence(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    Machine machine = drawOwnerServer(deployment).getMachine();
    PathFilter inbound = PathFilter.fromTo(_ -> true, machine::equals);
    Scheduler.Cancellable deposition =
        deployment.getNetwork().block(inbound.restrictToLane(Lane.RAFT));
    Scheduler.Cancellable freeze =
        deployment.getNetwork().block(inbound.restrictToLane(Lane.CONTROL));
    events.schedule(events.drawDuration(1000, 3000), deposition::cancel);
    return new Fault.Injection(
        "depose " + machine + " and freeze its role record",
        () -> {
          deposition.cancel();
          freeze.cancel();
        });
  }

  /**
   * Lets a server of the Active learn of a fence, but not of the promotion or rollback that
   * follows.
   */
  static Fault.Injection freezeAfterFence(Deployment deployment) {
    SimulatedServer server = drawOwnerServer(deployment);
    PathFilter filter =
        (_, destination, lane) ->
            (lane == Lane.CONTROL || lane == Lane.STREAM)
                && destination.equals(server.getMachine())
                && hasSeenFence(server);
    return new Fault.Injection(
        "freeze the role record of " + server + " at the next fence",
        deployment.getNetwork().block(filter));
  }

  private static SimulatedServer drawOwnerServer(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    return deployment.getEvents().drawElement(pair.getServers(pair.getRoles().getOwner()));
  }

  private static boolean hasSeenFence(SimulatedServer server) {
    PairView view = server.findView();
    return view != null && view.roles().getActive() == null;
  }
}
