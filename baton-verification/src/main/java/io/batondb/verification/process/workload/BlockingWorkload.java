package io.batondb.verification.process.workload;

import io.batondb.verification.process.ProcessDeployment;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A thread that makes one blocking request after another, with a short delay between them. */
abstract class BlockingWorkload implements AutoCloseable {
  private static final int MAX_DELAY_MILLIS = 20;

  final ProcessDeployment deployment;
  final String name;
  final RandomGenerator random;
  final KeyGenerator keys;

  private final AtomicLong acknowledgementCount = new AtomicLong();
  private final Thread thread;
  private volatile boolean stopped;
  private volatile @Nullable Throwable failure;

  BlockingWorkload(ProcessDeployment deployment, String name, RandomGenerator random) {
    this.deployment = deployment;
    this.name = name;
    this.random = random;
    keys = new KeyGenerator(name, random);
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::runRequests);
  }

  /** Makes one request, with its retries, and records it. Throws if an answer is not allowed. */
  abstract void runRequest() throws IOException, InterruptedException;

  /** Waits for the requests that are still in flight after the last one has been sent. */
  void finishRequests() {}

  final void start() {
    thread.start();
  }

  private void runRequests() {
    try {
      while (!stopped) {
        runRequest();
        sleepBetweenRequests();
      }
      finishRequests();
    } catch (IOException | InterruptedException | RuntimeException | AssertionError exception) {
      failure = exception;
    }
  }

  final void sleepBetweenRequests() throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
  }

  final void countAcknowledgement() {
    acknowledgementCount.incrementAndGet();
  }

  final long getAcknowledgementCount() {
    requireNoFailure();
    return acknowledgementCount.get();
  }

  /** Starts no more requests. */
  final void stop() {
    stopped = true;
  }

  final boolean hasEnded() {
    boolean ended = !thread.isAlive();
    requireNoFailure();
    return ended;
  }

  private void requireNoFailure() {
    Throwable cause = failure;
    if (cause != null) {
      throw new AssertionError("workload=%s failed: %s".formatted(name, cause), cause);
    }
  }

  @Override
  public void close() {
    stop();
    thread.interrupt();
  }
}
