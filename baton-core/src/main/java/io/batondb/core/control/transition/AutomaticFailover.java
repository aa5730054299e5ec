package io.batondb.core.control.transition;

import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.ServerActivity;
import io.batondb.core.control.metadata.Documents;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the Standby's controller, follows a silent Active in the role store, and starts a failover
 * when the {@link FailoverPolicy} allows it. {@link AutomaticTakeover} checks that again before the
 * promotion.
 */
public final class AutomaticFailover {
  private static final Logger LOGGER = LoggerFactory.getLogger(AutomaticFailover.class);

  private static final String ID_PREFIX = "automatic-";
  private static final String REQUESTER = "automatic failover";

  private final ControlContext context;
  private final StatusCollector statusCollector;
  private final TransitionRequests requests;
  private final ServerActivity activity;
  private final LossBound lossBound;
  private long aliveAtMillis;

  /**
   * When the policy was last off, or last led to a decision. Its silence counts from then at the
   * earliest.
   */
  private long decidedAtMillis;

  private long ownerHeartbeatAgeMillis;
  private boolean deciding;

  public AutomaticFailover(
      ControlContext context,
      Controller controller,
      StatusCollector statusCollector,
      TransitionRequests requests) {
    this.context = context;
    this.statusCollector = statusCollector;
    this.requests = requests;
    activity = controller.getOwnerActivity();
    lossBound = new LossBound(context, activity);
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
    if (context.getRole() != Role.STANDBY
        || !context.election().isController()
        || !context.clock().isSynchronized()
        || context.peers().isAnyAlive(roles.getOwner())) {
      aliveAtMillis = context.waitClock().getMillis();
      ownerHeartbeatAgeMillis = 0;
    } else if (!deciding) {
      deciding = true;
      activity.readRecords(
          context.metadata().getTopology().getServers(roles.getOwner()),
          () -> startIfUnresponsive(roles, policy));
    }
  }

  /**
   * Returns for how long the Active's records in the role store had not changed when last read, or
   * 0.
   */
  public long getOwnerHeartbeatAgeMillis() {
    return ownerHeartbeatAgeMillis;
  }

  private void startIfUnresponsive(RoleRecord roles, FailoverPolicy policy) {
    long nowMillis = context.waitClock().getMillis();
    ownerHeartbeatAgeMillis = Math.min(nowMillis - aliveAtMillis, activity.getSilenceMillis());
    if (policy.automatic()
        && Math.min(ownerHeartbeatAgeMillis, nowMillis - decidedAtMillis)
            >= policy.silenceMillis()) {
      statusCollector.collectStatus(status -> startIfLossIsAcceptable(roles, policy, status));
    } else {
      deciding = false;
    }
  }

  /** Returns whether this class has requested {@code transition}. */
  static boolean isAutomatic(Transition transition) {
    return transition.id().startsWith(ID_PREFIX) && transition.requestedBy().equals(REQUESTER);
  }

  private void startIfLossIsAcceptable(RoleRecord roles, FailoverPolicy policy, PairStatus status) {
    OptionalLong lossMillis = lossBound.findMaxLossMillis(status);
    if (lossMillis.isEmpty()
        || !policy.equals(context.metadata().getFailoverPolicy())
        || context.grantors().getMinGrantAgeMillis() < policy.silenceMillis()) {
      deciding = false;
      return;
    }
    if (lossMillis.getAsLong() > policy.maxLossMillis()) {
      deciding = false;
      decidedAtMillis = context.waitClock().getMillis();
      LOGGER.warn(
          "cluster={} is silent, but a failover could lose {} ms of writes; maxLossMillis={}",
          roles.getOwner(),
          lossMillis.getAsLong(),
          policy.maxLossMillis());
      return;
    }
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
        Stream.concat(Stream.of(policyCheck), activity.createChecks()).toList(),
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
