package io.batondb.verification.simulation.fault;

import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Faults of processes, clocks and disks. */
final class MachineFaults {
  /** An inbound link may have to wait for the sum of two offsets. */
  private static final long MAX_CLOCK_OFFSET_MILLIS = 120_000;

  private MachineFaults() {}

  static Fault.Injection killServers(Deployment deployment) {
    return stopServers(Targets.drawServers(deployment), "kill", SimulatedServer::kill);
  }

  static Fault.Injection cutPower(Deployment deployment) {
    return stopServers(
        Targets.drawServers(deployment), "cut the power of", SimulatedServer::cutPower);
  }

  static Fault.Injection stopGracefully(Deployment deployment) {
    return stopServers(
        Targets.drawServers(deployment), "gracefully stop", SimulatedServer::stopGracefully);
  }

  private static Fault.Injection stopServers(
      List<SimulatedServer> servers, String verb, Consumer<SimulatedServer> stop) {
    servers.forEach(stop);
    return new Fault.Injection(
        verb + " " + servers,
        () -> {
          servers.forEach(SimulatedServer::kill);
          servers.forEach(SimulatedServer::start);
        });
  }

  static Fault.Injection pauseProcesses(Deployment deployment) {
    Targets.Group group = Targets.drawGroup(deployment);
    return Fault.Injection.combine(
        "pause " + group.name(),
        deployment.getNetwork().getMachines().stream()
            .filter(group.members())
            .map(Machine::findProcess)
            .filter(Objects::nonNull)
            .map(SimulatedProcess::pause)
            .toList());
  }

  static Fault.Injection limitDutyCycles(Deployment deployment) {
    List<SimulatedServer> servers = Targets.drawServers(deployment);
    Duration runTime = deployment.getEvents().drawDuration(5, 300);
    Duration pauseTime = deployment.getEvents().drawDuration(50, 800);
    return Fault.Injection.combine(
        "pause %s for %s after each %s".formatted(servers, pauseTime, runTime),
        servers.stream()
            .map(server -> server.getMachine().findProcess())
            .filter(Objects::nonNull)
            .map(process -> process.limitDutyCycle(runTime, pauseTime))
            .toList());
  }

  static Fault.Injection offsetClocks(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    Targets.Group group = Targets.drawGroup(deployment);
    Duration offset =
        events
            .drawDuration(10, MAX_CLOCK_OFFSET_MILLIS)
            .multipliedBy(events.drawChance(0.5) ? 1 : -1);
    deployment.getNetwork().getMachines().stream()
        .filter(group.members())
        .forEach(machine -> machine.setClockOffset(offset));
    // The offset stays, because progress must not depend on synchronized clocks.
    return new Fault.Injection("offset the clocks of " + group.name() + " by " + offset, () -> {});
  }

  static Fault.Injection slowDisks(Deployment deployment) {
    List<SimulatedServer> servers = Targets.drawServers(deployment);
    Duration latency = deployment.getEvents().drawDuration(10, 3000);
    return Fault.Injection.combine(
        "delay the disks of " + servers + " by " + latency,
        servers.stream().map(server -> server.getDisk().addLatency(latency)).toList());
  }

  static Fault.Injection backlogFlushes(Deployment deployment) {
    List<SimulatedServer> servers = Targets.drawServers(deployment);
    return Fault.Injection.combine(
        "backlog the flushes of " + servers,
        servers.stream().map(server -> server.getDisk().addFlushBacklog()).toList());
  }

  /** Cuts the power of every server in one of the pair's sites. */
  static Fault.Injection loseSite(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    return stopServers(
        pair.getServers(deployment.getEvents().drawElement(pair.getClusters())),
        "cut the power of",
        SimulatedServer::cutPower);
  }
}
