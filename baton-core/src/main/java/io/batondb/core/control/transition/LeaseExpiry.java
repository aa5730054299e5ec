package io.batondb.core.control.transition;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.ServerRecord;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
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
 * Active's {@link ServerRecord}s. A grantor that the operator has declared powered off during the
 * failover counts as having the record, because it reads the role store when it starts.
 */
final class LeaseExpiry {
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final ControlContext context;
  private final Controller controller;
  private long confirmedAtMillis = UNKNOWN;

  /** No lease from the role store dates from after this time. */
  private long storeRenewedAtMillis = UNKNOWN;

  private boolean reading;

  LeaseExpiry(ControlContext context, Controller controller) {
    this.context = context;
    this.controller = controller;
  }

  /** Runs on every tick, with the record {@code roles} that makes this cluster StandbyToActive. */
  boolean checkExpired(RoleRecord roles) {
    if (storeRenewedAtMillis == UNKNOWN && !reading) {
      readRenewals(roles);
    }
    if (confirmedAtMillis == UNKNOWN) {
      if (!context.grantors().haveGrantorsConfirmed(context.getCluster(), roles.version())
          && !Objects.requireNonNull(roles.transition())
              .id()
              .equals(context.metadata().getRecoveries().poweredOffFailoverId())) {
        return false;
      }
      confirmedAtMillis = context.waitClock().getMillis();
      // The grantors' reports have their silence.
      controller.withStatus(roles, _ -> {});
    }
    long remainingMillis =
        LeaseGrant.EXPIRY_WAIT_MILLIS + 1 - context.grantors().getGrantorHeartbeatAgeMillis();
    if (remainingMillis > 0) {
      controller.advanceAtDeadline(remainingMillis);
    }
    return hasExpired(confirmedAtMillis)
        || (hasExpired(storeRenewedAtMillis)
            && context.grantors().getGrantorHeartbeatAgeMillis() > LeaseGrant.EXPIRY_WAIT_MILLIS);
  }

  private boolean hasExpired(long startMillis) {
    return context.waitClock().getMillis() - LeaseGrant.EXPIRY_WAIT_MILLIS > startMillis;
  }

  /** The transaction makes the reads include every renewal, and the topology every server. */
  private void readRenewals(RoleRecord roles) {
    reading = true;
    Topology topology = context.metadata().getTopology();
    context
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
        context.roleStore(),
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
        : context.waitClock().getMillis()
            - Json.decode(document.data(), ServerRecord.class).renewalAgeMillis();
  }
}
