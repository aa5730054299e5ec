package io.batondb.bench;

import io.batondb.bench.load.Timeline;
import io.batondb.cli.PairSession;
import io.batondb.cli.admin.TransitionRunner;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PausePhases;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.cluster.RoleRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Switches over at a fixed interval during the measurement, in alternating directions. */
final class SwitchoverSchedule {
  private static final Duration PREDICTION_LEAD_TIME = Duration.ofSeconds(1);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(10);

  /**
   * One switchover, from its request until the Active was writable. The times are offsets into the
   * measurement.
   */
  record Attempt(
      String target,
      RoleChange.Outcome outcome,
      @Nullable String reason,
      long pauseMillis,
      @Nullable Long predictedPauseMillis,
      @Nullable PausePhases pausePhases,
      long startNanos,
      long endNanos) {}

  private SwitchoverSchedule() {}

  /**
   * Starts the first switchover after half an {@code interval}. One that is overdue starts half an
   * interval after the previous.
   */
  static List<Attempt> runSwitchovers(
      PairSession session, Timeline timeline, Duration interval, Consumer<String> progress)
      throws IOException, InterruptedException {
    var attempts = new ArrayList<Attempt>();
    var runner = new TransitionRunner(session, _ -> {});
    long dueNanos = timeline.measureNanos() + interval.toNanos() / 2;
    while (!timeline.isAfterEnd(dueNanos)) {
      Timeline.sleepUntil(dueNanos - PREDICTION_LEAD_TIME.toNanos());
      RoleRecord roles = session.getView().roles();
      String target = Objects.requireNonNull(roles.getPeer(roles.getOwner()));
      Long predictedPauseMillis = predictPauseMillis(runner, target);
      Timeline.sleepUntil(dueNanos);
      progress.accept("Switching over from %s to %s".formatted(roles.getOwner(), target));
      RoleChange change = requestSwitchover(runner, target);
      long endNanos = System.nanoTime();
      attempts.add(
          new Attempt(
              target,
              change.outcome(),
              change.reason(),
              change.pauseMillis(),
              predictedPauseMillis,
              change.pausePhases(),
              dueNanos - timeline.measureNanos(),
              endNanos - timeline.measureNanos()));
      dueNanos += interval.toNanos();
      if (dueNanos - endNanos < 0) {
        dueNanos = endNanos + interval.toNanos() / 2;
      }
    }
    return attempts;
  }

  /** The switchover itself reports a target that does not respond. */
  private static @Nullable Long predictPauseMillis(TransitionRunner runner, String target)
      throws InterruptedException {
    try {
      return runner.predictPauseMillis(target);
    } catch (BatonException unavailable) {
      return null;
    }
  }

  private static RoleChange requestSwitchover(TransitionRunner runner, String target)
      throws IOException, InterruptedException {
    return runner.run(
        TransitionRunner.createSwitchover(target, MAX_PAUSE, CATCH_UP_TIMEOUT, false));
  }
}
