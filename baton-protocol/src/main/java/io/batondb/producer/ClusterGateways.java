package io.batondb.producer;

import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.RowKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A client's two connections to one cluster. Each client ranks the servers by a hash of its own,
 * and connects to the first two that it does not exclude. A penalty ends after a random time, so
 * clients return to a recovered server one by one, and are spread as evenly as before.
 */
final class ClusterGateways {
  private static final int LINK_COUNT = 2;

  /** From this level on, the server loses its connection. Below it, it only becomes the spare. */
  private static final int EXCLUSION_LEVEL = 2;

  private static final int MAX_LEVEL = 4;
  private static final long PENALTY_UNIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PENALTY_MEMORY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MAX_REPLACEMENT_INTERVAL_TICKS = 16;

  /** Lasts between 2<sup>level</sup> units and twice that. */
  private record Penalty(int level, long endNanos) {}

  private final Scheduler scheduler;
  private final Transport transport;
  private final ServerConnection.Host host;
  private final long rankSeed;
  private final List<GatewayLink> links = new ArrayList<>();
  private final Map<Integer, Penalty> penalties = new HashMap<>();
  private List<ServerInfo> rankedServers = List.of();
  private long minLatencyNanos = Long.MAX_VALUE;
  private int replacementIntervalTicks = 1;
  private int ticksUntilReplacement;

  ClusterGateways(Scheduler scheduler, Transport transport, ServerConnection.Host host) {
    this.scheduler = scheduler;
    this.transport = transport;
    this.host = host;
    rankSeed = scheduler.getRandom().nextLong();
  }

  List<GatewayLink> getLinks() {
    return links;
  }

  /** Returns the shortest round trip to any of the cluster's servers, or {@link Long#MAX_VALUE}. */
  long getMinLatencyNanos() {
    links.forEach(
        link -> minLatencyNanos = Math.min(minLatencyNanos, link.connection.getMinLatencyNanos()));
    return minLatencyNanos;
  }

  void setServers(List<ServerInfo> servers) {
    rankedServers = servers.stream().sorted(Comparator.comparingLong(this::computeRank)).toList();
    penalties.keySet().retainAll(servers.stream().map(ServerInfo::id).toList());
    List.copyOf(links).stream()
        .filter(link -> !servers.contains(link.server))
        .forEach(this::closeLink);
    addLinks();
  }

  private long computeRank(ServerInfo server) {
    return RowKeys.mixBits(rankSeed + server.id());
  }

  private void closeLink(GatewayLink link) {
    links.remove(link);
    link.connection.close();
  }

  private void addLinks() {
    for (ServerInfo server : selectServers()) {
      if (links.size() < LINK_COUNT
          && links.stream().noneMatch(link -> link.server.equals(server))) {
        links.add(new GatewayLink(server, computeRank(server), scheduler, transport, host));
      }
    }
  }

  /** If all servers are excluded, those whose penalties end first are tried again. */
  private List<ServerInfo> selectServers() {
    return penalties.isEmpty()
        ? rankedServers.subList(0, Math.min(LINK_COUNT, rankedServers.size()))
        : rankedServers.stream()
            .sorted(Comparator.comparingLong(server -> getPenaltyNanos(server, EXCLUSION_LEVEL)))
            .limit(LINK_COUNT)
            .toList();
  }

  boolean hasPenalty(ServerInfo server) {
    return getPenaltyNanos(server, 1) > 0;
  }

  /** Returns the remaining time of a penalty of at least {@code minLevel}, or 0. */
  private long getPenaltyNanos(ServerInfo server, int minLevel) {
    Penalty penalty = penalties.get(server.id());
    return penalty == null || penalty.level() < minLevel
        ? 0
        : Math.max(0, penalty.endNanos() - scheduler.getNanoTime());
  }

  /** Records that the client has left {@code server} because it was slow. */
  void recordSlowness(ServerInfo server) {
    addPenalty(server, 1);
  }

  private void addPenalty(ServerInfo server, int minLevel) {
    Penalty previous = penalties.get(server.id());
    int level =
        Math.max(minLevel, previous == null ? 0 : Math.min(MAX_LEVEL, previous.level() + 1));
    long minNanos = PENALTY_UNIT_NANOS << level;
    penalties.put(
        server.id(),
        new Penalty(
            level,
            scheduler.getNanoTime() + scheduler.getRandom().nextLong(minNanos, 2 * minNanos)));
  }

  /**
   * Replaces at most one connection, never {@code current}. Must be called every {@link
   * ServerConnection#TICK_INTERVAL}.
   */
  void maintainLinks(@Nullable GatewayLink current) {
    long nowNanos = scheduler.getNanoTime();
    penalties.values().removeIf(penalty -> nowNanos - penalty.endNanos() > PENALTY_MEMORY_NANOS);
    // While the Active is down, no gateway is available, and another one would not help.
    boolean expectsAvailable = current != null && current.isAvailable();
    for (GatewayLink link : links) {
      if ((link.isDown() || (expectsAvailable && !link.isAvailable()))
          && getPenaltyNanos(link.server, EXCLUSION_LEVEL) == 0) {
        addPenalty(link.server, EXCLUSION_LEVEL);
      }
    }
    if (links.stream().allMatch(link -> link.connection.isResponsive() && link.isAvailable())) {
      replacementIntervalTicks = 1;
      ticksUntilReplacement = 0;
    }
    if (ticksUntilReplacement > 0) {
      ticksUntilReplacement--;
      return;
    }
    List<ServerInfo> selected = selectServers();
    links.stream()
        .filter(link -> !link.equals(current) && !selected.contains(link.server))
        .findFirst()
        .ifPresent(link -> {
          closeLink(link);
          addLinks();
          // A whole cluster may be down for hours.
          ticksUntilReplacement = replacementIntervalTicks - 1;
          replacementIntervalTicks =
              Math.min(MAX_REPLACEMENT_INTERVAL_TICKS, 2 * replacementIntervalTicks);
        });
  }
}
