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
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits CSV into records. The first one that is not blank is the header, unless the options name
 * the columns.
 */
final class CsvSplitter implements RecordSplitter {
  /** Excel reads such a line above the header, so some programs write it. */
  private static final Pattern DELIMITER_DECLARATION = Pattern.compile("\"?sep=(.)\"?");

  private static final Pattern TABLE_RULER = Pattern.compile("-{3,}(\\+-{3,})++");

  private final Origin origin;
  private final ReadOptions options;
  private final ValueText valueText;
  private final char delimiter;
  private final boolean crlfTerminated;
  private final FieldSource source;
  private @Nullable CsvHeader header;
  private @Nullable DialectCheck dialectCheck;
  private boolean firstRow = true;

  /** A writer that quotes even the header may have no other way to write null than {@code ""}. */
  private boolean emptyValueAmbiguous;

  private @Nullable String warning;

  private interface FieldSource {
    /** Returns the next record, or null at the end. */
    @Nullable CsvFields readFields() throws IOException;
  }

  CsvSplitter(LineReader lines, Origin origin, ReadOptions options, ValueText valueText)
      throws IOException {
    this.origin = origin;
    this.options = options;
    this.valueText = valueText;
    delimiter = selectDelimiter(lines, origin, options.layout());
    crlfTerminated = lines.peekCarriageReturn();
    if (delimiter == '"' || delimiter == '\n' || delimiter == '\r') {
      throw BatonException.invalid("invalid delimiter %s", Diagnostics.describeValue(delimiter));
    }
    Dialect dialect = options.layout().dialect();
    source =
        dialect == null || dialect == Dialect.RFC4180
            ? createStandardSource(lines)
            : new EscapedFieldReader(lines, origin, dialect, options, delimiter)::readFields;
    if (!options.layout().columnNames().isEmpty()) {
      validateColumnNames();
      setHeader(CsvFields.ofTexts(options.layout().columnNames()));
    }
  }

  private static char selectDelimiter(LineReader lines, Origin origin, CsvLayout layout)
      throws IOException {
    String firstLine = Objects.requireNonNullElse(lines.peekLine(), "");
    Matcher declaration = DELIMITER_DECLARATION.matcher(firstLine);
    if (declaration.matches()) {
      lines.readLine();
      return Objects.requireNonNullElse(layout.delimiter(), declaration.group(1).charAt(0));
    }
    Character found = layout.findDelimiter(firstLine);
    if (found == null) {
      throw origin.createError(
          lines.getLineNumber(),
          "no single delimiter gives the line the %d fields of --columns; load with --delimiter"
              .formatted(layout.columnNames().size()));
    }
    return found;
  }

  private void validateColumnNames() {
    List<Column> columns = origin.codec().getSchema().columns();
    for (String name : options.layout().columnNames()) {
      if (!options.ignoreUnknownColumns()
          && columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name.strip()))) {
        throw BatonException.invalid(
            "--columns has unknown column %s; the table has %s. To skip the field, load with --ignore-unknown-columns",
            Diagnostics.describeValue(name), Diagnostics.describeNames(columns, Column::name));
      }
    }
  }

  private FieldSource createStandardSource(LineReader lines) {
    var handler = new CsvFields.Handler(lines.getLineNumber() - 1);
    Iterator<CsvFields> records =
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
    return () -> readStandardFields(records, handler);
  }

  private @Nullable CsvFields readStandardFields(
      Iterator<CsvFields> records, CsvFields.Handler handler) throws IOException {
    try {
      return records.hasNext() ? records.next() : null;
    } catch (UncheckedIOException error) {
      throw error.getCause();
    } catch (CsvParseException error) {
      Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
      throw cause instanceof BatonException limitError
          ? origin.locateError(handler.getLineNumber(), limitError, "")
          : origin.createError(
              handler.getLineNumber(),
              "malformed CSV in the record that starts here; check its quotes: %s. For the output of cqlsh, dsbulk or PostgreSQL's text format, load with --dialect cqlsh, dsbulk or postgresql"
                  .formatted(cause.getMessage()));
    }
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    for (CsvFields fields = source.readFields(); fields != null; fields = source.readFields()) {
      if (fields.isBlank()) {
        continue;
      }
      try {
        if (header != null) {
          inspectRow(header, fields);
          return new CsvRecord(header, fields);
        }
        setHeader(fields);
      } catch (BatonException error) {
        throw origin.locateError(fields.lineNumber(), error, fields.formatLine(delimiter));
      }
    }
    return null;
  }

  private void setHeader(CsvFields fields) {
    header = new CsvHeader(fields, origin.codec(), options, valueText);
    emptyValueAmbiguous =
        fields.rawText() == null && fields.isFullyQuoted() && !options.emptyIsNull();
    // No other dialect quotes a column name.
    if (options.layout().dialect() == null && !fields.hasQuotedField()) {
      dialectCheck = new DialectCheck(header, delimiter, options.nullText(), crlfTerminated);
    }
  }

  private void inspectRow(CsvHeader recordHeader, CsvFields fields) {
    if (firstRow) {
      firstRow = false;
      validateFirstRow(recordHeader, fields);
    }
    if (dialectCheck != null) {
      dialectCheck.inspectRecord(fields);
    }
    Column column =
        emptyValueAmbiguous && warning == null ? recordHeader.findEmptyValue(fields, true) : null;
    if (column != null) {
      warning =
          "%d: \"\" in column %s is read as an empty value. The file quotes its header too; if it means null, load with --empty-is-null"
              .formatted(fields.lineNumber(), column.name());
    }
  }

  private void validateFirstRow(CsvHeader recordHeader, CsvFields fields) {
    if (!options.layout().columnNames().isEmpty() && recordHeader.hasSameNames(fields)) {
      throw BatonException.invalid("the file has a header; load it without --columns");
    }
    if (delimiter == '|' && TABLE_RULER.matcher(fields.characters()).matches()) {
      throw BatonException.invalid(
          "the file is a table that psql or cqlsh has aligned for display, which changes values; export it with COPY");
    }
  }

  @Override
  public @Nullable String findWarning() {
    return dialectCheck != null ? dialectCheck.findWarning() : warning;
  }

  private final class CsvRecord extends InputRecord {
    private final CsvHeader recordHeader;
    private final CsvFields fields;

    CsvRecord(CsvHeader recordHeader, CsvFields fields) {
      super(origin, fields.lineNumber());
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
