package io.batondb.cql.server;

import com.datastax.oss.protocol.internal.response.Event;
import io.batondb.cql.discovery.Driver;
import io.batondb.cql.discovery.NoticeSender;
import io.batondb.cql.discovery.PeerDirectory;
import io.batondb.cql.discovery.PeerList;
import io.batondb.producer.PathChoice;
import io.batondb.producer.Router;
import io.batondb.protocol.Address;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.CqlNotice;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.BufferBudget;
import io.batondb.transport.DescriptorBudget;
import io.batondb.transport.NettyRuntime;
import io.batondb.transport.TransportSecurity;
import io.batondb.transport.security.RefusalLog;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A server's CQL port. It has a thread of its own, and is a client of the pair from its first
 * connection on, so it follows the Active from either cluster. Its public methods are thread-safe.
 */
public final class CqlServer implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESOLVE_INTERVAL = Duration.ofSeconds(30);

  /** After a notice, by when a driver has other servers, and by when it has left this one. */
  private static final Duration REFUSAL_DELAY = PeerList.CONNECT_DELAY.plusMillis(500);

  private static final Duration CLOSE_DELAY = PeerList.CONNECT_DELAY.plusSeconds(3);
  private static final Duration DRAIN_TIMEOUT = CLOSE_DELAY.plusSeconds(3);

  private final String serverName;
  private final CqlLimits limits;
  private final NettyRuntime runtime;
  private final Scheduler scheduler;
  private final Channel listener;
  private final BufferBudget buffers;
  private final RequestBudget requests;
  private final ArrivalClock arrivals = new ArrivalClock(TICK_INTERVAL);
  private final long[] requestCounts = new long[Outcome.values().length];
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

  /** Completes once this server has read its pair, and has looked up the other servers. */
  private final CompletableFuture<PeerDirectory> ready = new CompletableFuture<>();

  private Map<String, InetSocketAddress> resolvedAddresses = Map.of();
  private @Nullable PairView view;
  private @Nullable ServerInfo self;
  private @Nullable PeerDirectory directory;
  private @Nullable Backend backend;
  private @Nullable Long drainStartNanos;

  /** The agreed time less {@link System#nanoTime}. It starts from the wall clock. */
  private volatile long timeOffsetMicros =
      System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  private long resolvedNanos;
  private int connectionCount;
  private boolean ticking;

  /**
   * Listens on {@code address}. Connections wait for the first {@link #setServerView}.
   *
   * @throws java.io.UncheckedIOException if {@code address} cannot be bound
   */
  public CqlServer(
      String serverName,
      String address,
      Map<String, String> addressMap,
      TransportSecurity security,
      CqlLimits limits) {
    this.serverName = serverName;
    this.limits = limits;
    buffers = new BufferBudget(limits.bufferBytes());
    requests = new RequestBudget(limits.requestBytes());
    runtime = NettyRuntime.create("baton-cql", MessageCodec.CLIENT, 0, addressMap, security);
    scheduler = runtime.getScheduler();
    try {
      listener =
          runtime.bind(
              address,
              new ChannelInitializer<SocketChannel>() {
                @Override
                protected void initChannel(SocketChannel socket) {
                  acceptSocket(socket);
                }
              });
    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  /** Receives each view of this port's own server. */
  public void setServerView(PairView next) {
    scheduler.execute(() -> {
      ServerInfo server = next.topology().findServer(serverName);
      if (server == null) {
        return;
      }
      boolean hasOtherServers =
          view == null || !view.topology().servers().equals(next.topology().servers());
      view = next;
      self = server;
      if (directory == null) {
        directory = new PeerDirectory(next, server);
      }
      directory.setView(next, resolvedAddresses);
      if (hasOtherServers) {
        resolveAddresses();
      }
      if (backend != null) {
        backend.getRouter().setSeeds(List.of(server.address()));
        backend.offerCatalog(next.catalog());
      }
    });
  }

  /** The protocol has no host names. A name that cannot be resolved keeps its last address. */
  private void resolveAddresses() {
    resolvedNanos = System.nanoTime();
    List<String> names =
        Objects.requireNonNull(view).topology().servers().stream()
            .map(ServerInfo::cqlAddress)
            .filter(Objects::nonNull)
            .toList();
    Map<String, InetSocketAddress> previous = resolvedAddresses;
    Thread.startVirtualThread(() -> {
      var addresses = new HashMap<String, InetSocketAddress>();
      for (String name : names) {
        InetSocketAddress address = Address.parse("cqlAddress", name).resolve();
        addresses.put(name, address.isUnresolved() ? previous.get(name) : address);
      }
      scheduler.execute(() -> {
        resolvedAddresses = addresses;
        PeerDirectory current = Objects.requireNonNull(directory);
        current.setView(Objects.requireNonNull(view), addresses);
        if (ready.complete(current) && drainStartNanos == null) {
          announceState(CqlNotice.State.RUNNING);
        }
      });
    });
  }

  /** Receives this server's agreed time, which the caller has just read. */
  public void setAgreedTime(long timeMicros) {
    timeOffsetMicros = timeMicros - System.nanoTime() / 1000;
  }

  public void receiveNotice(CqlNotice notice) {
    scheduler.execute(() -> {
      if (directory != null && view != null && view.roles().pairId().equals(notice.pairId())) {
        directory.setState(notice.serverId(), notice.state(), System.nanoTime());
      }
    });
  }

  private CompletableFuture<Void> announceState(CqlNotice.State state) {
    PairView current = Objects.requireNonNull(view);
    PeerDirectory peers = Objects.requireNonNull(directory);
    int serverId = Objects.requireNonNull(self).id();
    peers.setState(serverId, state, System.nanoTime());
    return new NoticeSender(scheduler, runtime.getTransport())
        .sendNotice(
            current.topology(),
            new CqlNotice(current.roles().pairId(), serverId, state),
            otherId -> {
              // A server that has crashed is no replacement for this one.
              if (state == CqlNotice.State.STOPPING) {
                peers.setState(otherId, CqlNotice.State.STOPPED, System.nanoTime());
              }
            });
  }

  private void acceptSocket(SocketChannel socket) {
    String refusal =
        connectionCount >= limits.connectionCount()
            ? "the server has reached its limit of " + limits.connectionCount()
            : DescriptorBudget.PROCESS.findClientRefusal();
    if (refusal != null) {
      RefusalLog.logRefusal("closing a new CQL connection: " + refusal);
      socket.close();
      return;
    }
    connectionCount++;
    socket.closeFuture().addListener(_ -> connectionCount--);
    socket.config().setAutoRead(false);
    runtime.getSecurity().secureAccepted(socket, true);
    var started = new CompletableFuture<Session>();
    Scheduler.Cancellable timeout =
        scheduler.schedule(
            STARTUP_TIMEOUT,
            () -> {
              if (!started.isDone() || !started.join().isStarted()) {
                socket.close();
              }
            });
    socket.closeFuture().addListener(_ -> timeout.cancel());
    ready.thenAccept(peers -> {
      if (socket.isOpen()) {
        started.complete(openSession(socket, peers));
      }
    });
  }

  private Session openSession(SocketChannel socket, PeerDirectory peers) {
    var session =
        new Session(
            socket,
            new Session.Services(
                runtime.getSecurity(),
                getBackend(),
                peers,
                limits.frameBytes(),
                buffers,
                requests,
                arrivals,
                outcome -> requestCounts[outcome.ordinal()]++));
    sessions.add(session);
    socket.closeFuture().addListener(_ -> sessions.remove(session));
    socket.config().setAutoRead(true);
    if (!ticking) {
      arrivals.restart(System.nanoTime());
      tick();
    }
    return session;
  }

  private Backend getBackend() {
    if (backend == null) {
      PairView current = Objects.requireNonNull(view);
      var router =
          new Router(
              List.of(Objects.requireNonNull(self).address()), scheduler, runtime.getTransport());
      router.requirePair(current.roles().pairId());
      router.enforceWriteDeadlines(() -> (System.nanoTime() / 1000 + timeOffsetMicros) / 1000);
      router.setPathChoice(PathChoice.BY_CLUSTER_SIZE);
      backend = new Backend(router, current, limits.preparedBytes(), this::sendEvents);
    }
    return backend;
  }

  private void sendEvents(List<Event> events) {
    List.copyOf(sessions).forEach(session -> session.sendEvents(events));
  }

  /** Runs only while there are connections. */
  private void tick() {
    PeerDirectory peers = Objects.requireNonNull(directory);
    long nowNanos = System.nanoTime();
    arrivals.recordTick(nowNanos);
    peers.expireNotices(nowNanos);
    if (nowNanos - resolvedNanos > RESOLVE_INTERVAL.toNanos()) {
      resolveAddresses();
    }
    for (Session session : List.copyOf(sessions)) {
      session.sendPeerEvents();
      // A driver reads its peers anew when its control connection closes, so that comes last.
      Duration delay =
          session.getDriver().getDeparture() == Driver.Departure.REFUSAL
                  && !session.isControlConnection()
              ? REFUSAL_DELAY
              : CLOSE_DELAY;
      if (drainStartNanos != null
          && (nowNanos - drainStartNanos > delay.toNanos() || !peers.hasRunningServer())) {
        session.closeWhenIdle();
      }
    }
    ticking = !sessions.isEmpty();
    if (ticking) {
      scheduler.schedule(TICK_INTERVAL, this::tick);
    } else if (drainStartNanos != null) {
      announceState(CqlNotice.State.STOPPED).thenRun(() -> drained.complete(true));
    }
  }

  /** Stops listening, and waits up to 9 s while the connected drivers move to other servers. */
  public void drainConnections() {
    listener.close().addListener(_ -> scheduler.execute(this::startDrain));
    drained.completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private void startDrain() {
    drainStartNanos = System.nanoTime();
    if (sessions.isEmpty()) {
      drained.complete(true);
    } else {
      announceState(CqlNotice.State.STOPPING);
    }
  }

  public CompletableFuture<CqlMetrics> collectMetrics() {
    return CompletableFuture.supplyAsync(
        () -> {
          var counts = new TreeMap<String, Long>();
          for (Outcome outcome : Outcome.values()) {
            counts.put(outcome.name().toLowerCase(Locale.ROOT), requestCounts[outcome.ordinal()]);
          }
          return new CqlMetrics(
              counts,
              List.of(
                  new CqlMetrics.Usage(
                      "cql_connections", connectionCount, limits.connectionCount()),
                  new CqlMetrics.Usage(
                      "cql_buffer_bytes", buffers.getUsedBytes(), limits.bufferBytes()),
                  new CqlMetrics.Usage(
                      "cql_request_bytes", requests.getUsedBytes(), limits.requestBytes()),
                  new CqlMetrics.Usage(
                      "cql_prepared_bytes",
                      backend == null ? 0 : backend.getPlans().getUsedBytes(),
                      limits.preparedBytes())));
        },
        scheduler);
  }

  /**
   * Answers the requests in progress as if their deadline had passed, and closes all connections.
   */
  @Override
  public void close() {
    scheduler.execute(() -> {
      if (backend != null) {
        backend.getRouter().close();
      }
    });
    runtime.close();
  }
}
