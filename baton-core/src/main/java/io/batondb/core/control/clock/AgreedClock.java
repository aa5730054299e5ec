package io.batondb.core.control.clock;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.common.TimeSource;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.ClockStamp;
import io.batondb.core.message.TimeQuality;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's time of day: its monotonic clock plus an offset that only {@link TimeRules} changes. A
 * step of the wall clock therefore moves nothing.
 */
public final class AgreedClock implements TimeSource, ProblemSource {

  /** A deployment of one site has nothing to check a step against, except that it lasts. */
  public static final Duration SINGLE_SITE_STEP_DELAY = Duration.ofMinutes(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(AgreedClock.class);

  /** Keeps a clock at the edge of the tolerance from passing leaderships back and forth. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A longer gap between updates is a pause or a jump of the clock source, and only the witnesses
   * can tell which. A shorter jump is within what one site corrects.
   */
  private static final long MAX_UPDATE_GAP_NANOS = TimeRules.MAX_CORRECTION_MICROS * 1000;

  private final ServerInfo self;
  private final Scheduler scheduler;
  private final MetadataCache metadata;
  private final ClockWitnesses witnesses;
  private final ClockProblems problems;
  private @Nullable TimeEstimate estimate;
  private ClockReading ownClock;
  private long offsetMicros;
  private boolean synchronizedNow;

  /** The monotonic time at which the estimate expires, and the agreed time stops. */
  private long expiryNanos = Long.MAX_VALUE;

  private long offsetUntilNanos = Long.MIN_VALUE;
  private long noSiteStepAtNanos;

  public AgreedClock(
      ServerInfo self, Scheduler scheduler, RoleStore roleStore, MetadataCache metadata) {
    this.self = self;
    this.scheduler = scheduler;
    this.metadata = metadata;
    witnesses = new ClockWitnesses(self, scheduler, roleStore, metadata);
    problems = new ClockProblems(self, scheduler);
    ownClock = readWallClock(scheduler);
    offsetMicros = ownClock.offsetMicros();
  }

  @Override
  public long getTimeMicros() {
    return Math.min(scheduler.getNanoTime(), expiryNanos) / 1000 + offsetMicros;
  }

  @Override
  public boolean isSynchronized() {
    return synchronizedNow && scheduler.getNanoTime() <= expiryNanos;
  }

  public TimeQuality getQuality() {
    return isSynchronized() && estimate != null ? estimate.quality() : TimeQuality.NONE;
  }

  @Override
  public boolean isConfirmed() {
    return getQuality() == TimeQuality.CONFIRMED;
  }

  @Override
  public boolean isHealthy(int serverId) {
    return serverId == self.id()
        ? isSynchronized() && scheduler.getNanoTime() >= offsetUntilNanos
        : witnesses.isHealthy(serverId);
  }

  public ClockWitnesses getWitnesses() {
    return witnesses;
  }

  public ClockStamp createStamp() {
    checkForSuspension();
    return new ClockStamp(
        scheduler.getWallMicros(),
        getTimeMicros(),
        getQuality(),
        estimate == null ? 0 : estimate.acceptanceCount(),
        isHealthy(self.id()));
  }

  @Override
  public long requireTimeMicros() {
    checkForSuspension();
    if (!isSynchronized()) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "server=" + self.name() + " is comparing its clock with those of the other servers");
    }
    return getTimeMicros();
  }

  @Override
  public long computeStalenessMillis(long streamTimeMillis) {
    long ageMillis = requireTimeMicros() / 1000 - streamTimeMillis;
    if (getQuality() == TimeQuality.PROVISIONAL || -ageMillis > MAX_SKEW_MICROS / 1000) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the staleness on server=%s is unknown: streamTimeMillis=%d, and the agreed timeMillis=%d has quality=%s; use a strong read, and see 'baton status'"
              .formatted(
                  self.name(), streamTimeMillis, streamTimeMillis + ageMillis, getQuality()));
    }
    // A stream that is slightly ahead shows a skew of at least that much.
    return Math.max(1, Math.abs(ageMillis));
  }

  @Override
  public void validateInboundVersion(long version) {
    long aheadMicros = version - getTimeMicros();
    if (aheadMicros > MAX_SKEW_MICROS) {
      throw BatonException.invalid("%s", problems.recordFutureVersion(version, aheadMicros));
    }
  }

  /**
   * Decides the agreed time anew. {@code getLastStreamTimeMillis} gives the latest time in this
   * server's streams, or 0.
   */
  public void update(LongSupplier getLastStreamTimeMillis) {
    checkForSuspension();
    long nowNanos = scheduler.getNanoTime();
    if (estimate != null && nowNanos > expiryNanos) {
      // The server takes the time as it does at its start.
      estimate = null;
      synchronizedNow = false;
      witnesses.discardSamples();
    }
    ClockEvidence evidence = witnesses.collectEvidence(ownClock, estimate == null);
    long streamTimeMillis =
        estimate == null || estimate.quality() == TimeQuality.PROVISIONAL
            ? getLastStreamTimeMillis.getAsLong()
            : 0;
    TimeEstimate next =
        TimeRules.decideTime(
            estimate,
            evidence,
            streamTimeMillis == 0 ? null : streamTimeMillis * 1000 - nowNanos / 1000);
    boolean undisputed = false;
    if (next != null) {
      next = acceptLastingStep(next, evidence, nowNanos);
      undisputed = evidence.doSitesAgree() && isNear(evidence.localSite(), next);
      synchronizedNow |= estimate == null || undisputed || evidence.complete();
      setEstimate(next, nowNanos);
      if (!isNear(ownClock, next)) {
        offsetUntilNanos = nowNanos + RECOVERY_NANOS;
      }
      problems.update(next, ownClock, evidence, witnesses.isFirstLiveServer());
    }
    if (!undisputed) {
      witnesses.probeRoleStore();
    }
  }

  private static boolean isNear(@Nullable ClockReading clock, TimeEstimate time) {
    return clock != null && clock.isNear(time.reading(), TimeRules.TOLERANCE_MICROS);
  }

  private TimeEstimate acceptLastingStep(TimeEstimate next, ClockEvidence evidence, long nowNanos) {
    ClockReading site = evidence.localSite();
    if (site == null
        || evidence.hasRemoteSite()
        || !evidence.isLocalSiteUncontested()
        || isNear(site, next)) {
      noSiteStepAtNanos = nowNanos;
      return next;
    }
    return nowNanos - noSiteStepAtNanos < SINGLE_SITE_STEP_DELAY.toNanos()
        ? next
        : next.accept(site);
  }

  /**
   * Compares the agreed time with the wall clocks of {@code cluster}. With {@code apply}, their
   * time becomes the agreed time, and the other servers adopt it.
   *
   * @throws BatonException if that cluster has no majority of clocks that agree
   */
  public AdminRequest.TimeStep acceptClusterTime(String cluster, boolean apply) {
    long nowNanos = scheduler.getNanoTime();
    long fromMicros = requireTimeMicros();
    boolean local = cluster.equals(self.cluster());
    if (!local && !cluster.equals(metadata.getRoles().getPeer(self.cluster()))) {
      throw BatonException.invalid(
          "cluster=%s is not one of %s", cluster, metadata.getRoles().roles().keySet());
    }
    ClockEvidence evidence = witnesses.collectEvidence(ownClock, false);
    ClockReading site = local ? evidence.localSite() : evidence.remoteSite();
    if (site == null || estimate == null) {
      throw BatonException.conflict(
          "server=%s reaches no majority of cluster=%s whose clocks agree within %d ms; start its servers and correct their clocks",
          self.name(), cluster, TimeRules.TOLERANCE_MICROS / 1000);
    }

    long toMicros = fromMicros + site.offsetMicros() - offsetMicros;
    if (apply) {
      setEstimate(estimate.accept(site), nowNanos);
    }
    return new AdminRequest.TimeStep(fromMicros / 1000, toMicros / 1000);
  }

  private void setEstimate(TimeEstimate next, long nowNanos) {
    long stepMicros = next.getOffsetMicros() - offsetMicros;
    if (Math.abs(stepMicros) > TimeRules.MAX_CORRECTION_MICROS) {
      LOGGER.warn(
          "the agreed time has stepped by stepMillis={}, with quality={}",
          stepMicros / 1000,
          next.quality());
    }
    estimate = next;
    expiryNanos = nowNanos + MAX_UPDATE_GAP_NANOS;
    offsetMicros = next.getOffsetMicros();
  }

  /**
   * The monotonic clock stops while the machine is suspended, which shows only as a forward step of
   * the wall clock. Only the witnesses can tell the two apart.
   */
  private void checkForSuspension() {
    ClockReading previous = ownClock;
    ownClock = readWallClock(scheduler);
    if (ownClock.offsetMicros() > previous.offsetMicros()
        && !ownClock.isNear(previous, TimeRules.TOLERANCE_MICROS)) {
      synchronizedNow = false;
      witnesses.discardSamples();
    }
  }

  private static ClockReading readWallClock(Scheduler scheduler) {
    long startNanos = scheduler.getNanoTime();
    long wallMicros = scheduler.getWallMicros();
    long errorNanos = (scheduler.getNanoTime() - startNanos) / 2;
    return new ClockReading(wallMicros - (startNanos + errorNanos) / 1000, errorNanos / 1000);
  }

  @Override
  public void collectProblems(List<Problem> collected) {
    problems.collectProblems(collected);
  }
}
