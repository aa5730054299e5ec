package io.batondb.core.control;

import io.batondb.core.disk.ServerRecord;
import io.batondb.core.metadata.Documents;
import io.batondb.core.peer.Lease;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.port.RoleStore;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when every lease of the old Active has expired, during one failover.
 *
 * <p>No lease can be renewed once the role store and a majority of the grantors have the failover's
 * record, so one lease duration after that is always enough. It is sooner if both sources show that
 * their last renewal was earlier: the grantors by their silence, and the role store by the old
 * Active's {@link ServerRecord}s.
 */
final class LeaseExpiry {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final NodeContext context;
  private final Controller controller;
  private long confirmedAtMillis = UNKNOWN;

  /** No lease from the role store dates from after this time. */
  private long storeRenewedAtMillis = UNKNOWN;

  private boolean reading;

  LeaseExpiry(NodeContext context, Controller controller) {
    this.context = context;
    this.controller = controller;
  }

  /** Runs on every tick, with the record {@code roles} that makes this cluster StandbyToActive. */
  boolean checkExpired(RoleRecord roles) {
    if (storeRenewedAtMillis == UNKNOWN && !reading) {
      readRenewals(roles);
    }
    if (confirmedAtMillis == UNKNOWN) {
      if (!context.peers().haveGrantorsConfirmed(context.getCluster(), roles.version())) {
        return false;
      }
      confirmedAtMillis = context.getMonotonicMillis();
      // The grantors' reports have their silence.
      controller.withStatus(roles, _ -> {});
    }
    return hasExpired(confirmedAtMillis)
        || (hasExpired(storeRenewedAtMillis)
            && context.peers().getGrantorSilenceMillis() > Lease.EXPIRY_WAIT_MILLIS);
  }

  private boolean hasExpired(long startMillis) {
    return context.getMonotonicMillis() - Lease.EXPIRY_WAIT_MILLIS > startMillis;
  }

  /** The transaction makes the reads include every renewal, and the topology every server. */
  private void readRenewals(RoleRecord roles) {
    reading = true;
    Topology topology = context.metadata().getTopology();
    context
        .environment()
        .roleStore()
        .commit(
            List.of(
                new RoleStore.Check(Documents.ROLES, roles.version()),
                new RoleStore.Check(Documents.TOPOLOGY, topology.version())),
            outcome -> {
              if (outcome == RoleStore.Outcome.COMMITTED) {
                readRecords(
                    topology.getServers(
                        Objects.requireNonNull(roles.getPeer(context.getCluster()))));
              } else {
                reading = false;
              }
            });
  }

  private void readRecords(List<ServerInfo> servers) {
    var renewalTimes = new ArrayList<Long>();
    ServerRecord.readDocuments(
        context.environment().roleStore(),
        servers,
        (_, document) -> renewalTimes.add(computeRenewalTime(document)),
        () -> {
          storeRenewedAtMillis = Collections.max(renewalTimes);
          reading = false;
        });
  }

  /** A server without a record has never started. */
  private long computeRenewalTime(RoleStore.@Nullable Document document) {
    if (document == null) {
      return UNKNOWN;
    }
    return document.version() == 0
        ? Long.MIN_VALUE
        : context.getMonotonicMillis()
            - Json.decode(document.data(), ServerRecord.class).renewalAgeMillis();
  }
}
