package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits JSON Lines into records. */
final class JsonLinesSplitter implements RecordSplitter {
  private final LineReader lines;
  private final Origin origin;
  private final RowJson rowJson;

  JsonLinesSplitter(LineReader lines, Origin origin, ReadOptions options, ValueText valueText) {
    this.lines = lines;
    this.origin = origin;
    rowJson = new RowJson(origin.codec(), valueText, options.ignoreUnknownColumns());
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (!line.isBlank()) {
        return new JsonRecord(lines.getLineNumber() - 1, line);
      }
    }
    return null;
  }

  private final class JsonRecord extends InputRecord {
    private final String line;

    JsonRecord(long lineNumber, String line) {
      super(origin, lineNumber);
      this.line = line;
    }

    @Override
    public int getLength() {
      return line.length();
    }

    @Override
    public String getText() {
      return line;
    }

    @Override
    @Nullable Object[] parseValues() {
      String stripped = line.strip();
      if (!stripped.startsWith("{") || !stripped.endsWith("}")) {
        throw BatonException.invalid(
            "expected one whole JSON object per line, found %s", Diagnostics.describeValue(line));
      }
      return rowJson.parseValues(line);
    }
  }
}
