package io.batondb.protocol;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.util.StdConverter;

/** Durations as users write them: {@code 70ms}, {@code 1.5s}, {@code 30d}. */
public final class DurationFormat {
  /** Keeps the sum of a duration and a nanosecond clock from overflowing. */
  public static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private static final Pattern SYNTAX =
      Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?)(us|ms|s|m|h|d)");
  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", TimeUnit.DAYS),
          new Unit("h", TimeUnit.HOURS),
          new Unit("m", TimeUnit.MINUTES),
          new Unit("s", TimeUnit.SECONDS),
          new Unit("ms", TimeUnit.MILLISECONDS),
          new Unit("us", TimeUnit.MICROSECONDS));

  private record Unit(String suffix, TimeUnit timeUnit) {
    long getMicros() {
      return timeUnit.toMicros(1);
    }
  }

  private DurationFormat() {}

  /**
   * Parses a non-negative duration, with microsecond precision. Only {@code 0} needs no unit.
   *
   * @throws BatonException if {@code text} is malformed or above 100 years
   */
  public static Duration parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.equals("0") ? "0s" : text);
    if (!matcher.matches()) {
      throw BatonException.invalid(
          "'%s' is not a duration; expected a number and us, ms, s, m, h or d, as in 70ms", text);
    }
    Unit unit =
        UNITS.stream().filter(each -> each.suffix.equals(matcher.group(2))).findAny().orElseThrow();
    BigDecimal nanos =
        new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.getMicros() * 1000));
    if (nanos.compareTo(BigDecimal.valueOf(MAX_DURATION.toNanos())) > 0) {
      throw BatonException.invalid("'%s' exceeds the maximum of %s", text, format(MAX_DURATION));
    }
    return Duration.ofNanos(nanos.longValue() / 1000 * 1000);
  }

  /** Formats {@code duration} in the largest unit that loses no microsecond. */
  public static String format(Duration duration) {
    long micros = duration.toNanos() / 1000;
    Unit unit =
        UNITS.stream().filter(each -> micros % each.getMicros() == 0).findFirst().orElseThrow();
    return micros == 0 ? "0ms" : micros / unit.getMicros() + unit.suffix;
  }

  /** Writes a JSON property in this format. */
  public static final class ToText extends StdConverter<Duration, String> {
    @Override
    public String convert(Duration duration) {
      return format(duration);
    }
  }

  /** Reads a JSON property in this format. */
  public static final class FromText extends StdConverter<String, Duration> {
    @Override
    public Duration convert(String text) {
      return parse(text);
    }
  }
}
