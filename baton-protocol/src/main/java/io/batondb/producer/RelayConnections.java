package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's client connections to the other servers of its cluster, on which it forwards requests.
 * They are open before they are needed. A forwarded request passes the same queues and limits as a
 * direct one.
 */
public final class RelayConnections {
  private final ServerInfo self;
  private final Scheduler scheduler;
  private final Transport transport;
  private final Supplier<PairView> views;
  private Map<Integer, ServerConnection> connections = new TreeMap<>();
  private long topologyVersion = -1;
  private long nextCheckNanos;
  private long pushedCatalogVersion;

  public RelayConnections(
      ServerInfo self, Scheduler scheduler, Transport transport, Supplier<PairView> views) {
    this.self = self;
    this.scheduler = scheduler;
    this.transport = transport;
    this.views = views;
  }

  /** Follows the topology, and reconnects to the servers that are alive. Call it on every tick. */
  public void maintainConnections(IntPredicate isAlive) {
    if (topologyVersion != views.get().topology().version()) {
      topologyVersion = views.get().topology().version();
      connectToServers(views.get().topology().getServers(self.cluster()));
    }
    connections.forEach((serverId, connection) -> {
      if (isAlive.test(serverId)) {
        connection.expediteReconnect();
      }
    });
    if (scheduler.getNanoTime() >= nextCheckNanos) {
      nextCheckNanos = scheduler.getNanoTime() + ServerConnection.TICK_INTERVAL.toNanos();
      connections.values().forEach(ServerConnection::checkResponsiveness);
    }
  }

  private void connectToServers(List<ServerInfo> servers) {
    Map<Integer, ServerConnection> unused = connections;
    connections = new TreeMap<>();
    for (ServerInfo server : servers) {
      ServerConnection existing = unused.get(server.id());
      if (existing != null && existing.getAddress().equals(server.address())) {
        connections.put(server.id(), existing);
        unused.remove(server.id());
      } else if (server.id() != self.id()) {
        var connection =
            new ServerConnection(server.address(), scheduler, transport, new RelayHost());
        connections.put(server.id(), connection);
        connection.connect();
      }
    }
    unused.values().forEach(ServerConnection::close);
  }

  public boolean isResponsive(int serverId) {
    ServerConnection connection = connections.get(serverId);
    return connection != null && connection.isResponsive();
  }

  /** Requires {@link #isResponsive}. If the connection is lost, the response is OUTCOME_UNKNOWN. */
  public void sendRequest(int serverId, Message request, Consumer<Message> onResponse) {
    Objects.requireNonNull(connections.get(serverId))
        .send(request, response -> onResponse.accept(checkCatalog(response)));
  }

  /** Rows may have a new column, so they must not reach a client before the catalog can. */
  private Message checkCatalog(Message response) {
    return response instanceof ReadResponse
            && pushedCatalogVersion > views.get().catalog().version()
        ? new Failure(
            ErrorCode.UNAVAILABLE,
            "this server does not have catalogVersion=" + pushedCatalogVersion + " yet")
        : response;
  }

  /** Subscribes with the pair's id, so that a server of another pair refuses the connection. */
  private final class RelayHost implements ServerConnection.Host {
    @Override
    public Subscribe createSubscription(boolean deferRoles) {
      PairView view = views.get();
      return new Subscribe(
          view.roles().pairId(),
          view.roles().version(),
          view.topology().version(),
          view.catalog().version(),
          true);
    }

    @Override
    public @Nullable String findMismatch(Message message) {
      return null;
    }

    @Override
    public void onPush(Message message) {
      if (message instanceof Catalog catalog) {
        pushedCatalogVersion = Math.max(pushedCatalogVersion, catalog.version());
      } else if (message instanceof CatalogDelta delta) {
        pushedCatalogVersion = Math.max(pushedCatalogVersion, delta.version());
      }
    }

    @Override
    public void onStateChange() {}

    @Override
    public void onDisconnect() {}
  }
}
