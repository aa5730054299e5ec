package io.batondb.core.partition.timing;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.WriteStage;
import io.batondb.protocol.message.ServerTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteTimerTest {
  private final List<String> warnings = new ArrayList<>();
  private final StageMetrics metrics = new StageMetrics(warnings::add);

  /** The model adds each period to every pending write. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void timesEqualThoseOfATimerPerWrite(long seed) {
    var random = new SplittableRandom(seed);
    var timer = new WriteTimer(metrics, 3, () -> 7);
    var expectedWrites = new ArrayDeque<int[]>();
    long nowNanos = 1_000_000_000;
    for (int step = 0; step < 3000; step++) {
      int maxCount = step % 100 < 3 ? 400 : 4;
      for (int count = random.nextInt(maxCount); count > 0; count--) {
        int[] micros = {random.nextInt(9000), random.nextInt(9000), 0, 0, 0, 0};
        timer.addWrite(micros[0] * 1000L, nowNanos - micros[1] * 1000L, nowNanos);
        expectedWrites.add(micros);
      }
      int stageIndex = random.nextInt(1, WriteTimer.STAGES.size());
      int periodMicros = random.nextInt(30_000);
      timer.enterStage(WriteTimer.STAGES.get(stageIndex), nowNanos);
      nowNanos += periodMicros * 1000L;
      expectedWrites.forEach(micros -> micros[stageIndex] += periodMicros);
      timer.enterStage(WriteStage.HELD, nowNanos);
      for (int count = random.nextInt(expectedWrites.size() + 1); count > 0; count--) {
        int[] micros = expectedWrites.remove();
        assertThat(timer.removeWrite())
            .isEqualTo(
                Arrays.stream(micros).sum() < 50_000
                    ? null
                    : new ServerTimes(
                        micros[0], micros[1], micros[2], micros[3], micros[4], micros[5], 0, 7, 3));
      }
    }
  }

  @Test
  void longWaitsOfManyReplicasAreLoggedOncePerStage() {
    metrics.recordTick(0);
    metrics.recordTick(5_050_000_000L);
    metrics.apply.recordWait(999_000_000);
    metrics.fsync.recordWait(2_000_000_000);
    metrics.fsync.recordWait(2_000_000_000);
    assertThat(warnings)
        .containsExactly(
            "stage=server_busy took 5000 ms: the owner thread was busy, paused or without CPU",
            "stage=fsync took 2000 ms: a log entry waited for this server's disk");
  }
}
