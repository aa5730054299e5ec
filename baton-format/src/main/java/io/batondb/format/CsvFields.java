package io.batondb.format;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The fields of one CSV record. FastCSV's own record does not say which fields were quoted, which
 * is what tells empty text from null.
 *
 * @param lineNumber counted from the line at which FastCSV started
 * @param length the number of characters in the fields and delimiters
 */
record CsvFields(long lineNumber, String[] texts, boolean[] quoted, int length) {
  /** Returns whether no field is quoted or has more than whitespace. */
  boolean isBlank() {
    for (int index = 0; index < texts.length; index++) {
      if (quoted[index] || !texts[index].isBlank()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether this record is written like {@code header}, which has as many fields. The byte
   * order mark of an appended file is ignored.
   */
  boolean repeatsHeader(CsvFields header) {
    int last = texts.length - 1;
    for (int index = last; index > 0; index--) {
      if (!texts[index].equals(header.texts[index])) {
        return false;
      }
    }
    return quoted[last] == header.quoted[last]
        && (texts[0].equals(header.texts[0]) || (last > 0 && texts[0].startsWith("\ufeff")));
  }

  boolean isFullyQuoted() {
    return IntStream.range(0, quoted.length).allMatch(index -> quoted[index]);
  }

  /** Returns the record as it was written. */
  String formatLine(char delimiter) {
    return IntStream.range(0, texts.length)
        .mapToObj(
            index -> quoted[index] ? '"' + texts[index].replace("\"", "\"\"") + '"' : texts[index])
        .collect(Collectors.joining(String.valueOf(delimiter)));
  }

  /** Collects the fields that FastCSV finds. */
  static final class Handler extends AbstractBaseCsvCallbackHandler<CsvFields> {
    private static final int MAX_FIELD_COUNT = 1 << 14;

    private final String[] texts = new String[MAX_FIELD_COUNT];
    private final boolean[] quoted = new boolean[MAX_FIELD_COUNT];
    private int length;

    /** Returns the line on which the latest record starts, also if it is malformed. */
    long getLineNumber() {
      return getStartingLineNumber();
    }

    @Override
    protected void handleBegin(long lineNumber) {
      length = 0;
    }

    @Override
    protected void handleField(
        int index, char[] buffer, int offset, int fieldLength, boolean isQuoted) {
      length += fieldLength + 1;
      if (index == MAX_FIELD_COUNT || length > LineReader.MAX_RECORD_LENGTH) {
        throw new BatonException(
            ErrorCode.TOO_LARGE,
            "the record exceeds the limit of %d fields or %d characters"
                .formatted(MAX_FIELD_COUNT, LineReader.MAX_RECORD_LENGTH));
      }
      texts[index] = new String(buffer, offset, fieldLength);
      quoted[index] = isQuoted;
    }

    @Override
    protected void handleEmpty() {
      texts[0] = "";
      quoted[0] = false;
    }

    @Override
    protected CsvFields buildRecord() {
      int count = getFieldCount();
      return new CsvFields(
          getLineNumber(), Arrays.copyOf(texts, count), Arrays.copyOf(quoted, count), length);
    }
  }
}
