package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A buffered reader that, unlike the JDK's, bounds the length of a line and can peek at one. */
final class LineReader extends Reader {
  /** Fits a row at its size limit, even if every character is a six-character JSON escape. */
  static final int MAX_RECORD_LENGTH = 8 * Limits.MAX_ROW_BYTES;

  private final Reader input;
  private final Origin origin;
  private char[] buffer = new char[1 << 16];
  private int start;
  private int end;
  private long lineNumber = 1;
  private String lastTerminator = "";

  LineReader(Reader input, Origin origin) {
    this.input = input;
    this.origin = origin;
  }

  /** Returns the number of the line that {@link #peekLine} returns. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the next line without its terminator (LF, CRLF or CR), or null at the end. */
  @Nullable String peekLine() throws IOException {
    int length = 0;
    do {
      for (int index = start + length; index < end; index++) {
        if (buffer[index] == '\n' || buffer[index] == '\r') {
          return new String(buffer, start, index - start);
        }
      }
      length = end - start;
    } while (fillBuffer());
    return length == 0 ? null : new String(buffer, start, length);
  }

  /** Like {@link #peekLine}, but consumes the line. */
  @Nullable String readLine() throws IOException {
    String line = peekLine();
    if (line != null) {
      start += line.length();
      boolean hasReturn = skipCharacter('\r');
      lastTerminator = skipCharacter('\n') ? (hasReturn ? "\r\n" : "\n") : hasReturn ? "\r" : "";
      lineNumber++;
    }
    return line;
  }

  /** Returns the characters that ended the line that {@link #readLine} has last returned. */
  String getLastTerminator() {
    return lastTerminator;
  }

  /** Returns whether a carriage return ends the next line. */
  boolean peekCarriageReturn() throws IOException {
    String line = peekLine();
    return line != null && start + line.length() < end && buffer[start + line.length()] == '\r';
  }

  /** Consumes the next character if it is {@code expected}, and returns whether it was. */
  boolean skipCharacter(char expected) throws IOException {
    boolean found = (start < end || fillBuffer()) && buffer[start] == expected;
    start += found ? 1 : 0;
    return found;
  }

  private boolean fillBuffer() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    if (end == MAX_RECORD_LENGTH) {
      var error =
          new BatonException(
              ErrorCode.TOO_LARGE, "the line exceeds the limit of %d characters".formatted(end));
      throw origin.locateError(lineNumber, error, "");
    }
    if (end == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * end);
    }
    int count = input.read(buffer, end, buffer.length - end);
    end += Math.max(count, 0);
    return count > 0;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (start == end) {
      return input.read(target, offset, length);
    }
    int count = Math.min(length, end - start);
    System.arraycopy(buffer, start, target, offset, count);
    start += count;
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
