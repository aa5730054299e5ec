package io.batondb.verification.simulation.fault;

import io.batondb.core.common.DiskIdentity;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.storage.DiskImage;
import io.batondb.verification.simulation.storage.GroupLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Flipped bits and torn batches. Each group keeps an intact copy of what it has committed. */
public final class DamageFaults {
  public static final List<Fault> ALL =
      List.of(
          DamageFaults::damageRows,
          DamageFaults::damageRowMetadata,
          DamageFaults::damageLogEntries,
          DamageFaults::damageLastBatch,
          DamageFaults::damageBatchWithOneOtherCopy,
          DamageFaults::tearBatches);

  private static final Duration BATCH_TRACKING_TIME = Duration.ofMillis(5);

  /** Long enough that the last batch usually holds an acknowledged write. */
  private static final Duration LONG_TRACKING_TIME = Duration.ofMillis(200);

  private DamageFaults() {}

  /** Damages the rows of each partition on one running server of a cluster. */
  static Fault.Injection damageRows(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    EventQueue events = deployment.getEvents();
    String cluster = events.drawElement(pair.getClusters());
    for (int partition : listIntactPartitions(pair, cluster)) {
      List<SimulatedServer> replicas = pair.getReplicas(cluster, partition);

      SimulatedServer server = events.drawElement(replicas);
      if (replicas.size() > 1) {
        server.getDisk().recordDamage();
        server.damageRows(partition);
      }
    }
    return new Fault.Injection("flip bits in the row files of cluster " + cluster, () -> {});
  }

  static Fault.Injection damageRowMetadata(Deployment deployment) {
    SimulatedServer server = deployment.getEvents().drawElement(deployment.getPair().getServers());
    if (!isRedundant(deployment.getPair(), server)) {
      return DiskFaults.NONE;
    }
    server.kill();
    server.getDisk().recordDamage();
    server.getDisk().getImage().removeRows();
    return new Fault.Injection("flip a bit in the row metadata of " + server, server::start);
  }

  /** Damages one retained entry of each of a server's groups, while it runs or at rest. */
  static Fault.Injection damageLogEntries(Deployment deployment) {
    EventQueue events = deployment.getEvents();
    SimulatedServer server = events.drawElement(deployment.getPair().getServers());
    DiskIdentity identity = server.getDisk().getImage().findIdentity();
    if (identity == null || !isRedundant(deployment.getPair(), server)) {
      return DiskFaults.NONE;
    }
    if (events.drawChance(0.5)) {
      server.kill();
    }
    server.getDisk().recordDamage();
    for (DiskIdentity.Member member : identity.members().values()) {
      GroupLog log = server.getDisk().getImage().getLog(member.groupId());
      long lastIndex = log.getLastPoint().index();
      if (lastIndex > log.getBaseIndex()) {
        log.damageEntry(events.getRandom().nextLong(log.getBaseIndex(), lastIndex) + 1);
      }
    }
    return new Fault.Injection("flip bits in the log of " + server, server::start);
  }

  /** Cuts a cluster's power, so that no peer remembers the batch that one disk then loses. */
  static Fault.Injection damageLastBatch(Deployment deployment) {
    SimulatedServer server = deployment.getEvents().drawElement(deployment.getPair().getServers());
    return cutPowerAndDamageBatch(deployment, server, BATCH_TRACKING_TIME);
  }

  /**
   * Damages a batch that neither the third replica nor the other cluster has. The preferred leader,
   * which has the other copy, restarts last.
   */
  static Fault.Injection damageBatchWithOneOtherCopy(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    EventQueue events = deployment.getEvents();
    List<SimulatedServer> replicas =
        pair.getReplicas(
            pair.getRoles().getOwner(), events.getRandom().nextInt(pair.getPartitionCount()));
    if (replicas.size() < 3 || !isRedundant(pair, replicas.get(1))) {
      return DiskFaults.NONE;
    }
    SimulatedServer leader = replicas.getFirst();
    replicas.get(2).kill();
    var linkCut = deployment.getNetwork().block(deployment.selectReplicationLink());
    Fault.Injection damage =
        cutPowerAndDamageBatch(deployment, replicas.get(1), LONG_TRACKING_TIME);
    return new Fault.Injection(
        damage.description() + ", whose only other copy is on " + leader,
        () -> {
          linkCut.cancel();
          damage.healing().cancel();
          leader.kill();
          events.schedule(events.drawDuration(1000, 5000), leader::start);
        });
  }

  private static Fault.Injection cutPowerAndDamageBatch(
      Deployment deployment, SimulatedServer server, Duration trackingTime) {
    SimulatedPair pair = deployment.getPair();
    List<SimulatedServer> cluster = pair.getServers(server.getInfo().cluster());
    var tracking = server.getDisk().trackLastBatch();
    var healed = new AtomicBoolean();
    deployment
        .getEvents()
        .schedule(
            trackingTime,
            () -> {
              if (healed.get()) {
                return;
              }
              cluster.forEach(SimulatedServer::cutPower);
              if (isRedundant(pair, server)) {
                DiskImage intact = server.getDisk().getImage().createBlockImage();
                server.getDisk().damageLastBatch();
                pair.getLogs().preserveLastBatch(server, intact);
              }
            });
    return new Fault.Injection(
        "cut the power of " + cluster + ", and flip a bit in the last batch of " + server,
        () -> {
          healed.set(true);
          tracking.cancel();
          cluster.forEach(SimulatedServer::start);
        });
  }

  static Fault.Injection tearBatches(Deployment deployment) {
    List<SimulatedServer> servers =
        Targets.drawServers(deployment).stream()
            .filter(deployment.getPair().getServers()::contains)
            .filter(server -> isRedundant(deployment.getPair(), server))
            .toList();
    for (SimulatedServer server : servers) {
      server.cutPower();
      if (deployment.getEvents().drawChance(0.5)) {
        server.getDisk().getImage().tearBatch();
      } else {
        server.getDisk().getImage().tearBatchAmbiguously();
      }
    }
    return new Fault.Injection(
        "cut the power of " + servers + " during a write",
        () -> servers.forEach(SimulatedServer::start));
  }

  private static boolean isRedundant(SimulatedPair pair, SimulatedServer server) {
    String cluster = server.getInfo().cluster();
    return pair.getServers(cluster).size() > 1
        && listIntactPartitions(pair, cluster).size() == pair.getPartitionCount();
  }

  private static List<Integer> listIntactPartitions(SimulatedPair pair, String cluster) {
    return IntStream.range(0, pair.getPartitionCount())
        .filter(partition -> pair.getLogs().isIntact(pair.getGroup(cluster, partition)))
        .boxed()
        .toList();
  }
}
