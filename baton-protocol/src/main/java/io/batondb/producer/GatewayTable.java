package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections to gateways, and the choice of the one that gets its requests.
 *
 * <p>The client leaves a gateway at once if another is healthier, or if another answers a probe
 * while the gateway's own is overdue. When all are equally slow, it therefore stays. Every other
 * move waits for the client's own tick. See journal/gateways.md.
 */
final class GatewayTable {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);
  private static final long MIN_PROBE_TIMEOUT_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_PROBE_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  /** Leaving a late gateway doubles the probe timeout for this time, plus twice the timeout. */
  private static final long PROBE_TIMEOUT_MEMORY_NANOS = Duration.ofMillis(500).toNanos();

  /** During this time, each connection that opens may replace the first choice at once. */
  private static final long START_NANOS = Duration.ofSeconds(1).toNanos();

  /** The Standby's gateways are used if they are nearer by this factor, and by this time. */
  private static final int NEAR_FACTOR = 4;

  private static final long NEAR_MARGIN_NANOS = Duration.ofMillis(5).toNanos();

  private static final long FALLBACK_NANOS = Duration.ofSeconds(3).toNanos();

  /** From best to worst. */
  private enum Health {
    HEALTHY,
    UNAVAILABLE,
    /** Its cluster is Offline, so it may have missed a failover. */
    OFFLINE,
    SILENT,
    DISCONNECTED
  }

  /** The gateway for a partition whose last request has failed, and when the client forgets it. */
  private record Fallback(GatewayLink link, long endNanos) {}

  private final Scheduler scheduler;
  private final Transport transport;
  private final ServerConnection.Host host;
  private final Map<String, ClusterGateways> clusters = new TreeMap<>();
  private final Map<Integer, Fallback> fallbacks = new HashMap<>();
  private final Runnable probeTask = this::probeGateway;
  private final long startEndNanos;
  private RoleRecord roles;

  private @Nullable GatewayLink current;
  private long moveCount;

  /** All partitions share it, instead of a copy each. */
  private @Nullable Route lastRoute;

  private long probeTimeoutNanos = MIN_PROBE_TIMEOUT_NANOS;
  private long probeTimeoutResetNanos;
  private boolean probeScheduled;

  GatewayTable(
      RoleRecord roles, Scheduler scheduler, Transport transport, ServerConnection.Host host) {
    this.roles = roles;
    this.scheduler = scheduler;
    this.transport = transport;
    this.host = host;
    startEndNanos = scheduler.getNanoTime() + START_NANOS;
  }

  List<ServerConnection> getConnections() {
    return streamLinks().map(link -> link.connection).toList();
  }

  /** Returns whether every connection has failed. */
  boolean isDown() {
    return streamLinks().allMatch(GatewayLink::isDown);
  }

  private Stream<GatewayLink> streamLinks() {
    return clusters.values().stream().flatMap(cluster -> cluster.getLinks().stream());
  }

  void applyTopology(PairView view) {
    for (String name : view.topology().placement().keySet()) {
      clusters
          .computeIfAbsent(name, key -> new ClusterGateways(scheduler, transport, host))
          .setServers(view.topology().getServers(name));
    }
  }

  /** Must follow every change of the roles or of a connection's state. */
  void updateSelection(RoleRecord nextRoles) {

    roles = nextRoles;
    boolean starting = scheduler.getNanoTime() < startEndNanos;
    if (current != null && getHealth(current) == Health.HEALTHY && !starting) {
      return;
    }
    GatewayLink best = findBestLink();
    if (best == null
        || current == null
        || starting
        || getHealth(best).compareTo(getHealth(current)) < 0) {
      moveTo(best);
    }
  }

  private void moveTo(@Nullable GatewayLink next) {
    GatewayLink previous = current;
    if (Objects.equals(previous, next)) {
      return;
    }
    current = next;
    moveCount++;
    if (previous != null) {
      previous.connection.setDeferRoles(true);
    }
    if (next != null) {
      next.connection.setDeferRoles(false);
    }
  }

  private ClusterGateways getCluster(GatewayLink link) {
    return Objects.requireNonNull(clusters.get(link.server.cluster()));
  }

  private Health getHealth(GatewayLink link) {
    if (!link.connection.isEstablished()) {
      return Health.DISCONNECTED;
    }
    if (!link.connection.isResponsive() || link.connection.isBypassed()) {
      return Health.SILENT;
    }
    if (roles.getRole(link.server.cluster()) == Role.OFFLINE) {
      return Health.OFFLINE;
    }
    return link.isAvailable() ? Health.HEALTHY : Health.UNAVAILABLE;
  }

  private @Nullable GatewayLink findBestLink() {
    return streamRankedLinks().findFirst().orElse(null);
  }

  /** Returns the established links, the best first. */
  private Stream<GatewayLink> streamRankedLinks() {
    String preferredCluster = selectCluster();
    return streamLinks()
        .filter(link -> link.connection.isEstablished())
        .sorted(
            Comparator.comparing(this::getHealth)
                .thenComparing(link -> !link.server.cluster().equals(preferredCluster))
                .thenComparing(link -> getCluster(link).hasPenalty(link.server))
                .thenComparing(GatewayLink::isAskedToLeave)
                .thenComparingLong(link -> link.rank));
  }

  /**
   * A client beside a cluster keeps its gateway through a switchover. Any other follows the Active.
   */
  private String selectCluster() {
    String owner = roles.getOwner();
    String peer = roles.getPeer(owner);
    ClusterGateways ownerGateways = clusters.get(owner);
    ClusterGateways peerGateways = peer == null ? null : clusters.get(peer);
    if (peer == null || ownerGateways == null || peerGateways == null) {
      return owner;
    }
    long ownerNanos = ownerGateways.getMinLatencyNanos();
    return peerGateways.getMinLatencyNanos()
            < Math.min(ownerNanos / NEAR_FACTOR, ownerNanos - NEAR_MARGIN_NANOS)
        ? peer
        : owner;
  }

  /** Must be called every {@link ServerConnection#TICK_INTERVAL}. */
  void maintainLinks() {
    clusters.values().forEach(cluster -> cluster.maintainLinks(current));
    if (fallbacks.values().removeIf(fallback -> fallback.endNanos() < scheduler.getNanoTime())) {
      host.onStateChange();
    }

    GatewayLink best = findBestLink();
    if (best != null && !best.equals(current) && !best.isProbing()) {
      // An idle connection may have died unnoticed. A late answer shows that the gateway is still
      // overloaded, and each move sends all unanswered requests again.
      best.sendProbe(delayNanos -> {
        if (delayNanos <= getProbeTimeoutNanos() && best.equals(findBestLink())) {
          moveTo(best);
          host.onStateChange();
        }
      });
    }
  }

  /** Must follow each request. Probes run while any is unanswered, and a fast one causes none. */
  void startProbes() {
    if (!probeScheduled) {
      probeScheduled = true;
      scheduler.schedule(PROBE_INTERVAL, probeTask);
    }
  }

  private void probeGateway() {
    probeScheduled = false;
    GatewayLink link = current;
    if (link == null || !link.connection.isEstablished() || !link.hasUnansweredRequest()) {
      return;
    }
    startProbes();
    if (!link.isProbing()) {
      link.sendProbe(delayNanos -> {});
    } else if (isOverdue(link)) {
      streamRankedLinks()
          .filter(other -> !other.isProbing() && getHealth(other).compareTo(getHealth(link)) <= 0)
          .findFirst()
          .ifPresent(other -> other.sendProbe(delayNanos -> leaveIfOverdue(link, other)));
    }
  }

  private boolean isOverdue(GatewayLink link) {
    return link.getProbeDelayNanos() > getProbeTimeoutNanos();
  }

  private long getProbeTimeoutNanos() {
    return scheduler.getNanoTime() < probeTimeoutResetNanos
        ? probeTimeoutNanos
        : MIN_PROBE_TIMEOUT_NANOS;
  }

  private void leaveIfOverdue(GatewayLink link, GatewayLink next) {
    if (link.equals(current) && isOverdue(link)) {
      // The probe may only be queued behind the client's own requests, which follow each move.
      probeTimeoutNanos = Math.min(MAX_PROBE_TIMEOUT_NANOS, 2 * getProbeTimeoutNanos());
      probeTimeoutResetNanos =
          scheduler.getNanoTime() + PROBE_TIMEOUT_MEMORY_NANOS + 2 * probeTimeoutNanos;
      getCluster(link).recordSlowness(link.server);
      moveTo(next);
      // The client does not return before the gateway has answered.
      link.connection.bypassIfSilentSince(link.connection.getMessageCount());
      host.onStateChange();
    }
  }

  /**
   * Returns the route through a gateway, or null if none is connected.
   *
   * @param avoided connections to use only if no other one would do
   */
  @Nullable Route findRoute(
      Destination destination, int partition, Collection<ServerConnection> avoided) {
    String readCluster = null;
    if (destination instanceof Destination.Replica replica) {
      readCluster = replica.cluster();
    } else if (!destination.equals(Destination.OWNER_LEADER)
        && !destination.equals(Destination.ANY_SERVER)) {
      throw new IllegalArgumentException(
          "a gateway does not forward to destination=" + destination);
    }
    GatewayLink link =
        destination.equals(Destination.OWNER_LEADER) ? findLeaderLink(partition) : current;
    if (link != null
        && avoided.contains(link.connection)
        && !destination.equals(Destination.OWNER_LEADER)) {
      link =
          streamRankedLinks()
              .filter(
                  other -> !avoided.contains(other.connection) && other.connection.isResponsive())
              .findFirst()
              .orElse(link);
    }
    if (link == null) {
      return null;
    }
    if (lastRoute == null
        || !lastRoute.connection().equals(link.connection)
        || lastRoute.sessionCount() != link.connection.getSessionCount()
        || lastRoute.roles().version() != roles.version()
        || lastRoute.term() != moveCount
        || !Objects.equals(lastRoute.readCluster(), readCluster)) {
      lastRoute = Route.throughGateway(link.connection, roles, moveCount, readCluster);
    }
    return lastRoute;
  }

  private @Nullable GatewayLink findLeaderLink(int partition) {
    Fallback fallback = fallbacks.isEmpty() ? null : fallbacks.get(partition);
    return fallback != null && fallback.link().connection.isResponsive()
        ? fallback.link()
        : current;
  }

  /**
   * Lets a partition's retries take each gateway in turn until one succeeds. A gateway that looks
   * healthy may be cut off from that partition's replicas, or have missed a recovery.
   *
   * @return whether the partition's route has changed
   */
  boolean recordFailure(int partition, ServerConnection source, Failure failure) {

    GatewayLink link = findLeaderLink(partition);
    if (link == null
        || !link.connection.equals(source)
        || !failure.code().isRetryable()
        || failure.code() == ErrorCode.OVERLOADED
        || failure.code() == ErrorCode.SEQUENCE_GAP) {
      return false;
    }
    List<GatewayLink> links =
        streamRankedLinks().filter(other -> other.connection.isResponsive()).toList();
    if (links.isEmpty()) {
      return false;
    }
    fallbacks.put(
        partition,
        new Fallback(
            links.get((links.indexOf(link) + 1) % links.size()),
            scheduler.getNanoTime() + FALLBACK_NANOS));
    return true;
  }
}
