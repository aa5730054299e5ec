package io.batondb.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.node.ManualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkRampTest {
  private static final int WRITE_BYTES = 100_000;

  /** 10 MB/s. */
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final BulkRamp ramp = new BulkRamp(scheduler);
  private final Sender sender = new Sender();

  private final class Sender extends Operation {
    int unsentCount;
    int sentCount;

    @Override
    void onRouteChange() {
      while (unsentCount > 0 && ramp.tryAcquire(this, WRITE_BYTES)) {
        unsentCount--;
        sentCount++;
      }
    }

    @Override
    void expire(long nowNanos) {}

    @Override
    long getDeadlineNanos() {
      return Router.NO_DEADLINE;
    }
  }

  /** Offers a write per interval, and returns how many were sent. */
  private int offerWrites(int writeCount) {
    sender.sentCount = 0;
    for (int index = 0; index < writeCount; index++) {
      sender.unsentCount++;
      sender.onRouteChange();
      scheduler.advanceTime(WRITE_INTERVAL);
      scheduler.runDueTimers();
    }
    return sender.sentCount;
  }

  private void switchOver(int backlogCount) {
    ramp.setSwitchingOver(true);
    scheduler.advanceTime(WRITE_INTERVAL.multipliedBy(backlogCount));
    sender.unsentCount += backlogCount;
    ramp.setSwitchingOver(false);
  }

  @Test
  void backlogStartsBelowTheUsualRateAndThenNothingIsLimited() {
    assertThat(offerWrites(2000)).isEqualTo(2000);
    switchOver(500);

    assertThat(offerWrites(50)).isZero();
    assertThat(offerWrites(100)).isBetween(68, 78);
    offerWrites(100);
    assertThat(offerWrites(500)).isBetween(740, 760);
    offerWrites(500);
    assertThat(sender.unsentCount).isZero();

    offerWrites(300);
    sender.unsentCount = 10_000;
    assertThat(offerWrites(1)).isEqualTo(10_001);
  }

  @Test
  void repeatedSwitchoversDoNotRaiseTheUsualRate() {
    offerWrites(2000);
    for (int round = 0; round < 5; round++) {
      switchOver(500);
      offerWrites(50);
      assertThat(offerWrites(100)).isBetween(68, 78);
      offerWrites(250);
    }
  }

  @Test
  void onlyProbesAreSentDuringASwitchover() {
    offerWrites(200);
    ramp.setSwitchingOver(true);

    assertThat(offerWrites(20)).isZero();
    assertThat(offerWrites(200)).isBetween(7, 8);
    assertThat(ramp.findRefusal()).isNotNull();
  }

  @Test
  void producerThatWasIdleStartsAtTheMinimumRateAndTheLimitEnds() {
    switchOver(0);
    sender.unsentCount = 1_000_000;
    offerWrites(50);

    assertThat(offerWrites(100)).isBetween(20, 25);
    offerWrites(4000);
    assertThat(sender.unsentCount).isZero();
  }
}
