package io.batondb.core.control;

import io.batondb.core.disk.ServerRecord;
import io.batondb.core.peer.Lease;
import io.batondb.core.peer.NodeContext;
import io.batondb.core.peer.Responder;
import io.batondb.core.port.RoleStore;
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

  private final NodeContext context;
  private final StatusCollector statusCollector;
  private final TransitionRequests requests;
  private final Map<Integer, Long> recordVersions = new HashMap<>();
  private long aliveAtMillis;

  /**
   * When the policy was last off, or last led to a decision. Its silence counts from then at the
   * earliest.
   */
  private long decidedAtMillis;

  private long ownerSilenceMillis;
  private long lastRecordTimeMillis;
  private boolean deciding;

  public AutomaticFailover(
      NodeContext context, StatusCollector statusCollector, TransitionRequests requests) {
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
      decidedAtMillis = context.getMonotonicMillis();
    }
    if (context.getRole() != Role.STANDBY
        || !context.peers().isController()
        || !context.clock().isSynchronized()
        || context.peers().isAnyAlive(roles.getOwner())) {
      aliveAtMillis = context.getMonotonicMillis();
      ownerSilenceMillis = 0;
    } else if (!deciding) {
      deciding = true;
      ServerRecord.readDocuments(
          context.environment().roleStore(),
          context.metadata().getTopology().getServers(roles.getOwner()),
          (server, document) -> recordActivity(server.id(), document),
          () -> startIfSilent(roles, policy));
    }
  }

  /**
   * Returns for how long the Active's records in the role store had not changed when last read, or
   * 0.
   */
  public long getOwnerSilenceMillis() {
    return ownerSilenceMillis;
  }

  private void startIfSilent(RoleRecord roles, FailoverPolicy policy) {
    long nowMillis = context.getMonotonicMillis();
    ownerSilenceMillis = nowMillis - aliveAtMillis;
    if (policy.automatic()
        && Math.min(ownerSilenceMillis, nowMillis - decidedAtMillis) >= policy.silenceMillis()) {
      statusCollector.collectStatus(status -> startIfLossIsAcceptable(roles, policy, status));
    } else {
      deciding = false;
    }
  }

  private void recordActivity(int serverId, RoleStore.@Nullable Document document) {
    if (document == null
        || !Objects.equals(recordVersions.put(serverId, document.version()), document.version())) {
      aliveAtMillis = context.getMonotonicMillis();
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
            nowMillis - context.peers().getClusterSilenceMillis(roles.getOwner()));
    long lastWriteMillis = Math.min(nowMillis, lastActivityMillis) + Lease.EXPIRY_WAIT_MILLIS;
    long lossMillis =
        lastWriteMillis
            - status.getCluster(context.getCluster()).partitions().stream()
                .mapToLong(PairStatus.PartitionStatus::timeMillis)
                .min()
                .orElse(0);
    if (lossMillis > policy.maxLossMillis()) {
      deciding = false;
      decidedAtMillis = context.getMonotonicMillis();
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
              decidedAtMillis = context.getMonotonicMillis();
              LOGGER.warn(
                  "automatic failover to cluster={}: {}",
                  context.getCluster(),
                  response instanceof Failure failure ? failure.message() : "started");
            },
            context.metadata()));
  }
}
