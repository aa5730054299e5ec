package io.batondb.format;

import java.util.Locale;

/** A file format for rows. */
public enum TextFormat {
  /** RFC 4180 with a header. An empty field is null, and {@code ""} is the empty text or blob. */
  CSV,
  /** JSON Lines: one row object per line. */
  JSONL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
