package io.batondb.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Durations as the command line writes them: {@code 70ms}, {@code 1.5s}, {@code 30d}. */
public final class Durations {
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

  /** Keeps the sum of a duration and a nanosecond clock from overflowing. */
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private record Unit(String suffix, TimeUnit timeUnit) {
    long getMicros() {
      return timeUnit.toMicros(1);
    }
  }

  private Durations() {}

  /**
   * Parses a non-negative duration, with microsecond precision. Only {@code 0} needs no unit.
   *
   * @throws TypeConversionException if {@code text} is malformed or above 100 years
   */
  public static Duration parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.equals("0") ? "0s" : text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'%s' is not a duration; expected a number and us, ms, s, m, h or d, as in 70ms"
              .formatted(text));
    }
    Unit unit =
        UNITS.stream().filter(each -> each.suffix.equals(matcher.group(2))).findAny().orElseThrow();
    BigDecimal nanos =
        new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.getMicros() * 1000));
    if (nanos.compareTo(BigDecimal.valueOf(MAX_DURATION.toNanos())) > 0) {
      throw new TypeConversionException(
          "'%s' exceeds the maximum of %s".formatted(text, format(MAX_DURATION)));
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

  /** The converter of an option that must be at least a millisecond. */
  public static final class Positive implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Duration duration = parse(text);
      if (duration.toMillis() < 1) {
        throw new TypeConversionException("'%s' is below the minimum of 1ms".formatted(text));
      }
      return duration;
    }
  }
}
