package io.batondb.core.control.transition;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ServerActivity;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides an automatic failover once the old Active's leases have expired. The Active could renew
 * them until the grantors had the failover's record, so only evidence from after that proves the
 * loss bound. Nothing is lost yet, and a failover that the policy no longer allows rolls back.
 */
final class AutomaticTakeover {
  /** An election delays the proof of the bound. A restart of all replicas loses it for good. */
  private static final long PROOF_TIMEOUT_MILLIS = 15_000;

  private final ControlContext context;
  private final Controller controller;
  private final ServerActivity activity;
  private boolean reading;
  private long decidedRolesVersion;
  private long firstDecisionMillis;
  private RoleStore.@Nullable Document policyDocument;

  AutomaticTakeover(ControlContext context, Controller controller) {
    this.context = context;
    this.controller = controller;
    activity = controller.getOwnerActivity();
  }

  /** Runs on every tick, with the record {@code roles} that makes this cluster StandbyToActive. */
  void advance(RoleRecord roles) {
    if (reading) {
      return;
    }
    RoleStore.Document policy = policyDocument;
    if (policy == null) {
      readDocuments(roles);
    } else {
      controller.withRound(
          roles,
          round -> {
            policyDocument = null;
            decideOutcome(roles, policy, round);
          });
    }
  }

  /** The transaction makes the reads include every renewal, and the topology every server. */
  private void readDocuments(RoleRecord roles) {
    reading = true;
    Topology topology = context.metadata().getTopology();
    context
        .roleStore()
        .commit(
            List.of(new RoleStore.Check(Documents.TOPOLOGY, topology.version())),
            outcome -> {
              if (outcome == RoleStore.Outcome.COMMITTED) {
                activity.readRecords(topology.getServers(roles.getOwner()), this::readPolicy);
              } else {
                reading = false;
              }
            });
  }

  private void readPolicy() {
    context
        .roleStore()
        .read(
            Documents.FAILOVER_POLICY,
            document -> {
              reading = false;
              policyDocument = document;
            });
  }

  private void decideOutcome(
      RoleRecord roles, RoleStore.Document document, StatusCollector.Round round) {
    FailoverPolicy policy =
        document.version() == 0
            ? FailoverPolicy.MANUAL
            : Json.decode(document.data(), FailoverPolicy.class);
    if (decidedRolesVersion != roles.version()) {
      decidedRolesVersion = roles.version();
      firstDecisionMillis = context.waitClock().getMillis();
    }
    OptionalLong lossMillis = new LossBound(context, activity, round).findMaxLossMillis();
    if (!policy.automatic()) {
      controller.abort(roles, "automatic failover has been turned off");
    } else if (lossMillis.isEmpty()) {
      if (context.peers().isAnyAlive(roles.getOwner())) {
        controller.abort(
            roles, "the loss is unknown, and cluster=" + roles.getOwner() + " has returned");
      } else if (context.waitClock().getMillis() - firstDecisionMillis > PROOF_TIMEOUT_MILLIS) {
        controller.abort(
            roles, "the loss is unknown, so a failover needs 'baton failover --accept-data-loss'");
      }
    } else if (lossMillis.getAsLong() > policy.maxLossMillis()) {
      controller.abort(
          roles,
          "the failover could lose %d ms of writes; maxLossMillis=%d"
              .formatted(lossMillis.getAsLong(), policy.maxLossMillis()));
    } else {
      controller.commit(
          RoleTransitions.takeOver(roles, context.getCluster()),
          List.of(new RoleStore.Check(document.path(), document.version())));
    }
  }
}
