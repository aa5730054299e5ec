package io.batondb.core.control.transition;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.common.Responder;
import io.batondb.core.control.ControlContext;
import io.batondb.core.control.disk.ServerRecord;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.status.StatusCollector;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the Standby's controller, follows a silent Active in the role store, and starts a failover
 * when the {@link FailoverPolicy} allows it.
 */
public final class AutomaticFailover {
  private static final Logger LOGGER = LoggerFactory.getLogger(AutomaticFailover.class);

  /** A server updates its record once a second. */
  private static final long RECORD_INTERVAL_MILLIS = 1000;

  private final ControlContext context;
  private final StatusCollector statusCollector;
  private final TransitionRequests requests;
  private final Map<Integer, Long> recordVersions = new HashMap<>();
  private long aliveAtMillis;

  /**
   * When the policy was last off, or last led to a decision. Its silence counts from then at the
   * earliest.
   */
  private long decidedAtMillis;

  private long ownerHeartbeatAgeMillis;
  private long lastRecordTimeMillis;
  private boolean deciding;

  public AutomaticFailover(
      ControlContext context, StatusCollector statusCollector, TransitionRequests requests) {
    this.context = context;
    this.statusCollector = statusCollector;
    this.requests = requests;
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
      ServerRecord.readDocuments(
          context.roleStore(),
          context.metadata().getTopology().getServers(roles.getOwner()),
          (server, document) -> recordActivity(server.id(), document),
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
    ownerHeartbeatAgeMillis = nowMillis - aliveAtMillis;
    if (policy.automatic()
        && Math.min(ownerHeartbeatAgeMillis, nowMillis - decidedAtMillis)
            >= policy.silenceMillis()) {
      statusCollector.collectStatus(status -> startIfLossIsAcceptable(roles, policy, status));
    } else {
      deciding = false;
    }
  }

  private void recordActivity(int serverId, RoleStore.@Nullable Document document) {
    if (!recordVersions.containsKey(serverId)) {
      recordVersions
          .keySet()
          .removeIf(id -> context.metadata().getTopology().findServer(id) == null);
    }
    if (document == null
        || !Objects.equals(recordVersions.put(serverId, document.version()), document.version())) {
      aliveAtMillis = context.waitClock().getMillis();
    }
    if (document != null && document.version() > 0) {
      lastRecordTimeMillis =
          Math.max(
              lastRecordTimeMillis, Json.decode(document.data(), ServerRecord.class).timeMillis());
    }
  }

  private void startIfLossIsAcceptable(RoleRecord roles, FailoverPolicy policy, PairStatus status) {
    long nowMillis = context.getTimeMillis();
    long lastActivityMillis =
        Math.max(
            lastRecordTimeMillis + RECORD_INTERVAL_MILLIS,
            nowMillis - context.peers().getClusterHeartbeatAgeMillis(roles.getOwner()));
    long lastWriteMillis = Math.min(nowMillis, lastActivityMillis) + LeaseGrant.EXPIRY_WAIT_MILLIS;
    long lossMillis =
        lastWriteMillis
            - status.getCluster(context.getCluster()).partitions().stream()
                .mapToLong(PairStatus.PartitionStatus::timeMillis)
                .min()
                .orElse(0);
    if (lossMillis > policy.maxLossMillis()) {
      deciding = false;
      decidedAtMillis = context.waitClock().getMillis();
      LOGGER.warn(
          "cluster={} is silent, but a failover could lose {} ms of writes; maxLossMillis={}",
          roles.getOwner(),
          lossMillis,
          policy.maxLossMillis());
      return;
    }
    var request =
        new Transition(
            "automatic-" + roles.version(),
            Transition.Kind.FAILOVER,
            context.getCluster(),
            false,
            "automatic failover",
            nowMillis);
    requests.startTransition(
        new AdminRequest.StartTransition(request, roles.epoch()),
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
