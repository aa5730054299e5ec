package io.batondb.core.node;

import io.batondb.core.common.ResourceUsage;
import io.batondb.core.common.Responder;
import io.batondb.producer.Destination;
import io.batondb.producer.Expiry;
import io.batondb.producer.PacedTransport;
import io.batondb.producer.PathChoice;
import io.batondb.producer.Router;
import io.batondb.producer.SilenceMonitor;
import io.batondb.producer.WriteForwarder;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Feature;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ClusterRead;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.TimedRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the requests of clients to the leaders of whichever cluster is Active, in paced batches.
 *
 * <p>It shares no state with its server's {@link Node}, and has a thread of its own: it is a client
 * of all servers, with the permissions of a server. So it checks each caller's permission itself.
 * Every call is made on the scheduler's thread. See journal/gateways.md.
 */
public final class Gateway implements ConnectionListener {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** A write is late this long after the mean, which under overload rises with the queues. */
  private static final long LATE_WRITE_MARGIN_NANOS = Duration.ofMillis(60).toNanos();

  /** About a second of writes, so that the backlog of one pause moves the mean little. */
  private static final int MEAN_WRITE_COUNT = 16_384;

  /** What a request costs beyond its rows. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final Duration READ_RETRY_TIME = Duration.ofMillis(500);
  private static final Duration DEFAULT_READ_TIMEOUT = Duration.ofSeconds(30);

  private final String serverName;
  private final Scheduler scheduler;
  private final Transport transport;
  private final GatewaySettings settings;
  private final Subscriptions subscriptions;
  private final ResponseBudget responseBudget;
  private final GatewayPacing pacing;
  private final Map<Connection, GatewaySession> sessions = new LinkedHashMap<>();
  private @Nullable PairView serverView;
  private @Nullable Upstream upstream;
  private boolean stopping;
  private long meanWriteNanos;
  private boolean available;
  private int clientPercent = GatewayStatus.ALL_CLIENTS_PERCENT;

  private final AtomicLong pendingBytes = new AtomicLong();

  private record Upstream(
      Router router, WriteForwarder writes, SilenceMonitor silence, int serverId) {}

  public Gateway(
      String serverName, GatewaySettings settings, Scheduler scheduler, Transport transport) {
    this.serverName = serverName;
    this.settings = settings;
    this.scheduler = scheduler;
    this.transport = transport;
    subscriptions = new Subscriptions(scheduler);
    responseBudget = new ResponseBudget(settings.capacityBytes());
    pacing = new GatewayPacing(scheduler, settings);
  }

  /** Receives each view of the gateway's own server, which names the pair and the first address. */
  public void setServerView(PairView view) {
    serverView = view;
    connectIfNeeded();
  }

  /** The gateways of a small pair have no clients, and then open no connections. */
  private void connectIfNeeded() {
    ServerInfo self = serverView == null ? null : serverView.topology().findServer(serverName);
    if (serverView == null || self == null) {
      return;
    }
    if (upstream != null) {
      upstream.router().setSeeds(List.of(self.address()));
    } else if (!sessions.isEmpty()
        || PathChoice.BY_CLUSTER_SIZE.usesGateways(serverView.topology())) {
      var pacedTransport =
          new PacedTransport(
              transport,
              scheduler,
              pacing.leaderPacer,
              pacing::getLeaderIntervalNanos,
              this::expectFence);
      var router = new Router(List.of(self.address()), scheduler, pacedTransport);
      router.requirePair(serverView.roles().pairId());
      router.actAsGateway();
      router.addViewListener(this::publishView);
      upstream =
          new Upstream(
              router,
              new WriteForwarder(router),
              new SilenceMonitor(router, TICK_INTERVAL),
              self.id());
      router.start();
      tick();
    }
  }

  /** Asks the clients to use other gateways. Their requests are still served. */
  public void announceStop() {
    stopping = true;
    updateAvailability();
  }

  /**
   * Asks all but {@code percent} of the clients to use their spare gateway, which they do within
   * half a second. Each change costs a packet per connection.
   */
  public void setClientPercent(int percent) {
    if (clientPercent != percent) {
      clientPercent = percent;
      sessions.values().forEach(this::sendStatus);
    }
  }

