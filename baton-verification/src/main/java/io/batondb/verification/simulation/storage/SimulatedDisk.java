package io.batondb.verification.simulation.storage;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;

/** One server's disk: its contents and its latency. */
public final class SimulatedDisk {
  private static final long MIN_LATENCY_NANOS = 100_000;
  private static final long MAX_LATENCY_NANOS = 3_000_000;

  private final EventQueue events;
  private DiskImage image = new DiskImage();
  private long extraLatencyNanos;
  private long usableBytes = 1L << 40;

  public SimulatedDisk(EventQueue events) {
    this.events = events;
  }

  public DiskImage getImage() {
    return image;
  }

  /**
   * Replaces the contents with an older copy or an empty image. No process may be using the disk.
   */
  public void restoreImage(DiskImage replacement) {
    image = replacement;
  }

  /** Delays every operation that starts before the result is cancelled. */
  public Scheduler.Cancellable addLatency(Duration latency) {
    extraLatencyNanos += latency.toNanos();
    return () -> extraLatencyNanos -= latency.toNanos();
  }

  boolean isSlow() {
    return extraLatencyNanos > 0;
  }

  /**
   * Runs {@code completion} after the latency of one operation, even during a pause, unless {@code
   * process} has ended.
   */
  void startOperation(SimulatedProcess process, Runnable completion) {
    events.scheduleNanos(
        events.getRandom().nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS) + extraLatencyNanos,
        () -> {
          if (process.isAlive()) {
            completion.run();
          }
        });
  }

  long getUsableBytes() {
    return usableBytes;
  }

  public void setUsableBytes(long byteCount) {
    usableBytes = byteCount;
  }
}
