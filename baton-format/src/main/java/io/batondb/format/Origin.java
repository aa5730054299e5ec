package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowCodec;
import java.nio.charset.Charset;

/** What all records of one input share. */
record Origin(String sourceName, Charset charset, RowCodec codec) {
  /**
   * Stands for undecodable bytes. As an unpaired surrogate it is invalid in every column, so the
   * error has a line number, which a decoder that reads ahead could not give.
   */
  static final char UNDECODABLE = '\udcff';

  BatonException createError(long lineNumber, String message) {
    return locateError(lineNumber, BatonException.invalid("%s", message), "");
  }

  /**
   * Prefixes {@code error} with its location, and names a wrong encoding if {@code text} shows one.
   */
  BatonException locateError(long lineNumber, BatonException error, String text) {
    String message = error.getMessage();
    if (text.codePoints().anyMatch(codePoint -> codePoint == UNDECODABLE)) {
      message =
          "the line is not valid %s; load with --encoding, such as windows-1252 (%s)"
              .formatted(charset, message);
    } else if (lineNumber == 1 && text.indexOf('\0') >= 0) {
      message =
          "the line has NUL characters; for UTF-16 without a byte order mark, load with --encoding utf-16le";
    }
    return new BatonException(
        error.getCode(), "%s:%d: %s".formatted(sourceName, lineNumber, message));
  }
}
