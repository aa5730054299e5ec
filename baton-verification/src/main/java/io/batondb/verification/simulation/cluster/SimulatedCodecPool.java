package io.batondb.verification.simulation.cluster;

import io.batondb.core.port.CodecPool;
import io.batondb.protocol.runtime.Scheduler;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs half of the work inside the call, and the rest after a random delay, whatever its size. */
record SimulatedCodecPool(Scheduler scheduler) implements CodecPool {
  private static final int MAX_DELAY_MICROS = 2000;

  @Override
  public <T> void submit(int byteCount, Supplier<T> work, Consumer<T> onResult) {
    if (scheduler.getRandom().nextBoolean()) {
      onResult.accept(work.get());
    } else {
      scheduler.schedule(
          Duration.of(scheduler.getRandom().nextInt(MAX_DELAY_MICROS), ChronoUnit.MICROS),
          () -> onResult.accept(work.get()));
    }
  }
}
