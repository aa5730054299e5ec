package io.batondb.transport;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.runtime.Urgency;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The owner loop as a {@link Scheduler}. It reports what a task throws to the fatal handler. */
final class LoopScheduler implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoopScheduler.class);

  private final OwnerPacer pacer = new OwnerPacer(System.nanoTime());
  private final Loop loop;

  /** Its one thread ends when idle. The callers bound its queue. */
  private final Executor background;

  private final long originNanos = System.nanoTime();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private volatile Consumer<Throwable> fatalHandler =
      error -> LOGGER.error("an event loop task failed", error);

  private long messageDelayNanos;

  /** An owner with I/O loops is paced by its load, and any other by its messages. */
  LoopScheduler(String threadName, boolean hasIoLoops) {
    loop = hasIoLoops ? new Loop(threadName, pacer) : new Loop(threadName);
    background =
        new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("background-" + threadName, true));
  }

  /** See {@link OwnerPacer#countInput}. */
  void countInput(int messageCount, long byteCount) {
    pacer.countInput(messageCount, byteCount);
  }

  @Override
  public long getBatchIntervalNanos() {
    return pacer.getIntervalNanos();
  }

  @Override
  public int getBusyPercent() {
    return pacer.getBusyPercent();
  }

  @Override
  public Urgency getUrgency() {
    return pacer.getUrgency();
  }

  @Override
  public void setUrgency(Urgency urgency) {
    pacer.setUrgency(urgency);
  }

  @Override
  public boolean isBatching() {
    return pacer.isBatching();
  }

  @Override
  public void setNeighborCount(int neighborCount) {
    pacer.setNeighborCount(neighborCount);
  }

  Loop getLoop() {
    return loop;
  }

  void setFatalHandler(Consumer<Throwable> handler) {
    fatalHandler = handler;
  }

  void setMessageDelayNanos(long nanos) {
    messageDelayNanos = nanos;
  }

  @Override
  public long getMessageDelayNanos() {
    return messageDelayNanos;
  }

  void reportFatal(Throwable error) {
    fatalHandler.accept(error);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long getWallMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + now.getNano() / 1000;
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    loop.executeUnlessShutDown(new GuardedTask(task));
  }

  /** See {@link Loop#executeAfterSleep}. */
  void executeAfterSleep(Runnable task) {
    loop.executeAfterSleep(new GuardedTask(task));
  }

  @Override
  public void executeAfterIteration(Runnable task) {
    loop.runAfterIteration(new GuardedTask(task));
  }

  @Override
  public <T> void computeInBackground(Supplier<T> work, Consumer<T> onResult) {
    background.execute(
        new GuardedTask(() -> {
          T result = work.get();
          execute(() -> onResult.accept(result));
        }));
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    if (loop.isShuttingDown()) {
      return () -> {};
    }
    var timer = new GuardedTask(task);
    timer.future = loop.schedule(timer, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    return timer;
  }

  /** A class is cheaper than capturing lambdas. See journal/request-path-cost.md. */
  private final class GuardedTask implements Runnable, Cancellable {
    private final Runnable task;
    @Nullable Future<?> future;

    GuardedTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      runTask(task);
    }

    @Override
    public void cancel() {
      Objects.requireNonNull(future).cancel(false);
    }
  }

  void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      reportFatal(e);
    }
  }
}
