package io.batondb.core.control;

import io.batondb.core.message.SwitchoverMessage.MarkerPurpose;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The time in which every write waits for a switchover: its pause, and the commit of the writes
 * that were held. Work that can wait stays out of it.
 */
public final class PauseWindow {

  /** A longer pause is a fault, which an operator must be able to look at. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private static final long ACTIVATION_NANOS = Duration.ofMillis(300).toNanos();

  /** A round of markers, and the commit of the fence. */
  private static final long PREPARATION_NANOS = Duration.ofMillis(500).toNanos();

  /** The timeout of a round of markers, and the status that precedes the next one. */
  private static final long MAX_ROUND_INTERVAL_NANOS = Duration.ofMillis(1500).toNanos();

  private final Scheduler scheduler;

  /** An impaired controller still acts, so two servers may send rounds of markers at once. */
  private final Map<Integer, Long> endNanosByController = new HashMap<>();

  private boolean paused;
  private long endNanos;
  private long fenceNearUntilNanos;

  PauseWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Takes each new role record. */
  public void followRoles(RoleRecord roles) {
    boolean wasPaused = paused;
    paused = roles.hasTransition(Transition.Kind.SWITCHOVER) && roles.getActive() == null;
    if (paused != wasPaused) {
      fenceNearUntilNanos = 0;
      endNanosByController.clear();
      endNanos = scheduler.getNanoTime() + (paused ? MAX_PAUSE_NANOS : ACTIVATION_NANOS);
    }
  }

  /**
   * The last round opens the window early, so that no poll or leadership transfer is in progress at
   * the fence. A new leader of the target would get the stream only a round trip later.
   */
  public void followMarkers(int controllerId, MarkerPurpose purpose) {
    if (paused || purpose == MarkerPurpose.PREDICTION) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    if (purpose == MarkerPurpose.FENCE_SOON) {
      fenceNearUntilNanos = nowNanos + MAX_ROUND_INTERVAL_NANOS;
      // The last round was slow, perhaps because of a server whose leaderships must leave.
      endNanosByController.remove(controllerId);
    } else {
      endNanosByController.put(controllerId, nowNanos + PREPARATION_NANOS);
    }
    endNanos = endNanosByController.values().stream().max(Long::compare).orElse(0L);
  }

  /** Returns whether a switchover's fence is a few rounds of markers away. */
  public boolean isFenceNear() {
    return scheduler.getNanoTime() < fenceNearUntilNanos;
  }

  public boolean isOpen() {
    return scheduler.getNanoTime() < endNanos;
  }
}
