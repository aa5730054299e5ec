package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CatalogNotice;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the right server of a pair, directly ({@link RoutingTable}) or through gateways
 * ({@link GatewayTable}). It subscribes on each connection, so a role change or a new leader
 * reaches it as a push, and the connections to the Standby are open before a switchover.
 *
 * <p>Deadlines are values of {@link Scheduler#getNanoTime}. Writes go through a {@link
 * ProducerPipeline}.
 */
public final class Router {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  /** A larger request waits for a direct connection. */
  private static final int MAX_RELAYED_BYTES = 2 << 20;

  /** With more seed addresses, a client probably needs none of them for longer. */
  private static final int MAX_SEEDS_DIALED_TOGETHER = 10;

  private static final int SEED_SAMPLE_SIZE = 3;

  private List<String> seeds;
  private PathChoice pathChoice = PathChoice.DIRECT;

  /** Null while requests go directly. Otherwise {@link #routingTable} has only seeds. */
  private @Nullable GatewayTable gateways;

  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private final RoutingRules rules;
  private final Scheduler scheduler;
  private final ViewTracker viewTracker = new ViewTracker();
  private final RoutingTable routingTable;
  private final OperationSet operations;
  private final List<Consumer<PairView>> viewListeners = new CopyOnWriteArrayList<>();
  private Scheduler.@Nullable Cancellable tickTimer;
  private final Transport transport;

  /** Null once the pair is known. */
  private @Nullable PairSelection pairSelection;

  private long seedAnswerDeadlineNanos = NO_DEADLINE;
  private long routeVersion;
  private boolean closed;

  /** Creates a router that follows the Active. {@code seeds} are {@code host:port} addresses. */
  public Router(List<String> seeds, Scheduler scheduler, Transport transport) {
    this(seeds, null, scheduler, transport);
  }

  /**
   * Creates a router. The constructor may run on any thread.
   *
   * @param pinnedCluster if not null, a request reaches the other cluster only if its {@link
   *     Destination} names it, and writes and strong reads fail with NOT_ACTIVE instead of
   *     following the Active
   */
  public Router(
      List<String> seeds,
      @Nullable String pinnedCluster,
      Scheduler scheduler,
      Transport transport) {
    if (seeds.isEmpty()) {
      throw BatonException.invalid("seeds is empty; expected at least one host:port");
    }
    this.seeds = List.copyOf(seeds);
    rules = new RoutingRules(pinnedCluster);
    this.scheduler = scheduler;
    operations = new OperationSet(scheduler);
    this.transport = transport;
    pairSelection = new PairSelection(seeds);
    routingTable =
        new RoutingTable(
            pinnedCluster,
            scheduler,
            address ->
                new ServerConnection(address, scheduler, transport, new ConnectionHost(address)));
  }

  /**
   * Refuses the servers of every other pair. Without this call before {@link #start}, {@link
   * PairSelection} decides.
   */
  public void requirePair(String pairId) {
    viewTracker.requirePair(pairId);
    pairSelection = null;
  }

  /** Refuses the seeds of a pair with another name. Must precede {@link #start}. */
  public void requirePairName(String pairName) {
    Objects.requireNonNull(pairSelection).requirePairName(pairName);
  }

  /** The default is DIRECT. Must precede {@link #start}, and needs a router that is not pinned. */
  public void setPathChoice(PathChoice choice) {
    if (isPinned()) {
      throw new IllegalStateException(
          "a gateway does not keep to pinnedCluster=" + rules.pinnedCluster());
    }
    pathChoice = choice;
  }

  /**
   * Lets every server push each change at once, pings it also while idle, and limits the writes in
   * flight to it.
   */
  public void actAsGateway() {
    routingTable.actAsGateway();
  }

  /** Returns whether most servers of the cluster that owns the epoch are responsive. */
  public boolean reachesOwnerMajority() {
    PairView view = getView();
    return view != null
        && routingTable.reachesMajority(view.topology().getServers(view.roles().getOwner()));
  }

