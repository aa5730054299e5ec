package io.batondb.format;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * How to read values whose spelling is ambiguous.
 *
 * @param timeZone the zone of times without an offset; if null, they are errors
 * @param timeFormat {@code epoch-seconds}, {@code epoch-millis}, {@code epoch-micros}, {@code
 *     epoch-nanos} or a {@link java.time.format.DateTimeFormatter} pattern; if null, ISO 8601 and
 *     epoch times of 10, 13, 16 or 19 digits that are not also a date
 * @param decimalComma whether doubles have a decimal comma, and no point
 * @param truncateTimestamps whether to drop the digits below a microsecond, also in a key
 */
public record ValueOptions(
    @Nullable ZoneId timeZone,
    @Nullable String timeFormat,
    boolean decimalComma,
    boolean truncateTimestamps) {
  public static final ValueOptions DEFAULT = new ValueOptions(null, null, false, false);
}