  private void sendStatus(GatewaySession session) {
    session.sendStatus(clientPercent, available);
  }

  /** A server that sheds clients has no time for more packets. */
  private void expectFence() {
    if (clientPercent == GatewayStatus.ALL_CLIENTS_PERCENT) {
      pacing.expectFence();
    }
  }

  /** May be called on any thread. */
  public ResourceUsage getUsage() {
    return new ResourceUsage("gateway_request_bytes", pendingBytes.get(), settings.capacityBytes());
  }

  private @Nullable PairView findView() {
    return upstream == null ? null : upstream.router().getView();
  }

  private void tick() {
    scheduler.schedule(TICK_INTERVAL, this::tick);
    pacing.expirePhase();
    PairView view = findView();
    if (view != null) {
      subscriptions.publishDeferredRoles(view.roles());
      subscriptions.getCatalogFeed().sendPendingChanges();
      if (!sessions.isEmpty()) {
        Objects.requireNonNull(upstream).silence().checkServers();
      }
      updateAvailability();
    }
  }

  private void publishView(PairView view) {
    pacing.followRoles(view.roles());
    subscriptions.publishView(view);
    updateAvailability();
    respondToSubscriptions();
  }

  private void updateAvailability() {
    boolean next = !stopping && upstream != null && upstream.silence().reachesOwnerMajority();
    if (available != next) {
      available = next;
      sessions.values().forEach(this::sendStatus);
    }
  }

