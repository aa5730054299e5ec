package io.batondb.format;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * How to read a file.
 *
 * @param format if null, JSON Lines for an input that starts with a bracket, else CSV
 * @param charset the encoding, unless the input starts with a byte order mark
 * @param skippedLineCount the number of lines above the header or the first row
 * @param delimiter if null, whichever of comma, semicolon, tab and vertical bar the header has
 * @param nullText an unquoted CSV field that means null, besides the empty one
 * @param trimText whether to remove whitespace around unquoted CSV text
 */
public record ReadOptions(
    @Nullable TextFormat format,
    Charset charset,
    int skippedLineCount,
    @Nullable Character delimiter,
    String nullText,
    boolean trimText,
    ValueOptions values) {
  /** Returns the default options for {@code format}. */
  public static ReadOptions forFormat(@Nullable TextFormat format) {
    return new ReadOptions(
        format, StandardCharsets.UTF_8, 0, null, "", false, ValueOptions.DEFAULT);
  }
}
