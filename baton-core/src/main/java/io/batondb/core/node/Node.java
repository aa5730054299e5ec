package io.batondb.core.node;

import io.batondb.core.common.NodeSettings;
import io.batondb.core.common.Responder;
import io.batondb.core.control.clock.AgreedClock;
import io.batondb.core.control.disk.DiskCheck;
import io.batondb.core.control.disk.DiskRegistration;
import io.batondb.core.control.disk.ResumeCheck;
import io.batondb.core.control.disk.StartGuard;
import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.metadata.ReleaseRegistration;
import io.batondb.core.control.metadata.SavedDocuments;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.control.status.WriteHealth;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.node.metrics.NodeMetrics;
import io.batondb.core.node.metrics.RequestTracker;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Feature;
import io.batondb.protocol.Message;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.ChangeRequest;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.ForwardingNotice;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.schema.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one storage server, without I/O. Every call is made on the scheduler's
 * thread. An exception that escapes a call is a violated invariant, and the process must halt.
 */
public final class Node implements ConnectionListener {
  private static final Duration CLIENT_PERCENT_INTERVAL = Duration.ofMillis(250);

  private final String serverName;
  private final NodeSettings settings;
  private final NodeEnvironment environment;
  private final MetadataCache metadata = new MetadataCache();
  private final Supplier<@Nullable PairView> views = metadata::findView;
  private final Subscriptions subscriptions;
  private final ForwardingSessions forwardingSessions;
  private final RequestTracker requests;
  private final ResponseBudget responseBudget;
  private SavedDocuments savedDocuments = SavedDocuments.NONE;
  private @Nullable RunningNode running;
  private @Nullable StartGuard startGuard;
  private @Nullable ResumeCheck resumeCheck;
  private @Nullable DiskRegistration diskRegistration;

  public Node(String serverName, NodeSettings settings, NodeEnvironment environment) {
    this.serverName = serverName;
    this.settings = settings;
    this.environment = environment;
    subscriptions = new Subscriptions(environment.scheduler());
    forwardingSessions = new ForwardingSessions(environment.scheduler());
    responseBudget = new ResponseBudget(settings.cacheBytes());
    requests = new RequestTracker(environment.scheduler()::getNanoTime);
  }

  /**
   * Passes each new view to {@code listener}. If added before {@link #start}, it runs before the
   * stores are first used.
   */
  public void addViewListener(Consumer<PairView> listener) {
    metadata.addListener(listener);
  }

  /**
   * Passes to {@code listener}, every 250 ms, the share of its gateway's clients that this server
   * can carry.
   */
  public void followClientPercent(IntConsumer listener) {
    listener.accept(running == null ? 100 : running.getClientPercent());
    environment.scheduler().schedule(CLIENT_PERCENT_INTERVAL, () -> followClientPercent(listener));
  }

  /** Makes this server run as {@code release}, before {@link #start}. */
  public void setRelease(Release release) {
    metadata.setRelease(release);
  }

  /** Sets the copies of the previous run, before {@link #start}. */
  public void setSavedDocuments(SavedDocuments documents) {
    savedDocuments = documents;
  }

  /** See {@link MetadataCache#setSavedRoleVersion}. */
  public void setSavedRoleVersion(long version) {
    metadata.setSavedRoleVersion(version);
    continueAfterCopy();
  }

  /** See {@link MetadataCache#setSavedTables}. */
  public void setSavedTables(List<Table> tables) {
    metadata.setSavedTables(tables);
    continueAfterCopy();
  }

  private void continueAfterCopy() {
    if (running != null) {
      running.onViewChanged(metadata.getView());
    }
  }

  /** Starts the replicas once the role store has confirmed the disk, or a {@link ResumeCheck}. */
  public void start() {
    metadata.addListener(this::onViewChanged);
    metadata.watch(environment.roleStore());
    if (startGuard == null) {
      resumeCheck =
          ResumeCheck.tryStart(
              serverName, environment.toControlEnvironment(), metadata, this::resumeRunning);
      startGuard = resumeCheck == null ? null : resumeCheck.getGuard();
    }
  }

  private void resumeRunning(ServerInfo self, DiskRegistration registration) {
    new ReleaseRegistration(self.id(), environment.scheduler(), environment.roleStore(), metadata)
        .watchRestores();
    startRunning(self, registration);
  }

