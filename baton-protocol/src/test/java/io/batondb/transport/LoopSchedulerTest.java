package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.wire.MessageCodec;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LoopSchedulerTest {
  @Test
  void taskAfterALongIterationPrecedesTheQueuedOnes() {
    try (var runtime = NettyRuntime.create("test", MessageCodec.CLIENT, 0, Map.of())) {
      Scheduler scheduler = runtime.getScheduler();
      var firstTask = new CompletableFuture<String>();

      scheduler.execute(() -> {
        scheduler.execute(() -> firstTask.complete("queued"));
        scheduler.executeAfterIteration(() -> firstTask.complete("after the iteration"));
        long endNanos = System.nanoTime() + Duration.ofMillis(10).toNanos();
        while (System.nanoTime() - endNanos < 0) {
          Thread.onSpinWait();
        }
      });

      assertThat(firstTask.join()).isEqualTo("after the iteration");
    }
  }
}
