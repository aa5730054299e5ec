package io.batondb.cli.load;

import io.batondb.cli.ConfigOptions;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SalvageLine;
import io.batondb.cli.Subcommand;
import io.batondb.format.ReadOptions;
import io.batondb.format.TextFormat;
import io.batondb.format.ValueText;
import io.batondb.producer.load.LoadChunk;
import io.batondb.producer.load.LoadProgress;
import io.batondb.producer.load.LoadSettings;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Names;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.schema.RowCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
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
  private static final Duration CATALOG_PROGRESS_INTERVAL = Duration.ofSeconds(5);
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
      names = "--max-rejects",
      paramLabel = "N",
      description =
          "With --rejects, fails at more than N bad rows. Default: 100, and no more bad rows than valid ones.")
  @Nullable Long maxRejectCount;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "Fails if the Active saves nothing for this long. Default: 15m, and 10s for the first connection.")
  @Nullable Duration timeout;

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
  record ValidationReport(
      String table, long rowCount, long rejectedRowCount, long expiredRowCount) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateUsage();
    var files =
        new InputFiles(
            paths,
            formatOptions.createReadOptions(),
            warning -> output.printProgress("warning: " + warning));

    if (paths.stream().anyMatch(SalvageLine::startsFile)) {
      return loadSalvagedFiles();
    }
    try (var loader = new Loader(configOptions.readConfig(), getTimeout())) {
      LoadTable table = awaitTable(loader);
      try (var rejects = new RejectLog(rejectsPath, output::printProgress)) {
        RowTally tally = createTally(table, rejects);
        try (var source = new FileChunkSource(files, table, tally)) {
          return validateOnly
              ? validateFiles(source, tally)
              : loadFiles(loader, table, source, tally);
        }
      }
    }
  }

  private Duration getTimeout() {
    return Objects.requireNonNullElse(timeout, LoadSettings.DEFAULT.timeout());
  }

  private LoadTable awaitTable(Loader loader) throws InterruptedException {
    try (var scheduler = Executors.newSingleThreadScheduledExecutor()) {
      long intervalNanos = CATALOG_PROGRESS_INTERVAL.toNanos();
      var _ =
          scheduler.scheduleWithFixedDelay(
              () ->
                  output.printProgress(
                      "waiting: no server has returned the schema of " + tableName),
              intervalNanos,
              intervalNanos,
              TimeUnit.NANOSECONDS);
      // Without the option, a wrong address is reported as soon as by other commands.
      if (timeout != null) {
        loader.awaitServer();
      }
      return loader.getTable(tableName);
    }
  }

  private int loadSalvagedFiles() throws IOException, InterruptedException {
    output.requireUsage(
        !paths.contains(InputFiles.STANDARD_INPUT),
        "a file of salvage cannot be loaded together with standard input");
    try (var session = new PairSession(configOptions.readConfig(), getTimeout())) {
      var load = new SalvageLoad(paths, output);
      LoadTable table = Loader.fetchTable(session, tableName);
      return validateOnly
          ? load.validateFiles(table)
          : load.restoreFiles(session, table, rowsPerSecond, standbyTimeout);
    }
  }

  private RowTally createTally(LoadTable table, RejectLog rejects) {
    RejectLimit limit =
        maxRejectCount != null
            ? new RejectLimit(maxRejectCount, false)
            : validateOnly ? null : RejectLimit.DEFAULT;
    return new RowTally(
        validateOnly || rejectsPath != null ? rejects : RowTally.FAIL_ON_BAD_ROW,
        limit,
        new RowCodec(table.table().schema()).findExpiryRule());
  }

  private void warnOfExpiredRows(long expiredRowCount, long rowCount) {
    if (expiredRowCount > 0) {
      output.printProgress(
          "warning: %d of %d rows are already past the TTL of table %s, so no read returns them; check their times and --as-of, or load them into a table with a longer TTL"
              .formatted(expiredRowCount, rowCount, tableName));
    }
  }

  private void validateUsage() throws IOException {
    output.requireUsage(
        rowsPerSecond >= 1, "--rate=%s must be at least 1".formatted(rowsPerSecond));
    output.requireUsage(!getTimeout().isZero(), "--timeout must be above 0");
    output.requireUsage(
        maxRejectCount == null || (maxRejectCount >= 0 && rejectsPath != null),
        "--max-rejects=%d must not be negative, and needs --rejects FILE"
            .formatted(maxRejectCount));
    output.requireUsage(
        Collections.frequency(paths, InputFiles.STANDARD_INPUT) <= 1,
        "standard input can be read only once; pass '-' once");
    ReadOptions options =
        output.parseUsage(() -> {
          Names.validate("load", loadId);
          var _ = parseAsOfMicros();
          return formatOptions.createReadOptions();
        });
    output.requireUsage(
        !formatOptions.hasCsvOption()
            || paths.stream()
                .anyMatch(
                    path -> options.forFileName(path.toString()).format() != TextFormat.JSONL),
        "--columns, --delimiter, --null, --trim and --empty-is-null apply only to CSV, but every file is JSON Lines; remove them");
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

  private int validateFiles(FileChunkSource source, RowTally tally) throws InterruptedException {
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
    long version =
        Objects.requireNonNullElse(parseAsOfMicros(), Timestamps.toMicros(Instant.now()));
    var report =
        new ValidationReport(
            tableName, rowCount, tally.getRejectedRowCount(), tally.getExpiredRowCount(version));
    warnOfExpiredRows(report.expiredRowCount(), rowCount);
    output.printResult(
        report,
        "%d valid rows and %d bad rows for %s. Nothing was written."
            .formatted(rowCount, report.rejectedRowCount(), tableName));
    return report.rejectedRowCount() == 0 ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private int loadFiles(Loader loader, LoadTable table, FileChunkSource source, RowTally tally)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    // An error in the header or the first rows then leaves no open load behind.
    var _ = source.awaitChunk(1);
    output.printProgress("loading into %s with --load-id %s".formatted(tableName, loadId));
    var settings =
        new LoadSettings(LoadSettings.DEFAULT.maxWindowBytes(), getTimeout(), standbyTimeout);
    RunningLoad load =
        loader.startLoad(
            table.createTarget(loadId, parseAsOfMicros()), settings, source, rowsPerSecond);
    try {
      LoadState state = awaitCompletion(load, source);
      var report =
          LoadReport.create(
              tableName,
              state,
              tally,
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      warnOfExpiredRows(report.expiredRowCount(), report.rowCount());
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
    String committed = "chunks: %d saved".formatted(progress.nextChunk() - 1);
    return state.hasStandby()
        ? "%s, %s on the Standby"
            .formatted(committed, Objects.toString(progress.replicatedChunk(), "unknown"))
        : committed;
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
