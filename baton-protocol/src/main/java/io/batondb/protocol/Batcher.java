package io.batondb.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Collects the items of one iteration of an event loop, so that they share a hand-off to another
 * thread. Only the loop's thread calls it.
 */
public final class Batcher<T> {
  private final Executor loop;
  private final int maxWeight;
  private final Consumer<List<T>> onBatch;
  private List<T> batch = new ArrayList<>();
  private long batchWeight;

  /**
   * Passes a batch to {@code onBatch} once its items weigh {@code maxWeight}, or {@code loop} has
   * run the tasks that are already queued.
   */
  public Batcher(Executor loop, int maxWeight, Consumer<List<T>> onBatch) {
    this.loop = loop;
    this.maxWeight = maxWeight;
    this.onBatch = onBatch;
  }

  public void add(T item, int weight) {
    batch.add(item);
    batchWeight += weight;
    if (batchWeight >= maxWeight) {
      dispatchBatch();
    } else if (batch.size() == 1) {
      loop.execute(this::dispatchBatch);
    }
  }

  private void dispatchBatch() {
    if (!batch.isEmpty()) {
      List<T> items = batch;
      batch = new ArrayList<>();
      batchWeight = 0;
      onBatch.accept(items);
    }
  }
}
