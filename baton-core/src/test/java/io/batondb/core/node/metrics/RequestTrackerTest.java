package io.batondb.core.node.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.Envelope;
import io.batondb.protocol.message.Failure;
import io.batondb.protocol.message.Ping;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.runtime.Connection;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class RequestTrackerTest {
  private static final Envelope READ =
      new Envelope(7, new ReadRequest(0, 1, 1, Consistency.STRONG, null, 1));
  private static final Message PAGE = new Ping();

  private long nowNanos;
  private int clockReadCount;
  private final List<Object> sent = new ArrayList<>();
  private final RequestTracker tracker =
      new RequestTracker(() -> {
        clockReadCount++;
        return nowNanos;
      });
  private final Connection connection =
      (Connection)
          Proxy.newProxyInstance(
              Connection.class.getClassLoader(),
              new Class<?>[] {Connection.class},
              (_, _, arguments) -> sent.add(arguments[0]));

  private RequestCounters runReads(int count, long latencyMicros, Message response) {
    for (int index = 0; index < count; index++) {
      Consumer<Message> receiver = tracker.trackRequest(connection, READ);
      nowNanos += latencyMicros * 1000;
      receiver.accept(response);
    }
    return tracker.copyCounters().get(RequestKind.STRONG_READ);
  }

  @Test
  void latencyBoundsAreInclusiveAndFailuresAreNotTimed() {
    runReads(1, 250, PAGE);
    runReads(2, 251, PAGE);
    runReads(3, 60_000_000, PAGE);
    RequestCounters counters = runReads(4, 1, new Failure(ErrorCode.NOT_ACTIVE, "", 1, 0));

    assertThat(counters.getLatencies().getBucketCounts()).startsWith(1, 2, 0).endsWith(0, 3);
    assertThat(counters.getSuccessCount()).isEqualTo(6);
    assertThat(counters.getFailureCount(ErrorCode.NOT_ACTIVE)).isEqualTo(4);
    assertThat(sent).hasSize(10).startsWith(new Envelope(7, PAGE));
  }

  @Test
  void samplingUnderLoadKeepsTheCountsAndSavesClockReads() {
    runReads(100_000, 100, PAGE);
    tracker.adjustSampling();
    clockReadCount = 0;
    RequestCounters counters = runReads(100_000, 400, PAGE);

    assertThat(clockReadCount).isEqualTo(1000);
    assertThat(counters.getSuccessCount()).isEqualTo(200_000);
    assertThat(counters.getLatencies().getBucketCounts()).startsWith(100_000, 100_000);
    assertThat(counters.getLatencies().getSumMicros()).isEqualTo(50_000_000);
  }
}
