package io.batondb.format;

import java.nio.charset.Charset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to read a file.
 *
 * @param format if null, JSON Lines for an input that starts with a bracket, else CSV
 * @param charset the encoding, unless the input starts with a byte order mark
 * @param skippedLineCount the number of lines above the header or the first row
 * @param layout how the fields of CSV are written
 * @param nullText an unquoted CSV field that means null, besides the empty one
 * @param trimText whether to remove whitespace around unquoted CSV text
 * @param emptyIsNull whether {@code ""} in CSV is null too, for writers that quote every field
 * @param ignoreUnknownColumns whether to skip columns that the table lacks, instead of failing
 * @param missingColumns whether the input may lack columns that the table has
 */
public record ReadOptions(
    @Nullable TextFormat format,
    Charset charset,
    int skippedLineCount,
    CsvLayout layout,
    String nullText,
    boolean trimText,
    boolean emptyIsNull,
    boolean ignoreUnknownColumns,
    MissingColumns missingColumns,
    ValueOptions values) {
  private static final Pattern JSON_LINES_NAME =
      Pattern.compile("(?i)\\.(jsonl|ndjson)(\\.(gz|bz2|xz|zst|lz4))?$");

  /** Returns the default options for {@code format} and {@code charset}. */
  public static ReadOptions forFormat(@Nullable TextFormat format, Charset charset) {
    return forFormat(format, charset, CsvLayout.DEFAULT, MissingColumns.REFUSE, ValueOptions.AUTO);
  }

  /** Returns options with the defaults for all other settings. */
  public static ReadOptions forFormat(
      @Nullable TextFormat format,
      Charset charset,
      CsvLayout layout,
      MissingColumns missingColumns,
      ValueOptions values) {
    return new ReadOptions(
        format, charset, 0, layout, "", false, false, false, missingColumns, values);
  }

  /** Returns these options with the format that {@code fileName} implies, unless they have one. */
  public ReadOptions forFileName(String fileName) {
    return format != null || !JSON_LINES_NAME.matcher(fileName).find()
        ? this
        : new ReadOptions(
            TextFormat.JSONL,
            charset,
            skippedLineCount,
            layout,
            nullText,
            trimText,
            emptyIsNull,
            ignoreUnknownColumns,
            missingColumns,
            values);
  }
}
