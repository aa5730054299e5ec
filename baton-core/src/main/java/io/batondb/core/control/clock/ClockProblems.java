package io.batondb.core.control.clock;

import io.batondb.core.common.ProblemSource;
import io.batondb.core.common.TimeSource;
import io.batondb.core.message.TimeQuality;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Names the clocks that disagree with the agreed time. */
final class ClockProblems implements ProblemSource {
  /** Exceeds the longest interval at which a stalled link tries again. */
  private static final long FUTURE_VERSION_NANOS = TimeUnit.SECONDS.toNanos(70);

  /** The clusters of a pair rarely start within seconds of each other. */
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ServerInfo self;
  private final Scheduler scheduler;
  private final long startNanos;
  private final List<Problem> clockProblems = new ArrayList<>();
  private @Nullable Problem futureVersion;
  private long futureVersionUntilNanos;

  ClockProblems(ServerInfo self, Scheduler scheduler) {
    this.self = self;
    this.scheduler = scheduler;
    startNanos = scheduler.getNanoTime();
  }

  /** {@code reportsCluster} selects one server to report what concerns the whole cluster. */
  void update(
      TimeEstimate time, ClockReading ownClock, ClockEvidence evidence, boolean reportsCluster) {
    clockProblems.clear();
    ClockReading site = evidence.localSite();
    if (isOffset(ownClock, time.reading()) && (site == null || isOffset(ownClock, site))) {
      clockProblems.add(
          new Problem(
              Problem.Kind.CLOCK_OFFSET,
              self.cluster(),
              self.name(),
              null,
              "the wall clock is %s the agreed time, so it is ignored and the server avoids leading; correct its time synchronization"
                  .formatted(describeOffset(ownClock, time.reading()))));
    }
    if (!reportsCluster || !evidence.complete()) {
      return;
    }
    String siteOffset = site == null ? null : findSiteOffset(site, time, evidence);
    if (siteOffset != null) {
      clockProblems.add(createClusterProblem(Problem.Kind.SITE_CLOCK_OFFSET, siteOffset));
    }
    if (time.quality() != TimeQuality.CONFIRMED
        && scheduler.getNanoTime() - startNanos >= CONFIRMATION_TIMEOUT_NANOS) {
      clockProblems.add(
          createClusterProblem(
              Problem.Kind.UNCONFIRMED_TIME,
              "no second site has confirmed the time since all servers restarted, so expired rows and tombstones are not reclaimed; reconnect the other site and correct the clocks, or run 'baton accept-time %s' if these are right"
                  .formatted(self.cluster())));
    }
  }

  private @Nullable String findSiteOffset(
      ClockReading site, TimeEstimate time, ClockEvidence evidence) {
    if (isOffset(site, time.reading())) {
      return "the cluster's wall clocks are %s the agreed time, so they are ignored; correct their time synchronization, or run 'baton accept-time %s' if they are right"
          .formatted(describeOffset(site, time.reading()), self.cluster());
    }
    // A remote site whose clocks differ from its own agreed time reports that itself.
    List<TimeEstimate> remote = evidence.remoteEstimates();
    if (!remote.isEmpty()
        && remote.stream().allMatch(other -> isOffset(time.reading(), other.reading()))) {
      return "the cluster's time is %s that of the other site; correct the time synchronization of the site that is wrong"
          .formatted(describeOffset(time.reading(), remote.getFirst().reading()));
    }
    ClockReading roleStore = evidence.roleStore();
    return evidence.remoteSite() == null && roleStore != null && !evidence.isLocalSiteUncontested()
        ? "the cluster's wall clocks are %s the role store's; correct the time synchronization of the side that is wrong"
            .formatted(describeOffset(site, roleStore))
        : null;
  }

  /** Returns the message of the refusal. */
  String recordFutureVersion(long version, long aheadMicros) {
    String message =
        "an inbound version=%d is %s ahead of the agreed time of cluster=%s, so its link waits until then; see 'baton status' of the source cluster, and correct its clocks"
            .formatted(version, formatMicros(aheadMicros), self.cluster());
    futureVersion = createClusterProblem(Problem.Kind.FUTURE_INBOUND_VERSION, message);
    futureVersionUntilNanos =
        scheduler.getNanoTime()
            + Math.min(
                FUTURE_VERSION_NANOS,
                TimeUnit.MICROSECONDS.toNanos(aheadMicros - TimeSource.MAX_SKEW_MICROS));
    return message;
  }

  @Override
  public void collectProblems(List<Problem> problems) {
    problems.addAll(clockProblems);
    if (futureVersion != null && scheduler.getNanoTime() < futureVersionUntilNanos) {
      problems.add(futureVersion);
    }
  }

  private Problem createClusterProblem(Problem.Kind kind, String message) {
    return new Problem(kind, self.cluster(), null, null, message);
  }

  private static boolean isOffset(ClockReading clock, ClockReading reference) {
    return !clock.isNear(reference, TimeRules.TOLERANCE_MICROS);
  }

  private static String describeOffset(ClockReading clock, ClockReading reference) {
    long offsetMicros = clock.offsetMicros() - reference.offsetMicros();
    return formatMicros(Math.abs(offsetMicros)) + (offsetMicros > 0 ? " ahead of" : " behind");
  }

  /** Rounds to tenths of a second, as in {@code 8h0.1s}. */
  private static String formatMicros(long micros) {
    return Duration.ofMillis((micros / 1000 + 50) / 100 * 100)
        .toString()
        .substring("PT".length())
        .toLowerCase(Locale.ROOT);
  }
}
