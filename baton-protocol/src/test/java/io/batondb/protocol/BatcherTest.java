package io.batondb.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatcherTest {
  private final List<Runnable> loopTasks = new ArrayList<>();
  private final List<List<String>> batches = new ArrayList<>();
  private final Batcher<String> batcher = new Batcher<>(loopTasks::add, 10, batches::add);

  @Test
  void itemsOfOneIterationShareABatch() {
    batcher.add("a", 4);
    batcher.add("b", 5);
    assertThat(batches).isEmpty();

    loopTasks.forEach(Runnable::run);

    assertThat(batches).containsExactly(List.of("a", "b"));
  }

  @Test
  void fullBatchIsDispatchedInsideTheCallAndOnlyOnce() {
    batcher.add("a", 4);
    batcher.add("b", 6);
    batcher.add("c", 9);
    assertThat(batches).containsExactly(List.of("a", "b"));

    loopTasks.forEach(Runnable::run);

    assertThat(batches).containsExactly(List.of("a", "b"), List.of("c"));
  }
}
