package io.batondb.cli;

import java.io.IOException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs work on every partition of a pair. */
public final class Partitions {
  /** The work for one partition. */
  @FunctionalInterface
  public interface Task {
    void run(int partition) throws IOException, InterruptedException;
  }

  private Partitions() {}

  /**
   * Runs {@code task} for up to {@code concurrency} partitions at once. The first failure
   * interrupts the others, and is thrown.
   */
  public static void runConcurrently(int partitionCount, int concurrency, Task task)
      throws InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(concurrency)) {
      var completions = new ExecutorCompletionService<Integer>(threads);
      try {
        IntStream.range(0, partitionCount)
            .forEach(partition ->
                completions.submit(() -> {
                  task.run(partition);
                  return partition;
                }));
        for (int count = 0; count < partitionCount; count++) {
          PairSession.await(completions.take());
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }
}
