package io.batondb.core.node;

import io.batondb.producer.PacedConnection;
import io.batondb.producer.SendPacer;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.FenceNotice;
import io.batondb.protocol.message.ServerTimes;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Urgency;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * A server's connections from gateways. Its partitions commit at different times, so without pacing
 * nearly every response would have a packet of its own. See journal/response-pacing.md.
 */
final class ForwardingSessions {
  /** The answer to a held write is not delayed if its age is this near to the greatest. */
  private static final long OLDEST_WRITE_MARGIN_MICROS = 25_000;

  private static final long MAX_AGE_MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler scheduler;
  private final SendPacer pacer;
  private final Map<Connection, Session> sessions = new HashMap<>();
  private long maxAgeMicros;
  private long maxAgeExpiryNanos = Long.MIN_VALUE;

  ForwardingSessions(Scheduler scheduler) {
    this.scheduler = scheduler;
    pacer =
        new SendPacer(
            scheduler,
            GatewaySettings.LEADER_FLUSHES_PER_SECOND,
            GatewaySettings.MAX_LEADER_INTERVAL);
  }

  /** Must precede every other message of {@code socket}, and does nothing for a session. */
  void addSession(Connection socket) {
    if (!(socket instanceof Session)) {
      sessions.put(socket, new Session(socket));
    }
  }

  /** Returns the connection on which to answer {@code message}, which {@code socket} has read. */
  Connection receiveMessage(Connection socket, Message message) {
    Session session = sessions.isEmpty() ? null : sessions.get(socket);
    if (session == null) {
      return socket;
    }
    if (message instanceof Envelope) {
      session.unansweredCount++;
      pacer.countRequest(session);
      session.announceFence(scheduler.getUrgency() == Urgency.CRITICAL);
    }
    return session;
  }

  /** Returns the connection that has stood for {@code socket}. */
  Connection removeSession(Connection socket) {
    Session session = sessions.remove(socket);
    return session == null ? socket : session;
  }

  /**
   * Returns whether {@code response} answers one of the held writes that have waited longest. While
   * the owner thread works off a backlog, a timer would run 15 to 50 ms late. The others stay
   * paced, or their packets would exceed the congestion window between the sites.
   */
  private boolean isAmongOldest(Message response) {
    ServerTimes times = response instanceof WriteResponse write ? write.times() : null;
    if (times == null || times.heldMicros() == 0) {
      return false;
    }
    long ageMicros = times.sumMicros();
    long nowNanos = scheduler.getNanoTime();
    if (ageMicros > maxAgeMicros || nowNanos >= maxAgeExpiryNanos) {
      maxAgeMicros = ageMicros;
      maxAgeExpiryNanos = nowNanos + MAX_AGE_MEMORY_NANOS;
    }
    return ageMicros >= maxAgeMicros - OLDEST_WRITE_MARGIN_MICROS;
  }

  /** Delays only successes, and not the answer to the last open request or an oldest write. */
  private final class Session extends PacedConnection {
    int unansweredCount;
    private boolean fenceAnnounced;

    Session(Connection socket) {
      super(socket, scheduler, pacer::getIntervalNanos);
    }

    /** The notice leaves with the next responses. */
    void announceFence(boolean critical) {
      if (critical && !fenceAnnounced) {
        super.send(new FenceNotice());
      }
      fenceAnnounced = critical;
    }

    @Override
    public void send(Message message) {
      super.send(message);
      if (!(message instanceof Envelope response)
          || --unansweredCount == 0
          || response.body() instanceof Failure) {
        expediteFlush();
      }
      if (message instanceof Envelope response && isAmongOldest(response.body())) {
        flushBatch();
      }
    }

    /** All sessions flush at the multiples of the interval, which wakes the owner thread once. */
    @Override
    protected long computeDelayNanos(long silentNanos, long intervalNanos, long nowNanos) {
      return silentNanos >= 2 * intervalNanos
          ? 0
          : intervalNanos - Math.floorMod(nowNanos, intervalNanos);
    }
  }
}
