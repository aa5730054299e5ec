package io.batondb.core.control.detector;

import io.batondb.core.message.PeerMessage.Stamp;
import io.batondb.core.message.Probe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One server's view of which servers of its cluster are dead or slow, itself included. Every limit
 * is relative to the other neighbors, which are the servers that share a partition with this one,
 * so a uniformly slow cluster has no suspect. It only chooses leaders: no safety rule depends on
 * it. See journal/failure-detection.md.
 */
public final class FailureDetector {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  static final long TICK_NANOS = TICK_INTERVAL.toNanos();

  /** The rest of a longer gap between two ticks is a pause of this server. */
  private static final long MAX_STEP_NANOS = TICK_NANOS * 5 / 4;

  /** A server that is no neighbor needs only this server's state. */
  private static final int STATE_INTERVAL_TICKS = 8;

  private static final double MIN_TIMEOUT_MILLIS = 120;
  private static final double TIMEOUT_PEAK_FACTOR = 2;
  private static final double MIN_SLOW_MEAN_MILLIS = 40;
  private static final double SLOW_MEAN_FACTOR = 4;

  /** On the limits of a Standby, where a stall only adds lag, and so does each takeover. */
  private static final double STANDBY_LIMIT_FACTOR = 3;

  /** Up to this many neighbors, a successor's limits double. More of them share the extra load. */
  private static final double RING_NEIGHBOR_COUNT = 4;

  /** 10 s, in which the leaderships of a server that has recovered return to it. */
  private static final int RETURN_TICK_COUNT = 200;

  /** Longer than the tasks of a healthy server under load. */
  private static final long MIN_LATENESS_NANOS = Duration.ofMillis(8).toNanos();

  /** Full buffers refuse writes, so the leaderships leave between 200 and 400 ms. */
  private static final double STORAGE_TICK_WEIGHT = 2;

  /** Two ticks of the last second. */
  private static final int OVERLOAD_MARGIN_PERCENT = 8;

  private static final int SATURATION_START_PERCENT = 85;
  private static final int SATURATION_END_PERCENT = 75;

  private final int selfId;
  private final long runId;
  private final LongSupplier getNanoTime;
  private final Map<Integer, PeerMonitor> monitors = new TreeMap<>();
  private final DelayStatistics ownDelays = new DelayStatistics();
  private final LoadShare loadShare = new LoadShare();
  private Probe.State state = Probe.State.HEALTHY;
  private Probe.Load load = Probe.Load.IDLE;
  private boolean demoted;
  private boolean reportedSlow;
  private long tickCount;
  private long extraLoadEndTick;
  private long tickedAtNanos;
  private long resumedAtNanos;

  public FailureDetector(int selfId, long runId, LongSupplier getNanoTime) {
    this.selfId = selfId;
    this.runId = runId;
    this.getNanoTime = getNanoTime;
    tickedAtNanos = getNanoTime.getAsLong();
  }

  /** {@code peerIds} are the other servers of the cluster. */
  public void setPeers(Set<Integer> peerIds, Set<Integer> neighborIds) {
    monitors.keySet().retainAll(peerIds);
    for (int serverId : peerIds) {
      monitors
          .computeIfAbsent(serverId, _ -> new PeerMonitor())
          .setNeighbor(neighborIds.contains(serverId));
    }
  }

  public void recordProbe(int serverId, Probe probe) {
    PeerMonitor monitor = monitors.get(serverId);
    if (monitor != null) {
      Stamp now = readClock();
      monitor.recordProbe(probe, now, resumedAtNanos);
    }
  }

  public void recordDisconnect(int serverId) {
    PeerMonitor monitor = monitors.get(serverId);
    if (monitor != null) {
      monitor.recordDisconnect(getNanoTime.getAsLong());
    }
  }

  private Stamp readClock() {
    long nowNanos = getNanoTime.getAsLong();
    if (nowNanos - tickedAtNanos > MAX_STEP_NANOS) {
      resumedAtNanos = nowNanos;
    }
    return new Stamp(runId, nowNanos);
  }

