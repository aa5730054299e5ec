package io.batondb.verification.simulation.fault;

import io.batondb.protocol.runtime.Lane;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.runtime.SimulatedConnection;
import java.time.Duration;
import java.util.Objects;

/** Faults of paths and connections. */
final class NetworkFaults {
  private NetworkFaults() {}

  static Fault.Injection blockPath(Deployment deployment) {
    Targets.Path path = Targets.drawPath(deployment);
    return new Fault.Injection(
        "block " + path.name(), deployment.getNetwork().block(path.filter()));
  }

  static Fault.Injection delayPath(Deployment deployment) {
    Targets.Path path = Targets.drawPath(deployment);
    Duration delay = deployment.getEvents().drawDuration(20, 4000);
    return new Fault.Injection(
        "delay " + path.name() + " by " + delay,
        deployment.getNetwork().addDelay(path.filter(), delay));
  }

  static Fault.Injection losePackets(Deployment deployment) {
    Targets.Path path = Targets.drawPath(deployment);
    return new Fault.Injection(
        "lose 5% of the packets " + path.name(),
        deployment.getNetwork().addPacketLoss(path.filter(), 0.05));
  }

  static Fault.Injection limitBandwidth(Deployment deployment) {
    Targets.Path path = Targets.drawPath(deployment);
    long bytesPerSecond = deployment.getEvents().getRandom().nextLong(2000, 20_000);
    return new Fault.Injection(
        "limit " + path.name() + " to bytesPerSecond=" + bytesPerSecond,
        deployment.getNetwork().limitBandwidth(path.filter(), bytesPerSecond));
  }

  static Fault.Injection resetConnections(Deployment deployment) {
    Targets.Group group = Targets.drawGroup(deployment);
    deployment.getNetwork().getMachines().stream()
        .filter(group.members())
        .map(Machine::findProcess)
        .filter(Objects::nonNull)
        .flatMap(process -> process.getConnections().stream())
        .filter(_ -> deployment.getEvents().drawChance(0.5))
        .forEach(SimulatedConnection::reset);
    return new Fault.Injection("reset connections of " + group.name(), () -> {});
  }

  /**
   * Silently cuts the Active's site off, clients included, so that it builds a tail until its
   * leases expire.
   */
  static Fault.Injection isolateActiveSite(Deployment deployment) {
    String site = deployment.getPair().getRoles().getOwner();
    return new Fault.Injection(
        "isolate site " + site,
        deployment.getNetwork().block(PathFilter.around(Deployment.selectSite(site))));
  }

  /**
   * Holds the stream back while everything else works, so that a failover loses rows of every path.
   */
  static Fault.Injection blockStream(Deployment deployment) {
    return new Fault.Injection(
        "block the stream lane",
        deployment
            .getNetwork()
            .block(deployment.selectReplicationLink().restrictToLane(Lane.STREAM)));
  }
}
