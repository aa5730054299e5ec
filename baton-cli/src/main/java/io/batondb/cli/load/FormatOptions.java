package io.batondb.cli.load;

import io.batondb.format.BlobFormat;
import io.batondb.format.CsvLayout;
import io.batondb.format.Dialect;
import io.batondb.format.MissingColumns;
import io.batondb.format.ReadOptions;
import io.batondb.format.TextFormat;
import io.batondb.format.ValueOptions;
import io.batondb.format.ValueText;
import io.batondb.protocol.BatonException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of {@code load} for what a file cannot say about itself. */
final class FormatOptions {
  @Option(
      names = "--format",
      paramLabel = "csv|jsonl",
      description =
          "Default: jsonl for a file that is named *.jsonl or *.ndjson or starts with a bracket, else csv.")
  @Nullable TextFormat format;

  @Option(
      names = "--dialect",
      paramLabel = "NAME",
      description =
          "Who wrote the file: rfc4180 (spreadsheets, PostgreSQL's CSV, baton export), postgresql (COPY's text format), cqlsh, cqlsh-legacy (on Python 3.9 or earlier) or dsbulk. Default: rfc4180, up to a value that another one reads differently.")
  @Nullable String dialect;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "The fields of a CSV file without a header, in order.")
  List<String> columnNames = List.of();

  @Option(
      names = "--blob-format",
      paramLabel = "auto|base64|hex",
      description = "Default: auto, which refuses a value that may be either.")
  BlobFormat blobFormat = BlobFormat.AUTO;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The encoding of files without a byte order mark. Default: utf-8.")
  Charset charset = StandardCharsets.UTF_8;

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "Ignores the first N lines of each file, such as a title above the header.")
  int skippedLineCount;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      converter = DelimiterConverter.class,
      description =
          "The CSV delimiter, or 'tab'. Default: whichever of comma, semicolon, tab and | the header has.")
  @Nullable Character delimiter;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "An unquoted CSV field that means null, besides the empty one.")
  String nullText = "";

  @Option(names = "--trim", description = "Removes whitespace around unquoted CSV text.")
  boolean trimText;

  @Option(
      names = "--empty-is-null",
      description =
          "Reads \"\" in CSV as null, not as empty text. For files that quote every field.")
  boolean emptyIsNull;

  @Option(names = "--ignore-unknown-columns", description = "Skips columns that the table lacks.")
  boolean ignoreUnknownColumns;

  @Option(
      names = "--allow-missing-columns",
      description =
          "Accepts a file that lacks columns of the table. They become null in every loaded row.")
  boolean allowMissingColumns;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times without an offset, such as UTC or Europe/Paris.")
  @Nullable ZoneId timeZone;

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description =
          "A pattern such as 'dd/MM/yyyy HH:mm', or epoch-seconds, epoch-millis, epoch-micros or epoch-nanos. Default: ISO 8601 and epoch times of 10, 13, 16 or 19 digits.")
  @Nullable String timeFormat;

  @Option(
      names = "--truncate-timestamps",
      description =
          "Truncates key timestamps to microseconds. Rows that then have one key replace each other.")
  boolean truncateTimestamps;

  @Option(names = "--decimal-comma", description = "Reads 1,5 as one and a half.")
  boolean decimalComma;

  /** Returns the options, or throws a {@link BatonException} if one is invalid. */
  ReadOptions createReadOptions() {
    if (skippedLineCount < 0) {
      throw BatonException.invalid("--skip-lines=%d must not be negative", skippedLineCount);
    }
    var values =
        new ValueOptions(timeZone, timeFormat, decimalComma, truncateTimestamps, blobFormat);
    var _ = new ValueText(values);
    return new ReadOptions(
        format,
        charset,
        skippedLineCount,
        new CsvLayout(dialect == null ? null : Dialect.parse(dialect), delimiter, columnNames),
        nullText,
        trimText,
        emptyIsNull,
        ignoreUnknownColumns,
        allowMissingColumns ? MissingColumns.ALLOW : MissingColumns.REFUSE,
        values);
  }

  /** Returns whether an option is set that JSON Lines would ignore. */
  boolean hasCsvOption() {
    return delimiter != null
        || !columnNames.isEmpty()
        || !nullText.isEmpty()
        || trimText
        || emptyIsNull;
  }

  static final class DelimiterConverter implements ITypeConverter<Character> {
    @Override
    public Character convert(String text) {
      if (text.equals("tab") || text.equals("\\t")) {
        return '\t';
      }
      if (text.length() != 1) {
        throw new TypeConversionException(
            "'%s' is neither one character nor 'tab'".formatted(text));
      }
      return text.charAt(0);
    }
  }
}
