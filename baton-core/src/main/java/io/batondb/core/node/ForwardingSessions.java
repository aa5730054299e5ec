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
import java.util.HashMap;
import java.util.Map;

/**
 * A server's connections from gateways. Its partitions commit at different times, so without pacing
 * nearly every response would have a packet of its own. See journal/response-pacing.md.
 */
final class ForwardingSessions {
  private final Scheduler scheduler;
  private final SendPacer pacer;
  private final Map<Connection, Session> sessions = new HashMap<>();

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

  private static boolean answersHeldWrite(Message message) {
    ServerTimes times =
        message instanceof Envelope(_, WriteResponse response) ? response.times() : null;
    return times != null && times.heldMicros() > 0;
  }

  /** Delays only successes, and not the answer to the last open request. */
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
      // While the owner thread works off a backlog, a timer would run 15 to 50 ms late. More than
      // one packet per interval would exceed the congestion window between the sites.
      if (answersHeldWrite(message)) {
        flushIfIntervalHasPassed();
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
