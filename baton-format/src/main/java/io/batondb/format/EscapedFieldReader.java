package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import java.io.IOException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Splits the records of a {@link Dialect} with backslash escapes. A null comes out as an empty
 * field without quotes, and every other value as a quoted one. An escape that the dialect's writer
 * never produces is an error, so that a wrong dialect changes no value.
 */
final class EscapedFieldReader {
  private static final String POSTGRESQL_ESCAPES = "\\bfnrtv";
  private static final String POSTGRESQL_CHARACTERS = "\\\b\f\n\r\t\13";
  private static final String CQLSH_ESCAPES = "\\\"nrt";
  private static final String CQLSH_CHARACTERS = "\\\"\n\r\t";
  private static final String QUOTE_ESCAPES = "\\\"";
  private static final String POSTGRESQL_END_MARKER = "\\.";

  private final LineReader lines;
  private final Origin origin;
  private final Dialect dialect;
  private final ReadOptions options;
  private final char delimiter;
  private final CsvFields.Builder fields = new CsvFields.Builder();

  /** The lines of the current record. */
  private final StringBuilder rawText = new StringBuilder();

  EscapedFieldReader(
      LineReader lines, Origin origin, Dialect dialect, ReadOptions options, char delimiter) {
    this.lines = lines;
    this.origin = origin;
    this.dialect = dialect;
    this.options = options;
    this.delimiter = delimiter;
  }

  /** Returns the next record, or null at the end. */
  @Nullable CsvFields readFields() throws IOException {
    long lineNumber = lines.getLineNumber();
    String line = lines.readLine();
    if (line == null) {
      return null;
    }
    fields.clear();
    if (line.isEmpty() || (dialect == Dialect.POSTGRESQL && line.equals(POSTGRESQL_END_MARKER))) {
      return fields.build(lineNumber, line);
    }
    rawText.setLength(0);
    rawText.append(line);
    try {
      for (int start = 0; start <= rawText.length(); ) {
        start = readField(start) + 1;
      }
    } catch (BatonException error) {
      throw origin.locateError(lineNumber, error, line);
    }
    return fields.build(lineNumber, rawText.length() == line.length() ? line : rawText.toString());
  }

  /** Adds the field that begins at {@code start}, and returns the index after it. */
  private int readField(int start) throws IOException {
    if (dialect != Dialect.POSTGRESQL && start < rawText.length() && rawText.charAt(start) == '"') {
      int quoteIndex = findClosingQuote(start + 1);
      if (quoteIndex + 1 < rawText.length() && rawText.charAt(quoteIndex + 1) != delimiter) {
        throw createDialectError(rawText.substring(start), "text after its closing quote");
      }
      fields.addField(decodeField(rawText.substring(start + 1, quoteIndex), true), true);
      return quoteIndex + 1;
    }
    int end = start;
    while (end < rawText.length() && rawText.charAt(end) != delimiter) {
      end += rawText.charAt(end) == '\\' && dialect != Dialect.DSBULK ? 2 : 1;
    }
    end = Math.min(end, rawText.length());
    String text = rawText.substring(start, end);
    text = options.trimText() ? text.strip() : text;
    boolean isNull =
        (dialect == Dialect.POSTGRESQL ? text.equals("\\N") : text.isEmpty())
            || (!text.isEmpty() && text.equals(options.nullText()));
    fields.addField(isNull ? "" : decodeField(text, false), !isNull);
    return end;
  }

  private int findClosingQuote(int start) throws IOException {
    for (int index = start; ; index += rawText.charAt(index) == '\\' ? 2 : 1) {
      while (index >= rawText.length()) {
        String terminator = lines.getLastTerminator();
        String line = dialect == Dialect.DSBULK ? lines.readLine() : null;
        if (line == null || rawText.length() + line.length() > LineReader.MAX_RECORD_LENGTH) {
          throw createDialectError(rawText.substring(start - 1), "no closing quote");
        }
        rawText.append(terminator).append(line);
      }
      if (rawText.charAt(index) == '"') {
        return index;
      }
    }
  }

  private String decodeField(String text, boolean quoted) {
    if (text.indexOf('\\') < 0) {
      return text;
    }
    String value = decodeEscapes(dialect, text, quoted, delimiter);
    if (value == null) {
      throw createDialectError(text, "a backslash escape");
    }
    return value;
  }

  private BatonException createDialectError(String text, String feature) {
    String alternative =
        switch (dialect) {
          case CQLSH -> "for cqlsh on Python 3.9 or earlier, load with --dialect cqlsh-legacy";
          case CQLSH_LEGACY -> "for cqlsh on Python 3.10 or later, load with --dialect cqlsh";
          default -> "for the CSV of PostgreSQL or a spreadsheet, load with --dialect rfc4180";
        };
    return BatonException.invalid(
        "field %s has %s, unlike the output of dialect=%s; %s",
        Diagnostics.describeValue(text), feature, dialect, alternative);
  }

  /**
   * Returns the value of a field with a backslash, or null if {@code dialect} never writes it.
   *
   * @param text the field without its enclosing quotes
   */
  static @Nullable String decodeEscapes(
      Dialect dialect, String text, boolean quoted, char delimiter) {
    return switch (dialect) {
      case RFC4180 -> text;
      case POSTGRESQL ->
          replaceEscapes(
              text, POSTGRESQL_ESCAPES + delimiter, POSTGRESQL_CHARACTERS + delimiter, false);
      case DSBULK -> quoted ? replaceEscapes(text, QUOTE_ESCAPES, QUOTE_ESCAPES, false) : text;
      case CQLSH_LEGACY ->
          quoted
              ? replaceEscapes(text, CQLSH_ESCAPES, CQLSH_CHARACTERS, true)
              : replaceEscapes(text, "\"", "\"", false);
      case CQLSH -> {
        String displayed =
            quoted && text.indexOf(delimiter) < 0
                ? null
                : replaceEscapes(text, QUOTE_ESCAPES, QUOTE_ESCAPES, false);
        yield displayed == null ? null : replaceEscapes(displayed, "\\nrt", "\\\n\r\t", true);
      }
    };
  }

  /**
   * Replaces each backslash and the character of {@code escapes} after it with the character at
   * that index of {@code characters}. Returns null if there is any other backslash.
   */
  private static @Nullable String replaceEscapes(
      String text, String escapes, String characters, boolean allowHexadecimal) {
    var value = new StringBuilder(text.length());
    int start = 0;
    for (int index = text.indexOf('\\'); index >= 0; index = text.indexOf('\\', start)) {
      value.append(text, start, index);
      int escapeIndex = index + 1 < text.length() ? escapes.indexOf(text.charAt(index + 1)) : -1;
      if (escapeIndex >= 0) {
        value.append(characters.charAt(escapeIndex));
        start = index + 2;
      } else if (allowHexadecimal
          && text.startsWith("x", index + 1)
          && index + 4 <= text.length()
          && HexFormat.isHexDigit(text.charAt(index + 2))
          && HexFormat.isHexDigit(text.charAt(index + 3))) {
        value.append((char) HexFormat.fromHexDigits(text, index + 2, index + 4));
        start = index + 4;
      } else {
        return null;
      }
    }
    return value.append(text, start, text.length()).toString();
  }
}
