package io.batondb.core.control.transition;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ServerActivity;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the Standby's controller, follows an Active that is silent or lacks a quorum, and starts a
 * failover when the {@link FailoverPolicy} allows it. {@link AutomaticTakeover} checks that again
 * before the promotion.
 */
public final class AutomaticFailover implements ProblemSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(AutomaticFailover.class);

  private static final String ID_PREFIX = "automatic-";
  private static final String REQUESTER = "automatic failover";

  /** How often the partitions of an Active that sends heartbeats are checked. */
  private static final int QUORUM_CHECK_INTERVAL_SECONDS = 5;

  private final ControlContext context;
  private final StatusCollector statusCollector;
  private final TransitionRequests requests;
  private final ServerActivity activity;
  private long aliveAtMillis;

  /**
   * When the policy was last off, or last led to a decision. Its silence counts from then at the
   * earliest.
   */
  private long decidedAtMillis;

  private long ownerHeartbeatAgeMillis;
  private long secondCount;
  private boolean deciding;

  /** Why the last decision in the current outage has started no failover. */
  private @Nullable String refusal;

  public AutomaticFailover(
      ControlContext context,
      Controller controller,
      StatusCollector statusCollector,
      TransitionRequests requests) {
    this.context = context;
    this.statusCollector = statusCollector;
    this.requests = requests;
    activity = controller.getOwnerActivity();
  }

  /**
   * Runs every second. A cut link alone is no reason: the Active then still updates its records in
   * the role store.
   */
  public void advance() {
    RoleRecord roles = context.metadata().getRoles();
    FailoverPolicy policy = context.metadata().getFailoverPolicy();
    if (!policy.automatic()) {
      decidedAtMillis = context.waitClock().getMillis();
    }
    boolean responsible =
        context.getRole() == Role.STANDBY
            && context.election().isController()
            && context.clock().isSynchronized();
    boolean ownerAlive = context.peers().isAnyAlive(roles.getOwner());
    if (!responsible || ownerAlive) {
      aliveAtMillis = context.waitClock().getMillis();
      ownerHeartbeatAgeMillis = 0;
    }
    if (!responsible || !policy.automatic()) {
      refusal = null;
    }
    boolean checksQuorum = policy.automatic() && ++secondCount % QUORUM_CHECK_INTERVAL_SECONDS == 0;
    if (responsible && !deciding && (checksQuorum || !ownerAlive)) {
      deciding = true;
      activity.readRecords(
          context.metadata().getTopology().getServers(roles.getOwner()),
          () -> checkOwner(roles, policy, checksQuorum));
    }
  }

  /**
   * Returns for how long the Active's records in the role store had not changed when last read, or
   * 0.
   */
  public long getOwnerHeartbeatAgeMillis() {
    return ownerHeartbeatAgeMillis;
  }

  private void checkOwner(RoleRecord roles, FailoverPolicy policy, boolean checksQuorum) {
    long nowMillis = context.waitClock().getMillis();
    ownerHeartbeatAgeMillis = Math.min(nowMillis - aliveAtMillis, activity.getSilenceMillis());
    if (checksQuorum || (policy.automatic() && ownerHeartbeatAgeMillis >= policy.silenceMillis())) {
      statusCollector.collectRound(round -> decideFailover(roles, policy, round));
    } else {
      deciding = false;
    }
  }

  /** Returns whether this class has requested {@code transition}. */
  static boolean isAutomatic(Transition transition) {
    return transition.id().startsWith(ID_PREFIX) && transition.requestedBy().equals(REQUESTER);
  }

  private void decideFailover(
      RoleRecord roles, FailoverPolicy policy, StatusCollector.Round round) {
    deciding = false;
    if (!roles.equals(round.observation().roles())
        || !policy.equals(round.observation().failoverPolicy())) {
      return;
    }
    var bound = new LossBound(context, activity, round);
    if (bound.getOutageMillis() < policy.silenceMillis()) {
      refusal = null;
      return;
    }
    if (context.waitClock().getMillis() - decidedAtMillis < policy.silenceMillis()) {
      return;
    }
    OptionalLong lossMillis = bound.findMaxLossMillis();
    if (!round.status().failoverBlockers().isEmpty()) {
      refusal = String.join("; ", round.status().failoverBlockers());
    } else if (lossMillis.isEmpty()) {
      refusal = "its loss is unknown, as after a restart of all of a partition's replicas";
    } else if (lossMillis.getAsLong() > policy.maxLossMillis()) {
      decidedAtMillis = context.waitClock().getMillis();
      refusal =
          "it could lose %d ms of writes, above maxLossMillis=%d"
              .formatted(lossMillis.getAsLong(), policy.maxLossMillis());
    } else {
      startFailover(roles, round.status(), bound);
    }
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    if (refusal != null) {
      problems.add(
          new Problem(
              Problem.Kind.AUTOMATIC_FAILOVER_BLOCKED,
              context.getCluster(),
              null,
              null,
              "cluster=%s is down or lacks a quorum, but no failover starts: %s. Restore that cluster, or run 'baton failover --to %s --accept-data-loss'"
                  .formatted(
                      context.metadata().getRoles().getOwner(), refusal, context.getCluster())));
    }
  }

  private void startFailover(RoleRecord roles, PairStatus status, LossBound bound) {
    deciding = true;
    var request =
        new Transition(
            ID_PREFIX + roles.version(),
            Transition.Kind.FAILOVER,
            context.getCluster(),
            false,
            REQUESTER,
            context.getTimeMillis());
    var policyCheck =
        new RoleStore.Check(
            Documents.FAILOVER_POLICY, context.metadata().getFailoverPolicyVersion());
    requests.startFailover(
        new AdminRequest.StartTransition(request, roles.epoch()),
        status,
        Stream.concat(Stream.of(policyCheck), activity.createChecks(bound::isSilent)).toList(),
        new Responder(
            response -> {
              deciding = false;
              decidedAtMillis = context.waitClock().getMillis();
              LOGGER.warn(
                  "automatic failover to cluster={}: {}",
                  context.getCluster(),
                  response instanceof Failure failure ? failure.message() : "started");
            },
            context.metadata()::findView));
  }
}
