package io.batondb.core.control.clock;

import io.batondb.core.common.TimeSource;
import io.batondb.core.message.TimeQuality;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next agreed time from the current one and the evidence. An agreed time runs on the
 * monotonic clock, follows a site that is near it, and steps only if two sites agree.
 */
final class TimeRules {
  /** Two clocks that differ by more than this, beyond the errors of their readings, disagree. */
  static final long TOLERANCE_MICROS = 500_000;

  /** A larger change of the agreed time is a step. One site alone can make a smaller one. */
  static final long MAX_CORRECTION_MICROS = TimeSource.MAX_SKEW_MICROS;

  /** This server's clock is read without error, so it replaces a median that is this near. */
  private static final long OWN_CLOCK_PREFERENCE_MICROS = 20_000;

  private TimeRules() {}

  /**
   * Returns the time of a majority of {@code serverCount} servers, or null if no majority of {@code
   * clocks} agrees. {@code ownClock} is null for another cluster.
   */
  static @Nullable ClockReading findMajorityTime(
      List<ClockReading> clocks, int serverCount, @Nullable ClockReading ownClock) {
    if (clocks.size() <= serverCount / 2) {
      return null;
    }
    ClockReading median = ClockReading.getMedian(clocks);
    if (clocks.stream().filter(clock -> clock.isNear(median, TOLERANCE_MICROS)).count()
        <= serverCount / 2) {
      return null;
    }
    return ownClock == null ? median : preferOwnClock(ownClock, median);
  }

  /**
   * A reading through a slow connection must not move the time away from a clock that it allows.
   */
  private static ClockReading preferOwnClock(ClockReading ownClock, ClockReading reading) {
    long toleranceMicros =
        Math.min(OWN_CLOCK_PREFERENCE_MICROS + reading.errorMicros(), TOLERANCE_MICROS);
    return ownClock.isNear(reading.offsetMicros(), toleranceMicros) ? ownClock : reading;
  }

  /**
   * Returns the next agreed time, or null if a starting server must wait for more evidence.
   *
   * @param lastStreamOffsetMicros the offset of the latest time in this server's streams, or null
   */
  static @Nullable TimeEstimate decideTime(
      @Nullable TimeEstimate current,
      ClockEvidence evidence,
      @Nullable Long lastStreamOffsetMicros) {
    TimeEstimate base = adoptPeerTime(current, evidence);
    ClockReading localSite = evidence.localSite();
    if (localSite != null && evidence.doSitesAgree()) {
      return base != null && isStepDisputed(base, localSite, evidence)
          ? base
          : moveTo(base, localSite, TimeQuality.CONFIRMED);
    }
    TimeQuality localQuality =
        evidence.hasRemoteSite() ? TimeQuality.ONE_SITE : TimeQuality.CONFIRMED;
    if (localSite != null
        && evidence.complete()
        && evidence.isLocalSiteUncontested()
        && (base == null || base.quality().compareTo(localQuality) < 0)) {
      return moveTo(base, localSite, localQuality);
    }
    if (base != null && !isRefuted(base, evidence, lastStreamOffsetMicros)) {
      return followOneSite(raiseToEarliestWitness(base, evidence), evidence);
    }
    return evidence.complete() ? choosePlausibleTime(evidence, lastStreamOffsetMicros) : base;
  }

  /**
   * Returns whether the streams, the other site and the role store are all a step ahead of a time
   * that was chosen without the other site. It is then chosen again, as at a cold start. Otherwise
   * a Standby with slow clocks would take the Active's stream for one from the future.
   */
  private static boolean isRefuted(
      TimeEstimate base, ClockEvidence evidence, @Nullable Long lastStreamOffsetMicros) {
    long limitMicros = base.getOffsetMicros() + MAX_CORRECTION_MICROS;
    return base.quality() == TimeQuality.PROVISIONAL
        && evidence.localSite() != null
        && lastStreamOffsetMicros != null
        && lastStreamOffsetMicros > limitMicros
        && Stream.of(evidence.remoteSite(), evidence.roleStore())
            .allMatch(witness -> witness != null && witness.clampOffset(limitMicros) > limitMicros);
  }