  /** Evaluates all servers and sends the probes. Runs every {@link #TICK_INTERVAL}. */
  public void tick(ServerCondition condition, BiConsumer<Integer, Probe> sendProbe) {
    Stamp now = readClock();
    long gapNanos = now.nanos() - tickedAtNanos;
    tickedAtNanos = now.nanos();
    ownDelays.recordDelay(Math.max(0, gapNanos - TICK_NANOS) / 1e6);
    for (PeerMonitor monitor : monitors.values()) {
      monitor.recordTick(now.nanos(), Math.min(gapNanos, MAX_STEP_NANOS));
      if (monitor.isImpaired()) {
        monitor.extraLoadEndTick = tickCount + RETURN_TICK_COUNT;
      }
    }
    List<PeerMonitor> neighbors =
        monitors.values().stream().filter(PeerMonitor::isMeasured).toList();
    double limitFactor = condition.awaited() ? 1 : STANDBY_LIMIT_FACTOR;
    neighbors.forEach(
        monitor -> monitor.setSuspicion(evaluatePeer(monitor, neighbors, limitFactor)));
    evaluateSelf(condition, gapNanos - TICK_NANOS, neighbors);
    tickCount++;
    monitors.forEach((serverId, monitor) -> {
      if (monitor.isNeighbor() || tickCount % STATE_INTERVAL_TICKS == 1) {
        sendProbe.accept(serverId, monitor.createProbe(now, state, load));
      }
    });
  }

  private @Nullable Suspicion evaluatePeer(
      PeerMonitor peer, List<PeerMonitor> neighbors, double limitFactor) {
    double delayMillis = Math.max(peer.getOverdueMillis(), peer.getRepeatedRoundTripMillis());
    double meanMillis = peer.getStatistics().getMeanMillis();
    double timeoutMillis = limitFactor * MIN_TIMEOUT_MILLIS;
    double slowMeanMillis = limitFactor * MIN_SLOW_MEAN_MILLIS;
    if (neighbors.size() < 2 || (delayMillis < timeoutMillis && meanMillis < slowMeanMillis)) {
      return null;
    }
    List<PeerMonitor> others = neighbors.stream().filter(other -> !other.equals(peer)).toList();
    double baselinePeakMillis =
        Math.max(
            ownDelays.getPeakMillis(),
            computeMedian(
                others,
                other -> Math.max(other.getStatistics().getPeakMillis(), other.getDelayMillis())));
    double loadFactor =
        mayHaveExtraLoad(peer) ? 1 + Math.min(1, RING_NEIGHBOR_COUNT / neighbors.size()) : 1;
    // More load lengthens the queues, but the ticks that send the probes do not wait in them.
    if (delayMillis >= TIMEOUT_PEAK_FACTOR * baselinePeakMillis
        && (peer.getOverdueMillis() >= timeoutMillis
            || delayMillis >= loadFactor * timeoutMillis)) {
      return Suspicion.UNRESPONSIVE;
    }
    double baselineMeanMillis =
        Math.max(
            ownDelays.getMeanMillis(),
            computeMedian(others, other -> other.getStatistics().getMeanMillis()));

    return meanMillis
            >= Math.max(loadFactor * slowMeanMillis, SLOW_MEAN_FACTOR * baselineMeanMillis)
        ? Suspicion.SLOW
        : null;
  }

  /** Returns whether {@code peer} may be slow because it has the leaderships of another server. */
  private boolean mayHaveExtraLoad(PeerMonitor peer) {
    return tickCount < extraLoadEndTick
        || monitors.values().stream()
            .anyMatch(other ->
                other.isNeighbor() && !other.equals(peer) && tickCount < other.extraLoadEndTick);
  }

  private void evaluateSelf(
      ServerCondition condition, long latenessNanos, List<PeerMonitor> neighbors) {
    // One report may be caused by its sender, or by the path between the two servers.
    long reportCount = neighbors.stream().filter(peer -> peer.isReportingSlowRun(runId)).count();
    reportedSlow = reportCount >= 2 && 2 * reportCount >= neighbors.size();
    boolean slow = reportedSlow || condition.storageBehind();
    demoted = slow && !isHalfOrMore(neighbors, PeerMonitor::hasRecentlyReportedSlow);
    loadShare.recordTick(
        computeTickWeight(condition, latenessNanos),
        neighbors.size() < 2
            ? 100
            : computeMedian(neighbors, peer -> peer.getReportedLoad().overloadPercent()));
    int maxBusyPercent = load.saturated() ? SATURATION_END_PERCENT : SATURATION_START_PERCENT;
    load =
        new Probe.Load(
            loadShare.getOverloadPercent(),
            loadShare.getLeaderPercent(),
            condition.storageBehind() || condition.busyPercent() >= maxBusyPercent,
            condition.extraLeaderships());
    boolean reduced = load.leaderPercent() < 100;
    if (reduced) {
      extraLoadEndTick = tickCount + RETURN_TICK_COUNT;
    }
    if (condition.resigning()) {
      state = Probe.State.RESIGNING;
    } else if (slow) {
      state = Probe.State.SLOW;
    } else {
      state = reduced ? Probe.State.BACKING_OFF : Probe.State.HEALTHY;
    }
  }

