package io.batondb.storage.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The row store's threads, and the hand-off of their results to the owner thread.
 *
 * <p>The executors' queues are bounded by their submitters: flushes by {@code isOverloaded}, and
 * reads by the limits of the partitions. After a failure no further task runs, so that no state is
 * checkpointed without the rows before it.
 */
final class Workers implements AutoCloseable {
  private final Executor owner;
  private final Consumer<Throwable> onFatal;
  private final StoreDirectory directory;
  private final List<ExecutorService> executors = new ArrayList<>();
  private final AtomicBoolean stopped = new AtomicBoolean();

  interface Task {
    void run() throws IOException, InterruptedException;
  }

  Workers(Executor owner, Consumer<Throwable> onFatal, StoreDirectory directory) {
    this.owner = owner;
    this.onFatal = onFatal;
    this.directory = directory;
  }

  /**
   * Returns a pool that discards tasks once it is closed. With one thread, it runs them in order.
   */
  ScheduledThreadPoolExecutor createPool(String name, int threadCount) {
    return createPool(threadCount, createThreadFactory(name));
  }

  /** Like {@link #createPool}, with threads that yield to those that answer requests. */
  ScheduledExecutorService createBackgroundPool(String name, int threadCount) {
    ThreadFactory factory = createThreadFactory(name);
    return createPool(
        threadCount,
        work ->
            factory.newThread(() -> {
              guardTask(BackgroundPriority::lowerCurrentThread).run();
              work.run();
            }));
  }

  private static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
  }

  private ScheduledThreadPoolExecutor createPool(int threadCount, ThreadFactory factory) {
    var pool =
        new ScheduledThreadPoolExecutor(
            threadCount, factory, new ThreadPoolExecutor.DiscardPolicy());
    pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executors.add(pool);
    return pool;
  }

  /** Returns a runnable that reports any failure of {@code task} as fatal. */
  Runnable guardTask(Task task) {
    return () -> {
      try {
        if (!isStopped()) {
          task.run();
        }
      } catch (Throwable failure) {
        if (stopped.compareAndSet(false, true)) {
          onFatal.accept(
              switch (failure) {
                case CorruptRowStoreException cause -> cause;
                case IOException cause -> directory.wrapFailure(cause);
                default -> failure;
              });
        }
      }
    };
  }

  void runOnOwner(Runnable action) {
    try {
      owner.execute(() -> {
        if (!isStopped()) {
          action.run();
        }
      });
    } catch (RejectedExecutionException ownerTerminated) {
      stop();
    }
  }

  boolean isStopped() {
    return stopped.get();
  }

  /** Discards the tasks and callbacks that have not started. */
  void stop() {
    stopped.set(true);
  }

  /**
   * Waits for the running tasks. A task may still use the pools that were created after its own.
   */
  @Override
  public void close() {
    stop();
    executors.forEach(ExecutorService::close);
  }
}