  /** Returns {@code base} with a correction, while the sites do not agree. */
  private static TimeEstimate followOneSite(TimeEstimate base, ClockEvidence evidence) {
    ClockReading site = findNearSite(base, evidence);
    if (site == null) {
      return base;
    }
    TimeEstimate next = base.follow(site, base.quality());
    if (base.quality() != TimeQuality.CONFIRMED
        || next.getOffsetMicros() <= base.getOffsetMicros()) {
      return next;
    }
    // A time that is ahead expires rows, and a drift is a series of small steps. The role store's
    // clock may be that of either site, so it is a second witness only if there is no other.
    ClockReading first =
        Objects.requireNonNullElseGet(evidence.localSite(), evidence::getEarliestLocalClock);
    ClockReading second = evidence.hasRemoteSite() ? evidence.remoteSite() : evidence.roleStore();
    // The second reading is older and less exact, and would hold the time behind a clock that it
    // supports.
    return second != null && first.isNear(second, TOLERANCE_MICROS)
        ? advanceToEarliest(base, first)
        : advanceToEarliest(base, first, second);
  }

  /**
   * An unconfirmed time may come from one slow clock, and then stalls loads and links. It advances
   * as far as both sites and the role store allow, which is the least that a cold start would take.
   */
  private static TimeEstimate raiseToEarliestWitness(TimeEstimate base, ClockEvidence evidence) {
    return base.quality() == TimeQuality.CONFIRMED
        ? base
        : advanceToEarliest(
            base, evidence.localSite(), evidence.remoteSite(), evidence.roleStore());
  }

  /** Returns {@code base}, unless all {@code witnesses} are present and ahead of it. */
  private static TimeEstimate advanceToEarliest(
      TimeEstimate base, @Nullable ClockReading... witnesses) {
    long offsetMicros = base.getOffsetMicros();
    long minOffsetMicros =
        Stream.of(witnesses)
            .mapToLong(
                witness -> witness == null ? offsetMicros : witness.clampOffset(offsetMicros))
            .min()
            .orElseThrow();
    return TimeEstimate.create(
        Math.max(offsetMicros, minOffsetMicros), base.quality(), base.acceptanceCount());
  }

  private static TimeEstimate moveTo(
      @Nullable TimeEstimate base, ClockReading source, TimeQuality quality) {
    return base == null
        ? TimeEstimate.create(source.offsetMicros(), quality, 0)
        : base.follow(source, quality);
  }

  /**
   * Returns the median of the best-ranked agreed times, of this cluster if it has any. Of two, the
   * later one wins, because a suspension leaves an agreed time behind and nothing puts it ahead.
   */
  private static @Nullable TimeEstimate adoptPeerTime(
      @Nullable TimeEstimate current, ClockEvidence evidence) {
    var local = new ArrayList<>(evidence.localEstimates());
    if (current != null) {
      local.add(current);
    }
    TimeEstimate best =
        Stream.concat(local.stream(), evidence.remoteEstimates().stream())
            .max(TimeEstimate.RANK)
            .orElse(null);
    if (best == null) {
      return null;
    }
    List<ClockReading> readings = selectReadings(local, best);
    ClockReading median =
        ClockReading.getMedian(
            readings.isEmpty() ? selectReadings(evidence.remoteEstimates(), best) : readings);
    boolean keepsOffset = current != null && median.isNear(current.reading(), TOLERANCE_MICROS);
    return TimeEstimate.create(
        keepsOffset
            ? Objects.requireNonNull(current).getOffsetMicros()
            : preferOwnClock(evidence.localClocks().getFirst(), median).offsetMicros(),
        best.quality(),
        best.acceptanceCount());
  }

  private static List<ClockReading> selectReadings(
      List<TimeEstimate> estimates, TimeEstimate sameRank) {
    return estimates.stream()
        .filter(estimate -> TimeEstimate.RANK.compare(estimate, sameRank) == 0)
        .map(TimeEstimate::reading)
        .toList();
  }

