package io.batondb.verification.simulation.fault;

import io.batondb.protocol.runtime.Lane;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Random choices of what a fault hits. */
final class Targets {
  /** Some machines, with a name for the log. */
  record Group(String name, Predicate<Machine> members) {}

  /** Some traffic, with a name for the log. */
  record Path(String name, PathFilter filter) {}

  private Targets() {}

  /** Returns one server, two servers of one cluster, or a whole cluster. */
  static List<SimulatedServer> drawServers(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    SimulatedPair pair = drawPair(deployment);
    List<SimulatedServer> cluster = pair.getServers(events.drawElement(pair.getClusters()));
    if (events.drawChance(0.1)) {
      return cluster;
    }
    return Stream.generate(() -> events.drawElement(cluster))
        .limit(events.drawChance(0.2) ? 2 : 1)
        .distinct()
        .toList();
  }

  static SimulatedPair drawPair(Deployment deployment) {
    return deployment.getEvents().drawChance(0.85)
        ? deployment.getPair()
        : deployment.getThirdCluster();
  }

  /** Returns some servers, a site, or any one machine. */
  static Group drawGroup(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    if (events.drawChance(0.6)) {
      List<Machine> machines =
          drawServers(deployment).stream().map(SimulatedServer::getMachine).toList();
      return new Group(machines.toString(), machines::contains);
    }
    Machine machine = events.drawElement(deployment.getNetwork().getMachines());
    return events.drawChance(0.5)
        ? new Group("site " + machine.getSite(), Deployment.selectSite(machine.getSite()))
        : new Group(machine.getName(), machine::equals);
  }

  static Path drawPath(Deployment deployment) {
    Group group = drawGroup(deployment);
    Group other = drawGroup(deployment);
    Predicate<Machine> members = group.members();
    Lane lane =
        deployment
            .getEvents()
            .drawElement(List.of(Lane.CLIENT, Lane.CONTROL, Lane.RAFT, Lane.STREAM));
    return deployment
        .getEvents()
        .drawElement(
            List.of(
                new Path("around " + group.name(), PathFilter.around(members)),
                new Path("out of " + group.name(), PathFilter.fromTo(members, members.negate())),
                new Path("into " + group.name(), PathFilter.fromTo(members.negate(), members)),
                new Path(
                    "between " + group.name() + " and " + other.name(),
                    PathFilter.between(members, other.members())),
                new Path(
                    "lane " + lane + " around " + group.name(),
                    PathFilter.around(members).restrictToLane(lane)),
                new Path("the replication link", deployment.selectReplicationLink()),
                new Path(
                    "the stream lane",
                    deployment.selectReplicationLink().restrictToLane(Lane.STREAM))));
  }
}
