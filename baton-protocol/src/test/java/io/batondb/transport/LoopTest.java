package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoopTest {
  /** Asks for one sleep that outlasts the test, once the loop is idle. */
  private static final class LongSleepPacer implements Loop.Pacer {
    final CountDownLatch sleeping = new CountDownLatch(1);

    @Override
    public void countMessage() {}

    @Override
    public long startIteration(long nowNanos, long busyNanos, long maxIdleNanos) {
      if (maxIdleNanos == 0 || sleeping.getCount() == 0) {
        return 0;
      }
      sleeping.countDown();
      return Duration.ofHours(1).toNanos();
    }
  }

  @Test
  void onlyAnOrdinaryTaskEndsALongSleep() throws InterruptedException {
    var pacer = new LongSleepPacer();
    var loop = new Loop("sleeping-loop", pacer);
    var pacedTask = new CompletableFuture<Boolean>();
    var ordinaryTask = new CompletableFuture<Boolean>();
    loop.executeAfterSleep(() -> {});
    pacer.sleeping.await();

    loop.executeAfterSleep(() -> pacedTask.complete(true));
    Thread.sleep(100);
    assertThat(pacedTask).isNotDone();

    loop.executeUnlessShutDown(() -> ordinaryTask.complete(pacedTask.isDone()));
    assertThat(ordinaryTask).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(true);
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
