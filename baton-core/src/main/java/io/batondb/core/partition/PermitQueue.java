package io.batondb.core.partition;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets a limited number of a server's partitions run a task that needs much memory, in the order of
 * their requests. A holder that makes no progress must yield, so that it does not stop the others.
 */
public final class PermitQueue {
  static final long INITIAL_TIMEOUT_MILLIS = 10_000;

  private final long limit;

  /** The first {@link #limit} permits are granted. */
  private final Set<Permit> permits = new LinkedHashSet<>();

  PermitQueue(long limit) {
    this.limit = limit;
  }

  public Permit createPermit() {
    return new Permit();
  }

  /** One partition's entry in the queue. It can be acquired again after its release. */
  public final class Permit {
    private long timeoutMillis = INITIAL_TIMEOUT_MILLIS;
    private long lastStepCount = -1;
    private long lastStepMillis;

    /**
     * Joins the queue, and returns whether the permit is granted. It stays so until its release.
     */
    public boolean tryAcquire() {
      permits.add(this);
      return permits.stream().limit(limit).anyMatch(this::equals);
    }

    public void release() {
      permits.remove(this);
      lastStepCount = -1;
    }

    /**
     * Releases the permit, and returns true, if others wait and {@code stepCount} has not changed
     * for a timeout. The holder then discards its work, so the next timeout is twice as long.
     */
    public boolean releaseIfStalled(long stepCount, long nowMillis) {
      if (stepCount != lastStepCount) {
        lastStepCount = stepCount;
        lastStepMillis = nowMillis;
      }
      if (permits.size() <= limit || nowMillis - lastStepMillis < timeoutMillis) {
        return false;
      }
      timeoutMillis *= 2;
      release();
      return true;
    }
  }
}
