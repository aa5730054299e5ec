package io.batondb.cli.data;

import io.batondb.cli.OutputOptions;
import io.batondb.format.RowWriter;
import io.batondb.format.TextFormat;
import io.batondb.protocol.schema.TableSchema;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Prints pages of rows as JSON Lines, CSV or one JSON array. Thread-safe: pages are formatted
 * concurrently and printed whole.
 */
final class RowPrinter {
  private final OutputOptions output;
  private final TableSchema schema;
  private final TextFormat format;
  private long rowCount;

  /** Prints the header. Under {@code --json}, {@code format} must be JSON Lines. */
  RowPrinter(OutputOptions output, TableSchema schema, TextFormat format) {
    this.output = output;
    this.schema = schema;
    this.format = format;
    var header = new StringWriter();
    new RowWriter(header, schema, format).flush();
    output.getOut().print(output.isJson() ? "[" : header.toString());
  }

  /** Blocks while stdout is full, and throws if it is closed. */
  void printRows(List<Map<String, @Nullable Object>> rows) throws IOException {
    if (rows.isEmpty()) {
      return;
    }
    String lines = formatRows(rows);
    synchronized (this) {
      output
          .getOut()
          .print(
              output.isJson()
                  ? (rowCount == 0 ? "" : ",") + lines.stripTrailing().replace('\n', ',')
                  : lines);
      rowCount += rows.size();
      if (output.getOut().checkError()) {
        throw new IOException("cannot write to standard output");
      }
    }
  }

  /** Ends the output after the last page. */
  void printFooter() {
    if (output.isJson()) {
      output.getOut().println("]");
    }
  }

  private String formatRows(List<Map<String, @Nullable Object>> rows) {
    var text = new StringWriter();
    var writer = new RowWriter(text, schema, format);
    writer.flush();
    int headerLength = text.getBuffer().length();
    rows.forEach(writer::writeRow);
    writer.flush();
    return text.getBuffer().substring(headerLength);
  }
}
