package io.batondb.server.warmup;

import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Urgency;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps young collections out of a switchover's pause, which waits for the slowest server. During
 * the catch-up, it starts each one 2 s early. The JVM has no call for a young collection, so it
 * allocates the rest of the eden space. See journal/collections-in-a-pause.md.
 */
public final class EarlyCollector {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The last round of markers, the fence's commit, the pause and its backlog, with a margin. */
  private static final int HORIZON_POLL_COUNT = 20;

  /** The usage grows by whole regions, so one poll gives no rate. */
  private static final int MIN_POLL_COUNT = 2;

  /** Below the size at which an array is allocated outside the eden space. */
  private static final int GARBAGE_ARRAY_BYTES = 256 << 10;

  private final Scheduler scheduler;
  private final Supplier<MemoryUsage> getEdenUsage;
  private boolean catchingUp;
  private boolean polling;
  private long allocatedBytes;
  private long pollCount;

  /** Keeps the compiler from removing the allocation. */
  @SuppressWarnings("unused")
  private volatile byte @Nullable [] garbage;

  EarlyCollector(Scheduler scheduler, Supplier<MemoryUsage> getEdenUsage) {
    this.scheduler = scheduler;
    this.getEdenUsage = getEdenUsage;
  }

  /** Returns nothing for a collector without an eden space, whose pauses are short. */
  public static Optional<EarlyCollector> create(Scheduler scheduler) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().endsWith("Eden Space"))
        .findFirst()
        .map((MemoryPoolMXBean pool) -> new EarlyCollector(scheduler, pool::getUsage));
  }

  /** Takes each role record, on the scheduler's thread. */
  public void followRoles(RoleRecord roles) {
    catchingUp = roles.hasTransition(Transition.Kind.SWITCHOVER) && roles.getActive() != null;
    if (catchingUp && !polling) {
      polling = true;
      allocatedBytes = 0;
      pollCount = 0;
      schedulePoll();
    }
  }

  private void schedulePoll() {
    long usedBytes = getEdenUsage.get().getUsed();
    scheduler.schedule(POLL_INTERVAL, () -> pollUsage(usedBytes));
  }

  private void pollUsage(long previousBytes) {
    if (!catchingUp) {
      polling = false;
      return;
    }
    MemoryUsage usage = getEdenUsage.get();
    if (usage.getUsed() >= previousBytes) {
      allocatedBytes += usage.getUsed() - previousBytes;
      pollCount++;
    }
    if (scheduler.getUrgency() == Urgency.CRITICAL || !isCollectionDue(usage)) {
      schedulePoll();
    } else {
      scheduler.computeInBackground(() -> fillEden(usage), _ -> schedulePoll());
    }
  }

  /** Half of the space must be used, so that the collections become at most twice as frequent. */
  private boolean isCollectionDue(MemoryUsage usage) {
    long freeBytes = usage.getCommitted() - usage.getUsed();
    return pollCount >= MIN_POLL_COUNT
        && freeBytes < usage.getUsed()
        && freeBytes < HORIZON_POLL_COUNT * allocatedBytes / pollCount;
  }

  /** Returns the size of the garbage. It is bounded, because the eden space may grow instead. */
  private long fillEden(MemoryUsage first) {
    long byteCount = 0;
    while (byteCount < first.getCommitted() && getEdenUsage.get().getUsed() >= first.getUsed()) {
      garbage = new byte[GARBAGE_ARRAY_BYTES];
      byteCount += GARBAGE_ARRAY_BYTES;
    }
    garbage = null;
    return byteCount;
  }
}
