package io.batondb.core.control.peer;

import io.batondb.core.common.WaitClock;
import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another server of the pair: this server's connections to it, and what its last heartbeat said.
 */
public final class Peer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);
  private static final long LIVENESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Beyond this count, a new document waits until a heartbeat shows that it is still needed. */
  private static final int MAX_UNCONFIRMED_DOCUMENT_COUNT = 2;

  /** The lanes with frequent messages in both directions. */
  private static final Set<Lane> SHARED_LANES = Set.of(Lane.RAFT, Lane.CONTROL);

  private final ServerInfo server;
  private final Scheduler scheduler;
  private final WaitClock waitClock;
  private final List<PeerChannel> channels;

  /**
   * A second CONTROL connection. On a saturated link a document takes seconds, for which no
   * heartbeat may wait.
   */
  private final PeerChannel documentChannel;

  private PeerMessage.@Nullable Heartbeat heartbeat;
  private long heardAtNanos;

  private long roundTripNanos;
  private long stallCount;
  private long grantNanos = Long.MIN_VALUE;
  private PeerMessage.RemoteHeartbeatAge heartbeatAge = new PeerMessage.RemoteHeartbeatAge(0, 0);

  /** On {@link #waitClock}, like {@link #heardAtMillis}. */
  private long ageReportedAtMillis;

  private long heardAtMillis;

  /** {@code onDisconnect} runs when Raft messages to the server may have been lost. */
  Peer(
      ServerInfo server,
      Handshake handshake,
      ControlEnvironment environment,
      Runnable onDisconnect) {
    this.server = server;
    scheduler = environment.scheduler();
    waitClock = environment.waitClock();
    heardAtMillis = waitClock.getMillis();
    heardAtNanos = scheduler.getNanoTime();
    documentChannel =
        new PeerChannel(server, Lane.CONTROL, false, handshake, environment, () -> {});
    channels =
        Stream.of(Lane.values())
            .map(lane ->
                new PeerChannel(
                    server,
                    lane,
                    SHARED_LANES.contains(lane) && handshake.getServerId() < server.id(),
                    handshake,
                    environment,
                    lane == Lane.RAFT ? onDisconnect : () -> {}))
            .toList();
  }

  public ServerInfo getServer() {
    return server;
  }

  public void send(Lane lane, Message message) {
    Connection connection = channels.get(lane.ordinal()).getConnection();
    if (connection != null) {
      connection.send(message);
    }
  }

  /**
   * Dials a live server before there are records for it. The handshakes would delay a new leader's
   * stream by two round trips between sites, also in a switchover's pause.
   */
  void openStreamConnection() {
    if (findRecentHeartbeat() != null) {
      channels.get(Lane.STREAM.ordinal()).getConnection();
    }
  }

  /** Sends a document that has just been committed, unless earlier ones fill the link. */
  void sendNewDocument(Message document) {
    if (documentChannel.getUnconfirmedCount() < MAX_UNCONFIRMED_DOCUMENT_COUNT) {
      documentChannel.sendWithConfirmation(document);
    }
  }

  /**
   * Sends the documents that a heartbeat lacked, unless any is in transit: until that has arrived,
   * each heartbeat would queue another copy.
   */
  void sendMissingDocuments(List<Message> documents) {
    if (documentChannel.getUnconfirmedCount() == 0 && !documents.isEmpty()) {
      documents.forEach(documentChannel::sendWithConfirmation);
    }
  }

  /** Returns whether the connection of {@code lane} is open, and its send queue is full. */
  boolean isCongested(Lane lane) {
    return channels.get(lane.ordinal()).isCongested();
  }

  boolean isWritable(Lane lane) {
    Connection connection = channels.get(lane.ordinal()).getConnection();
    return connection != null && connection.isWritable();
  }

  /** {@code runId} is this server's, and {@code confirmsRoles} refers to its role record. */
  void recordHeartbeat(PeerMessage.Heartbeat received, long runId, boolean confirmsRoles) {
    heartbeat = received;
    heardAtMillis = waitClock.getMillis();
    heardAtNanos = scheduler.getNanoTime();
    if (received.echo().runId() != runId) {
      return;
    }
    if (confirmsRoles) {
      grantNanos = Math.max(grantNanos, received.echo().nanos());
    }
    // Follows a decrease at once and an increase slowly, so that queueing does not count as
    // distance.
    long sampleNanos =
        Math.max(1, heardAtNanos - received.echo().nanos() - received.echoDelayNanos());
    roundTripNanos =
        roundTripNanos == 0
            ? sampleNanos
            : Math.min(sampleNanos, roundTripNanos + roundTripNanos / 16 + 1);
  }

  /**
   * Returns a time on this server's clock at which the peer had no newer role record than this
   * server has.
   */
  public long getGrantNanos() {
    return grantNanos;
  }

  /** Returns the version of a role record that the peer has had, or 0. */
  public long getRoleVersion() {
    return heartbeat == null ? 0 : heartbeat.roleVersion();
  }

  public void recordHeartbeatAge(PeerMessage.RemoteHeartbeatAge reported) {
    heartbeatAge = reported;
    ageReportedAtMillis = waitClock.getMillis();
  }

  /**
   * Returns for how long the peer has granted no lease to a server that lacks {@code roleVersion},
   * or 0 if it has not reported that.
   */
  public long getRemoteHeartbeatAgeMillis(long roleVersion) {
    return heartbeatAge.roleVersion() == roleVersion
        ? heartbeatAge.millis() + waitClock.getMillis() - ageReportedAtMillis
        : 0;
  }

  /** Returns the last report of the peer. */
  public PeerMessage.RemoteHeartbeatAge getReportedHeartbeatAge() {
    return heartbeatAge;
  }

  /** Returns whether the server has sent no heartbeat for as long as it takes to count as dead. */
  boolean isUnresponsive() {
    return getHeartbeatAgeNanos() >= LIVENESS_TIMEOUT_NANOS;
  }

  /** Returns the last heartbeat, or null if the server has been silent for too long. */
  public PeerMessage.@Nullable Heartbeat findRecentHeartbeat() {
    return isUnresponsive() ? null : heartbeat;
  }

  PeerMessage.@Nullable Heartbeat findLastHeartbeat() {
    return heartbeat;
  }

  long getCursorBudgetBytes() {
    return heartbeat == null ? Long.MAX_VALUE : heartbeat.cursorBudgetBytes();
  }

  PeerMessage.Stamp getEcho() {
    return heartbeat == null ? PeerMessage.Stamp.NONE : heartbeat.stamp();
  }

  long getHeartbeatAgeNanos() {
    return scheduler.getNanoTime() - heardAtNanos;
  }

  /** Returns the heartbeat's age on the {@link WaitClock}. */
  long getMinHeartbeatAgeMillis() {
    return waitClock.getMillis() - heardAtMillis;
  }

  long getStallCount() {
    return stallCount;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Closes each connection that has stalled. The next message opens its replacement. */
  void closeStalledConnections() {
    for (PeerChannel channel : channels) {
      closeIfStalled(channel);
    }
    closeIfStalled(documentChannel);
  }

  private void closeIfStalled(PeerChannel channel) {
    if (channel.closeIfStalled() && !isUnresponsive()) {
      stallCount++;
      LOGGER.warn(
          "replacing the {} connection to server={}: no progress for {} ms, although the server is alive",
          channel.getLane(),
          server.name(),
          PeerChannel.STALL_TIMEOUT.toMillis());
    }
  }

  /**
   * Records that the server has identified itself on {@code connection}, which it may have offered
   * for this server's messages of {@code offeredLane}.
   */
  public void recordConnection(Connection connection, @Nullable Lane offeredLane) {
    // The server is running, so the answer to its first message need not be dropped.
    channels.forEach(PeerChannel::endReconnectDelay);
    if (offeredLane != null && SHARED_LANES.contains(offeredLane)) {
      channels.get(offeredLane.ordinal()).adoptConnection(connection);
    }
  }

  /** Records the end of a connection that was passed to {@link #recordConnection}. */
  public void recordClose(Connection connection) {
    channels.forEach(channel -> channel.handleClose(connection));
  }

  void close() {
    channels.forEach(PeerChannel::close);
    documentChannel.close();
  }
}
