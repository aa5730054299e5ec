package io.batondb.bench.load;

import java.io.IOException;

/** One generator, in this process or in another. Its methods are called once, in this order. */
public interface Worker extends AutoCloseable {
  /** Returns when every client is connected. */
  void prepareRun() throws IOException, InterruptedException;

  /**
   * Offers the load from the wall clock time {@code startMillis}, then checks every acknowledged
   * write.
   */
  WorkerResult runWorkload(long startMillis) throws IOException, InterruptedException;

  /** Stops at once. Any thread may call it, at any time. */
  @Override
  void close();
}
