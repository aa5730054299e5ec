package io.batondb.bench;

import io.batondb.bench.load.WorkerResult;
import io.batondb.protocol.BatonException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unreduced result of the generators on some machines. Worker 0 runs the switchovers and
 * samples the pair.
 *
 * @param table identifies the run
 * @param samples null unless this result includes worker 0
 */
record RunResult(
    String table,
    long seed,
    long durationNanos,
    int workerCount,
    List<Integer> workerIndexes,
    WorkerResult generators,
    PairMonitor.@Nullable Samples samples,
    List<SwitchoverSchedule.Attempt> switchovers) {
  RunResult merge(RunResult other) {
    if (seed != other.seed || !Collections.disjoint(workerIndexes, other.workerIndexes)) {
      throw BatonException.invalid(
          "cannot merge seed=%d, workerIndexes=%s with seed=%d, workerIndexes=%s; expected different workers of one run",
          seed, workerIndexes, other.seed, other.workerIndexes);
    }
    return new RunResult(
        table,
        seed,
        durationNanos,
        workerCount,
        Stream.concat(workerIndexes.stream(), other.workerIndexes.stream()).sorted().toList(),
        generators.merge(other.generators),
        samples != null ? samples : other.samples,
        Stream.concat(switchovers.stream(), other.switchovers.stream()).toList());
  }

  boolean hasAllWorkers() {
    return workerIndexes.size() == workerCount;
  }
}
