package io.batondb.cql.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ArrivalClockTest {
  @Test
  void consecutivePausesCountFromTheFirst() {
    var clock = new ArrivalClock(Duration.ofNanos(100));
    clock.restart(1000);
    assertThat(clock.estimateArrivalNanos(1050)).isEqualTo(1050);
    clock.recordTick(11_000);
    assertThat(clock.estimateArrivalNanos(11_400)).isEqualTo(1000);
    clock.recordTick(11_410);
    assertThat(clock.estimateArrivalNanos(11_420)).isEqualTo(1000);

    clock.recordTick(11_510);
    clock.recordTick(11_610);
    assertThat(clock.estimateArrivalNanos(11_620)).isEqualTo(11_620);
    assertThat(clock.estimateArrivalNanos(12_000)).isEqualTo(11_610);
  }
}
