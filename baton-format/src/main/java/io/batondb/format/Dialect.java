package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import java.util.List;
import java.util.Locale;

/** How the writer of a delimited file has quoted and escaped its values. */
public enum Dialect {
  /**
   * Spreadsheets, PostgreSQL's CSV and {@code baton export}. A backslash is an ordinary character.
   */
  RFC4180,
  /** The text format of {@code COPY}: no quotes, backslash escapes, and {@code \N} for null. */
  POSTGRESQL,
  /** {@code COPY TO} on Python 3.10 or later, whose CSV writer escapes cqlsh's escapes again. */
  CQLSH,
  /** {@code COPY TO} on an earlier Python, which quotes each field with one of cqlsh's escapes. */
  CQLSH_LEGACY,
  /** {@code dsbulk unload}: a backslash escapes a quote or a backslash, only inside quotes. */
  DSBULK;

  /** Returns the dialect that {@link #toString} calls {@code name}, or throws. */
  public static Dialect parse(String name) {
    for (Dialect dialect : values()) {
      if (dialect.toString().equalsIgnoreCase(name)) {
        return dialect;
      }
    }
    throw BatonException.invalid(
        "unknown dialect=%s; expected one of %s",
        Diagnostics.describeValue(name), List.of(values()));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
