package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowBlock;
import org.jspecify.annotations.Nullable;

/**
 * One record of an input, split off but not yet parsed. Splitting is sequential; {@link #encodeTo}
 * does most of the work, and may run on any thread.
 */
public abstract class InputRecord {
  private final Origin origin;
  private final long lineNumber;

  InputRecord(Origin origin, long lineNumber) {
    this.origin = origin;
    this.lineNumber = lineNumber;
  }

  public String getSourceName() {
    return origin.sourceName();
  }

  /** Returns the line on which the record starts, from 1. */
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns the number of characters in the record's fields and delimiters, or in its line. */
  public abstract int getLength();

  /** Returns the record as text in the input's format, without a line terminator. */
  public abstract String getText();

  abstract @Nullable Object[] parseValues();

  /**
   * Adds the record to {@code rows} as a put without a version.
   *
   * @throws BatonException with the source, line and column; {@code rows} is then unchanged
   */
  public void encodeTo(RowBlock.Builder rows) {
    try {
      @Nullable Object[] values = parseValues();
      rows.add(
          origin.codec().encodeKey(values),
          origin.codec().encodeValue(values),
          RowBlock.NO_VERSION);
    } catch (BatonException error) {
      throw origin.locateError(lineNumber, error, getText());
    }
  }
}
