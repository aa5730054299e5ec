package io.batondb.verification.simulation.fault;

import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Wall clocks that step or drift, and are corrected with a step. The witnesses of a deployment's
 * time are its clusters and its role store, and only one of them has wrong clocks at a time.
 */
public final class ClockFaults {
  public static final List<Fault> ALL =
      List.of(
          deployment -> injectError(deployment, Scope.SERVER, false),
          deployment -> injectError(deployment, Scope.SERVER, true),
          deployment -> injectError(deployment, Scope.CLUSTER, false),
          deployment -> injectError(deployment, Scope.CLUSTER, true),
          ClockFaults::stepRoleStoreClock,
          ClockFaults::stepClientClocks);

  private static final long MAX_STEP_MILLIS = Duration.ofDays(45).toMillis();
  private static final double MAX_DRIFT_RATE = 0.2;
  private static final double DRIFT_PROBABILITY = 0.25;
  private static final Fault.Injection SKIPPED =
      new Fault.Injection("no clock error, since another site has one", () -> {});

  private enum Scope {
    SERVER,
    CLUSTER
  }

  private ClockFaults() {}

  /** With {@code restart}, the servers lose their agreed time while their clocks are wrong. */
  private static Fault.Injection injectError(Deployment deployment, Scope scope, boolean restart) {
    EventQueue events = deployment.getEvents();
    SimulatedPair pair =
        events.drawChance(0.7) ? deployment.getPair() : deployment.getThirdCluster();
    List<SimulatedServer> cluster = pair.getServers(events.drawElement(pair.getClusters()));
    if (hasOtherClockError(pair, listMachines(cluster))) {
      return SKIPPED;
    }
    List<SimulatedServer> servers =
        scope == Scope.CLUSTER ? cluster : List.of(events.drawElement(cluster));
    Fault.Injection error = addError(events, listMachines(servers));
    if (!restart) {
      return error;
    }
    servers.stream()
        .filter(server -> server.getMachine().findProcess() != null)
        .forEach(server -> {
          server.kill();
          server.start();
        });
    return new Fault.Injection(error.description() + ", and restart them", error.healing());
  }

  private static Fault.Injection stepRoleStoreClock(Deployment deployment) {
    SimulatedPair pair = Targets.drawPair(deployment);
    List<Machine> machines = List.of(pair.getRoleStore().getMachine());
    return hasOtherClockError(pair, machines)
        ? SKIPPED
        : addError(deployment.getEvents(), machines);
  }

  private static Fault.Injection stepClientClocks(Deployment deployment) {
    List<Machine> witnesses =
        Stream.of(deployment.getPair(), deployment.getThirdCluster())
            .flatMap(ClockFaults::streamWitnesses)
            .toList();
    return addError(
        deployment.getEvents(),
        deployment.getNetwork().getMachines().stream()
            .filter(machine -> !witnesses.contains(machine))
            .toList());
  }

  private static Fault.Injection addError(EventQueue events, List<Machine> machines) {
    int sign = events.drawChance(0.6) ? 1 : -1;
    boolean drifts = events.drawChance(DRIFT_PROBABILITY);
    Duration step =
        drifts ? Duration.ZERO : events.drawDuration(1, MAX_STEP_MILLIS).multipliedBy(sign);
    double driftRate = drifts ? sign * events.getRandom().nextDouble(MAX_DRIFT_RATE) : 0;
    return Fault.Injection.combine(
        "clock error of %s: step=%s, driftRate=%s".formatted(machines, step, driftRate),
        machines.stream().map(machine -> machine.addClockError(step, driftRate)).toList());
  }

  private static boolean hasOtherClockError(SimulatedPair pair, List<Machine> witness) {
    return streamWitnesses(pair)
        .anyMatch(machine -> machine.hasClockError() && !witness.contains(machine));
  }

  private static Stream<Machine> streamWitnesses(SimulatedPair pair) {
    return Stream.concat(
        listMachines(pair.getServers()).stream(), Stream.of(pair.getRoleStore().getMachine()));
  }

  private static List<Machine> listMachines(List<SimulatedServer> servers) {
    return servers.stream().map(SimulatedServer::getMachine).toList();
  }
}
