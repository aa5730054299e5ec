package io.batondb.verification.simulation.workload;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.message.Consistency;
import io.batondb.verification.history.Write;
import io.batondb.verification.history.Writer;
import io.batondb.verification.simulation.runtime.EventQueue;
import io.batondb.verification.simulation.runtime.Machine;
import io.batondb.verification.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A process that starts requests at random intervals. */
public abstract class Workload {

  final WorkloadContext context;
  final EventQueue events;
  private final Machine machine;
  private final List<BatonException> failures = new ArrayList<>();
  private boolean stopped;

  /** The requests without an outcome. */
  int pendingCount;

  Workload(WorkloadContext context, Machine machine) {
    this.context = context;
    this.machine = machine;
    events = context.events();
    machine.startProcess();
  }

  /** Starts the next request, unless too many are pending. */
  abstract void startRequest();

  /** Starts a request every {@code meanInterval} on average, until {@link #stop}. */
  public final void start(Duration meanInterval) {
    events.scheduleNanos(
        events.getRandom().nextLong(2 * meanInterval.toNanos()),
        () -> {
          if (!stopped) {
            getProcess()
                .execute(() -> {
                  if (!stopped) {
                    startRequest();
                  }
                });
            start(meanInterval);
          }
        });
  }

  /** Starts no more requests. Those that are pending continue. */
  public final void stop() {
    stopped = true;
  }

  public final boolean isIdle() {
    return pendingCount == 0;
  }

  public final Machine getMachine() {
    return machine;
  }

  public final SimulatedProcess getProcess() {
    return Objects.requireNonNull(machine.findProcess());
  }

  /** Returns the errors that an application would have seen. */
  public final List<BatonException> getFailures() {
    return List.copyOf(failures);
  }

  /** Records an error. No workload sends a request that deserves a permanent one. */
  final void recordFailure(BatonException failure) {
    requireRetryable(failure);
    failures.add(failure);
  }

  final void requireRetryable(BatonException failure) {
    if (!failure.getCode().isRetryable()) {
      throw new AssertionError(
          "%s got the permanent error code=%s".formatted(machine, failure.getCode()), failure);
    }
  }

  final Write beginRandomWrite(Writer writer, RowKey key) {
    return key.beginRandomWrite(writer, events.getRandom());
  }

  /** Records a read of all rows of the parcel of {@code key}, absent ones included. */
  final void recordParcelRead(
      long invokedAt, RowKey key, List<RowKey.Entry> entries, Consistency consistency) {
    key.recordParcelRead(context.history(), invokedAt, entries, consistency);
  }

  @Override
  public final String toString() {
    return machine.getName();
  }
}
