package io.batondb.format;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Diagnostics;
import io.batondb.protocol.schema.RowCodec;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits JSON Lines into records. */
final class JsonLinesSplitter implements RecordSplitter {
  /** How far the reader looks ahead for a row that names a column. It bounds {@link #lookahead}. */
  private static final int MAX_LOOKAHEAD_LENGTH = 4 << 20;

  private static final int MAX_LOOKAHEAD_COUNT = 50_000;
  private static final Pattern JSON_ESCAPE =
      Pattern.compile("\\\\([\"\\\\/bfnrt]|u\\p{XDigit}{4})");

  private final LineReader lines;
  private final Origin origin;
  private final RowJson rowJson;
  private final Deque<JsonRecord> lookahead = new ArrayDeque<>();
  private final boolean copyText;
  private boolean mayBeCopyText;
  private long firstEscapedLineNumber;

  JsonLinesSplitter(LineReader lines, Origin origin, ReadOptions options, ValueText valueText)
      throws IOException {
    this.lines = lines;
    this.origin = origin;
    copyText = options.layout().dialect() == Dialect.POSTGRESQL;
    mayBeCopyText = options.layout().dialect() == null;
    rowJson = new RowJson(origin.codec(), valueText, options.ignoreUnknownColumns());
    if (options.missingColumns() == MissingColumns.REFUSE) {
      validateColumns();
    }
  }

  /** Reads ahead until every column has been named, which usually takes one row. */
  private void validateColumns() throws IOException {
    RowCodec codec = origin.codec();
    Set<String> found = new HashSet<>();
    int length = 0;
    while (found.size() < codec.getSchema().columns().size()
        && length < MAX_LOOKAHEAD_LENGTH
        && lookahead.size() < MAX_LOOKAHEAD_COUNT) {
      JsonRecord record = readLine();
      if (record == null) {
        break;
      }
      lookahead.add(record);
      length += record.getLength();
      RowJson.collectNames(
          record.line,
          name -> {
            if (codec.hasColumn(name)) {
              found.add(name);
            }
          });
    }
    List<String> absent = MissingColumns.listAbsent(codec, column -> found.contains(column.name()));
    // Without a key column every row is bad, and its own error is more specific.
    if (!absent.isEmpty()
        && codec.getKeyColumns().stream().allMatch(key -> found.contains(key.name()))) {
      throw origin.createError(
          lookahead.getFirst().getLineNumber(),
          "the first %d rows all lack %s"
              .formatted(lookahead.size(), MissingColumns.describeEffect(absent)));
    }
  }

  @Override
  public @Nullable InputRecord readRecord() throws IOException {
    return lookahead.isEmpty() ? readLine() : lookahead.removeFirst();
  }

  private @Nullable JsonRecord readLine() throws IOException {
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (!line.isBlank()) {
        boolean escaped = (copyText || mayBeCopyText) && line.indexOf('\\') >= 0;
        return new JsonRecord(lines.getLineNumber() - 1, escaped ? decodeCopyText(line) : line);
      }
    }
    return null;
  }

  /** PostgreSQL's COPY doubles every backslash of a JSON value, which often leaves valid JSON. */
  private String decodeCopyText(String line) {
    String decoded = line.replace("\\\\", "\\");
    boolean isCopyText =
        line.replace("\\\\", "").indexOf('\\') < 0
            && JSON_ESCAPE.matcher(decoded).replaceAll("").indexOf('\\') < 0;
    if (copyText && !isCopyText) {
      throw origin.createError(
          lines.getLineNumber() - 1,
          "the line's backslashes are not doubled, as PostgreSQL's COPY does; load without --dialect");
    }
    mayBeCopyText &= isCopyText;
    if (firstEscapedLineNumber == 0) {
      firstEscapedLineNumber = lines.getLineNumber() - 1;
    }
    return copyText ? decoded : line;
  }

  @Override
  public @Nullable String findWarning() {
    return mayBeCopyText && firstEscapedLineNumber > 0
        ? "%d: every backslash in the file is doubled. If PostgreSQL's COPY wrote it, load with --dialect postgresql"
            .formatted(firstEscapedLineNumber)
        : null;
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
            "expected one whole JSON object per line, found %s; convert an array with jq -c '.[]', or indented objects with jq -c .",
            Diagnostics.describeValue(line));
      }
      try {
        return rowJson.parseValues(line);
      } catch (BatonException error) {
        throw !copyText && line.contains("\\\\\"") && error.getMessage().startsWith("invalid JSON")
            ? BatonException.invalid(
                "%s; if PostgreSQL's COPY wrote the file, load with --dialect postgresql",
                error.getMessage())
            : error;
      }
    }
  }
}
