package io.batondb.verification.simulation.fault;

import io.batondb.protocol.cluster.RecoveryPlan;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.Operator;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Losses that no group survives by itself, and the last resorts that an operator answers with. */
final class MajorityLosses {
  static final List<Fault> ALL =
      List.of(
          MajorityLosses::eraseDisks,
          MajorityLosses::isolateMajority,
          MajorityLosses::loseActiveBesideOfflineCluster);

  private MajorityLosses() {}

  /** The servers return with empty disks, before or after the recovery. */
  private static Fault.Injection eraseDisks(Deployment deployment) {
    List<SimulatedServer> servers =
        drawMajority(deployment, deployment.getEvents().drawChance(0.3));
    if (servers.isEmpty() || isLastWitness(deployment, servers.getFirst().getInfo().cluster())) {
      return DiskFaults.NONE;
    }
    for (SimulatedServer server : servers) {
      server.cutPower();
      server.getDisk().restoreImage(new DiskImage());
    }
    scheduleRecovery(deployment, servers);
    return new Fault.Injection(
        "erase the disks of " + servers, () -> servers.forEach(SimulatedServer::start));
  }

  /** No system can report a rollback once every disk that has seen the later writes is erased. */
  private static boolean isLastWitness(Deployment deployment, String cluster) {
    return deployment.isRollbackUnreported()
        && !deployment.getPair().getRoles().getOwner().equals(cluster);
  }

  /** The servers look lost to all others, but keep their quorums and their clients. */
  private static Fault.Injection isolateMajority(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    List<SimulatedServer> servers = drawMajority(deployment, false);
    if (servers.isEmpty()) {
      return DiskFaults.NONE;
    }
    List<Machine> machines = servers.stream().map(SimulatedServer::getMachine).toList();
    scheduleRecovery(deployment, servers);
    return new Fault.Injection(
        "leave only the clients to " + servers,
        deployment
            .getNetwork()
            .block(
                PathFilter.between(
                    machines::contains,
                    machine ->
                        !machines.contains(machine)
                            && (pair.findServer(machine) != null
                                || machine.getName().startsWith("operator")
                                || machine.equals(pair.getRoleStore().getMachine())))));
  }

  /** Returns two or all servers of a cluster, or none while one of its groups is being repaired. */
  private static List<SimulatedServer> drawMajority(Deployment deployment, boolean all) {
    SimulatedPair pair = deployment.getPair();
    String cluster = deployment.getEvents().drawElement(pair.getClusters());
    List<SimulatedServer> servers = DiskAccidents.shuffleServers(deployment, cluster);
    return DiskFaults.isIntact(pair, cluster)
        ? servers.subList(0, all ? servers.size() : 2)
        : List.of();
  }

  private static void scheduleRecovery(Deployment deployment, List<SimulatedServer> servers) {
    Operator operator = OperatorErrors.createOperator(deployment);
    deployment
        .getEvents()
        .schedule(
            deployment.getEvents().drawDuration(1000, 8000),
            () -> {
              var _ =
                  operator.recoverPartitions(servers.getFirst().getInfo().cluster(), null, false);
            });
  }

  /** The servers stay powered off, as the operator asserts, until the request has ended. */
  private static Fault.Injection loseActiveBesideOfflineCluster(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    String offlineCluster = pair.findOfflineCluster();
    Operator operator = OperatorErrors.createOperator(deployment);
    if (offlineCluster == null) {
      var _ = operator.startOffline();
      return new Fault.Injection("take the Standby Offline", () -> {});
    }
    if (pair.getRoles().isAbandoned(offlineCluster, 0)) {
      return new Fault.Injection(
          "nothing, as the checks cannot follow the return of a lost tail", () -> {});
    }
    List<SimulatedServer> servers = pair.getServers(pair.getRoles().getOwner());
    servers.forEach(SimulatedServer::cutPower);
    CompletableFuture<RecoveryPlan> promotion = operator.promoteCluster(offlineCluster, true);
    return new Fault.Injection(
        "power off %s, and promote %s".formatted(servers, offlineCluster),
        () -> {
          var _ = promotion.whenComplete((_, _) -> servers.forEach(SimulatedServer::start));
        });
  }
}
