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
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A process that starts requests at random intervals. */
public abstract class Workload {
  private static final double DELETE_PROBABILITY = 0.2;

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
    return events.drawChance(DELETE_PROBABILITY)
        ? writer.beginDelete(key.getName())
        : writer.beginPut(key.getName());
  }

  /** Records a read of all rows of the parcel of {@code key}, absent ones included. */
  final void recordParcelRead(
      long invokedAt, RowKey key, List<RowKey.Entry> entries, Consistency consistency) {
    var values = new HashMap<String, @Nullable String>();
    entries.forEach(entry -> values.put(entry.key(), entry.value()));
    for (int hop = 0; hop < RowKey.HOP_COUNT; hop++) {
      String name = new RowKey(key.parcel(), hop).getName();
      context.history().recordRead(invokedAt, name, values.remove(name), consistency);
    }
    if (!values.isEmpty()) {
      throw new AssertionError(
          "a read of parcel=%s returned rows=%s".formatted(key.parcel(), values));
    }
  }

  @Override
  public final String toString() {
    return machine.getName();
  }
}
