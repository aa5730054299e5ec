package io.batondb.format;

import java.text.ParsePosition;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;

/** Infers the unit of an epoch time from its number of digits. */
final class EpochDigits {
  /** The index of a unit times three is the power of ten of its ticks per second. */
  static final List<String> UNITS =
      List.of("epoch-seconds", "epoch-millis", "epoch-micros", "epoch-nanos");

  private static final int SECONDS_DIGIT_COUNT = 10;

  /**
   * The dates without separators that are as long as an epoch time. As epoch times they are in 2030
   * or later.
   */
  private static final List<CompactDate> COMPACT_DATES =
      List.of(
          new CompactDate("yyyyMMddHH", "1900", "2100"),
          new CompactDate("yyMMddHHmm", "20", "70"),
          new CompactDate("yyyyDDDHHmmss", "1900", "2100"),
          new CompactDate("yyyyMMddHHmmssSS", "1900", "2100"),
          new CompactDate("yyyyMMddHHmmssSSSSS", "1900", "2100"));

  /** A pattern whose plausible values sort from {@code firstYear} to before {@code endYear}. */
  private record CompactDate(
      String pattern, String firstYear, String endYear, DateTimeFormatter formatter) {
    CompactDate(String pattern, String firstYear, String endYear) {
      this(
          pattern,
          firstYear,
          endYear,
          DateTimeFormatter.ofPattern(pattern.replace('y', 'u'), Locale.ROOT)
              .withResolverStyle(ResolverStyle.STRICT));
    }

    boolean matchesDigits(String text, int digitCount) {
      return digitCount == pattern.length()
          && text.compareTo(firstYear) >= 0
          && text.compareTo(endYear) < 0
          && formatter.toFormat().parseObject(text, new ParsePosition(0)) != null;
    }
  }

  private EpochDigits() {}

  /**
   * Returns the index in {@link #UNITS} for the number {@code text}. The accepted lengths cover
   * 2001 to 2286; in any other unit they are in 1970 or after the year 33000.
   *
   * @throws IllegalArgumentException if it has another length, or is also a plausible date
   */
  static int inferUnit(String text) {
    int point = text.indexOf('.');
    int digitCount = point < 0 ? text.length() : point;
    int extraDigitCount = digitCount - SECONDS_DIGIT_COUNT;
    if (extraDigitCount < 0 || extraDigitCount % 3 != 0 || text.charAt(0) < '1') {
      throw new IllegalArgumentException(
          "is a number of unknown unit; use ISO 8601, or load with --time-format %s, or with a pattern such as yyyyMMddHHmmss"
              .formatted(String.join("|", UNITS)));
    }
    int unit = extraDigitCount / 3;
    for (CompactDate date : COMPACT_DATES) {
      if (date.matchesDigits(text, digitCount)) {
        throw new IllegalArgumentException(
            "is both an epoch time and a date; use ISO 8601, or load with --time-format %s, or with --time-format %s and --time-zone"
                .formatted(UNITS.get(unit), date.pattern()));
      }
    }
    return unit;
  }
}
