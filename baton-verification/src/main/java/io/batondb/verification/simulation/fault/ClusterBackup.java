package io.batondb.verification.simulation.fault;

import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.cluster.Deployment;
import io.batondb.verification.simulation.cluster.DurableRange;
import io.batondb.verification.simulation.cluster.SimulatedPair;
import io.batondb.verification.simulation.cluster.SimulatedServer;
import io.batondb.verification.simulation.operator.RecoveryOperator;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.PathFilter;
import io.batondb.verification.simulation.storage.DiskImage;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a cluster's disks whose restore no start-up check can detect: the role store is
 * unreachable from the copy on, and every server that has seen the later disks is restarted too.
 * Only the streams show what is missing.
 */
public final class ClusterBackup {
  static final List<Fault> FAULTS = List.of(ClusterBackup::rollBackActive);

  /** A transaction that a server sends before it notices the outage may still commit. */
  public static final Duration COPY_DELAY = Duration.ofMillis(500);

  private record Copy(SimulatedServer server, DiskImage original, DiskImage image) {
    boolean isUntrusted() {
      return Objects.requireNonNull(image.findIdentity()).diskId()
          != Objects.requireNonNull(original.findIdentity()).diskId();
    }
  }

  private final SimulatedPair pair;
  private final EventQueue events;
  private List<Copy> copies = List.of();
  private long copiedAtNanos;
  private final Scheduler.Cancellable outage;

  /**
   * Cuts off the role store of {@code pair}, and copies the disks of {@code servers} after {@link
   * #COPY_DELAY}.
   */
  public ClusterBackup(Deployment deployment, SimulatedPair pair, List<SimulatedServer> servers) {
    this.pair = pair;
    events = deployment.getEvents();
    outage =
        deployment.getNetwork().block(PathFilter.around(pair.getRoleStore().getMachine()::equals));
    deployment.getEvents().schedule(COPY_DELAY, () -> copyDisks(servers));
  }

  private void copyDisks(List<SimulatedServer> servers) {
    copiedAtNanos = events.getNanoTime();
    copies =
        servers.stream()
            .map(server ->
                new Copy(server, server.getDisk().getImage(), server.getDisk().getImage().copy()))
            .toList();
  }

  /** Kills every server of the pair, restores the copies, and ends the role store's outage. */
  public void restoreCopies() {
    restoreCopiesBeside(null);
  }

  /** Like {@link #restoreCopies}, but {@code survivor} keeps running. */
  public void restoreCopiesBeside(@Nullable SimulatedServer survivor) {
    if (copies.size() > 1) {
      copies.forEach(copy -> pair.getLogs().recordRestoredCopy(copy.server(), copy.image()));
      pair.recordRestoredMajority(
          new SimulatedPair.Restore(
              copies.getFirst().server().getInfo().cluster(), copiedAtNanos, events.getNanoTime()));
    }
    pair.getServers().stream()
        .filter(server -> !server.equals(survivor))
        .forEach(SimulatedServer::cutPower);
    pair.getRoleStore().discardLateTransactions();
    copies.forEach(copy -> copy.server().getDisk().restoreImage(copy.image()));
    outage.cancel();
  }

  /**
   * Like {@link #restoreCopies}, as if the copies and the role store's records were those of a
   * clean stop. The servers then have no reason to wait for a witness.
   */
  public void restoreCopiesAsStopped() {
    restoreCopiesAsStoppedBeside(null);
  }

  /** Like {@link #restoreCopiesAsStopped}, but {@code survivor} keeps running. */
  public void restoreCopiesAsStoppedBeside(@Nullable SimulatedServer survivor) {
    copies.forEach(copy -> copy.image().addStopMarker());
    restoreCopiesBeside(survivor);
  }

  /** Depending on the other faults, the Active fetches its records back, or its streams fork. */
  private static Fault.Injection rollBackActive(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    RoleRecord roles = pair.getRoles();
    long topologyVersion = pair.getTopology().version();
    if (roles.transition() != null
        || !roles.roles().containsValue(Role.STANDBY)
        || !isIntact(pair)) {
      return DiskFaults.NONE;
    }
    var backup = new ClusterBackup(deployment, pair, pair.getServers(roles.getOwner()));
    return new Fault.Injection(
        "copy the disks of %s without the role store".formatted(roles.getOwner()),
        () -> {
          if (roles.equals(pair.getRoles())
              && topologyVersion == pair.getTopology().version()
              && isIntact(pair)
              && backup.isWitnessedOnlyByStandby()) {
            deployment.getEvents().logEvent("restore the disks of " + roles.getOwner());

            backup.restoreCopies();
            backup.recoverIfDetected(deployment, watchReports(deployment));
            pair.getServers().forEach(SimulatedServer::start);
          } else {
            backup.outage.cancel();
          }
        });
  }

  /**
   * A delayed message from before the restore is a witness after all. The restored disks are then
   * untrusted, and the operator answers NO_QUORUM as the runbook says.
   */
  private void recoverIfDetected(Deployment deployment, BooleanSupplier isReported) {
    // A failover's report may precede the start of the restored servers.
    if (isReported.getAsBoolean()
        && (pair.findOfflineCluster() == null
            || copies.stream().allMatch(copy -> copy.server().isReady()))) {
      return;
    }
    if (copies.stream().filter(Copy::isUntrusted).count() < 2) {
      deployment
          .getEvents()
          .schedule(Duration.ofSeconds(1), () -> recoverIfDetected(deployment, isReported));
      return;
    }
    deployment.permitLastResorts();
    RecoveryOperator.createAtConsole(deployment).start();
  }

  private static boolean isIntact(SimulatedPair pair) {
    return pair.getClusters().stream().allMatch(cluster -> DiskFaults.isIntact(pair, cluster));
  }

  private boolean isWitnessedOnlyByStandby() {
    // A server that is down may still receive messages from before the restore, and then be a
    // witness.
    return !copies.isEmpty()
        && pair.getServers().stream().allMatch(server -> server.findNode() != null)
        && copies.stream()
            .allMatch(copy ->
                copy.original().equals(copy.server().getDisk().getImage())
                    && copy.image().findIdentity() != null
                    && Objects.equals(copy.image().findIdentity(), copy.original().findIdentity())
                    && !DiskFaults.isBehindRecord(pair, copy.server(), copy.image())
                    && IntStream.range(0, pair.getPartitionCount())
                        .allMatch(partition -> isStandbyAhead(copy.image(), partition)));
  }

  private boolean isStandbyAhead(DiskImage image, int partition) {
    long endPosition = DurableRange.findEndPosition(image, partition).orElse(0L);
    String standby = Objects.requireNonNull(pair.getRoles().getPeer(pair.getRoles().getOwner()));
    return pair.streamAppliedLogs(standby, partition)
        .anyMatch(log -> log.getHead().position() > endPosition);
  }

  /** Returns whether every partition has a report by now. */
  private static BooleanSupplier watchReports(Deployment deployment) {
    SimulatedPair pair = deployment.getPair();
    long epoch = pair.getRoles().epoch();
    deployment.setRollbackUnreported(true);
    var unreported = new BitSet();
    unreported.set(0, pair.getPartitionCount());
    pair.addLossObserver(report -> {
      if (report.epoch() > epoch && !unreported.isEmpty()) {
        report.partitions().stream()
            .filter(range -> range.isAffected())
            .forEach(range -> unreported.clear(range.partition()));
        if (unreported.isEmpty()) {
          deployment.setRollbackUnreported(false);
        }
      }
    });
    return unreported::isEmpty;
  }
}
