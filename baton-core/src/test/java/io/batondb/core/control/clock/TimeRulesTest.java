package io.batondb.core.control.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.TimeQuality;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimeRulesTest {
  private static final ClockReading TRUE_CLOCK = new ClockReading(0, 0);

  @Test
  void startingServerKeepsItsOwnClockWithinTheErrorOfAPeersTime() {
    var slowReading = new ClockReading(97_000, 100_000);
    var peerTime = new TimeEstimate(slowReading, TimeQuality.CONFIRMED, 0);
    for (List<ClockReading> clocks :
        List.of(List.of(TRUE_CLOCK), List.of(TRUE_CLOCK, slowReading, slowReading))) {
      var evidence =
          new ClockEvidence(
              clocks,
              TimeRules.findMajorityTime(clocks, 3, TRUE_CLOCK),
              slowReading,
              null,
              List.of(),
              List.of(peerTime),
              true,
              false,
              false);

      assertThat(TimeRules.decideTime(null, evidence, null))
          .isEqualTo(TimeEstimate.create(0, TimeQuality.CONFIRMED, 0));
    }
  }

  @Test
  void clusterThatStartsAloneNeverOutvotesTheRoleStoreIntoTheFuture() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 2000; trial++) {
      long stepMicros = random.nextLong(60_000_000, Duration.ofDays(45).toNanos() / 1000);
      int serverCount = random.nextInt(1, 8);
      List<ClockReading> clocks =
          random
              .longs(random.nextInt(1, serverCount + 1), stepMicros, stepMicros + 2_000_000)
              .mapToObj(offsetMicros -> new ClockReading(offsetMicros, 0))
              .toList();
      var evidence =
          new ClockEvidence(
              clocks,
              TimeRules.findMajorityTime(clocks, serverCount, clocks.getFirst()),
              null,
              TRUE_CLOCK,
              List.of(),
              List.of(),
              true,
              true,
              true);
      Long streamOffsetMicros = random.nextBoolean() ? null : Long.valueOf(-1_000_000);

      TimeEstimate time =
          Objects.requireNonNull(TimeRules.decideTime(null, evidence, streamOffsetMicros));

      assertThat(time)
          .as("%s", evidence)
          .isEqualTo(TimeEstimate.create(0, TimeQuality.PROVISIONAL, 0));
    }
  }
}
