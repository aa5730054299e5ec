package io.batondb.core.node;

import io.batondb.producer.SendPacer;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;

/**
 * A gateway's flush intervals through the phases of a switchover. The longest wait is that of a
 * write which just misses the fence, so its time in batches counts in full. A later write has time
 * to spare, and its packets would compete with the commits of the pause. See journal/way-back.md.
 */
final class GatewayPacing {
  /** A round of markers, and the commit of the fence. */
  private static final long FENCE_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  /** The leaders commit the held writes in this time after the promotion. */
  private static final long BACKLOG_NANOS = Duration.ofMillis(100).toNanos();

  /** The intervals, as percentages of the usual ones. */
  private enum Phase {
    USUAL(100, 100, 100),
    /** Shorter intervals to the leaders would exceed the congestion window between the sites. */
    BEFORE_FENCE(50, 100, 66),
    PAUSE(200, 200, 200);

    final int requestPercent;
    final int responsePercent;
    final int leaderPercent;

    Phase(int requestPercent, int responsePercent, int leaderPercent) {
      this.requestPercent = requestPercent;
      this.responsePercent = responsePercent;
      this.leaderPercent = leaderPercent;
    }
  }

  final SendPacer clientPacer;
  final SendPacer leaderPacer;

  private final Scheduler scheduler;
  private Phase phase = Phase.USUAL;
  private long phaseEndNanos;
  private boolean catchingUp;
  private boolean paused;

  GatewayPacing(Scheduler scheduler, GatewaySettings settings) {
    this.scheduler = scheduler;
    clientPacer =
        new SendPacer(
            scheduler, settings.clientFlushesPerSecond(), GatewaySettings.MAX_CLIENT_INTERVAL);
    leaderPacer =
        new SendPacer(
            scheduler, settings.leaderFlushesPerSecond(), GatewaySettings.MAX_LEADER_INTERVAL);
  }

  /** Returns the interval at which the clients should flush. */
  long getRequestIntervalNanos() {
    return clientPacer.getIntervalNanos() * phase.requestPercent / 100;
  }

  /** Returns the interval of the flushes to each client. */
  long getResponseIntervalNanos() {
    return clientPacer.getIntervalNanos() * phase.responsePercent / 100;
  }

  /** Returns the interval of the flushes to each leader. */
  long getLeaderIntervalNanos() {
    return leaderPacer.getIntervalNanos() * phase.leaderPercent / 100;
  }

  /** Takes a leader's notice, which may arrive after the fence. */
  void expectFence() {
    if (catchingUp) {
      startPhase(Phase.BEFORE_FENCE, FENCE_TIMEOUT_NANOS);
    }
  }

  /** Takes each new role record. */
  void followRoles(RoleRecord roles) {
    boolean wasPaused = paused;
    boolean switching = roles.hasTransition(Transition.Kind.SWITCHOVER);
    paused = switching && roles.getActive() == null;
    catchingUp = switching && !paused;
    if (paused != wasPaused) {
      startPhase(Phase.PAUSE, paused ? MAX_PAUSE_NANOS : BACKLOG_NANOS);
    }
  }

  private void startPhase(Phase next, long timeoutNanos) {
    phase = next;
    phaseEndNanos = scheduler.getNanoTime() + timeoutNanos;
  }

  /** Must be called on every tick. */
  void expirePhase() {
    if (scheduler.getNanoTime() >= phaseEndNanos) {
      phase = Phase.USUAL;
    }
  }
}
