package io.batondb.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TtlChangesTest {
  private static final long OVERLAP_MICROS = 5;

  private record EndedTtl(long ttlMicros, long untilMicros) {}

  /** The model remembers the latest start time that any applicable time to live has expired. */
  @Test
  void shiftedClockExpiresExactlyTheRowsThatAnyTtlHasExpired() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      long firstTtl = 1L + random.nextInt(100);
      var changes = new TtlChanges(firstTtl, null, List.of());
      long expiredStart = Long.MIN_VALUE;
      var ttls = new ArrayList<EndedTtl>();
      long currentTtl = firstTtl;
      for (long time = 1000; time < 1500; time++) {
        if (random.nextInt(30) == 0) {
          Long ttl = random.nextInt(5) == 0 ? null : Long.valueOf(1L + random.nextInt(100));
          changes = changes.appendStep(time + OVERLAP_MICROS, ttl);
          ttls.add(new EndedTtl(currentTtl, time + OVERLAP_MICROS));
          currentTtl = ttl == null ? TtlChanges.UNLIMITED_MICROS : ttl;
        }
        expiredStart = Math.max(expiredStart, time - currentTtl);
        for (EndedTtl ended : ttls) {
          expiredStart =
              time <= ended.untilMicros()
                  ? Math.max(expiredStart, time - ended.ttlMicros())
                  : expiredStart;
        }
        assertThat(changes.shiftTime(time) - firstTtl).isEqualTo(expiredStart);
      }
    }
  }
}
