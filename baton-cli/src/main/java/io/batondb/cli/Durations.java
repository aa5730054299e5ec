package io.batondb.cli;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.DurationFormat;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The {@link DurationFormat} in options and output. */
public final class Durations {
  private Durations() {}

  /**
   * Parses a non-negative duration.
   *
   * @throws TypeConversionException if {@code text} is malformed or above 100 years
   */
  public static Duration parse(String text) {
    try {
      return DurationFormat.parse(text);
    } catch (BatonException exception) {
      throw new TypeConversionException(exception.getMessage());
    }
  }

  public static String format(Duration duration) {
    return DurationFormat.format(duration);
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
