package io.batondb.cli.load;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import io.batondb.server.command.Failures;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints the first few bad rows, and writes all of them to a file if there is one. Thread-safe. */
final class RejectLog implements Consumer<RejectedRow>, AutoCloseable {
  private static final int MAX_PRINTED_COUNT = 20;

  private final Consumer<String> printer;
  private final Writer file;
  private long rowCount;

  /** Creates or truncates {@code path}, unless it is null. */
  RejectLog(@Nullable Path path, Consumer<String> printer) throws IOException {
    this.printer = printer;
    // Unlike Files.newBufferedWriter, this replaces the characters that stand for undecodable
    // bytes.
    file =
        path == null
            ? Writer.nullWriter()
            : new BufferedWriter(
                new OutputStreamWriter(Files.newOutputStream(path), StandardCharsets.UTF_8));
  }

  @Override
  public synchronized void accept(RejectedRow row) {
    rowCount++;
    if (rowCount <= MAX_PRINTED_COUNT) {
      printer.accept(row.error());
    } else if (rowCount == MAX_PRINTED_COUNT + 1) {
      printer.accept("more bad rows follow; --rejects FILE lists all");
    }
    try {
      file.append(Json.MAPPER.writeValueAsString(row)).append('\n');
    } catch (IOException error) {
      throw BatonException.invalid("cannot write the --rejects file: %s", Failures.describe(error));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
