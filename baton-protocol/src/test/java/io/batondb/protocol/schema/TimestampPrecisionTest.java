package io.batondb.protocol.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Timestamps that are finer than the stored microsecond. */
class TimestampPrecisionTest {
  private static final Instant TIME = Instant.parse("2027-01-08T09:30:00Z");
  private static final RowCodec CODEC =
      new RowCodec(
          new TableSchema(
              List.of(
                  new Column("day", ColumnType.TIMESTAMP),
                  new Column("at", ColumnType.TIMESTAMP),
                  new Column("step", ColumnType.BIGINT),
                  new Column("seen", ColumnType.TIMESTAMP)),
              "day",
              List.of("at", "step")));

  @Test
  void keyIsRefused() {
    Instant fine = TIME.plusNanos(100);
    for (Object value : List.of(fine, fine.atOffset(ZoneOffset.UTC), fine.atZone(ZoneOffset.UTC))) {
      assertThatThrownBy(() -> CODEC.encodeKey(Map.of("day", TIME, "at", value, "step", 1)))
          .hasMessageContainingAll("column at", "truncatedTo(ChronoUnit.MICROS)");
      assertThatThrownBy(() -> CODEC.createRange(value, List.of(), List.of(), false))
          .hasMessageContainingAll("column day", "finer than a microsecond");
    }
  }

  @Test
  void otherColumnIsTruncated() {
    assertThat(CODEC.encodeValue(Map.of("seen", TIME.plusNanos(999))))
        .isEqualTo(CODEC.encodeValue(Map.of("seen", TIME)));
  }

  @Test
  void boundSelectsExactlyTheKeysOnItsSide() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 5000; trial++) {
      Instant keyTime = Instant.EPOCH.plusNanos(1000L * random.nextInt(-2, 3));
      Instant boundTime = Instant.EPOCH.plusNanos(250L * random.nextInt(-10, 11));
      int keyStep = random.nextInt(3);
      List<?> bound = random.nextBoolean() ? List.of(boundTime) : List.of(boundTime, 1);
      boolean expectedBelow =
          keyTime.isBefore(boundTime)
              || (keyTime.equals(boundTime) && bound.size() == 2 && keyStep < 1);

      byte[] key = CODEC.encodeKey(Map.of("day", TIME, "at", keyTime, "step", keyStep));
      RowRange range = CODEC.createRange(TIME, bound, bound, false);
      assertThat(Arrays.compareUnsigned(key, range.lowerKey()) < 0).isEqualTo(expectedBelow);
      assertThat(range.upperKey()).isEqualTo(range.lowerKey());
    }
  }
}
