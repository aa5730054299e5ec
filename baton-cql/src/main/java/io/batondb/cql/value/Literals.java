package io.batondb.cql.value;

import io.batondb.cql.syntax.CqlException;
import io.batondb.cql.syntax.Term;
import io.batondb.cql.syntax.Term.Kind;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.ColumnType;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts literals to values of {@link ColumnType#getValueClass}. */
public final class Literals {
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(?<date>\\d{4}-\\d\\d-\\d\\d)"
              + "(?:[T ](?<time>\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?))?"
              + "(?: ?(?<offset>Z|[+-]\\d\\d(?::?\\d\\d)?)| UTC)?");

  private Literals() {}

  /**
   * Returns the value of {@code literal} as a {@code type}, or null for {@code null}.
   *
   * @throws CqlException INVALID if it has none
   */
  public static @Nullable Object parseLiteral(ColumnType type, Term.Literal literal) {
    if (literal.kind() == Kind.NULL) {
      return null;
    }
    String text = literal.text();
    if (!isAssignable(literal.kind(), type)) {
      throw CqlException.invalid(
          "the %s literal %s is not of type %s",
          literal.kind().name().toLowerCase(Locale.ROOT), Diagnostics.describeValue(text), type);
    }
    try {
      return switch (type) {
        case TEXT -> text;
        case ASCII -> WireValues.requireAscii(text);
        case BLOB -> HexFormat.of().parseHex(text, 2, text.length());
        case BOOLEAN -> Boolean.valueOf(text);
        case SMALLINT -> Short.valueOf(text);
        case INT -> Integer.valueOf(text);
        case BIGINT -> Long.valueOf(text);
        case FLOAT -> Float.valueOf(text);
        case DOUBLE -> parseDouble(text);
        case TIMESTAMP -> parseTimestamp(text);
        case DATE -> parseDate(text);
        case UUID, TIMEUUID -> WireValues.requireVersion(type, UUID.fromString(text));
      };
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException malformed) {
      throw CqlException.invalid(
          "%s is malformed or out of range for type %s", Diagnostics.describeValue(text), type);
    }
  }

  private static boolean isAssignable(Kind kind, ColumnType type) {
    return switch (type) {
      case TEXT, ASCII -> kind == Kind.STRING;
      case BLOB -> kind == Kind.HEX;
      case BOOLEAN -> kind == Kind.BOOLEAN;
      case SMALLINT, INT, BIGINT -> kind == Kind.INTEGER;
      case FLOAT, DOUBLE -> kind == Kind.INTEGER || kind == Kind.FLOAT;
      case TIMESTAMP, DATE -> kind == Kind.INTEGER || kind == Kind.STRING;
      case UUID, TIMEUUID -> kind == Kind.UUID;
    };
  }

  private static double parseDouble(String text) {
    double value = Double.parseDouble(text);
    if (Double.isInfinite(value) && !text.endsWith("Infinity")) {
      throw CqlException.unsupported("a literal beyond the range of double");
    }
    return value;
  }

  /** Cassandra takes further forms, such as 30 February, and zones by their names. */
  private static Instant parseTimestamp(String text) {
    if (INTEGER.matcher(text).matches()) {
      return WireValues.toTimestamp(Long.parseLong(text));
    }
    Matcher parts = TIMESTAMP.matcher(text);
    if (!parts.matches()) {
      throw createTimestampRefusal(text);
    }
    String time = parts.group("time");
    String offset = parts.group("offset");
    try {
      return LocalDate.parse(parts.group("date"))
          .atTime(time == null ? LocalTime.MIDNIGHT : LocalTime.parse(time))
          .toInstant(offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset))
          .truncatedTo(ChronoUnit.MILLIS);
    } catch (DateTimeException outOfRange) {
      throw createTimestampRefusal(text);
    }
  }

  private static CqlException createTimestampRefusal(String text) {
    return CqlException.unsupported(
        "the timestamp %s; write milliseconds, or a valid yyyy-mm-dd[ hh:mm[:ss[.fff]]][Z|+hhmm]"
            .formatted(Diagnostics.describeValue(text)));
  }

  private static LocalDate parseDate(String text) {
    long epochDay =
        INTEGER.matcher(text).matches()
            ? Math.subtractExact(Long.parseLong(text), WireValues.EPOCH_DAY_NUMBER)
            : LocalDate.parse(text).toEpochDay();
    int dayCount = Math.toIntExact(epochDay);
    return LocalDate.EPOCH.plusDays(dayCount);
  }
}
