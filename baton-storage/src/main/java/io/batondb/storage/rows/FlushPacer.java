package io.batondb.storage.rows;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Runs the tasks of a flush only as fast as the buffers fill, because a burst of them slows
 * requests and the write-ahead log. See journal/owner-thread.md.
 */
final class FlushPacer {
  private static final int THREAD_COUNT = 3;

  /** From this backlog on, the flush thread does not sleep. */
  private static final double UNPACED_BACKLOG = 1.5;

  private static final double PARALLEL_BACKLOG = 1.75;

  /**
   * The duration of a task includes any pause of the process or the disk, which must not repeat.
   */
  private static final long MAX_SLEEP_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SLICE_NANOS = Duration.ofMillis(50).toNanos();

  private final Workers workers;
  private final LongSupplier nanoClock;
  private final ExecutorService threads;
  private volatile Speed speed = Speed.HALF;

  /**
   * Whether the flush thread runs a task itself. It does not change while other threads run one.
   */
  private boolean sequential;

  private long sliceStartNanos;

  private enum Speed {
    HALF,
    FULL,
    PARALLEL
  }

  FlushPacer(Workers workers, LongSupplier nanoClock) {
    this.workers = workers;
    this.nanoClock = nanoClock;
    // Writes stop if a backlog grows, so these threads yield to nobody. They start here, because a
    // thread inherits the priority of its creator.
    var pool = workers.createPool("rows-flush-backlog", THREAD_COUNT);
    pool.prestartAllCoreThreads();
    threads = pool;
  }

  /** Takes the size of the rows that are not in files, in units of the buffer size. */
  void setBacklog(double backlog) {
    Speed next =
        backlog >= PARALLEL_BACKLOG
            ? Speed.PARALLEL
            : backlog >= UNPACED_BACKLOG ? Speed.FULL : Speed.HALF;
    // This runs for every write, and a volatile store is expensive.
    if (next != speed) {
      speed = next;
    }
  }

  /** Returns when all {@code tasks} have ended. A failure stops the workers. */
  void runTasks(List<Workers.Task> tasks) throws InterruptedException {
    Deque<Runnable> remaining =
        tasks.stream().map(workers::guardTask).collect(Collectors.toCollection(ArrayDeque::new));
    sequential = true;
    while (!remaining.isEmpty() && speed != Speed.PARALLEL) {
      sliceStartNanos = nanoClock.getAsLong();
      remaining.removeFirst().run();
      if (!remaining.isEmpty()) {
        endSlice();
      }
    }
    sequential = false;
    threads.invokeAll(remaining.stream().map(Executors::callable).toList());
  }

  /** A task calls this regularly, so that a long one is paced too. */
  void pauseIfDue() throws InterruptedException {
    if (sequential && nanoClock.getAsLong() - sliceStartNanos >= SLICE_NANOS) {
      endSlice();
    }
  }

  private void endSlice() throws InterruptedException {
    if (speed == Speed.HALF) {
      TimeUnit.NANOSECONDS.sleep(
          Math.min(nanoClock.getAsLong() - sliceStartNanos, MAX_SLEEP_NANOS));
    }
    sliceStartNanos = nanoClock.getAsLong();
  }
}
