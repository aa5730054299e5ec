package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FrameGateTest {
  private static final int FRAME_BYTES = 1 << 20;

  private final Loop loop = new Loop("test");
  private final FrameBudget budget = new FrameBudget(FRAME_BYTES);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stopLoop() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void waitingFramesAreGrantedInOrderUnlessCancelled() throws InterruptedException {
    FrameGate first = reserveFrame("first", FRAME_BYTES);
    FrameGate cancelled = reserveFrame("cancelled", FRAME_BYTES);
    FrameGate larger = reserveFrame("larger", 2 * FRAME_BYTES);
    FrameGate last = reserveFrame("last", FRAME_BYTES);
    FrameGate small = reserveFrame("small", FrameBudget.MAX_UNRESERVED_BYTES);
    assertThat(Stream.of(first, cancelled, larger, last, small).map(FrameGate::isWaiting))
        .containsExactly(false, true, true, true, false);
    loop.execute(cancelled::releaseFrame);
    loop.execute(first::releaseFrame);
    assertThat(events.take()).isEqualTo("larger opened");
    assertThat(last.isWaiting()).isTrue();
    loop.execute(larger::releaseFrame);
    assertThat(events.take()).isEqualTo("last opened");
  }

  @Test
  void stalledFrameTimesOutWhileAnotherWaits() throws InterruptedException {
    reserveFrame("stalled", FRAME_BYTES);
    reserveFrame("waiting", FRAME_BYTES);
    assertThat(events.take()).isEqualTo("stalled OVERLOADED");
  }

  @Test
  void arrivingFramesKeepHalfOfTheBudgetBeyondTheTimeout() throws InterruptedException {
    var readCount = new AtomicLong();
    for (String name : List.of("first", "second", "third", "fourth")) {
      reserveFrame(name, FRAME_BYTES / 4, () -> readCount.addAndGet(2));
    }
    IntStream.range(0, 4).forEach(index -> reserveFrame("waiting", FRAME_BYTES));

    assertThat(List.of(events.take(), events.take()))
        .containsExactly("third OVERLOADED", "fourth OVERLOADED");
  }

  private FrameGate reserveFrame(String name, int frameBytes) {
    return reserveFrame(name, frameBytes, () -> 0);
  }

  private FrameGate reserveFrame(String name, int frameBytes, LongSupplier getReadCount) {
    var gate =
        new FrameGate(
            frameLength -> budget,
            getReadCount,
            loop,
            () -> events.add(name + " opened"),
            failure -> events.add(name + " " + failure.getCode()));
    loop.submit(() -> gate.reserveFrame(frameBytes)).syncUninterruptibly();
    return gate;
  }
}
