package io.batondb.producer;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.RelayRequest;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Router}'s connections, and the view that they deliver. It starts from the seeds, and
 * then connects either to every server ({@link RoutingTable}) or to a few gateways ({@link
 * GatewayTable}).
 */
final class PairConnections {
  /** With more seed addresses, a client probably needs none of them for longer. */
  private static final int MAX_SEEDS_DIALED_TOGETHER = 10;

  private static final int SEED_SAMPLE_SIZE = 3;

  final RoutingTable routingTable;

  private final Scheduler scheduler;
  private final Transport transport;
  private final Consumer<@Nullable BitSet> onRouteChange;
  private final ViewTracker viewTracker = new ViewTracker();
  private final RequestMeter requestMeter = new RequestMeter();
  private final List<Consumer<PairView>> viewListeners = new CopyOnWriteArrayList<>();
  private List<String> seeds;
  private PathChoice pathChoice = PathChoice.DIRECT;

  /** Null while requests go directly. Otherwise {@link #routingTable} has only seeds. */
  private @Nullable GatewayTable gateways;

  /** Null once the pair is known. */
  private @Nullable PairSelection pairSelection;

  private Scheduler.@Nullable Cancellable tickTimer;
  private long seedAnswerDeadlineNanos = Router.NO_DEADLINE;
  private long routeVersion;

  /** By partition, the changes of its route alone. Empty until the first. */
  private int[] leaderChangeCounts = new int[0];

  private boolean closed;

  /**
   * {@code onRouteChange} follows each push, or change of a connection, that may change a route.
   * See {@link OperationSet#notifyRouteChange}.
   */
  PairConnections(
      List<String> seeds,
      @Nullable String pinnedCluster,
      Scheduler scheduler,
      Transport transport,
      Consumer<@Nullable BitSet> onRouteChange) {
    if (seeds.isEmpty()) {
      throw BatonException.invalid("seeds is empty; expected at least one host:port");
    }
    this.seeds = List.copyOf(seeds);
    this.scheduler = scheduler;
    this.transport = transport;
    this.onRouteChange = onRouteChange;
    pairSelection = new PairSelection(seeds);
    routingTable =
        new RoutingTable(
            pinnedCluster,
            scheduler,
            address ->
                new ServerConnection(address, scheduler, transport, new ConnectionHost(address)));
  }

  void requirePair(String pairId) {
    viewTracker.requirePair(pairId);
    pairSelection = null;
  }

  void requirePairName(String pairName) {
    Objects.requireNonNull(pairSelection).requirePairName(pairName);
  }

  void setPathChoice(PathChoice choice) {
    pathChoice = choice;
  }

  boolean mayUseGateways() {
    return pathChoice != PathChoice.DIRECT;
  }

  boolean usesGateways() {
    return gateways != null;
  }

  void setSeeds(List<String> nextSeeds) {
    seeds = List.copyOf(nextSeeds);
  }

  void start() {
    dialSeeds();
    scheduleTick();
  }

  /** {@code failOperations} runs once there are no routes, before the attempts in flight fail. */
  void close(Runnable failOperations) {
    closed = true;
    routeVersion++;
    if (tickTimer != null) {
      tickTimer.cancel();
    }
    failOperations.run();
    getConnections().forEach(ServerConnection::close);
  }

  boolean isClosed() {
    return closed;
  }

  @Nullable PairView getView() {
    return viewTracker.getView();
  }

  Scheduler.Cancellable addViewListener(Consumer<PairView> listener) {
    viewListeners.add(listener);
    return () -> viewListeners.remove(listener);
  }

  long getRouteVersion(int partition) {
    return routeVersion
        + (partition < leaderChangeCounts.length ? leaderChangeCounts[partition] : 0);
  }

  void invalidateRoute(int partition) {
    if (leaderChangeCounts.length == 0) {
      leaderChangeCounts = new int[Objects.requireNonNull(getView()).topology().partitionCount()];
    }
    leaderChangeCounts[partition]++;
  }

  /** See {@link RoutingTable#findRoute}. */
  @Nullable Route findRoute(
      PairView view, Destination destination, int partition, Collection<ServerConnection> avoided) {
    if (closed) {
      return null;
    }
    return gateways != null
        ? gateways.findRoute(destination, partition, avoided)
        : routingTable.findRoute(view, destination, partition, avoided);
  }

  /** Must accompany each attempt. */
  void recordRequest(Message request) {
    requestMeter.countRequest(
        request instanceof RelayRequest.Relayable data ? data.countPayloadBytes() : 0);
    if (gateways != null) {
      gateways.startProbes();
    }
  }

  /** Must precede the handling of each response that has come through a gateway. */
  void recordGatewayResponse(Message request, ServerConnection source, Message response) {
    if (gateways != null
        && response instanceof Failure failure
        && request instanceof PartitionRequest addressed
        && !(request instanceof ReadRequest read && read.consistency() == Consistency.STALE)
        && gateways.recordFailure(addressed.partition(), source, failure)) {
      routeVersion++;
    }
  }

  List<String> describeProblems() {
    String seedProblem = pairSelection == null ? null : pairSelection.describeProblem();
    return Stream.concat(
            Stream.ofNullable(seedProblem), RoutingErrors.describeProblems(getConnections()))
        .toList();
  }

  private List<ServerConnection> getConnections() {
    return gateways == null
        ? routingTable.getConnections()
        : Stream.concat(gateways.getConnections().stream(), routingTable.getConnections().stream())
            .toList();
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
                if (pathChoice == PathChoice.BY_CLUSTER_SIZE && requestMeter.advanceTick()) {
                  applyTopology(view);
                  notifyRouteChange();
                }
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
    if (pathChoice.usesGateways(view.topology()) && !requestMeter.isBusy()) {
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
      if (gateways == null) {
        notifyLeaderChanges(routingTable.applyAnnouncement(previous.topology(), update));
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

  private void notifyLeaderChanges(BitSet partitions) {
    partitions.stream().forEach(this::invalidateRoute);
    if (!partitions.isEmpty() && !closed) {
      onRouteChange.accept(partitions);
    }
  }

  private void notifyRouteChange() {
    invalidateRoutes();
    if (!closed) {
      onRouteChange.accept(null);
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
      if (seedAnswerDeadlineNanos == Router.NO_DEADLINE) {
        seedAnswerDeadlineNanos = scheduler.getNanoTime() + PairSelection.ANSWER_TIMEOUT.toNanos();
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
