package io.batondb.verification.simulation.cluster;

import io.batondb.core.port.CodecPool;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs half of the work inside the call, and the rest after a random delay, whatever its size. */
final class SimulatedCodecPool implements CodecPool {
  private static final int MAX_DELAY_MICROS = 2000;

  private final Scheduler scheduler;
  private long stallEndNanos = Long.MIN_VALUE;

  SimulatedCodecPool(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Delays all work that is submitted within {@code duration} until its end. */
  void stallFor(Duration duration) {
    stallEndNanos = scheduler.getNanoTime() + duration.toNanos();
  }

  @Override
  public <T> void submit(int byteCount, Supplier<T> work, Consumer<T> onResult) {
    Runnable task = () -> onResult.accept(work.get());
    if (scheduler.getNanoTime() < stallEndNanos) {
      scheduler.schedule(Duration.ofNanos(stallEndNanos - scheduler.getNanoTime()), task);
    } else if (scheduler.getRandom().nextBoolean()) {
      task.run();
    } else {
      scheduler.schedule(
          Duration.of(scheduler.getRandom().nextInt(MAX_DELAY_MICROS), ChronoUnit.MICROS), task);
    }
  }
}
