package io.batondb.producer;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.message.CatalogNotice;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.LeaderUpdate;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.Subscribe;
import io.batondb.protocol.message.TopologyNotice;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.StallDetector;
import io.batondb.protocol.runtime.Transport;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A subscribed connection to one address, which reconnects by itself and pairs responses with
 * requests.
 *
 * <p>Silence has two stages. After about two seconds the server is <em>unresponsive</em>, and
 * requests that have a choice avoid it. The connection is replaced only when its {@link
 * StallDetector} has seen no byte for {@link #STALL_TIMEOUT}.
 */
final class ServerConnection implements ConnectionListener {
  static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  private static final int BUSY_PING_TICKS = 2;
  private static final int IDLE_PING_TICKS = 20;
  private static final int UNRESPONSIVE_TICKS = 2;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(2);
  private static final long FORBIDDEN_REDIAL_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long FORBIDDEN_IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MIN_DIAL_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long OVERLOAD_RETRY_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_OVERLOAD_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_QUEUED_WRITE_BYTES = 32 << 20;
  private static final String NO_ANSWER = "has not answered";
  private static final Ping PING = new Ping();

  /** The owner of the connection. */
  interface Host {
    Subscribe createSubscription(boolean deferRoles);

    /** Returns why {@code message} shows that the server belongs to another pair, or null. */
    @Nullable String findMismatch(Message message);

    /** Receives a push, or a catalog that came as a response. */
    void onPush(Message message);

    /** Called when the connection is established or lost, or its responsiveness changes. */
    void onStateChange();

    /** Called when the connection is lost, before its requests fail. */
    void onDisconnect();
  }

  final WriteCredits writeCredits = new WriteCredits();

  private final String address;
  private final Scheduler scheduler;
  private final Transport transport;
  private final Host host;
  private final Backoff reconnectBackoff;
  private final StallDetector stallDetector;
  private final OpenRequests attempts = new OpenRequests();
  private List<ServerConnection> clusterConnections = List.of();
  private @Nullable Connection connection;
  private @Nullable RemoteLease lease;
  private boolean established;
  private boolean closed;
  private int sessionCount;
  private long dialNanos;
  private long roundTripNanos = Long.MAX_VALUE;
  private long minLatencyNanos = Long.MAX_VALUE;
  private long messageCount;
  private long overloadRetryNanos;
  private boolean bypassed;

  /** A connection keeps the permissions of its handshake, so only a new one can have more. */
  private boolean forbidden;

  private long firstForbiddenNanos;
  private Set<String> dialedGrants = Set.of();

  private boolean pingInFlight;
  private int unresponsiveTicks;
  private int pingUnresponsiveTicks;
  private long noticedTopologyVersion;
  private long noticedCatalogVersion;
  private boolean deferRoles;
  private int idlePingTicks = IDLE_PING_TICKS;
  private String problem = NO_ANSWER;

  ServerConnection(String address, Scheduler scheduler, Transport transport, Host host) {
    this.address = address;
    this.scheduler = scheduler;
    this.transport = transport;
    this.host = host;
    stallDetector = new StallDetector(scheduler, STALL_TIMEOUT);
    reconnectBackoff = new Backoff(scheduler, MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
  }

  /** Returns whether the server has accepted the subscription. Only then are requests sent. */
  boolean isEstablished() {
    return established;
  }

  /** Returns whether the first attempt to connect is still unanswered. */
  boolean isFirstDialPending() {
    return !established && problem.equals(NO_ANSWER);
  }

  boolean isResponsive() {
    return established && pingUnresponsiveTicks < UNRESPONSIVE_TICKS;
  }

  /** Returns whether a hedge has overtaken this connection, which has been silent ever since. */
  boolean isBypassed() {
    return bypassed;
  }

  /** Returns whether writes must wait, so that the transport does not close the connection. */
  boolean isCongested() {
    return connection != null && connection.getQueuedBytes() > MAX_QUEUED_WRITE_BYTES;
  }

  long getMessageCount() {
    return messageCount;
  }

  /** Diverts requests until the next message, unless one has arrived since {@code earlierCount}. */
  void bypassIfSilentSince(long earlierCount) {
    if (established && !bypassed && messageCount == earlierCount) {
      bypassed = true;
      host.onStateChange();
    }
  }

  /** Only a gateway keeps a copy of the server's lease. */
  RemoteLease getLease() {
    if (lease == null) {
      lease = new RemoteLease(this, scheduler);
    }
    return lease;
  }

  String getAddress() {
    return address;
  }

  int getSessionCount() {
    return sessionCount;
  }

  /** Returns the shortest round trip so far, or {@link Long#MAX_VALUE}. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Spaces the retries of all partitions while the server refuses every request. */
  long reserveOverloadDelayNanos() {
    long nowNanos = scheduler.getNanoTime();
    overloadRetryNanos =
        Math.min(
            Math.max(overloadRetryNanos, nowNanos) + OVERLOAD_RETRY_INTERVAL_NANOS,
            nowNanos + MAX_OVERLOAD_DELAY_NANOS);
    return overloadRetryNanos - nowNanos;
  }

  /** Records a request that has succeeded after {@code nanos}. */
  void recordLatency(long nanos) {
    overloadRetryNanos = 0;
    minLatencyNanos = Math.min(minLatencyNanos, nanos);
  }

  /**
   * Like {@link #getRoundTripNanos}, with other requests: a busy connection may have had only one
   * ping.
   */
  long getMinLatencyNanos() {
    return Math.min(minLatencyNanos, roundTripNanos);
  }

  /** Returns why the connection is not responsive. */
  String describeProblem() {
    return "address=%s %s".formatted(address, established ? "is silent" : problem);
  }

  void connect() {
    reconnectBackoff.cancel();
    dialNanos = scheduler.getNanoTime();
    forbidden = false;
    dialedGrants = transport.getGrants();
    unresponsiveTicks = 0;
    pingUnresponsiveTicks = 0;
    stallDetector.restartTimeout();
    connection = transport.connect(address, Lane.CLIENT, this);
    noticedTopologyVersion = 0;
    noticedCatalogVersion = 0;
    subscribe();
  }

  /** See {@link Subscribe#deferRoles}. */
  void setDeferRoles(boolean next) {
    if (deferRoles != next) {
      deferRoles = next;
      if (connection != null) {
        subscribe();
      }
    }
  }

  /** Detects silence as fast without requests as with them. */
  void watchWhileIdle() {
    idlePingTicks = BUSY_PING_TICKS;
  }

  /** Asks for the documents that the host lacks. */
  void subscribe() {
    Objects.requireNonNull(connection).send(host.createSubscription(deferRoles));
  }

  /**
   * Returns whether the server is responsive, and has announced a document that {@code view} lacks.
   */
  boolean hasDocumentAfter(PairView view) {
    return (noticedTopologyVersion > view.topology().version()
            || noticedCatalogVersion > view.catalog().version())
        && isResponsive();
  }

  /** Sets the connections to all servers of this server's cluster. */
  void setClusterConnections(List<ServerConnection> connections) {
    clusterConnections = connections;
  }

  /**
   * Returns whether this is the only connection to its cluster that is down, so that followers
   * forward its requests. Thousands of clients then need not dial a dead server while its
   * successors are elected.
   */
  boolean isCoveredByRelays() {
    return clusterConnections.size() > 1
        && clusterConnections.stream().allMatch(other -> other.established != other.equals(this));
  }

  /** Skips the reconnect backoff, because there is evidence that the server is up. */
  void expediteReconnect() {
    if (reconnectBackoff.isWaiting()
        && scheduler.getNanoTime() - dialNanos >= MIN_DIAL_INTERVAL_NANOS) {
      connect();
    }
  }

  /** Sends {@code request}. If the connection is lost, the response is OUTCOME_UNKNOWN. */
  void send(Message request, Consumer<Message> onResponse) {
    if (connection == null || !established) {
      throw new IllegalStateException("cannot send: " + describeProblem());
    }
    if (attempts.isEmpty()) {
      unresponsiveTicks = 0;
    }
    connection.send(new Envelope(attempts.addRequest(onResponse), request));
  }

  /** Must be called every {@link #TICK_INTERVAL}. */
  void checkResponsiveness() {
    if (connection == null) {
      return;
    }
    if (!transport.getGrants().equals(dialedGrants)) {
      requestRedial();
    }
    if (forbidden && isRedialDue()) {
      disconnect("is dialed again for the permissions of the current certificate");
      return;
    }
    unresponsiveTicks++;
    if (established && !pingInFlight) {
      reconnectBackoff.reset();
      stallDetector.restartTimeout();
      if (unresponsiveTicks >= (attempts.isEmpty() ? idlePingTicks : BUSY_PING_TICKS)) {
        sendPing();
      }
    } else if (stallDetector.detectStall(connection.getProgressCount())) {
      disconnect("was silent for %d ms".formatted(STALL_TIMEOUT.toMillis()));
    } else if (established && ++pingUnresponsiveTicks == UNRESPONSIVE_TICKS) {
      host.onStateChange();
    }
  }

  private void requestRedial() {
    if (!forbidden) {
      forbidden = true;
      firstForbiddenNanos = scheduler.getNanoTime();
    }
  }

  /** Requests in flight would get OUTCOME_UNKNOWN, so they delay the redial, up to a timeout. */
  private boolean isRedialDue() {
    long nowNanos = scheduler.getNanoTime();
    return attempts.isEmpty()
        ? nowNanos - dialNanos >= FORBIDDEN_REDIAL_INTERVAL_NANOS
        : nowNanos - firstForbiddenNanos >= FORBIDDEN_IDLE_TIMEOUT_NANOS;
  }

  private void sendPing() {
    pingInFlight = true;
    long sendNanos = scheduler.getNanoTime();
    send(
        PING,
        response -> {
          pingInFlight = false;
          if (response instanceof Ping) {
            roundTripNanos = Math.min(roundTripNanos, scheduler.getNanoTime() - sendNanos);
          }
        });
  }

  @Override
  public void onMessage(Connection source, Message message) {
    if (!source.equals(connection)) {
      return;
    }
    boolean wasResponsive = isResponsive() && !bypassed;
    bypassed = false;
    messageCount++;
    unresponsiveTicks = 0;
    pingUnresponsiveTicks = 0;
    if (message instanceof Envelope envelope) {
      receiveResponse(envelope);
    } else if (message instanceof Failure failure) {
      disconnect("refused the connection: " + failure.message());
    } else if (!recordNotice(message)) {
      receivePush(message);
    }
    if (!wasResponsive && isResponsive()) {
      host.onStateChange();
    }
  }

  /** Records the version that {@code message} announces, and returns whether it has no content. */
  private boolean recordNotice(Message message) {
    if (message instanceof TopologyNotice notice) {
      noticedTopologyVersion = notice.version();
      return true;
    }
    if (message instanceof CatalogNotice notice) {
      noticedCatalogVersion = notice.version();
      return true;
    }
    if (message instanceof CatalogDelta delta) {
      noticedCatalogVersion = delta.version();
    }
    return false;
  }

  private void receiveResponse(Envelope envelope) {
    if (envelope.body() instanceof Catalog) {
      // The view must have the catalog before the caller acts on the response.
      receivePush(envelope.body());
    }
    if (envelope.body() instanceof Failure failure && failure.code() == ErrorCode.FORBIDDEN) {
      requestRedial();
    }
    Consumer<Message> attempt = attempts.removeRequest(envelope.requestId());
    if (attempt != null) {
      attempt.accept(envelope.body());
    }
  }

  private void receivePush(Message message) {
    // The LeaderUpdate is the last part of the answer to Subscribe.
    if (!established && message instanceof LeaderUpdate) {
      established = true;
      sessionCount++;
      recordLatency(scheduler.getNanoTime() - dialNanos);
      sendPing();
    }
    String mismatch = host.findMismatch(message);
    if (mismatch == null) {
      host.onPush(message);
    } else {
      disconnect(mismatch);
    }
  }

  @Override
  public void onClose(Connection source) {
    if (source.equals(connection)) {
      disconnect(established ? "closed the connection" : "is unreachable");
    }
  }

  /** Disconnects and does not reconnect. */
  void close() {
    closed = true;
    reconnectBackoff.cancel();
    disconnect("is no longer used");
  }

  /** Closes the socket, and reconnects after a backoff. */
  void disconnect(String reason) {
    if (connection == null) {
      return;
    }
    connection.close();
    connection = null;
    problem = reason;
    boolean wasEstablished = established;
    established = false;
    if (!closed) {
      if (isCoveredByRelays()) {
        reconnectBackoff.skipToMaxDelay();
      }
      reconnectBackoff.scheduleRetry(this::connect);
    }
    host.onDisconnect();
    List<Consumer<Message>> lostAttempts = attempts.removeAllRequests();
    var failure = new Failure(ErrorCode.OUTCOME_UNKNOWN, describeProblem());
    lostAttempts.forEach(attempt -> attempt.accept(failure));
    if (wasEstablished) {
      host.onStateChange();
    }
  }
}
