package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses timestamps. An error is an {@link IllegalArgumentException} that gives only the reason.
 */
final class TimestampParser {

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,19}(\\.[0-9]{1,9})?");
  private static final Pattern NON_LETTERS = Pattern.compile("\\P{L}+");
  private static final int MAX_PATTERN_LENGTH = 256;

  /** Each zone name of a pattern builds its own tree of all names, which takes milliseconds. */
  private static final int MAX_ZONE_NAME_COUNT = 4;

  private static final Pattern ZONE_NAME = Pattern.compile("z+|v+");
  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'");
  private static final String UTC_TEMPLATE = "0000-00-00T00:00:00";
  private static final DateTimeFormatter ISO_8601 =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ]['UTC']")
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private final ValueOptions options;
  private final int epochUnit;
  private final DateTimeFormatter formatter;

  TimestampParser(ValueOptions options) {
    this.options = options;
    String format = options.timeFormat();
    epochUnit = format == null ? -1 : EpochDigits.UNITS.indexOf(format);
    formatter = format == null || epochUnit >= 0 ? ISO_8601 : compilePattern(format);
  }

  private static DateTimeFormatter compilePattern(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH
        || ZONE_NAME.matcher(QUOTED_TEXT.matcher(pattern).replaceAll(" ")).results().count()
            > MAX_ZONE_NAME_COUNT) {
      throw BatonException.invalid(
          "invalid timeFormat %s: expected at most %d characters, and at most %d zone names",
          Diagnostics.describeValue(pattern), MAX_PATTERN_LENGTH, MAX_ZONE_NAME_COUNT);
    }
    try {
      return new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendPattern(pattern)
          // Strict resolution rejects February 30, and needs an era for the usual "yyyy".
          .parseDefaulting(ChronoField.ERA, 1)
          .toFormatter(Locale.US)
          .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException error) {
      throw BatonException.invalid(
          "invalid timeFormat '%s': %s; expected a pattern such as 'dd/MM/yyyy HH:mm', or one of %s",
          pattern, error.getMessage(), EpochDigits.UNITS);
    }
  }

  Instant parse(String text) {
    Instant instant = parseExactly(text);
    return options.truncateTimestamps() ? instant.truncatedTo(ChronoUnit.MICROS) : instant;
  }

  private Instant parseExactly(String text) {
    try {
      if (options.timeFormat() == null) {
        Instant instant = parseCanonical(text);
        if (instant != null) {
          return instant;
        }
        return NUMBER.matcher(text).matches()
            ? parseEpoch(text, EpochDigits.inferUnit(text))
            : parseIso(text);
      }
      return epochUnit >= 0
          ? parseEpoch(text, epochUnit)
          : resolveInstant(formatter.parse(text), text);
    } catch (DateTimeParseException error) {
      throw error.getCause() instanceof DateTimeException cause
          ? createRangeError(cause)
          : createFormatError();
    } catch (DateTimeException | ArithmeticException error) {
      throw createRangeError(error);
    }
  }

  private Instant parseIso(String text) {
    String normalized = text.replace(',', '.');
    return resolveInstant(
        ISO_8601.parse(normalized.endsWith("UTC") ? normalized + "Z" : normalized), text);
  }

  /**
   * Parses {@code 2024-01-31T12:00:00[.fraction]Z}, or returns null for any other form. {@link
   * DateTimeFormatter} costs more than all other columns of a typical row together.
   */
  private static @Nullable Instant parseCanonical(String text) {
    int fractionStart = UTC_TEMPLATE.length() + 1;
    int fractionLength = text.length() - 1 - fractionStart;
    if (fractionLength < -1 || fractionLength == 0 || fractionLength > 9 || !text.endsWith("Z")) {
      return null;
    }
    for (int index = 0; index < text.length() - 1; index++) {
      char expected =
          index < UTC_TEMPLATE.length()
              ? UTC_TEMPLATE.charAt(index)
              : index < fractionStart ? '.' : '0';
      char actual = text.charAt(index);
      if (expected == '0' ? actual < '0' || actual > '9' : actual != expected) {
        return null;
      }
    }
    int nanos = 0;
    for (int index = 0; index < 9; index++) {
      nanos = nanos * 10 + (index < fractionLength ? text.charAt(fractionStart + index) - '0' : 0);
    }
    return LocalDateTime.of(
            parsePair(text, 0) * 100 + parsePair(text, 2),
            parsePair(text, 5),
            parsePair(text, 8),
            parsePair(text, 11),
            parsePair(text, 14),
            parsePair(text, 17),
            nanos)
        .toInstant(ZoneOffset.UTC);
  }

  private static int parsePair(String text, int index) {
    return (text.charAt(index) - '0') * 10 + text.charAt(index + 1) - '0';
  }

  private Instant parseEpoch(String text, int unit) {
    if (!NUMBER.matcher(text).matches()) {
      throw createFormatError();
    }
    BigDecimal exactMicros = new BigDecimal(text).scaleByPowerOfTen(6 - 3 * unit);
    BigDecimal micros = exactMicros.setScale(0, RoundingMode.FLOOR);
    Instant instant = Timestamps.toInstant(micros.longValueExact());
    if (exactMicros.scale() <= 0) {
      return instant;
    }
    // A remainder below a nanosecond is rounded up, so that a key with one is still refused.
    int nanos =
        exactMicros.subtract(micros).movePointRight(3).setScale(0, RoundingMode.UP).intValue();
    return instant.plusNanos(Math.min(nanos, 999));
  }

  private Instant resolveInstant(TemporalAccessor parsed, String text) {
    LocalDate date = parsed.query(TemporalQueries.localDate());
    LocalTime time = parsed.query(TemporalQueries.localTime());
    if (date == null || (time == null && hasPartialTime(parsed))) {
      throw new IllegalArgumentException(
          "is incomplete under timeFormat '" + options.timeFormat() + "'");
    }
    LocalDateTime local = time == null ? date.atStartOfDay() : date.atTime(time);
    ZoneId zone = parsed.query(TemporalQueries.offset());
    zone = zone != null ? zone : parsed.query(TemporalQueries.zone());
    if (zone != null && isNamedAmbiguously(zone, text)) {
      return resolveZoneName(local, text);
    }
    zone = zone != null ? zone : options.timeZone();
    if (zone == null) {
      throw new IllegalArgumentException(
          "has no time zone; add Z or an offset, or load with --time-zone");
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new IllegalArgumentException(
          "occurs %d times in time zone %s because of a clock change; add an offset"
              .formatted(offsets.size(), zone));
    }
    return local.toInstant(offsets.getFirst());
  }

  /**
   * For a name such as {@code BST}, the JDK picks one of the regions that use it, and forgets
   * whether the name meant standard or summer time. {@code CET} is also the id of a region.
   */
  private static boolean isNamedAmbiguously(ZoneId zone, String text) {
    if (zone instanceof ZoneOffset) {
      return false;
    }
    String id = zone.getId().toUpperCase(Locale.ROOT);
    return !text.toUpperCase(Locale.ROOT).contains(id)
        || !(id.contains("/") || zone.getRules().isFixedOffset());
  }

  /** Returns the instant at which the time zone of the options has the name in {@code text}. */
  private Instant resolveZoneName(LocalDateTime local, String text) {
    ZoneId zone = options.timeZone();
    if (zone == null) {
      throw new IllegalArgumentException(
          "has a time zone name, which several regions may use; write an offset or a region such as Europe/London, or load with the region as --time-zone");
    }
    List<Instant> instants =
        zone.getRules().getValidOffsets(local).stream()
            .map(local::toInstant)
            .filter(instant ->
                extractLetters(formatter.format(instant.atZone(zone)))
                    .equalsIgnoreCase(extractLetters(text)))
            .toList();
    if (instants.size() != 1) {
      throw new IllegalArgumentException(
          "has a time zone name that does not identify one offset of time zone %s at that time; write an offset"
              .formatted(zone));
    }
    return instants.getFirst();
  }

  private static String extractLetters(String text) {
    return NON_LETTERS.matcher(text).replaceAll("");
  }

  /**
   * Detects a pattern such as {@code hh:mm} without AM or PM, which would otherwise give midnight.
   */
  private static boolean hasPartialTime(TemporalAccessor parsed) {
    return Arrays.stream(ChronoField.values())
        .anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
  }

  private IllegalArgumentException createFormatError() {
    return new IllegalArgumentException(
        options.timeFormat() == null
            ? "is not ISO 8601 such as 2024-01-31T12:00:00Z; load other forms with --time-format, such as 'dd/MM/yyyy HH:mm'"
            : "does not match timeFormat '" + options.timeFormat() + "'");
  }

  private static IllegalArgumentException createRangeError(RuntimeException cause) {
    return new IllegalArgumentException("is out of range: " + cause.getMessage(), cause);
  }
}