  private void onViewChanged(PairView view) {
    if (running != null) {
      running.onViewChanged(view);
    } else if (startGuard == null || (resumeCheck != null && resumeCheck.tryCancel())) {
      resumeCheck = null;
      ServerInfo self =
          Optional.ofNullable(view.topology().findServer(serverName))
              .orElseThrow(() ->
                  BatonException.invalid(
                      "name=%s is not a server of pair=%s", serverName, view.roles().pairName()));
      var diskCheck =
          new DiskCheck(
              self,
              environment.toControlEnvironment(),
              metadata,
              registration -> registerRelease(self, registration));
      startGuard = diskCheck.getGuard();
      diskCheck.start();
    }
  }

  private void registerRelease(ServerInfo self, DiskRegistration registration) {
    RoleStore store = environment.roleStore();
    new ReleaseRegistration(self.id(), environment.scheduler(), store, metadata)
        .start(
            () -> savedDocuments.offerTo(metadata, store, () -> startRunning(self, registration)));
  }

  private void startRunning(ServerInfo self, DiskRegistration registration) {
    diskRegistration = registration;
    running =
        new RunningNode(
            self, settings, environment, metadata, subscriptions, registration, requests, this);
    running.start();
    running.onViewChanged(metadata.getView());
    running.respondToSubscriptions();
  }

  public @Nullable PairView getView() {
    return metadata.findView();
  }

  /**
   * Returns null until a transaction has confirmed the documents, and the replicas have started.
   */
  public @Nullable MetadataCache findMetadata() {
    return running == null ? null : metadata;
  }

  /** Returns the documents of {@link #findMetadata}, and the record of this server's disk. */
  public List<CachedDocument> listDocuments() {
    var documents = new ArrayList<>(metadata.listDocuments());
    documents.add(Objects.requireNonNull(diskRegistration).createFirstRecord());
    return documents;
  }

  public WriteHealth getWriteHealth() {
    return running == null ? WriteHealth.STARTING : running.getWriteHealth();
  }

  public long getLeaseRemainingNanos() {
    return running == null ? 0 : running.getLeaseRemainingNanos();
  }

  /** Returns whether this server has a lease, and its cluster is Active. */
  public boolean isActive() {
    return running != null && running.isActive();
  }

  /** Returns whether every replica of this server has caught up. */
  public boolean isReady() {
    return running != null && running.isReady();
  }

  /**
   * Returns the applied log of this server's replica of {@code partition}, or null if it runs none.
   */
  public @Nullable AppliedLog findLog(int partition) {
    return running == null ? null : running.findLog(partition);
  }

  /** Returns null until the replicas have started. */
  public @Nullable AgreedClock findClock() {
    return running == null ? null : running.getClock();
  }

  /** Passes the metrics to {@code onMetrics}, or nothing until the replicas have started. */
  public void collectMetrics(Consumer<Optional<NodeMetrics>> onMetrics) {
    if (running == null) {
      onMetrics.accept(Optional.empty());
    } else {
      running.collectMetrics(metrics -> onMetrics.accept(Optional.of(metrics)));
    }
  }

  /** Returns what this server has seen of the disks of {@code serverId}. */
  public List<DiskObservation> getObservations(int serverId) {
    return running == null ? List.of() : running.getWitness().getObservations(serverId);
  }

  /** Transfers this server's leaderships, and then runs {@code onStopped}. */
  public void stopGracefully(Runnable onStopped) {
    if (running == null) {
      onStopped.run();
    } else {
      running.stopGracefully(
          () -> Objects.requireNonNull(diskRegistration).writeResumeState(metadata, onStopped));
    }
  }

  @Override
  public void onMessage(Connection socket, Message message) {
    Connection connection = forwardingSessions.receiveMessage(socket, message);
    if (!authorizeMessage(connection, message)) {
      return;
    }
    switch (message) {
      case Envelope(long requestId, RelayRequest relayed) ->
          relayRequest(connection, requestId, relayed);
      case Envelope envelope ->
          handleRequest(
              AdminRequest.attributeToCaller(envelope.body(), connection.getCaller()),
              createResponder(connection, envelope));
      case Subscribe subscription -> {
        subscriptions.addSubscription(connection, subscription);
        if (running != null) {
          running.respondToSubscriptions();
        }
      }
      case ForwardingNotice _ -> forwardingSessions.addSession(connection);
      case PeerMessage.Hello hello -> acceptPeer(connection, hello);
      default -> handlePeerMessage(connection, message);
    }
  }

  /** Answers FORBIDDEN and returns false if the caller lacks the permission for {@code message}. */
  private boolean authorizeMessage(Connection connection, Message message) {
    Message body = message instanceof Envelope envelope ? envelope.body() : message;
    try {
      AccessRules.requirePermission(connection.getCaller(), body);
      return true;
    } catch (BatonException refusal) {
      if (message instanceof Envelope envelope) {
        createResponder(connection, envelope).fail(refusal);
      } else {
        connection.send(Failure.fromException(refusal));
        connection.close();
      }
      return false;
    }
  }