  /** The role store and the monotonic clock together hold a confirmed time against both sites. */
  private static boolean isStepDisputed(
      TimeEstimate base, ClockReading target, ClockEvidence evidence) {
    return base.quality() == TimeQuality.CONFIRMED
        && !isCorrection(base, target)
        && (!evidence.roleStoreProbed() || isCorrection(base, evidence.roleStore()));
  }

  private static boolean isCorrection(TimeEstimate base, @Nullable ClockReading source) {
    return source != null && source.isNear(base.reading(), MAX_CORRECTION_MICROS);
  }

  /**
   * Returns the site to follow while the sites do not agree. If both are near, one of them drifts
   * or has made a small step, and the role store decides which.
   */
  private static @Nullable ClockReading findNearSite(TimeEstimate base, ClockEvidence evidence) {
    List<ClockReading> sites =
        listPresent(evidence.localSite(), evidence.remoteSite()).stream()
            .filter(site -> isCorrection(base, site))
            .toList();
    ClockReading roleStore = evidence.roleStore();
    if (sites.size() == 1) {
      ClockReading site = sites.getFirst();
      return evidence.remoteSite() == null && mayExceedBound(base, site, roleStore) ? null : site;
    }
    return sites.isEmpty() || roleStore == null || !isCorrection(base, roleStore)
        ? null
        : findNearest(sites, roleStore.offsetMicros());
  }

  /** Without a second site, only {@code roleStore} bounds the sum of several small steps. */
  private static boolean mayExceedBound(
      TimeEstimate base, ClockReading site, @Nullable ClockReading roleStore) {
    if (roleStore == null) {
      return base.quality() == TimeQuality.CONFIRMED
          && !site.isNear(base.reading(), TOLERANCE_MICROS);
    }
    return isCorrection(base, roleStore) && !site.isCertainlyNear(roleStore, MAX_CORRECTION_MICROS);
  }

  /**
   * Chooses among witnesses that disagree at a cold start. A time too far ahead expires rows, and
   * one behind only delays that, so the witness nearest to the streams' last time wins.
   */
  private static TimeEstimate choosePlausibleTime(
      ClockEvidence evidence, @Nullable Long lastStreamOffsetMicros) {
    var witnesses =
        new ArrayList<>(
            listPresent(evidence.localSite(), evidence.remoteSite(), evidence.roleStore()));
    if (evidence.localSite() == null) {
      List<ClockReading> clocks =
          evidence.localClocks().stream()
              .sorted(Comparator.comparingLong(ClockReading::offsetMicros))
              .toList();
      // Without a stream the median decides, in which one site must have only one vote.
      witnesses.addAll(
          lastStreamOffsetMicros == null ? List.of(clocks.get((clocks.size() - 1) / 2)) : clocks);
    }
    witnesses.sort(Comparator.comparingLong(ClockReading::offsetMicros));
    long offsetMicros =
        lastStreamOffsetMicros == null
            ? witnesses.get((witnesses.size() - 1) / 2).offsetMicros()
            : Math.clamp(
                lastStreamOffsetMicros,
                findNearest(witnesses, lastStreamOffsetMicros).offsetMicros(),
                witnesses.getLast().offsetMicros());
    // A choice against one site must outlast the loss of the other site.
    boolean hasBothSites = evidence.localSite() != null && evidence.remoteSite() != null;
    return TimeEstimate.create(
        offsetMicros, hasBothSites ? TimeQuality.ONE_SITE : TimeQuality.PROVISIONAL, 0);
  }

  private static ClockReading findNearest(List<ClockReading> readings, long offsetMicros) {
    return Collections.min(
        readings,
        Comparator.comparingLong(reading -> Math.abs(reading.offsetMicros() - offsetMicros)));
  }

  private static List<ClockReading> listPresent(@Nullable ClockReading... readings) {
    return Stream.of(readings).filter(Objects::nonNull).toList();
  }
}
