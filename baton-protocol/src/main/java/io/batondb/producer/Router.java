package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.message.CatalogNotice;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.Catalog;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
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

  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private final RoutingRules rules;
  private final Scheduler scheduler;
  private final OperationSet operations;
  private final PairConnections connections;
  private final BulkRamp bulkRamp;
  private @Nullable LongSupplier agreedMillis;
  private long writeDestinationVersion = -1;
  private @Nullable Destination writeDestination;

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
    rules = new RoutingRules(pinnedCluster);
    this.scheduler = scheduler;
    operations = new OperationSet(scheduler);
    connections =
        new PairConnections(
            seeds, pinnedCluster, scheduler, transport, operations::notifyRouteChange);
    bulkRamp = new BulkRamp(scheduler);
    connections.addViewListener(view -> bulkRamp.followRoles(view.roles()));
  }

  /**
   * Refuses the servers of every other pair. Without this call before {@link #start}, {@link
   * PairSelection} decides.
   */
  public void requirePair(String pairId) {
    connections.requirePair(pairId);
  }

  /** Refuses the seeds of a pair with another name. Must precede {@link #start}. */
  public void requirePairName(String pairName) {
    connections.requirePairName(pairName);
  }

  /** The default is DIRECT. Must precede {@link #start}, and needs a router that is not pinned. */
  public void setPathChoice(PathChoice choice) {
    if (isPinned()) {
      throw new IllegalStateException(
          "a gateway does not keep to pinnedCluster=" + rules.pinnedCluster());
    }
    connections.setPathChoice(choice);
  }

  /**
   * Lets every server push each change at once, pings it also while idle, and limits the writes in
   * flight to it.
   */
  public void actAsGateway() {
    connections.routingTable.actAsGateway();
  }

  /** Returns the direct connections to the servers of the cluster that owns the epoch. */
  List<ServerConnection> listOwnerConnections() {
    PairView view = getView();
    return view == null
        ? List.of()
        : connections.routingTable.listConnections(
            view.topology().getServers(view.roles().getOwner()));
  }

  /** Returns what is wrong with the connections that are down. */
  public List<String> describeProblems() {
    return connections.describeProblems();
  }

  /** Replaces the seeds. They are dialed whenever no server is connected. */
  public void setSeeds(List<String> nextSeeds) {
    connections.setSeeds(nextSeeds);
  }

  /**
   * Lets leaders refuse each write after its deadline, wherever it has been delayed. {@code
   * getAgreedMillis} must follow the agreed time of the pair's servers.
   */
  public void enforceWriteDeadlines(LongSupplier getAgreedMillis) {
    agreedMillis = getAgreedMillis;
  }

  /** Returns the {@link WriteRequest#deadlineMillis} for {@code deadlineNanos}. */
  long toAgreedDeadline(long deadlineNanos) {
    if (agreedMillis == null || deadlineNanos == NO_DEADLINE) {
      return WriteRequest.NO_DEADLINE;
    }
    // In this order, a pause between the two readings only makes the deadline earlier.
    long nowMillis = agreedMillis.getAsLong();
    return Math.max(
        1, nowMillis + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - scheduler.getNanoTime()));
  }

  /** Connects to the seeds. */
  public void start() {
    connections.start();
  }

  /**
   * Closes all connections, and fails unfinished and later requests as if their deadline had
   * passed.
   */
  public void close() {
    connections.close(operations::close);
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
    return connections.getView();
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
    return connections.addViewListener(listener);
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
                connections
                    .routingTable
                    .getLeaderTable(cluster)
                    .selectLeaderId(view.topology(), partition));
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
    if (connections.mayUseGateways() && requiredEpoch != PartitionWrite.ANY_EPOCH) {
      return BatonException.invalid("a gateway does not keep to requiredEpoch=%d", requiredEpoch);
    }
    return view == null ? null : rules.findWriteRefusal(view.roles(), requiredEpoch);
  }

  boolean isPinned() {
    return rules.pinnedCluster() != null;
  }

  /** Returns a number that changes whenever {@link #findWriteRoute} may give another result. */
  long getRouteVersion(int partition) {
    return connections.getRouteVersion(partition);
  }

  BulkRamp getBulkRamp() {
    return bulkRamp;
  }

  HedgePolicy getHedgePolicy() {
    return hedgePolicy;
  }

  /** See {@link RoutingTable#findRelayRoute}. */
  @Nullable Route findRelayRoute(int partition, Route lateRoute, int hedgeIndex) {
    return connections.routingTable.findRelayRoute(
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
    return connections.findRoute(view, destination, partition, avoided);
  }

  /**
   * Returns null if a write has nowhere to go at present. See {@link
   * RoutingRules#findWriteDestination}.
   */
  @Nullable Route findWriteRoute(int partition) {
    PairView view = getView();
    if (view == null) {
      return null;
    }
    if (writeDestinationVersion != view.roles().version()) {
      writeDestinationVersion = view.roles().version();
      writeDestination = rules.findWriteDestination(view.roles());
    }
    Destination destination = writeDestination;
    if (destination == null) {
      return null;
    }
    // A gateway finds the target of a switchover by itself.
    return connections.findRoute(
        view,
        connections.usesGateways() ? Destination.OWNER_LEADER : destination,
        partition,
        List.of());
  }

  private static int getPartition(Message request) {
    return request instanceof PartitionRequest addressed ? addressed.partition() : 0;
  }

  private static boolean isRelayable(Message request) {
    return request instanceof RelayRequest.Relayable relayable
        && relayable.countPayloadBytes() <= MAX_RELAYED_BYTES;
  }

  void sendAttempt(Route route, Message request, Consumer<Message> receiver) {
    sendAttempt(
        new Attempt(this, route, request) {
          @Override
          void onResponse(Message response) {
            receiver.accept(response);
          }
        });
  }

  void sendAttempt(Attempt attempt) {
    Route route = attempt.route;
    Message request = attempt.request;
    connections.recordRequest(request);
    route
        .connection()
        .send(
            route.relayed() && isRelayable(request)
                ? new RelayRequest(false, false, (RelayRequest.Relayable) request)
                : route.addressToGateway(request),
            attempt);
  }

  /** Corrects the routes by {@code response}, and returns what the sender gets of it. */
  Message examineResponse(Attempt attempt, Message response) {
    if (attempt.route.gateway()) {
      connections.recordGatewayResponse(attempt.request, attempt.route.connection(), response);
    } else if (response instanceof Failure failure && failure.code() == ErrorCode.NOT_LEADER) {
      int partition = getPartition(attempt.request);
      connections.invalidateRoute(partition);
      if (!isRelayable(attempt.request)) {
        connections.routingTable.expediteReconnect((int) failure.detail());
      }
      connections.routingTable.applyHint(
          Objects.requireNonNull(getView()).topology(),
          partition,
          attempt.route.connection(),
          (int) failure.detail());
    }
    return response instanceof CatalogNotice notice ? resolveCatalog(notice) : response;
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
    return connections.isClosed()
        ? new BatonException(ErrorCode.UNAVAILABLE, "the client is closed")
        : RoutingErrors.createTimeout(lastFailure, getView(), describeProblems());
  }
}