  private double computeTickWeight(ServerCondition condition, long latenessNanos) {
    if (isUnresponsive()) {
      return Double.POSITIVE_INFINITY;
    }
    if (demoted && condition.storageBehindNow()) {
      return STORAGE_TICK_WEIGHT;
    }
    return latenessNanos >= MIN_LATENESS_NANOS ? 1 : 0;
  }

  private static boolean isHalfOrMore(List<PeerMonitor> peers, Predicate<PeerMonitor> condition) {
    return 2 * peers.stream().filter(condition).count() >= peers.size();
  }

  private static double computeMedian(
      List<PeerMonitor> peers, ToDoubleFunction<PeerMonitor> getValue) {
    return peers.stream().mapToDouble(getValue).sorted().toArray()[peers.size() / 2];
  }

  /** Returns whether this server is slow while most of its neighbors are not. */
  public boolean isDemoted() {
    return demoted;
  }

  /** Returns whether this server is demoted because its neighbors find it slow. */
  public boolean isUnresponsive() {
    return demoted && reportedSlow;
  }

  public LoadShare getLoadShare() {
    return loadShare;
  }

  /**
   * Returns whether the peer {@code serverId} would serve a partition much sooner than this one.
   */
  public boolean hasHeadroom(int serverId) {
    return isAvailable(serverId)
        && 2 * getReportedLoad(serverId).overloadPercent() <= load.overloadPercent();
  }

  /**
   * Returns the share of its preferred leaderships that may return to the peer {@code serverId}.
   */
  public int getAcceptedPercent(int serverId) {
    return isAvailable(serverId) ? getReportedLoad(serverId).leaderPercent() : 0;
  }

  /** Returns whether the peer {@code serverId} has lately had more late ticks than this server. */
  public boolean isLaterThanSelf(int serverId) {
    return getReportedLoad(serverId).overloadPercent()
        >= load.overloadPercent() + OVERLOAD_MARGIN_PERCENT;
  }

  /** Returns whether the peer {@code serverId} responds in time, and is not saturated. */
  public boolean isAvailable(int serverId) {
    PeerMonitor monitor = monitors.get(serverId);
    return monitor != null
        && !monitor.hasRecentSuspicion()
        && monitor.getReportedState() != Probe.State.SLOW
        && !monitor.getReportedLoad().saturated();
  }

  boolean isSelf(int serverId) {
    return serverId == selfId;
  }

  /** Returns what {@code serverId}, which may be this server, last reported of its load. */
  Probe.Load getReportedLoad(int serverId) {
    if (serverId == selfId) {
      return load;
    }
    PeerMonitor monitor = monitors.get(serverId);
    return monitor == null ? Probe.Load.IDLE : monitor.getReportedLoad();
  }

  /** Returns whether this server's owner thread or storage has no capacity left. */
  public boolean isSaturated() {
    return load.saturated();
  }

  /** Returns whether this server and at least half of its neighbors are saturated. */
  public boolean isClusterSaturated() {
    return load.saturated()
        && isHalfOrMore(
            monitors.values().stream().filter(PeerMonitor::isMeasured).toList(),
            peer -> peer.getReportedLoad().saturated());
  }

  public long countNeighbors() {
    return monitors.values().stream().filter(PeerMonitor::isNeighbor).count();
  }

  /** Returns null for a peer that responds in time, and for this server. */
  public @Nullable Suspicion findSuspicion(int serverId) {
    PeerMonitor monitor = monitors.get(serverId);
    return monitor == null ? null : monitor.findSuspicion();
  }

  public List<Integer> listSuspectedServerIds() {
    return monitors.keySet().stream().filter(serverId -> findSuspicion(serverId) != null).toList();
  }

  /** Returns what {@code serverId}, which may be this server, last reported of itself. */
  public Probe.State getReportedState(int serverId) {
    if (serverId == selfId) {
      return state;
    }
    PeerMonitor monitor = monitors.get(serverId);
    return monitor == null ? Probe.State.HEALTHY : monitor.getReportedState();
  }

  /**
   * Returns whether {@code serverId}, which may be this server, is or recently was dead or slow.
   */
  public boolean isImpaired(int serverId) {
    PeerMonitor monitor = monitors.get(serverId);
    return monitor == null ? getReportedState(serverId).isImpaired() : monitor.isImpaired();
  }
}