  private List<ServerConnection> getConnections() {
    return gateways == null
        ? routingTable.getConnections()
        : Stream.concat(gateways.getConnections().stream(), routingTable.getConnections().stream())
            .toList();
  }

  /** Returns what is wrong with the connections that are down. */
  public List<String> describeProblems() {
    String seedProblem = pairSelection == null ? null : pairSelection.describeProblem();
    return Stream.concat(
            Stream.ofNullable(seedProblem), RoutingErrors.describeProblems(getConnections()))
        .toList();
  }

  /** Replaces the seeds. They are dialed whenever no server is connected. */
  public void setSeeds(List<String> nextSeeds) {
    seeds = List.copyOf(nextSeeds);
  }

  /** Connects to the seeds. */
  public void start() {
    dialSeeds();
    scheduleTick();
  }

  /** Every server may have moved, and a seed's name may lead to new addresses. */
  private boolean needsSeeds() {
    return !closed
        && (pairSelection != null
            || (getConnections().stream().noneMatch(ServerConnection::isEstablished)
                && (gateways == null || gateways.isDown())));
  }

  /** One answer usually identifies the pair, so a client with many seeds dials a few per call. */
  private void dialSeeds() {
    int maxConnectionCount = routingTable.getConnections().size() + SEED_SAMPLE_SIZE;
    for (String seed : orderSeeds(seeds)) {
      transport.resolveEndpoints(
          seed,
          endpoints -> {
            if (pairSelection != null) {
              pairSelection.setEndpoints(seed, endpoints);
            }
            boolean sampled = isSampled(seeds) || isSampled(endpoints);
            for (String endpoint : orderSeeds(endpoints)) {
              if (needsSeeds()
                  && (!sampled || routingTable.getConnections().size() < maxConnectionCount)) {
                routingTable.ensureConnection(endpoint);
              }
            }
          });
    }
  }

  private boolean isSampled(List<String> addresses) {
    return pathChoice != PathChoice.DIRECT && addresses.size() > MAX_SEEDS_DIALED_TOGETHER;
  }

  private List<String> orderSeeds(List<String> addresses) {
    var ordered = new ArrayList<>(addresses);
    for (int index = isSampled(addresses) ? ordered.size() - 1 : 0; index > 0; index--) {
      Collections.swap(ordered, index, scheduler.getRandom().nextInt(index + 1));
    }
    return ordered;
  }

  /** Builds the first view from the seeds' answers, as soon as they identify one pair. */
  private void trySelectPair() {
    PairSelection selection = pairSelection;
    if (selection == null || closed) {
      return;
    }
    List<ServerConnection> connections = routingTable.getConnections();
    boolean waitEnded =
        scheduler.getNanoTime() >= seedAnswerDeadlineNanos
            || connections.stream()
                .filter(connection -> !connection.isFirstDialPending())
                .map(ServerConnection::getAddress)
                .toList()
                .containsAll(selection.listEndpoints());
    PairView selected = selection.selectPair(waitEnded, !transport.getGrants().isEmpty());
    if (selected == null) {
      return;
    }
    requirePair(selected.roles().pairId());
    var documents =
        new ArrayList<Message>(List.of(selected.roles(), selected.topology(), selected.catalog()));
    for (ServerConnection connection : connections) {
      List<Message> answer = selection.getDocuments(connection.getAddress());
      String mismatch = answer.isEmpty() ? null : viewTracker.findMismatch(answer.get(0));
      if (mismatch == null) {
        documents.addAll(answer);
      } else {
        connection.disconnect(mismatch);
      }
    }
    documents.forEach(this::applyPush);
    // Their leaderships arrived before there was a view.
    connections.stream()
        .filter(ServerConnection::isEstablished)
        .forEach(ServerConnection::subscribe);
  }

