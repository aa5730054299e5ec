package io.batondb.core.control.clock;

import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.ClockStamp;
import io.batondb.core.message.TimeQuality;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest readings of the clocks of peers, of link targets and of the role store. */
public final class ClockWitnesses {
  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Exceeds the time in which a running peer replaces a dead connection. */
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Without the role store's clock, nothing would check a cluster that starts alone. */
  private static final long START_ROLE_STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long RESUME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The rates of two monotonic clocks differ by at most 5%. */
  private static final int DRIFT_DIVISOR = 20;

  private final ServerInfo self;
  private final Scheduler scheduler;
  private final RoleStore roleStore;
  private final MetadataCache metadata;
  private final Map<Integer, Sample> samplesByServer = new HashMap<>();
  private final Map<String, Sample> samplesByLink = new HashMap<>();
  private @Nullable Sample roleStoreSample;
  private long collectingSinceNanos;
  private long probeDueNanos = Long.MIN_VALUE;
  private long probedUntilNanos = Long.MIN_VALUE;
  private boolean probing;

  /** {@code stamp} was taken within {@code errorNanos} of {@code takenAtNanos}. */
  private record Sample(ClockStamp stamp, long takenAtNanos, long errorNanos) {
    ClockReading createReading(long timeMicros, long nowNanos) {
      return new ClockReading(
          timeMicros - takenAtNanos / 1000,
          (errorNanos + (nowNanos - takenAtNanos) / DRIFT_DIVISOR) / 1000);
    }
  }

  ClockWitnesses(
      ServerInfo self, Scheduler scheduler, RoleStore roleStore, MetadataCache metadata) {
    this.self = self;
    this.scheduler = scheduler;
    this.roleStore = roleStore;
    this.metadata = metadata;
    collectingSinceNanos = scheduler.getNanoTime();
  }

  /**
   * Records the stamp of a heartbeat that has just arrived. The peer sent it {@code delayNanos}
   * after it received the heartbeat that this server sent at {@code sentAtNanos}.
   */
  public void recordPeer(int serverId, ClockStamp stamp, long sentAtNanos, long delayNanos) {
    Sample sample = createSample(stamp, sentAtNanos, delayNanos);
    if (sample != null) {
      samplesByServer.put(serverId, sample);
    }
  }

  /** Records the response of a link's target to a request that was sent at {@code sentAtNanos}. */
  public void recordTarget(String linkName, ClockStamp stamp, long sentAtNanos) {
    // The acceptances of another deployment do not outrank those of this one.
    Sample sample =
        createSample(
            new ClockStamp(stamp.agreedMicros(), stamp.agreedMicros(), stamp.quality(), 0, true),
            sentAtNanos,
            0);
    if (sample != null && stamp.quality().compareTo(TimeQuality.ONE_SITE) >= 0) {
      samplesByLink.put(linkName, sample);
    }
  }

  private @Nullable Sample createSample(ClockStamp stamp, long sentAtNanos, long delayNanos) {
    long nowNanos = scheduler.getNanoTime();
    long roundTripNanos =
        Math.max(0, nowNanos - sentAtNanos - delayNanos) + delayNanos / DRIFT_DIVISOR;
    return sentAtNanos < collectingSinceNanos || roundTripNanos > MAX_ROUND_TRIP_NANOS
        ? null
        : new Sample(stamp, nowNanos - roundTripNanos / 2, roundTripNanos / 2);
  }

  /** Reads the role store's clock, at most once a second. */
  void probeRoleStore() {
    long sentAtNanos = scheduler.getNanoTime();
    if (probing || sentAtNanos < probeDueNanos || !roleStore.isConnected()) {
      return;
    }
    probing = true;
    probeDueNanos = sentAtNanos + PROBE_INTERVAL_NANOS;
    roleStore.readClock(timeMillis -> {
      probing = false;
      if (sentAtNanos >= collectingSinceNanos) {
        probedUntilNanos = scheduler.getNanoTime() + MAX_SAMPLE_AGE_NANOS;
      }
      if (timeMillis != null) {
        var stamp = new ClockStamp(timeMillis * 1000, 0, TimeQuality.NONE, 0, true);
        Sample sample = createSample(stamp, sentAtNanos, 0);
        roleStoreSample = sample != null ? sample : roleStoreSample;
      }
    });
  }

