package io.batondb.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;

/** An event loop on a daemon thread, whose tasks cannot keep it from its sockets and timers. */
final class Loop extends SingleThreadIoEventLoop {
  // Netty's default is 1 s, longer than an election timeout.
  private static final long TASK_QUANTUM_MILLIS = 2;

  private static final Duration POLL_CYCLE = Duration.ofMillis(1);

  private final LoopPacer pacer = new LoopPacer(POLL_CYCLE, System.nanoTime());

  Loop(String threadName) {
    // The task queue is bounded by its producers: the inbox, the send queues and the stores.
    super(
        null,
        new ThreadPerTaskExecutor(new DefaultThreadFactory(threadName, true)),
        Sockets.createIoHandlerFactory(),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  /** Returns a group whose members are instances of this class. */
  static EventLoopGroup createGroup(String threadName, int threadCount) {
    return new MultithreadEventLoopGroup(threadCount, (Executor) null, threadName) {
      @Override
      protected EventLoop newChild(Executor unused, Object... arguments) {
        return new Loop((String) arguments[0]);
      }
    };
  }

  @Override
  protected int runIo() {
    LockSupport.parkNanos(pacer.startIteration(System.nanoTime()));
    return super.runIo();
  }

  /** Counts a message that this loop has received. */
  void countMessage() {
    pacer.countEvent();
  }

  /** Queues {@code task}, or drops it if the loop has shut down. */
  void executeUnlessShutDown(Runnable task) {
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
}