  private void respondToSubscriptions() {
    PairView view = findView();
    if (view != null && upstream != null) {
      subscriptions.respondToSubscriptions(view, new LeaderUpdate(upstream.serverId(), List.of()));
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    GatewaySession session = sessions.get(connection);
    if (session == null) {
      session = new GatewaySession(connection, scheduler, pacing, settings.writeLimit());
      sessions.put(connection, session);
      connectIfNeeded();
    }
    if (message instanceof Envelope envelope) {
      var request = new Request(session, envelope);
      try {
        handleRequest(request);
      } catch (BatonException exception) {
        request.respond(Failure.fromException(exception));
      }
      return;
    }
    try {
      handleNotification(session, message);
    } catch (BatonException exception) {
      connection.send(Failure.fromException(exception));
      connection.close();
    }
  }

  private void handleNotification(GatewaySession session, Message message) {
    AccessRules.requirePermission(session.getCaller(), message);
    if (!(message instanceof Subscribe subscription)) {
      throw BatonException.invalid(
          "%s must be sent in an envelope", message.getClass().getSimpleName());
    }
    sendStatus(session);
    subscriptions.addSubscription(session, subscription);
    respondToSubscriptions();
  }

  private void handleRequest(Request request) {
    AccessRules.requirePermission(request.session.getCaller(), request.body);
    if (request.body instanceof Ping) {
      request.respond(request.body);
      return;
    }
    PairView view = findView();
    if (view == null || upstream == null) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE, "the gateway of server=" + serverName + " is starting");
    }
    requireActiveFeature(request.body, view.catalog());
    pacing.clientPacer.countRequest(request.session);
    request.reserveBytes();
    switch (request.body) {
      case WriteRequest write when write.batch().producer().kind() == ProducerId.Kind.CLIENT -> {
        view.topology().requirePartition(write.partition());
        upstream.writes().forwardWrite(write, new ForwardedWrite(request));
      }
      case ReadRequest read -> forwardRead(request, read, read.consistency(), null);
      case CursorRequest read -> forwardRead(request, read, read.consistency(), null);
      case ClusterRead(String cluster, ReadRequest read) ->
          forwardRead(request, read, read.consistency(), cluster);
      case AdminRequest admin ->
          upstream
              .router()
              .send(
                  new Destination.Server(upstream.serverId()),
                  AdminRequest.attributeToCaller(admin, request.session.getCaller()),
                  request::respond);
      default ->
          throw BatonException.invalid(
              "a gateway forwards only reads, admin requests and the writes of clients, not this %s",
              request.body.getClass().getSimpleName());
    }
  }

  /** A leader that cannot decode {@code request} would close the connection of all clients. */
  private static void requireActiveFeature(Message request, Catalog catalog) {
    Feature feature = request.getFeature();
    if (!feature.isActiveAt(catalog.featureLevel())
        && request instanceof WriteRequest write
        && write.catalogVersion() > catalog.version()) {
      throw createMissingCatalogException(write.catalogVersion());
    }
    feature.requireActiveAt(catalog.featureLevel());
  }

  private static BatonException createMissingCatalogException(long catalogVersion) {
    return new BatonException(
        ErrorCode.UNAVAILABLE,
        "the gateway does not have catalogVersion=" + catalogVersion + " yet");
  }

  private void forwardRead(
      Request request,
      RelayRequest.Relayable read,
      Consistency consistency,
      @Nullable String cluster) {
    Router router = Objects.requireNonNull(upstream).router();
    // A server takes this version for the gateway's, and sends no earlier change.
    if (read instanceof ReadRequest rows
        && rows.catalogVersion() > Objects.requireNonNull(router.getView()).catalog().version()) {
      throw createMissingCatalogException(rows.catalogVersion());
    }
    Responder responder =
        responseBudget.limitResponder(
            request.session, new Responder(request::respond, router::getView));
    router.forwardCall(
        consistency == Consistency.STRONG
            ? Destination.OWNER_LEADER
            : new Destination.Replica(cluster),
        read,
        READ_RETRY_TIME,
        read instanceof TimedRequest timed && timed.timeoutMillis() != TimedRequest.NO_TIMEOUT
            ? Duration.ofMillis(timed.timeoutMillis())
            : DEFAULT_READ_TIMEOUT,
        responder::respond,
        responder::fail);
  }

  @Override
  public void onClose(Connection connection) {
    GatewaySession session = sessions.remove(connection);
    if (session != null) {
      session.connected = false;
      subscriptions.removeSubscription(session);
      responseBudget.removeConnection(session);
    }
  }

  /** One request, from its arrival to its response. */
  private final class Request {
    final GatewaySession session;
    final Message body;
    private final long requestId;
    private int reservedBytes;

    Request(GatewaySession session, Envelope envelope) {
      this.session = session;
      body = envelope.body();
      requestId = envelope.requestId();
      session.countRequest();
    }

    void reserveBytes() {
      if (pendingBytes.get() >= settings.capacityBytes()) {
        throw new BatonException(
            ErrorCode.OVERLOADED,
            "the gateway of server="
                + serverName
                + " has "
                + pendingBytes
                + " bytes of unanswered requests");
      }
      Message inner = body instanceof ClusterRead wrapper ? wrapper.read() : body;
      reservedBytes =
          REQUEST_OVERHEAD_BYTES
              + (inner instanceof RelayRequest.Relayable data ? data.countPayloadBytes() : 0);
      pendingBytes.addAndGet(reservedBytes);
    }

    void respond(Message response) {
      session.send(prepareResponse(response));
      session.countResponse();
    }

    /** The client gets the roles and the catalog that the response may depend on before it. */
    private Envelope prepareResponse(Message response) {
      pendingBytes.addAndGet(-reservedBytes);
      subscriptions.sendDeferredRoles(session);
      if (session.isStatusOutdated()) {
        sendStatus(session);
      }
      return new Envelope(
          requestId,
          subscriptions
              .getCatalogFeed()
              .prepareResponse(
                  session, body, Node.limitToPeer(Release.CURRENT, session, response)));
    }
  }

  private final class ForwardedWrite extends GatewaySession.OpenWrite
      implements WriteForwarder.Receiver {
    private final Request request;
    private final long arrivalNanos = scheduler.getNanoTime();

    ForwardedWrite(Request request) {
      this.request = request;
      request.session.addWrite(this);
    }

    @Override
    public void acknowledge(WriteResponse response, Expiry expiry) {
      request.session.sendBefore(request.prepareResponse(response), expiry);
      request.session.countResponse();
      long excessNanos = scheduler.getNanoTime() - arrivalNanos - meanWriteNanos;
      meanWriteNanos += excessNanos / MEAN_WRITE_COUNT;
      request.session.removeWrite(this, /* late= */ excessNanos > LATE_WRITE_MARGIN_NANOS);
    }

    @Override
    public void fail(Failure failure) {
      request.respond(failure);
      request.session.removeWrite(this, /* late= */ false);
    }

    @Override
    public boolean isConnected() {
      return request.session.connected;
    }
  }
}
