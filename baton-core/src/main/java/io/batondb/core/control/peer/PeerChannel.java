package io.batondb.core.control.peer;

import io.batondb.core.control.port.ControlEnvironment;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.StallDetector;
import io.batondb.protocol.runtime.Transport;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connection on which this server sends one lane's messages to one peer.
 *
 * <p>Two servers can share a connection, so that the packets of each direction carry the TCP
 * acknowledgements of the other. The server with the lower id dials and offers it. The other one
 * dials only while it has no offer. See journal/shared-connections.md.
 */
final class PeerChannel implements ConnectionListener {
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * After a network outage, a new connection recovers sooner than one whose retransmission timer
   * has backed off.
   */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private final ServerInfo server;
  private final Lane lane;
  private final boolean offering;
  private final Handshake handshake;
  private final Scheduler scheduler;
  private final Transport transport;
  private final Runnable onDisconnect;
  private final StallDetector stallDetector;
  private @Nullable Connection connection;
  private boolean adopted;
  private long retryAtNanos;
  private int unconfirmedCount;

  /**
   * @param offering whether the peer may send on the connections that this channel dials
   * @param onDisconnect runs when messages to the peer may have been lost
   */
  PeerChannel(
      ServerInfo server,
      Lane lane,
      boolean offering,
      Handshake handshake,
      ControlEnvironment environment,
      Runnable onDisconnect) {
    this.server = server;
    this.lane = lane;
    this.offering = offering;
    this.handshake = handshake;
    this.onDisconnect = onDisconnect;
    scheduler = environment.scheduler();
    transport = environment.transport();
    stallDetector = new StallDetector(scheduler, STALL_TIMEOUT);
  }

  Lane getLane() {
    return lane;
  }

  /** Returns the connection, opening one if needed, or null between attempts. */
  @Nullable Connection getConnection() {
    if (connection == null && scheduler.getNanoTime() >= retryAtNanos) {
      retryAtNanos = scheduler.getNanoTime() + RECONNECT_DELAY_NANOS;
      stallDetector.restartTimeout();
      adopted = false;
      connection = transport.connect(server.address(), lane, this);
      connection.send(handshake.createHello(server, offering ? lane : null));
    }
    return connection;
  }

  /**
   * Sends on {@code offered} from now on. The previous connection still delivers its queue, which
   * the next messages may overtake.
   */
  void adoptConnection(Connection offered) {
    Connection previous = connection;
    // The peer offers another connection only after it has closed the previous one.
    boolean messagesLost = previous != null && adopted;
    connection = offered;
    adopted = true;
    stallDetector.restartTimeout();
    offered.send(handshake.createHello(server, null));
    if (previous != null) {
      previous.close();
    }
    if (messagesLost) {
      onDisconnect.run();
    }
  }

  /** Returns whether the connection is open, and its send queue is full. */
  boolean isCongested() {
    return connection != null && !connection.isWritable();
  }

  /** The response to a ping confirms the arrival of all that precedes it. */
  void sendWithConfirmation(Message message) {
    Connection current = getConnection();
    if (current != null) {
      unconfirmedCount++;
      current.send(message);
      current.send(new Envelope(unconfirmedCount, new Ping()));
    }
  }

  int getUnconfirmedCount() {
    return unconfirmedCount;
  }

  /** Closes the connection and returns true if nothing has arrived on it for the timeout. */
  boolean closeIfStalled() {
    if (connection == null || !stallDetector.detectStall(connection.getProgressCount())) {
      return false;
    }
    connection.close();
    return true;
  }

  void endReconnectDelay() {
    retryAtNanos = scheduler.getNanoTime();
  }

  void close() {
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onMessage(Connection source, Message message) {
    if (message instanceof Envelope) {
      unconfirmedCount--;
    } else if (message instanceof PeerMessage.DiskObjection objection) {
      handshake.handleObjection(objection);
    } else if (offering && !(message instanceof Failure)) {
      handshake.getReceiver().onMessage(source, message);
    }
  }

  @Override
  public void onClose(Connection closed) {
    handleClose(closed);
    if (offering) {
      handshake.getReceiver().onClose(closed);
    }
  }

  /** Does nothing unless {@code closed} is the current connection. */
  void handleClose(Connection closed) {
    if (closed.equals(connection)) {
      unconfirmedCount = 0;
      connection = null;
      onDisconnect.run();
    }
  }
}
