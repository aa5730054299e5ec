package io.batondb.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An event loop on a daemon thread, whose tasks cannot keep it from its sockets and timers. */
final class Loop extends SingleThreadIoEventLoop {
  // Netty's default is 1 s, longer than an election timeout.
  private static final long TASK_QUANTUM_MILLIS = 2;

  /** The part of a sleep that {@link #shortenSleep} leaves. */
  static final long UNINTERRUPTED_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /**
   * Decides for how long a loop sleeps instead of waiting for its sockets, on the loop's thread.
   */
  interface Pacer {
    /** Counts a message that the loop has received. */
    void countMessage();

    /**
     * Returns how long the loop sleeps before the iteration that it is about to start.
     *
     * @param busyNanos the duration of the previous iteration, without its wait for events
     * @param maxIdleNanos the time until a timer is due, or 0 if a task is waiting
     */
    long startIteration(long nowNanos, long busyNanos, long maxIdleNanos);
  }

  private final Pacer pacer;
  private final IoHandlerContext ioContext = new TimingContext();
  private final AtomicBoolean sleepShortened = new AtomicBoolean();
  private volatile @Nullable Thread sleepingThread;
  private long ioNanos;
  private long ioEndNanos = System.nanoTime();
  private boolean quantumRunning;

  Loop(String threadName) {
    this(threadName, new LoopPacer(() -> 0, System.nanoTime()));
  }

  Loop(String threadName, Pacer pacer) {
    // The task queue is bounded by its producers: the inbox, the send queues and the stores.
    super(
        null,
        new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, true)),
        Sockets.createIoHandlerFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
    this.pacer = pacer;
  }

  /** See {@link LoopPacer#LoopPacer} for {@code getOwnerIntervalNanos}. */
  static EventLoopGroup createGroup(
      String threadName, int threadCount, LongSupplier getOwnerIntervalNanos) {
    return new MultithreadEventLoopGroup(threadCount, (Executor) null) {
      @Override
      protected EventLoop newChild(Executor unused, Object... arguments) {
        return new Loop(threadName, new LoopPacer(getOwnerIntervalNanos, System.nanoTime()));
      }
    };
  }

  @Override
  protected int runIo() {
    long nowNanos = System.nanoTime();
    long maxIdleNanos = hasTasks() ? 0 : delayNanos(ticker().nanoTime());
    sleep(pacer.startIteration(nowNanos, ioNanos + nowNanos - ioEndNanos, maxIdleNanos));
    ioNanos = 0;
    int eventCount = ioHandler().run(ioContext);
    ioEndNanos = System.nanoTime();
    quantumRunning = false;
    return eventCount;
  }

  private void sleep(long nanos) {
    if (nanos <= UNINTERRUPTED_SLEEP_NANOS) {
      LockSupport.parkNanos(nanos);
      return;
    }
    long startNanos = System.nanoTime();
    sleepingThread = Thread.currentThread();
    if (!sleepShortened.get()) {
      LockSupport.parkNanos(nanos);
    }
    sleepingThread = null;
    sleepShortened.set(false);
    LockSupport.parkNanos(startNanos + UNINTERRUPTED_SLEEP_NANOS - System.nanoTime());
  }

  /** Ends a long sleep, or the next one. Call it on another thread, after queuing a task. */
  void shortenSleep() {
    if (!sleepShortened.get() && !sleepShortened.getAndSet(true)) {
      LockSupport.unpark(sleepingThread);
    }
  }

  /** Ends the tasks of an iteration after the quantum, which Netty checks only every 64 tasks. */
  @Override
  protected @Nullable Runnable pollTask() {
    if (quantumRunning
        && System.nanoTime() - ioEndNanos > TimeUnit.MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS)) {
      return null;
    }
    quantumRunning = true;
    return super.pollTask();
  }

  /** Counts a message that this loop has received. */
  void countMessage() {
    pacer.countMessage();
  }

  /** Queues {@code task}, or drops it if the loop has shut down. */
  void executeUnlessShutDown(Runnable task) {
    executeAfterSleep(task);
    if (!inEventLoop()) {
      shortenSleep();
    }
  }

  /** Like {@link #executeUnlessShutDown}, but lets the loop sleep for its whole cycle. */
  void executeAfterSleep(Runnable task) {
    try {
      execute(task);
    } catch (RejectedExecutionException e) {
      if (!isShutdown()) {
        throw e;
      }
    }
  }

  /** Runs {@code task} now if this is the loop's thread, and queues it otherwise. */
  void runInLoop(Runnable task) {
    if (inEventLoop()) {
      task.run();
    } else {
      executeUnlessShutDown(task);
    }
  }

  /** Runs {@code task} after the events and tasks of this iteration. Call on the loop's thread. */
  void runAfterIteration(Runnable task) {
    if (!isShutdown()) {
      executeAfterEventLoopIteration(task);
    }
  }

  /** Unlike Netty's own context, it asks how long the sockets' events have taken. */
  private final class TimingContext implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return !hasTasks() && !hasScheduledTasks();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Loop.this.delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return Loop.this.deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
      ioNanos = activeNanos;
    }
  }
}
