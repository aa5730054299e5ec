package io.batondb.core.control;

import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;

/**
 * The time in which every write waits for a switchover: its pause, and the commit of the writes
 * that were held. Work that can wait stays out of it.
 */
public final class PauseWindow {

  /** A longer pause is a fault, which an operator must be able to look at. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  private static final long ACTIVATION_NANOS = Duration.ofMillis(150).toNanos();

  private final Scheduler scheduler;
  private boolean paused;
  private long endNanos;

  PauseWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Takes each new role record. */
  public void followRoles(RoleRecord roles) {
    boolean wasPaused = paused;
    paused = roles.hasTransition(Transition.Kind.SWITCHOVER) && roles.getActive() == null;
    if (paused != wasPaused) {
      endNanos = scheduler.getNanoTime() + (paused ? MAX_PAUSE_NANOS : ACTIVATION_NANOS);
    }
  }

  public boolean isOpen() {
    return scheduler.getNanoTime() < endNanos;
  }
}
