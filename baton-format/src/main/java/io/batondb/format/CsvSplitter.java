package io.batondb.format;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.Column;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Splits CSV into records. The first one that is not blank is the header. */
final class CsvSplitter implements RecordSplitter {
  /** No column name contains any of these, so the one in the header is the delimiter. */
  private static final String DELIMITERS = ",;\t|";

  private final Origin origin;
  private final ReadOptions options;
  private final ValueText valueText;
  private final long lineOffset;
  private final char delimiter;
  private final CsvFields.Handler handler = new CsvFields.Handler();
  private final Iterator<CsvFields> records;
  private @Nullable CsvHeader header;

  /** A writer that quotes even the header may have no other way to write null than {@code ""}. */
  private boolean emptyValueAmbiguous;

  private @Nullable String warning;

  CsvSplitter(LineReader lines, Origin origin, ReadOptions options, ValueText valueText)
      throws IOException {
    this.origin = origin;
    this.options = options;
    this.valueText = valueText;
    lineOffset = lines.getLineNumber() - 1;
    delimiter =
        options.delimiter() != null
            ? options.delimiter()
            : findDelimiter(Objects.requireNonNullElse(lines.peekLine(), ""));
    if (delimiter == '"' || delimiter == '\n' || delimiter == '\r') {
      throw BatonException.invalid("invalid delimiter %s", Diagnostics.describeValue(delimiter));
    }
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .commentCharacter(delimiter == '#' ? '!' : '#') // Unused, but it must differ.
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(options.trimText())
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(LineReader.MAX_RECORD_LENGTH)
            .build(handler, lines)
            .iterator();
  }

  private static char findDelimiter(String headerLine) {
    return (char)
        headerLine
            .chars()
            .filter(character -> DELIMITERS.indexOf(character) >= 0)
            .findFirst()
            .orElse(',');
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    for (CsvFields fields = readFields(); fields != null; fields = readFields()) {
      if (fields.isBlank()) {
        continue;
      }
      if (header != null) {
        if (emptyValueAmbiguous && warning == null) {
          warning = describeEmptyValue(header, fields);
        }
        return new CsvRecord(header, fields);
      }
      try {
        header = new CsvHeader(fields, origin.codec(), options, valueText);
        emptyValueAmbiguous = fields.isFullyQuoted() && !options.emptyIsNull();
      } catch (BatonException error) {
        throw origin.locateError(
            lineOffset + fields.lineNumber(), error, fields.formatLine(delimiter));
      }
    }
    return null;
  }

  private @Nullable String describeEmptyValue(CsvHeader recordHeader, CsvFields fields) {
    Column column = recordHeader.findEmptyValue(fields);
    return column == null
        ? null
        : "%d: \"\" in column %s is read as an empty value. The file quotes its header too; if it means null, load with --empty-is-null"
            .formatted(lineOffset + fields.lineNumber(), column.name());
  }

  @Override
  public @Nullable String findWarning() {
    return warning;
  }

  private @Nullable CsvFields readFields() throws IOException {
    try {
      return records.hasNext() ? records.next() : null;
    } catch (UncheckedIOException error) {
      throw error.getCause();
    } catch (CsvParseException error) {
      Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
      long lineNumber = lineOffset + handler.getLineNumber();
      throw cause instanceof BatonException limitError
          ? origin.locateError(lineNumber, limitError, "")
          : origin.createError(
              lineNumber,
              "malformed CSV in the record that starts here; check its quotes: "
                  + cause.getMessage());
    }
  }

  private final class CsvRecord extends InputRecord {
    private final CsvHeader recordHeader;
    private final CsvFields fields;

    CsvRecord(CsvHeader recordHeader, CsvFields fields) {
      super(origin, lineOffset + fields.lineNumber());
      this.recordHeader = recordHeader;
      this.fields = fields;
    }

    @Override
    public int getLength() {
      return fields.getLength();
    }

    @Override
    public String getText() {
      return fields.formatLine(delimiter);
    }

    @Override
    @Nullable Object[] parseValues() {
      return recordHeader.parseValues(fields);
    }
  }
}
