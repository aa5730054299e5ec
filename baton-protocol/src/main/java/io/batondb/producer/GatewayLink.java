package io.batondb.producer;

import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.GatewayStatus;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Transport;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to one gateway. It flushes at the interval that the gateway asks for, and
 * at once if nothing is in flight, because a caller that waits for each answer has nothing to
 * batch.
 */
final class GatewayLink {
  private static final Ping PING = new Ping();

  final ServerInfo server;
  final ServerConnection connection;

  /** The position of {@link #server} in this client's order of preference. */
  final long rank;

  private final Scheduler scheduler;
  private final ServerConnection.Host host;
  private GatewayStatus status =
      new GatewayStatus(0, 0, 1, GatewayStatus.ALL_CLIENTS_PERCENT, true);
  private @Nullable Session session;
  private boolean hasClosed;

  private long probeSentNanos = -1;

  /** Whether the probe still waits for a flush, which a stall of the client can delay. */
  private boolean probeQueued;

  /** Dials {@code server}. */
  GatewayLink(
      ServerInfo server,
      long rank,
      Scheduler scheduler,
      Transport transport,
      ServerConnection.Host host) {
    this.server = server;
    this.rank = rank;
    this.scheduler = scheduler;
    this.host = host;
    connection =
        new ServerConnection(
            server.address(),
            scheduler,
            new Transport() {
              @Override
              public Connection connect(String address, Lane lane, ConnectionListener listener) {
                var adapter = new PacedTransport.ListenerAdapter(new SessionListener(listener));
                session =
                    adapter.setSource(
                        new Session(transport.connect(address, Lane.GATEWAY, adapter)));
                return session;
              }

              @Override
              public Set<String> getGrants() {
                return transport.getGrants();
              }
            },
            host);
    connection.setDeferRoles(true);
    connection.connect();
  }

  /** See {@link GatewayStatus#available}. */
  boolean isAvailable() {
    return status.available();
  }

  /** Returns whether this client is outside the gateway's {@link GatewayStatus#clientPercent}. */
  boolean isAskedToLeave() {
    return Math.floorMod(rank, GatewayStatus.ALL_CLIENTS_PERCENT) >= status.clientPercent();
  }

  /** Returns whether a dial has failed, or the connection is lost or silent. */
  boolean isDown() {
    return connection.isEstablished() ? !connection.isResponsive() : hasClosed;
  }

  boolean hasUnansweredRequest() {
    return session != null && session.unansweredCount > 0;
  }

  boolean isProbing() {
    return probeSentNanos >= 0;
  }

  /** Returns by how much the answer to the probe is later than distance and pacing explain. */
  long getProbeDelayNanos() {
    return isProbing() && !probeQueued
        ? scheduler.getNanoTime()
            - probeSentNanos
            - connection.getMinLatencyNanos()
            - 2000L * status.responseIntervalMicros()
        : 0;
  }

  /**
   * The gateway answers a probe itself, so a slow leader does not delay it. {@code onAnswered} gets
   * the last {@link #getProbeDelayNanos}.
   */
  void sendProbe(LongConsumer onAnswered) {
    probeSentNanos = scheduler.getNanoTime();
    connection.send(
        PING,
        response -> {
          long delayNanos = getProbeDelayNanos();
          probeSentNanos = -1;
          if (response instanceof Ping) {
            onAnswered.accept(delayNanos);
          }
        });
    probeQueued = session != null && session.countWaitingMessages() > 0;
  }

  private long getFlushIntervalNanos() {
    return status.requestIntervalMicros() * 1000L;
  }

  /** One socket. */
  private final class Session extends PacedConnection {
    int unansweredCount;

    Session(Connection socket) {
      super(socket, scheduler, GatewayLink.this::getFlushIntervalNanos);
    }

    @Override
    public void send(Message message) {
      super.send(message);
      addUnanswered(message instanceof Envelope ? 1 : 0);
    }

    @Override
    void onFlush(long nowNanos) {
      if (probeQueued && isProbing()) {
        probeSentNanos = nowNanos;
      }
      probeQueued = false;
    }

    void addUnanswered(int count) {
      unansweredCount += count;
      if (unansweredCount <= countWaitingMessages()) {
        expediteFlush();
      }
    }
  }

  private final class SessionListener implements ConnectionListener {
    private final ConnectionListener listener;

    SessionListener(ConnectionListener listener) {
      this.listener = listener;
    }

    @Override
    public void onMessage(Connection source, Message message) {
      if (message instanceof GatewayStatus next) {
        boolean wasAvailable = isAvailable();
        status = next;
        connection.writeCredits.setLimit(next.writeLimit());
        if (wasAvailable != isAvailable()) {
          host.onStateChange();
        }
        return;
      }
      if (message instanceof Envelope) {

        ((Session) source).addUnanswered(-1);
      }
      listener.onMessage(source, message);
    }

    @Override
    public void onClose(Connection source) {
      hasClosed = true;
      ((Session) source).unansweredCount = 0;
      listener.onClose(source);
    }
  }
}