  /** Discards all readings, because the monotonic clock that they refer to may have stopped. */
  void discardSamples() {
    samplesByServer.clear();
    samplesByLink.clear();
    roleStoreSample = null;
    collectingSinceNanos = scheduler.getNanoTime();
    probeDueNanos = Long.MIN_VALUE;
    probedUntilNanos = Long.MIN_VALUE;
  }

  /** Returns whether the server has recently said that its wall clock matches its agreed time. */
  boolean isHealthy(int serverId) {
    Sample sample = samplesByServer.get(serverId);
    return sample != null && sample.stamp().healthy();
  }

  /** Returns whether no server of this cluster with a lower id has been heard recently. */
  boolean isFirstLiveServer() {
    return metadata.getTopology().getServers(self.cluster()).stream()
        .noneMatch(server -> server.id() < self.id() && samplesByServer.containsKey(server.id()));
  }

  /** {@code starting} says that this server has never had an agreed time. */
  ClockEvidence collectEvidence(ClockReading ownClock, boolean starting) {
    long nowNanos = scheduler.getNanoTime();
    removeOldSamples(nowNanos);
    List<ServerInfo> localServers = metadata.getTopology().getServers(self.cluster());
    String otherCluster = metadata.getRoles().getPeer(self.cluster());
    List<Sample> local = listSamples(localServers);
    List<Sample> remote;
    int remoteCount;
    if (otherCluster != null) {
      List<ServerInfo> servers = metadata.getTopology().getServers(otherCluster);
      remote = listSamples(servers);
      remoteCount = servers.size();
    } else {
      remote = List.copyOf(samplesByLink.values());
      remoteCount =
          metadata.getClusterView().isAwaitingLinks()
              ? 1
              : metadata.getClusterView().getLinks().size();
    }
    List<ClockReading> localClocks =
        Stream.concat(Stream.of(ownClock), readWallClocks(local, nowNanos).stream()).toList();
    ClockReading roleStoreClock =
        roleStoreSample == null
            ? null
            : readWallClocks(List.of(roleStoreSample), nowNanos).getFirst();
    boolean allResponded =
        localClocks.size() == localServers.size()
            && remote.size() == remoteCount
            && roleStoreClock != null;
    long timeoutNanos =
        !starting
            ? RESUME_TIMEOUT_NANOS
            : roleStoreClock != null ? START_TIMEOUT_NANOS : START_ROLE_STORE_TIMEOUT_NANOS;
    return new ClockEvidence(
        localClocks,
        TimeRules.findMajorityTime(localClocks, localServers.size(), ownClock),
        TimeRules.findMajorityTime(
            readWallClocks(remote, nowNanos),
            otherCluster != null ? remoteCount : remote.size(),
            null),
        roleStoreClock,
        readEstimates(local, nowNanos),
        readEstimates(remote, nowNanos),
        remoteCount > 0,
        nowNanos < probedUntilNanos || !roleStore.isConnected(),
        allResponded || nowNanos - collectingSinceNanos >= timeoutNanos);
  }

  private void removeOldSamples(long nowNanos) {
    long limitNanos = nowNanos - MAX_SAMPLE_AGE_NANOS;
    samplesByServer.values().removeIf(sample -> sample.takenAtNanos() < limitNanos);
    samplesByLink.values().removeIf(sample -> sample.takenAtNanos() < limitNanos);
    samplesByLink
        .keySet()
        .retainAll(metadata.getClusterView().getLinks().stream().map(InboundLink::name).toList());
    if (roleStoreSample != null && roleStoreSample.takenAtNanos() < limitNanos) {
      roleStoreSample = null;
    }
  }

  private List<Sample> listSamples(List<ServerInfo> servers) {
    return servers.stream()
        .map(server -> samplesByServer.get(server.id()))
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<ClockReading> readWallClocks(List<Sample> samples, long nowNanos) {
    return samples.stream()
        .map(sample -> sample.createReading(sample.stamp().wallMicros(), nowNanos))
        .toList();
  }

  private static List<TimeEstimate> readEstimates(List<Sample> samples, long nowNanos) {
    return samples.stream()
        .filter(sample -> sample.stamp().quality() != TimeQuality.NONE)
        .map(sample ->
            new TimeEstimate(
                sample.createReading(sample.stamp().agreedMicros(), nowNanos),
                sample.stamp().quality(),
                sample.stamp().acceptanceCount()))
        .toList();
  }
}
