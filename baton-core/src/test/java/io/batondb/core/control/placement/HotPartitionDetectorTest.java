package io.batondb.core.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.cluster.PairStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotPartitionDetectorTest {
  private static final int PARTITION_COUNT = 8;
  private static final int HOT_PARTITION = 3;

  @ParameterizedTest(name = "hasStandby={0}, lagMillis={1}")
  @CsvSource({"true, 80, true", "true, 40000, false", "true, , false", "false, , true"})
  void findsAHotPartitionUnlessTheStandbyLags(
      boolean hasStandby, @Nullable Long lagMillis, boolean expectedHot) {
    var detector = new HotPartitionDetector();

    detector.measureIfDue(createPartitions(0, lagMillis), hasStandby, 30_000);
    detector.measureIfDue(createPartitions(1_000_000, lagMillis), hasStandby, 60_000);

    assertThat(detector.getHotPartitions())
        .isEqualTo(expectedHot ? Set.of(HOT_PARTITION) : Set.of());
  }

  @ParameterizedTest(name = "idleMinute={0}")
  @CsvSource({"0, true", "30, false"})
  void partitionIsPersistentlyHotAfterAnUninterruptedHour(int idleMinute, boolean expected) {
    var detector = new HotPartitionDetector();
    long position = 0;
    for (int minute = 1; minute <= 62; minute++) {
      assertThat(detector.findPersistentlyHotPartitions()).isEmpty();
      position += minute == idleMinute ? 0 : 1_000_000;
      detector.measureIfDue(createPartitions(position, 80L), true, minute * 60_000L);
    }

    assertThat(detector.findPersistentlyHotPartitions().contains(HOT_PARTITION))
        .isEqualTo(expected);
  }

  private static List<PairStatus.PartitionStatus> createPartitions(
      long hotPosition, @Nullable Long lagMillis) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(partition ->
            new PairStatus.PartitionStatus(
                partition,
                "east-1",
                1,
                partition == HOT_PARTITION ? hotPosition : 0,
                1,
                "east",
                false,
                lagMillis,
                null,
                null,
                0,
                false,
                null,
                null,
                false,
                null,
                null,
                List.of(),
                List.of(),
                null))
        .toList();
  }
}
