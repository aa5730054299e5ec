package io.batondb.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.batondb.bench.load.WorkerPlan;
import io.batondb.bench.load.Workload;
import io.batondb.protocol.BatonException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a run is divided among machines, and on this machine among processes and threads.
 *
 * @param startAt the common start of all workers; null to start as soon as the clients are
 *     connected
 * @param processCount null for the fewest whose connections fit the limit of open files
 * @param threadCount the client threads of all processes together; null to derive it from the rates
 */
record Distribution(
    int workerIndex,
    int workerCount,
    @Nullable Instant startAt,
    @Nullable Integer processCount,
    @Nullable Integer threadCount) {
  static final Distribution AUTOMATIC = new Distribution(0, 1, null, null, null);
  static final int MAX_WORKER_COUNT = 256;
  static final int MAX_PROCESS_COUNT = WorkerPlan.MAX_PROCESS_COUNT;

  /** Leaves a thread about half idle, so that it works off the backlog of a switchover quickly. */
  private static final int REQUESTS_PER_SECOND_PER_THREAD = 15_000;

  /** For jars, event loops, the loader and HTTP connections. */
  private static final int RESERVED_FILE_COUNT = 512;

  /**
   * Returns the plans of this machine's processes. Each client connects to all {@code serverCount}
   * servers.
   */
  List<WorkerPlan> dividePlan(WorkerPlan plan, int serverCount) {
    Workload workload = plan.workload().getShare(workerIndex, workerCount);
    int count =
        Math.min(
            workload.clientCount(),
            processCount != null
                ? processCount
                : countProcesses(workload.clientCount(), serverCount, getMaxFileCount()));
    int threadsPerProcess =
        Math.min(
            WorkerPlan.MAX_THREAD_COUNT,
            Math.ceilDiv(threadCount != null ? threadCount : countThreads(workload), count));
    return IntStream.range(0, count)
        .mapToObj(index -> {
          Workload share = workload.getShare(index, count);
          return plan.withShare(
              share,
              workerIndex * MAX_PROCESS_COUNT + index,
              Math.min(threadsPerProcess, share.clientCount()));
        })
        .toList();
  }

  static int countProcesses(int clientCount, int serverCount, long maxFileCount) {
    long clientsPerProcess =
        Math.max(1, (maxFileCount - RESERVED_FILE_COUNT) / serverCount * 9 / 10);
    long count = Math.ceilDiv(clientCount, clientsPerProcess);
    if (count > MAX_PROCESS_COUNT) {
      throw BatonException.invalid(
          "clients=%d with serverCount=%d need %d processes of maxFileCount=%d, and the limit is %d; raise 'ulimit -n' or use more workers",
          clientCount, serverCount, count, maxFileCount, MAX_PROCESS_COUNT);
    }
    return (int) count;
  }

  private static int countThreads(Workload workload) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    double rate = workload.clientRate() + workload.readRate();
    return Double.isInfinite(rate)
        ? Math.max(1, coreCount / 4)
        : Math.clamp(
            (long) Math.ceil(rate / REQUESTS_PER_SECOND_PER_THREAD),
            1,
            Math.max(1, coreCount * 3 / 8));
  }

  static long getMaxFileCount() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }
}
