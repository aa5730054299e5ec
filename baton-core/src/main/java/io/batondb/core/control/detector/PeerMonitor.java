package io.batondb.core.control.detector;

import io.batondb.core.message.PeerMessage.Stamp;
import io.batondb.core.message.Probe;
import org.jspecify.annotations.Nullable;

/** The delays and the state of one peer, derived from its probes. */
final class PeerMonitor {
  /** 2 s, for which a suspicion is retained. */
  private static final int HOLD_TICK_COUNT = 40;

  /** 5 s, for which the peer's report that it is slow is retained. */
  private static final int SLOW_REPORT_TICK_COUNT = 100;

  private static final long MAX_REFUTATION_AGE_NANOS = 5 * FailureDetector.TICK_NANOS;

  /** The detector's tick until which other servers may lead this peer's partitions. */
  long extraLoadEndTick;

  private DelayStatistics statistics = new DelayStatistics();
  private @Nullable Probe lastProbe;
  private @Nullable Suspicion suspicion;
  private boolean neighbor;
  private long receivedAtNanos;
  private long disconnectedAtNanos;

  /** The time since the last probe, without the pauses of this server. */
  private long probeAgeNanos;

  private long roundTripNanos;
  private long previousRoundTripNanos;
  private int remainingImpairedTicks;
  private int remainingSlowTicks;

  /** The consecutive probes since the start of a suspicion in which the peer was healthy. */
  private long healthyProbeCount;

  private int remainingSlowReportTicks;

  /**
   * Returns whether the peer shares a partition with this server, and so probes it on each tick.
   */
  boolean isNeighbor() {
    return neighbor;
  }

  void setNeighbor(boolean next) {
    if (next != neighbor) {
      neighbor = next;
      lastProbe = null;
      suspicion = null;
    }
  }

  /** Returns whether the delays of this peer can be compared with those of others. */
  boolean isMeasured() {
    return neighbor && lastProbe != null && suspicion != Suspicion.DISCONNECTED;
  }

  Probe createProbe(Stamp stamp, Probe.State ownState, Probe.Load ownLoad) {
    return new Probe(
        stamp,
        lastProbe == null ? Stamp.NONE : lastProbe.stamp(),
        stamp.nanos() - receivedAtNanos,
        remainingSlowTicks > 0,
        ownState,
        ownLoad);
  }

  /** A round trip that began before {@code resumedAtNanos} includes a pause of this server. */
  void recordProbe(Probe probe, Stamp now, long resumedAtNanos) {
    if (lastProbe != null && lastProbe.stamp().runId() != probe.stamp().runId()) {
      statistics = new DelayStatistics();
      recordDisconnect(now.nanos());
    }
    lastProbe = probe;
    receivedAtNanos = now.nanos();
    probeAgeNanos = 0;
    healthyProbeCount =
        remainingImpairedTicks > 0 && probe.senderState() == Probe.State.HEALTHY
            ? healthyProbeCount + 1
            : 0;
    Stamp echo = probe.echo();
    if (echo.runId() != now.runId()) {
      return;
    }
    if (suspicion == Suspicion.DISCONNECTED && echo.nanos() > disconnectedAtNanos) {
      suspicion = null;
    }
    // An echo older than one interval means that the peer has not received the later probes.
    long sentAtNanos = echo.nanos() + Math.min(probe.echoDelayNanos(), FailureDetector.TICK_NANOS);
    previousRoundTripNanos = roundTripNanos;
    roundTripNanos = Math.max(0, now.nanos() - Math.max(sentAtNanos, resumedAtNanos));
  }

  void recordDisconnect(long nowNanos) {
    if (lastProbe == null) {
      // A peer that starts later than this server has not failed.
      return;
    }
    suspicion = Suspicion.DISCONNECTED;
    disconnectedAtNanos = nowNanos;
    remainingImpairedTicks = HOLD_TICK_COUNT;
    remainingSlowTicks = 0;
    healthyProbeCount = 0;
  }

  /** {@code stepNanos} is the time for which this server has run since the last tick. */
  void recordTick(long nowNanos, long stepNanos) {
    probeAgeNanos += Math.min(stepNanos, nowNanos - receivedAtNanos);
    if (suspicion == null) {
      remainingImpairedTicks = Math.max(0, remainingImpairedTicks - 1);
    }
    remainingSlowTicks = Math.max(0, remainingSlowTicks - 1);
    remainingSlowReportTicks =
        getReportedState() == Probe.State.SLOW
            ? SLOW_REPORT_TICK_COUNT
            : Math.max(0, remainingSlowReportTicks - 1);
    if (isMeasured()) {
      statistics.recordDelay(getDelayMillis());
    }
  }

  /**
   * Returns the last round trip, or the time by which the next probe is overdue if that is more.
   */
  double getDelayMillis() {
    return Math.max(roundTripNanos / 1e6, getOverdueMillis());
  }

  /** Returns the time by which the next probe is overdue, which is negative until then. */
  double getOverdueMillis() {
    return (probeAgeNanos - FailureDetector.TICK_NANOS) / 1e6;
  }

  /** Returns the shorter of the last two round trips. One late probe is a stall that has ended. */
  double getRepeatedRoundTripMillis() {
    return Math.min(roundTripNanos, previousRoundTripNanos) / 1e6;
  }

  DelayStatistics getStatistics() {
    return statistics;
  }

  void setSuspicion(@Nullable Suspicion next) {
    suspicion = next;
    if (next != null) {
      // The peer would give up all its leaderships, after a stall that has ended within a tick.
      remainingSlowTicks = remainingImpairedTicks > 0 ? HOLD_TICK_COUNT : 0;
      remainingImpairedTicks = HOLD_TICK_COUNT;
    }
  }

  @Nullable Suspicion findSuspicion() {
    return suspicion;
  }

  boolean isImpaired() {
    return hasRecentSuspicion() || getReportedState().isImpaired();
  }

  boolean hasRecentSuspicion() {
    // The peer would report that it is slow if others shared the suspicion. Otherwise this server
    // may be the overloaded one, and must not keep the peer's leaderships.
    boolean refuted =
        healthyProbeCount >= HOLD_TICK_COUNT
            && probeAgeNanos < MAX_REFUTATION_AGE_NANOS
            && suspicion != Suspicion.DISCONNECTED;
    return remainingImpairedTicks > 0 && !refuted;
  }

  boolean hasRecentlyReportedSlow() {
    return remainingSlowReportTicks > 0;
  }

  /** Returns whether the peer finds the run {@code runId} of this server slow. */
  boolean isReportingSlowRun(long runId) {
    Probe probe = findRecentProbe();
    return probe != null && probe.receiverSlow() && probe.echo().runId() == runId;
  }

  Probe.Load getReportedLoad() {
    Probe probe = findRecentProbe();
    return probe == null ? Probe.Load.IDLE : probe.load();
  }

  Probe.State getReportedState() {
    Probe probe = findRecentProbe();
    return probe == null ? Probe.State.HEALTHY : probe.senderState();
  }

  private @Nullable Probe findRecentProbe() {
    return probeAgeNanos < HOLD_TICK_COUNT * FailureDetector.TICK_NANOS ? lastProbe : null;
  }
}
