package io.batondb.protocol.schema;

import io.batondb.protocol.Unmodifiable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a table's time to live has changed. Row files are labeled with expiry times under the first
 * time to live, so those never change. They are compared with a shifted clock instead, which jumps
 * forward when the time to live is lowered, and stands still for a while when it is raised. No
 * expired row can therefore return.
 *
 * @param firstTtlMicros the first time to live that the table has had
 * @param column the column from which every time to live counts, or null for the write time
 */
public record TtlChanges(long firstTtlMicros, @Nullable String column, List<Step> steps) {
  /** A time to live that no row reaches, and that overflows no time. */
  static final long UNLIMITED_MICROS = Long.MAX_VALUE / 8;

  /** The previous time to live also applies up to {@code previousUntilMicros}. */
  public record Step(long previousUntilMicros, long ttlMicros) {}

  public TtlChanges {
    steps = Unmodifiable.copyList(steps);
  }

  /** Appends a change to {@code ttlMicros}, or to no time to live if that is null. */
  public TtlChanges appendStep(long previousUntilMicros, @Nullable Long ttlMicros) {
    var step = new Step(previousUntilMicros, ttlMicros == null ? UNLIMITED_MICROS : ttlMicros);
    return new TtlChanges(
        firstTtlMicros, column, Stream.concat(steps.stream(), Stream.of(step)).toList());
  }

  /** Returns the shifted clock at {@code timeMicros}. A later time never lowers it. */
  long shiftTime(long timeMicros) {
    long shiftedMicros = Long.MIN_VALUE;
    long untilMicros = timeMicros;
    for (int index = steps.size() - 1; index >= 0; index--) {
      Step step = steps.get(index);
      shiftedMicros = Math.max(shiftedMicros, untilMicros + firstTtlMicros - step.ttlMicros());
      untilMicros = Math.min(untilMicros, step.previousUntilMicros());
    }
    return Math.max(shiftedMicros, untilMicros);
  }
}
