package io.batondb.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.client.OperationDispatcher.Operation;
import io.batondb.protocol.OutcomeUnknownException;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.transport.NettyRuntime;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OperationDispatcherTest {
  private final NettyRuntime runtime =
      NettyRuntime.create("test", MessageCodec.CLIENT, 0, Map.of());
  private final OperationDispatcher dispatcher =
      new OperationDispatcher(runtime.getOwnerLoop(), 100, null);

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  private static Operation<Thread> createThreadProbe() {
    return new Operation<>(1, () -> CompletableFuture.completedFuture(Thread.currentThread()));
  }

  @Test
  void fullBufferRefusesAsynchronousCallsUntilAnOperationEnds() {
    var pending = new CompletableFuture<Integer>();
    CompletableFuture<Integer> oversized = dispatcher.submit(new Operation<>(500, () -> pending));
    assertThatThrownBy(dispatcher.submit(createThreadProbe())::join)
        .hasMessageContaining("bufferedBytes=500, maxBufferBytes=100");
    assertThat(dispatcher.call(createThreadProbe())).isNotNull();
    pending.complete(7);
    assertThat(oversized.join()).isEqualTo(7);
    assertThat(dispatcher.submit(createThreadProbe()).join()).isNotEqualTo(Thread.currentThread());
  }

  @Test
  void callOnTheLoopRunsInsideTheCall() throws Exception {
    assertThat(
            runtime
                .getOwnerLoop()
                .submit(() -> dispatcher.submit(createThreadProbe()).isDone())
                .get())
        .isTrue();
  }

  @Test
  void blockingCallOnTheLoopIsRefused() {
    assertThatThrownBy(
            () -> runtime.getOwnerLoop().submit(() -> dispatcher.call(createThreadProbe())).get())
        .hasMessageContaining("would deadlock");
  }

  @Test
  void closeRefusesNewOperationsAndWaitsForEarlierOnes() {
    var pending = new CompletableFuture<Integer>();
    dispatcher.submit(new Operation<>(1, () -> pending));
    CompletableFuture<?> drained = dispatcher.close();
    assertThatThrownBy(() -> dispatcher.call(createThreadProbe()))
        .hasMessage("the client is closed");
    assertThat(drained).isNotDone();
    pending.complete(1);
    assertThat(drained).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void blockingCallKeepsTheTypeOfAnUnknownOutcome() {
    assertThatThrownBy(() ->
            dispatcher.call(
                new Operation<>(
                    1, () -> CompletableFuture.failedFuture(new OutcomeUnknownException("lost")))))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessage("lost");
  }

  @Test
  void interruptedCallHasAnUnknownOutcome() {
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> dispatcher.call(new Operation<>(1, CompletableFuture::new)))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(Thread.interrupted()).isTrue();
  }
}
