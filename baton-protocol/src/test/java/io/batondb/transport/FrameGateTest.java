package io.batondb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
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

  private FrameGate reserveFrame(String name, int frameBytes) {
    var gate =
        new FrameGate(
            frameLength -> budget,
            loop,
            () -> events.add(name + " opened"),
            failure -> events.add(name + " " + failure.getCode()));
    loop.submit(() -> gate.reserveFrame(frameBytes)).syncUninterruptibly();
    return gate;
  }
}
