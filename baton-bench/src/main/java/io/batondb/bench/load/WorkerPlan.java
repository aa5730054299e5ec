package io.batondb.bench.load;

import io.batondb.bench.check.HashSlice;
import io.batondb.cli.ClientConfig;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one generator process needs to know.
 *
 * @param thirdConfig the source of the inbound link; null if the workload has no inbound rows
 * @param processId unique among all processes of the run, on all machines
 * @param workerCount the machines that share the table
 * @param threadCount the event loops that the clients share
 * @param emulatedRoundTripTime if not null, clients dial the addresses of the address map directly,
 *     and add this delay themselves
 */
public record WorkerPlan(
    ClientConfig config,
    @Nullable ClientConfig thirdConfig,
    String table,
    long seed,
    Duration warmup,
    Duration duration,
    Workload workload,
    int processId,
    int workerCount,
    int threadCount,
    @Nullable Duration emulatedRoundTripTime) {
  public static final int MAX_THREAD_COUNT = 32;
  public static final int MAX_PROCESS_COUNT = 64;

  /** Three series for each thread, and one each for the bulk, inbound and HTTP paths. */
  static final int MAX_SERIES_COUNT = 3 * MAX_THREAD_COUNT + 3;

  HashSlice createSlice(int partitionCount) {
    return new HashSlice(processId / MAX_PROCESS_COUNT, workerCount, partitionCount);
  }

  /** Returns the worker's index and the index of the process on that machine, as in {@code 7.0}. */
  String formatProcessName() {
    return processId / MAX_PROCESS_COUNT + "." + processId % MAX_PROCESS_COUNT;
  }

  public WorkerPlan withShare(Workload share, int newProcessId, int newThreadCount) {
    return new WorkerPlan(
        config,
        thirdConfig,
        table,
        seed,
        warmup,
        duration,
        share,
        newProcessId,
        workerCount,
        newThreadCount,
        emulatedRoundTripTime);
  }
}