  /**
   * Closes all connections, and fails unfinished and later requests as if their deadline had
   * passed.
   */
  public void close() {
    closed = true;
    routeVersion++;
    if (tickTimer != null) {
      tickTimer.cancel();
    }
    operations.close();
    getConnections().forEach(ServerConnection::close);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Returns the deadline that is {@code timeout} from now. */
  public long computeDeadline(Duration timeout) {
    long nowNanos = scheduler.getNanoTime();
    return nowNanos + Math.min(TimeUnit.NANOSECONDS.convert(timeout), NO_DEADLINE - nowNanos);
  }

  /**
   * Returns the newest view, or null until a server has answered. No version in it ever decreases.
   */
  public @Nullable PairView getView() {
    return viewTracker.getView();
  }

  /** Passes the view to {@code onView} as soon as there is one, or fails with UNAVAILABLE. */
  public void awaitView(
      long deadlineNanos,
      Consumer<? super PairView> onView,
      Consumer<? super BatonException> onFailure) {
    var wait = new ViewWait(this, deadlineNanos, onView, onFailure);
    operations.add(wait, deadlineNanos);
    scheduler.execute(wait::onRouteChange);
  }

  /** Passes every later view to {@code listener}, before any request is resent because of it. */
  public Scheduler.Cancellable addViewListener(Consumer<PairView> listener) {
    viewListeners.add(listener);
    return () -> viewListeners.remove(listener);
  }

  /**
   * Returns the connected server that most likely leads {@code partition} in {@code cluster}, or
   * null.
   */
  public @Nullable ServerInfo findLeader(String cluster, int partition) {
    PairView view = getView();
    return view == null
        ? null
        : view.topology()
            .findServer(
                routingTable.getLeaderTable(cluster).selectLeaderId(view.topology(), partition));
  }

  /**
   * Makes one attempt. {@code onResponse} gets the response, or a {@link Failure}: the server's;
   * UNAVAILABLE if no server of {@code destination} is connected; OUTCOME_UNKNOWN if the connection
   * closes, as a silent one does after some seconds.
   */
  public void send(Destination destination, Message request, Consumer<Message> onResponse) {
    PairView view = getView();
    try {
      Route route = view == null ? null : findRoute(view, destination, request, List.of());
      if (route == null) {
        throw new BatonException(
            ErrorCode.UNAVAILABLE,
            "no connection to %s: %s".formatted(destination, describeProblems()));
      }
      sendAttempt(route, request, onResponse);
    } catch (BatonException e) {
      scheduler.execute(() -> onResponse.accept(Failure.fromException(e)));
    }
  }

  /**
   * Sends an idempotent {@code request} until it gets a response or an error that is not retryable.
   * A new role record or leader causes an immediate resend, also while an attempt is unanswered. A
   * {@link Catalog} response is part of the view by the time it is delivered.
   *
   * <p>At the deadline it fails with NOT_ACTIVE, OVERLOADED or UNAVAILABLE, or with OUTCOME_UNKNOWN
   * if an {@link AdminRequest} may have changed something.
   *
   * @return stops the retries and suppresses both callbacks
   */
  public <T extends Message> Scheduler.Cancellable call(
      Destination destination,
      Message request,
      Class<T> responseType,
      long deadlineNanos,
      Consumer<? super T> onResponse,
      Consumer<? super BatonException> onFailure) {
    return callWithView(
        destination, view -> request, responseType, deadlineNanos, onResponse, onFailure);
  }

  /**
   * Like {@link #call}, for a request that depends on the current view, such as one with an epoch.
   */
  public <T extends Message> Scheduler.Cancellable callWithView(
      Destination destination,
      Function<PairView, ? extends Message> createRequest,
      Class<T> responseType,
      long deadlineNanos,
      Consumer<? super T> onResponse,
      Consumer<? super BatonException> onFailure) {
    var call =
        new Call<>(
            this,
            new Call.Specification<>(
                destination,
                createRequest,
                responseType,
                deadlineNanos,
                NO_DEADLINE,
                onResponse,
                onFailure));
    call.start();
    return call;
  }

  /** Like {@link #call}, for a gateway: a failure after {@code retryTime} is left to its client. */
  public void forwardCall(
      Destination destination,
      Message request,
      Duration retryTime,
      Duration timeout,
      Consumer<Message> onResponse,
      Consumer<BatonException> onFailure) {
    new Call<>(
            this,
            new Call.Specification<>(
                destination,
                view -> request,
                Message.class,
                computeDeadline(timeout),
                computeDeadline(retryTime),
                onResponse,
                onFailure))
        .start();
  }

  /**
   * Returns why a write must fail instead of being sent or waiting for a route, or null.
   *
   * @param requiredEpoch see {@link PartitionWrite#requiredEpoch}
   */
  public @Nullable BatonException findWriteRefusal(long requiredEpoch) {
    PairView view = getView();
    if (pathChoice != PathChoice.DIRECT && requiredEpoch != PartitionWrite.ANY_EPOCH) {
      return BatonException.invalid("a gateway does not keep to requiredEpoch=%d", requiredEpoch);
    }
    return view == null ? null : rules.findWriteRefusal(view.roles(), requiredEpoch);
  }

  boolean isPinned() {
    return rules.pinnedCluster() != null;
  }

  /** Returns a number that changes whenever {@link #findWriteRoute} may give another result. */
  long getRouteVersion() {
    return routeVersion;
  }

  HedgePolicy getHedgePolicy() {
    return hedgePolicy;
  }

  /** See {@link RoutingTable#findRelayRoute}. */
  @Nullable Route findRelayRoute(int partition, Route lateRoute, int hedgeIndex) {
    return routingTable.findRelayRoute(
        Objects.requireNonNull(getView()).topology(), partition, lateRoute, hedgeIndex);
  }

  OperationSet getOperations() {
    return operations;
  }

  /**
   * Returns null while no server of {@code destination} is connected.
   *
   * @throws BatonException if the request cannot be routed at all
   */
  @Nullable Route findRoute(
      PairView view,
      Destination destination,
      Message request,
      Collection<ServerConnection> avoided) {
    int partition = getPartition(request);
    rules.validateDestination(view, destination, partition);
    if (closed) {
      return null;
    }
    return gateways != null
        ? gateways.findRoute(destination, avoided)
        : routingTable.findRoute(view, destination, partition, avoided);
  }

  /**
   * Returns null if a write has nowhere to go at present. See {@link
   * RoutingRules#findWriteDestination}.
   */
  @Nullable Route findWriteRoute(int partition) {
    PairView view = getView();
    if (closed || view == null) {
      return null;
    }
    Destination destination = rules.findWriteDestination(view.roles());
    if (destination == null) {
      return null;
    }
    return gateways != null
        ? gateways.findRoute(Destination.OWNER_LEADER, List.of())
        : routingTable.findRoute(view, destination, partition, List.of());
  }

  private static int getPartition(Message request) {
    return request instanceof PartitionRequest addressed ? addressed.partition() : 0;
  }

  private static boolean isRelayable(Message request) {
    return request instanceof RelayRequest.Relayable relayable
        && relayable.countPayloadBytes() <= MAX_RELAYED_BYTES;
  }

  void sendAttempt(Route route, Message request, Consumer<Message> onResponse) {
    int partition = getPartition(request);
    if (gateways != null) {
      gateways.startProbes();
    }
    route
        .connection()
        .send(
            route.relayed() && isRelayable(request)
                ? new RelayRequest(false, false, (RelayRequest.Relayable) request)
                : route.addressToGateway(request),
            response -> {
              if (response instanceof Failure failure
                  && failure.code() == ErrorCode.NOT_LEADER
                  && !route.gateway()) {
                routeVersion++;
                if (!isRelayable(request)) {
                  routingTable.expediteReconnect((int) failure.detail());
                }
                routingTable.applyHint(
                    Objects.requireNonNull(getView()).topology(),
                    partition,
                    route.connection(),
                    (int) failure.detail());
              }
              onResponse.accept(
                  response instanceof CatalogNotice notice ? resolveCatalog(notice) : response);
            });
  }

  /** The changes up to {@code notice} have preceded it on the connection. */
  private Message resolveCatalog(CatalogNotice notice) {
    Catalog catalog = Objects.requireNonNull(getView()).catalog();
    return catalog.version() >= notice.version()
        ? catalog
        : new Failure(
            ErrorCode.UNAVAILABLE,
            "the client has not received catalogVersion=" + notice.version());
  }

  /** Returns the error for a request that had no effect by its deadline. */
  public BatonException createTimeoutException(@Nullable Failure lastFailure) {
    return closed
        ? new BatonException(ErrorCode.UNAVAILABLE, "the client is closed")
        : RoutingErrors.createTimeout(lastFailure, getView(), describeProblems());
  }

  private void scheduleTick() {
    tickTimer =
        scheduler.schedule(
            ServerConnection.TICK_INTERVAL,
            () -> {
              scheduleTick();
              getConnections().forEach(ServerConnection::checkResponsiveness);
              if (gateways != null) {
                gateways.maintainLinks();
                if (!gateways.isDown()) {
                  routingTable.closeConnections();
                }
              }
              trySelectPair();
              if (needsSeeds()) {
                dialSeeds();
              }
              PairView view = getView();
              if (view != null) {
                fetchNewerDocuments(view);
              }
            });
  }

  /** Asks a random server that has announced a document that {@code current} lacks for it. */
  private void fetchNewerDocuments(PairView current) {
    List<ServerConnection> sources =
        getConnections().stream()
            .filter(connection -> connection.hasDocumentAfter(current))
            .toList();
    if (!sources.isEmpty()) {
      sources.get(scheduler.getRandom().nextInt(sources.size())).subscribe();
    }
  }

  /** The requests in flight on a path that is given up are sent again on the other. */
  private void applyTopology(PairView view) {
    GatewayTable previous = gateways;
    if (pathChoice.usesGateways(view.topology())) {
      gateways =
          previous != null
              ? previous
              : new GatewayTable(view.roles(), scheduler, transport, new ConnectionHost(""));
      gateways.applyTopology(view);
      routingTable.closeConnections();
    } else {
      gateways = null;
      routingTable.applyTopology(view.topology());
      if (previous != null) {
        previous.getConnections().forEach(ServerConnection::close);
      }
    }
  }

  private void invalidateRoutes() {
    routeVersion++;
    if (gateways != null) {
      gateways.updateSelection(Objects.requireNonNull(getView()).roles());
    }
  }

  private void applyPush(Message message) {
    PairView previous = getView();
    if (message instanceof LeaderUpdate update && previous != null) {
      if (gateways == null && routingTable.applyAnnouncement(previous.topology(), update)) {
        notifyRouteChange();
      }
    } else if (viewTracker.mergeDocument(message)) {
      PairView view = Objects.requireNonNull(getView());
      if (previous == null || message instanceof Topology) {
        applyTopology(view);
      } else if (message instanceof RoleRecord) {
        routingTable.getConnections().stream()
            .filter(connection -> !connection.isEstablished() && !connection.isCoveredByRelays())
            .forEach(ServerConnection::expediteReconnect);
      }
      invalidateRoutes();
      viewListeners.forEach(listener -> listener.accept(view));
      notifyRouteChange();
    }
  }

  private void notifyRouteChange() {
    invalidateRoutes();
    if (!closed) {
      operations.notifyRouteChange();
    }
  }

  private final class ConnectionHost implements ServerConnection.Host {
    private final String address;

    ConnectionHost(String address) {
      this.address = address;
    }

    @Override
    public Subscribe createSubscription(boolean deferRoles) {
      return viewTracker.createSubscription(deferRoles);
    }

    @Override
    public @Nullable String findMismatch(Message message) {
      return viewTracker.findMismatch(message);
    }

    @Override
    public void onPush(Message message) {
      if (pairSelection == null) {
        applyPush(message);
        return;
      }
      if (seedAnswerDeadlineNanos == NO_DEADLINE) {
        seedAnswerDeadlineNanos = computeDeadline(PairSelection.ANSWER_TIMEOUT);
      }
      pairSelection.recordPush(address, message);
      trySelectPair();
    }

    @Override
    public void onDisconnect() {
      invalidateRoutes();
    }

    @Override
    public void onStateChange() {
      notifyRouteChange();
    }
  }
}
