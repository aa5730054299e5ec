package io.batondb.core.partition.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VersionIndexTest {
  static LongStream generateSeeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void noRowBelowAVersionFollowsItsPosition(long seed) {
    var random = new SplittableRandom(seed);
    var index = new VersionIndex();
    var versionsByPosition = new ArrayList<>(List.of(Long.MAX_VALUE));
    long clock = 1;
    long horizon = 0;
    for (int step = 0; step < 500; step++) {
      clock += random.nextLong(1L << random.nextInt(1, 20));
      long oldVersion = random.nextLong(horizon, clock + 1);
      switch (random.nextInt(60)) {
        case 0 -> {
          horizon = oldVersion;
          index.trimBelow(horizon);
        }
        case 1 -> {
          index.limitVersions(oldVersion);
          versionsByPosition.replaceAll(version -> Math.min(version, oldVersion));
        }
        case 2 -> index = copyIndex(index);
        default -> {
          long version = random.nextInt(40) == 0 ? oldVersion : clock;
          index.addRows(version, versionsByPosition.size());
          versionsByPosition.add(version);
        }
      }

      long queriedVersion = random.nextLong(horizon, clock + 2);
      int position = Math.toIntExact(index.getMaxPositionBelow(queriedVersion));
      assertThat(versionsByPosition.subList(position + 1, versionsByPosition.size()))
          .allMatch(version -> version >= queriedVersion);
    }
  }

  @Test
  void steadyWritesKeepTheErrorWithinAThirdOfTheGracePeriod() {
    var index = new VersionIndex();
    long grace = 10_000;
    for (long time = 1; time < 20 * grace; time++) {
      index.addRows(time, time);
      if (time > grace && time % 300 == 0) {
        index.trimBelow(time - grace);
        assertThat(index.getMaxPositionBelow(time - grace)).isLessThan(time - grace + grace / 3);
      }
    }
  }

  private static VersionIndex copyIndex(VersionIndex index) {
    ByteBuf buffer = Unpooled.buffer();
    index.writeTo(buffer);
    var copy = new VersionIndex();
    copy.readFrom(buffer);
    return copy;
  }
}
