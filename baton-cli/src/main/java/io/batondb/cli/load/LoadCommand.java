package io.batondb.cli.load;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.Subcommand;
import io.batondb.core.load.LoadChunk;
import io.batondb.core.load.LoadProgress;
import io.batondb.core.load.LoadSettings;
import io.batondb.format.ValueText;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Names;
import io.batondb.protocol.Timestamps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton load}. */
@Command(
    name = "load",
    sortOptions = false,
    description =
        "Loads CSV or JSON Lines files, optionally gzip, into a table. Not atomic. It follows switchovers, and ends when the Standby has every row too, or says that it has not.")
public final class LoadCommand implements Subcommand {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
  private static final DateTimeFormatter LOAD_ID_TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss").withZone(ZoneOffset.UTC);

  @Parameters(index = "0", paramLabel = "TABLE")
  String tableName = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Of two rows with one key, the later wins. '-' is standard input.")
  List<Path> paths = new ArrayList<>();

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description =
          "The same id resumes a load; with other content it is refused. Default: a new id.")
  String loadId =
      "%s-%08x"
          .formatted(LOAD_ID_TIME.format(Instant.now()), ThreadLocalRandom.current().nextInt());

  @Option(
      names = "--rate",
      paramLabel = "ROWS_PER_SECOND",
      description = "Default: as fast as the Active accepts.")
  double rowsPerSecond = Loader.UNLIMITED_RATE;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description =
          "When the data was current, as in 2024-01-31T12:00:00Z. Rows written later are kept. Default: when the load opens.")
  @Nullable String asOf;

  @Option(
      names = "--validate-only",
      description = "Checks every row against the table's schema, and writes nothing.")
  boolean validateOnly;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description =
          "Writes bad rows to FILE as JSON Lines and loads the others. Default: stop at the first bad row.")
  @Nullable Path rejectsPath;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fails if the Active saves nothing for this long. Default: 15m.")
  Duration timeout = LoadSettings.DEFAULT.timeout();

  @Option(
      names = "--standby-timeout",
      paramLabel = "DURATION",
      description =
          "After the last row, stops waiting for a Standby that makes no progress for this long. Default: 1m.")
  Duration standbyTimeout = LoadSettings.DEFAULT.standbyTimeout();

  @Mixin FormatOptions formatOptions = new FormatOptions();
  @Mixin ConfigOptions configOptions = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();

  /** The result of {@code --validate-only}. */
  record ValidationReport(String table, long rowCount, long rejectedRowCount) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateUsage();
    var files =
        new InputFiles(
            paths,
            formatOptions.createReadOptions(),
            warning -> output.printProgress("warning: " + warning));
    paths.stream()
        .filter(path -> Files.isRegularFile(path) && path.toFile().length() == 0)
        .forEach(path -> files.onWarning().accept(path + " is empty"));
    try (var loader = new Loader(configOptions.readConfig())) {
      LoadTable table = loader.getTable(tableName);
      try (var rejects = new RejectLog(rejectsPath, output::printProgress);
          var source =
              new FileChunkSource(
                  files,
                  table,
                  validateOnly || rejectsPath != null
                      ? rejects
                      : FileChunkSource.FAIL_ON_BAD_ROW)) {
        return validateOnly
            ? validateFiles(source, rejects)
            : loadFiles(loader, table, source, rejects);
      }
    }
  }

  private void validateUsage() throws IOException {
    output.requireUsage(
        rowsPerSecond >= 1, "--rate=%s must be at least 1".formatted(rowsPerSecond));
    output.requireUsage(!timeout.isZero(), "--timeout must be above 0");
    try {
      Names.validate("load", loadId);
      var _ = formatOptions.createReadOptions();
      var _ = parseAsOfMicros();
    } catch (BatonException error) {
      output.requireUsage(false, error.getMessage());
    }
    for (Path path : paths) {
      output.requireUsage(
          rejectsPath == null
              || !Files.exists(rejectsPath)
              || !Files.exists(path)
              || !Files.isSameFile(path, rejectsPath),
          "--rejects=%s would overwrite an input file".formatted(rejectsPath));
    }
  }

  private @Nullable Long parseAsOfMicros() {
    return asOf == null
        ? null
        : Timestamps.toMicros(ValueText.DEFAULT.parseTimestamp("--as-of", asOf));
  }

  private int validateFiles(FileChunkSource source, RejectLog rejects) throws InterruptedException {
    long printedAtNanos = System.nanoTime();
    var meter = new ProgressMeter(printedAtNanos);
    long rowCount = 0;
    LoadChunk chunk;
    for (long chunkNumber = 1; (chunk = source.awaitChunk(chunkNumber)) != null; chunkNumber++) {
      rowCount += chunk.rowCount();
      if (System.nanoTime() - printedAtNanos >= PROGRESS_INTERVAL.toNanos()) {
        printedAtNanos = System.nanoTime();
        output.printProgress(
            meter.describeProgress(printedAtNanos, rowCount, source.getReadFraction()));
      }
    }
    output.printResult(
        new ValidationReport(tableName, rowCount, rejects.getRowCount()),
        "%d valid rows and %d bad rows for %s. Nothing was written."
            .formatted(rowCount, rejects.getRowCount(), tableName));
    return rejects.getRowCount() == 0 ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private int loadFiles(Loader loader, LoadTable table, FileChunkSource source, RejectLog rejects)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    // An error in the header or the first rows then leaves no open load behind.
    var _ = source.awaitChunk(1);
    output.printProgress("loading into %s with --load-id %s".formatted(tableName, loadId));
    var settings = new LoadSettings(LoadSettings.DEFAULT.maxWindowBytes(), timeout, standbyTimeout);
    RunningLoad load =
        loader.startLoad(
            table.createTarget(loadId, parseAsOfMicros()), settings, source, rowsPerSecond);
    try {
      LoadState state = awaitCompletion(load, source);
      var report =
          LoadReport.create(
              tableName,
              state,
              rejects.getRowCount(),
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      if (output.isJson() && Boolean.FALSE.equals(report.replicated())) {
        output.printProgress(report.describeMissingReplication());
      }
      output.printResult(report, report.describe());
      return ExitStatus.OK;
    } catch (ExecutionException exception) {
      throw explainFailure(
          (BatonException) Objects.requireNonNull(exception.getCause()), load.getState());
    } finally {
      load.stop();
    }
  }

  private LoadState awaitCompletion(RunningLoad load, FileChunkSource source)
      throws InterruptedException, ExecutionException {
    var meter = new ProgressMeter(System.nanoTime());
    while (true) {
      try {
        return load.getResult().get(PROGRESS_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        LoadState state = load.getState();
        String line =
            meter.describeProgress(System.nanoTime(), state.rowCount(), source.getReadFraction());
        output.printProgress(
            (state.waitReason() == null ? line : "waiting: " + state.waitReason())
                + "; "
                + describeChunks(state));
      }
    }
  }

  private static String describeChunks(LoadState state) {
    LoadProgress progress = state.progress();
    String saved = "chunks: %d saved".formatted(progress.nextChunk() - 1);
    return state.hasStandby()
        ? "%s, %s on the Standby"
            .formatted(saved, Objects.toString(progress.replicatedChunk(), "unknown"))
        : saved;
  }

  private BatonException explainFailure(BatonException cause, LoadState state) {
    String advice =
        switch (cause.getCode()) {
          case CHUNK_MISMATCH ->
              "; --load-id %s belongs to other content (CHUNK_MISMATCH). Pass the same files and options, or another id"
                  .formatted(loadId);
          case CONFLICT -> "";
          default ->
              state.load() == null
                  ? ""
                  : "; at least %d rows are saved. Run again with --load-id %s to resume"
                      .formatted(state.rowCount(), loadId);
        };
    return new BatonException(cause.getCode(), cause.getMessage() + advice);
  }
}
