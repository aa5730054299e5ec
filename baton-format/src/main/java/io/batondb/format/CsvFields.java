package io.batondb.format;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one CSV record. FastCSV's own record does not say which fields were quoted, which
 * is what tells empty text from null.
 *
 * <p>The loader holds several chunks of records, so they share one string: a string for each field
 * would take 25 times the size of a record of one-digit values.
 *
 * @param lineNumber the line on which the record starts
 * @param characters the texts of all fields, without delimiters
 * @param ends where each field ends in {@code characters}, complemented if the field is quoted
 * @param rawText the record as it was written, or null if that is RFC 4180
 */
record CsvFields(long lineNumber, String characters, int[] ends, @Nullable String rawText) {
  /** Returns a record of {@code texts} without quotes. */
  static CsvFields ofTexts(List<String> texts) {
    var builder = new Builder();
    texts.forEach(text -> builder.addField(text, false));
    return builder.build(0, null);
  }

  int getCount() {
    return ends.length;
  }

  /** Returns the number of characters in the fields and delimiters. */
  int getLength() {
    return characters.length() + ends.length;
  }

  boolean isQuoted(int index) {
    return ends[index] < 0;
  }

  String getText(int index) {
    return characters.substring(index == 0 ? 0 : getEnd(index - 1), getEnd(index));
  }

  private int getEnd(int index) {
    return isQuoted(index) ? ~ends[index] : ends[index];
  }

  String[] getTexts() {
    var texts = new String[ends.length];
    Arrays.setAll(texts, this::getText);
    return texts;
  }

  /** Returns whether no field is quoted or has more than whitespace. */
  boolean isBlank() {
    return characters.isBlank() && !hasQuotedField();
  }

  boolean hasQuotedField() {
    for (int end : ends) {
      if (end < 0) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty(int index) {
    return getEnd(index) == (index == 0 ? 0 : getEnd(index - 1));
  }

  /**
   * Returns whether this record is written like {@code header}, which has as many fields. The byte
   * order mark of an appended file is ignored.
   */
  boolean repeatsHeader(CsvFields header) {
    int last = ends.length - 1;
    for (int index = last; index > 0; index--) {
      if (!getText(index).equals(header.getText(index))) {
        return false;
      }
    }
    return isQuoted(last) == header.isQuoted(last)
        && (getText(0).equals(header.getText(0)) || (last > 0 && getText(0).startsWith("\ufeff")));
  }

  boolean isFullyQuoted() {
    return IntStream.range(0, ends.length).allMatch(this::isQuoted);
  }

  /** Returns the record as it was written. */
  String formatLine(char delimiter) {
    if (rawText != null) {
      return rawText;
    }
    return IntStream.range(0, ends.length)
        .mapToObj(index ->
            isQuoted(index) ? '"' + getText(index).replace("\"", "\"\"") + '"' : getText(index))
        .collect(Collectors.joining(String.valueOf(delimiter)));
  }

  /** Collects the fields of one record after another. */
  static final class Builder {
    private static final int MAX_FIELD_COUNT = 1 << 14;

    private final StringBuilder characters = new StringBuilder();
    private final int[] ends = new int[MAX_FIELD_COUNT];
    private int fieldCount;

    void clear() {
      characters.setLength(0);
      fieldCount = 0;
    }

    void addField(String text, boolean isQuoted) {
      addEnd(text.length(), isQuoted);
      characters.append(text);
    }

    private void addEnd(int fieldLength, boolean isQuoted) {
      int end = characters.length() + fieldLength;
      if (fieldCount == MAX_FIELD_COUNT || end + fieldCount + 1 > LineReader.MAX_RECORD_LENGTH) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "the record exceeds the limit of %d fields or %d characters"
                .formatted(MAX_FIELD_COUNT, LineReader.MAX_RECORD_LENGTH));
      }
      ends[fieldCount++] = isQuoted ? ~end : end;
    }

    CsvFields build(long lineNumber, @Nullable String rawText) {
      return new CsvFields(
          lineNumber, characters.toString(), Arrays.copyOf(ends, fieldCount), rawText);
    }
  }

  /** Collects the fields that FastCSV finds. */
  static final class Handler extends AbstractBaseCsvCallbackHandler<CsvFields> {
    private final Builder fields = new Builder();
    private final long lineOffset;

    /** {@code lineOffset} is the number of lines before the one at which FastCSV starts. */
    Handler(long lineOffset) {
      this.lineOffset = lineOffset;
    }

    /** Returns the line on which the latest record starts, also if it is malformed. */
    long getLineNumber() {
      return lineOffset + getStartingLineNumber();
    }

    @Override
    protected void handleBegin(long lineNumber) {
      fields.clear();
    }

    @Override
    protected void handleField(
        int index, char[] buffer, int offset, int fieldLength, boolean isQuoted) {
      fields.addEnd(fieldLength, isQuoted);
      fields.characters.append(buffer, offset, fieldLength);
    }

    @Override
    protected CsvFields buildRecord() {
      return fields.build(getLineNumber(), null);
    }
  }
}