  /** A server that has no other leader to forward to treats the request as a direct one. */
  private void relayRequest(Connection connection, long requestId, RelayRequest relayed) {
    if (!relayed.direct()) {
      subscriptions.watchRoute(connection, relayed.request());
    }
    int leaderId = subscriptions.getLeaderFeed().getLeaderId(relayed.request().partition());
    if (!relayed.direct() && running != null && running.getRelay().canReach(leaderId)) {
      running
          .getRelay()
          .forwardRequest(
              relayed, leaderId, createResponder(connection, new Envelope(requestId, relayed)));
    } else {
      handleRequest(
          relayed.request(),
          createResponder(
              connection, new Envelope(requestId, relayed.hedged() ? relayed : relayed.request())));
    }
  }

  private Responder createResponder(Connection connection, Envelope request) {
    Message body =
        request.body() instanceof RelayRequest relayed ? relayed.request() : request.body();
    Consumer<Message> send = requests.trackRequest(connection, request);
    var responder = new Responder(new ResponseSender(connection, body, send), views);
    return (body instanceof PartitionRequest && !(body instanceof WriteRequest))
            || body instanceof ChangeRequest
        ? responseBudget.limitResponder(connection, responder)
        : responder;
  }

  /** A class, because the servers' JVM options make a capturing lambda slow to allocate. */
  private final class ResponseSender implements Consumer<Message> {
    private final Connection connection;
    private final Message request;
    private final Consumer<Message> send;

    ResponseSender(Connection connection, Message request, Consumer<Message> send) {
      this.connection = connection;
      this.request = request;
      this.send = send;
    }

    @Override
    public void accept(Message response) {
      if (response instanceof Failure) {
        // The cause may be a role change or an election that the client has not heard of.
        subscriptions.watchRoute(connection, request);
      }
      Message limited = limitToPeer(metadata.getRelease(), connection, response);
      send.accept(subscriptions.getCatalogFeed().prepareResponse(connection, request, limited));
      // After a success, so that the client does not send the request again.
      subscriptions.sendRouteChanges(connection);
    }
  }

  /** Returns {@code response}, or a failure if the caller's release cannot decode it. */
  static Message limitToPeer(Release own, Connection connection, Message response) {
    Feature feature = response.getFeature();
    Release peer = connection.getPeerRelease();
    return feature.isActiveAt(own.negotiateLevel(peer))
        ? response
        : new Failure(
            ErrorCode.CONFLICT,
            "the response needs featureLevel=%d for %s, but the caller has %s; upgrade it to the server's %s"
                .formatted(feature.level(), feature.name(), peer.describe(), own.describe()));
  }

  private void handleRequest(Message request, Responder responder) {
    try {
      if (request instanceof Ping) {
        responder.respond(request);
      } else if (request instanceof PeerMessage.DiskQuery query
          && startGuard != null
          && startGuard.receiveQuery(query)) {
        responder.respond(new PeerMessage.DiskResponse(true, List.of(), List.of(), List.of()));
      } else if (running == null) {
        responder.fail(
            ErrorCode.UNAVAILABLE,
            "server=" + serverName + " is starting, and waits for the role store");
      } else if (request instanceof PeerMessage.DiskQuery query) {
        responder.respond(running.handleDiskQuery(query));
      } else {
        request.getFeature().requireActiveAt(metadata.getCatalog().featureLevel());
        running.handleRequest(request, responder);
      }
    } catch (BatonException exception) {
      responder.fail(exception);
    }
  }

  private void acceptPeer(Connection connection, PeerMessage.Hello hello) {
    if (running == null) {
      if (startGuard != null) {
        startGuard.recordContact(hello.pairId(), hello.recipient());
      }
      connection.close();
    } else {
      running.getPeerSessions().receiveHello(connection, hello);
    }
  }

  private void handlePeerMessage(Connection connection, Message message) {
    if (running == null) {
      PeerSessions.refuseMessage(connection, message);
      return;
    }
    PeerMessage.Hello sender = running.getPeerSessions().authenticateSender(connection, message);
    if (sender != null) {
      running.handlePeerMessage(sender, message);
    }
  }

  @Override
  public void onClose(Connection socket) {
    Connection connection = forwardingSessions.removeSession(socket);
    if (running != null) {
      running.getPeerSessions().removeConnection(connection);
    }
    responseBudget.removeConnection(connection);
    subscriptions.removeSubscription(connection);
  }
}
