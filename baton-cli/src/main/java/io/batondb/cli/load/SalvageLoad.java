package io.batondb.cli.load;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SalvageLine;
import io.batondb.format.RowReader;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.schema.RowCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code baton load} for the files of {@code salvage}, whose lines have their own versions. */
final class SalvageLoad {
  private final List<Path> paths;
  private final OutputOptions output;
  private long rowCount;
  private long deleteCount;

  private record Report(
      String table, long rowCount, long deleteCount, @Nullable Boolean replicated) {}

  @FunctionalInterface
  private interface LineConsumer {
    void accept(SalvageLine line) throws InterruptedException;
  }

  SalvageLoad(List<Path> paths, OutputOptions output) {
    this.paths = paths;
    this.output = output;
  }

  int validateFiles(LoadTable table) throws IOException, InterruptedException {
    readLines(new RowCodec(table.table().schema()), _ -> {});
    String name = table.table().name();
    output.printResult(
        new Report(name, rowCount, deleteCount, null),
        "%d valid rows and %d deletes for %s. Nothing was written."
            .formatted(rowCount, deleteCount, name));
    return ExitStatus.OK;
  }

  int restoreFiles(
      PairSession session, LoadTable table, double rowsPerSecond, Duration standbyTimeout)
      throws IOException, InterruptedException {
    String name = table.table().name();
    output.printProgress("restoring salvaged rows into %s with their own versions".formatted(name));
    Boolean replicated;
    while (true) {
      var restorer = new SalvageRestorer(session, table, rowsPerSecond);
      sendLines(table, restorer);
      replicated = restorer.awaitStandby(standbyTimeout);
      if (!restorer.mayHaveLostBatches()) {
        break;
      }
      if (!paths.stream().allMatch(Files::isRegularFile)) {
        throw BatonException.conflict(
            "a failover or a recovery may have lost rows, and a pipe cannot be read twice; run the load again");
      }
      output.printProgress("a failover or a recovery may have lost rows; sending the files again");
    }
    if (Boolean.FALSE.equals(replicated)) {
      output.printProgress(
          "The Standby has NOT confirmed every row. Keep the files until it has, and load them again after a forced failover.");
    }
    output.printResult(
        new Report(name, rowCount, deleteCount, replicated),
        "Restored %d rows and %d deletes into %s.".formatted(rowCount, deleteCount, name));
    return ExitStatus.OK;
  }

  private void sendLines(LoadTable table, SalvageRestorer restorer)
      throws IOException, InterruptedException {
    try {
      readLines(new RowCodec(table.table().schema()), restorer::addLine);
      restorer.sendPendingLines();
    } catch (BatonException failure) {
      throw new BatonException(
          failure.getCode(),
          failure.getMessage() + "; the restore is incomplete, and can be run again");
    }
  }

  private void readLines(RowCodec codec, LineConsumer consumer)
      throws IOException, InterruptedException {
    rowCount = 0;
    deleteCount = 0;
    for (Path path : paths) {
      try (InputStream file = Files.newInputStream(path);
          var reader =
              new LineNumberReader(
                  new InputStreamReader(
                      RowReader.decompress(file), StandardCharsets.UTF_8.newDecoder()))) {
        for (String text = reader.readLine(); text != null; text = reader.readLine()) {
          if (!text.isBlank()) {
            consumer.accept(parseLine(text, codec, path, reader.getLineNumber()));
          }
        }
      }
    }
  }

  private SalvageLine parseLine(String text, RowCodec codec, Path path, int lineNumber) {
    try {
      SalvageLine line = SalvageLine.parse(text, codec);
      rowCount += line.value() == null ? 0 : 1;
      deleteCount += line.value() == null ? 1 : 0;
      return line;
    } catch (BatonException failure) {
      throw BatonException.invalid("%s, line %d: %s", path, lineNumber, failure.getMessage());
    }
  }
}
