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
 * @param blobFormat how blobs are written
 */
public record ValueOptions(
    @Nullable ZoneId timeZone,
    @Nullable String timeFormat,
    boolean decimalComma,
    boolean truncateTimestamps,
    BlobFormat blobFormat) {
  /** For the interfaces whose blobs are base64 by definition. */
  public static final ValueOptions DEFAULT =
      new ValueOptions(null, null, false, false, BlobFormat.BASE64);

  /** For files and typed arguments. */
  public static final ValueOptions AUTO =
      new ValueOptions(null, null, false, false, BlobFormat.AUTO);

  /** Returns these options with the blob format of {@code dialect}, unless they have one. */
  ValueOptions forDialect(@Nullable Dialect dialect) {
    return blobFormat == BlobFormat.AUTO
            && (dialect == Dialect.CQLSH || dialect == Dialect.CQLSH_LEGACY)
        ? new ValueOptions(timeZone, timeFormat, decimalComma, truncateTimestamps, BlobFormat.HEX)
        : this;
  }
}
