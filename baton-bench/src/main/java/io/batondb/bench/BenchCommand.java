package io.batondb.bench;

import io.batondb.bench.load.Timeline;
import io.batondb.bench.load.WorkerPlan;
import io.batondb.bench.load.Workload;
import io.batondb.cli.ClientConfig;
import io.batondb.cli.ConfigOptions;
import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.Subcommand;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.Site;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** {@code baton bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description =
        "Offers load on every write path, measures it, and checks every read and every acknowledged write.")
public final class BenchCommand implements Subcommand {
  private static final int MAX_LINKED_CLIENT_COUNT = 500;
  private static final Duration MAX_PHASE_DURATION = Duration.ofHours(12);
  private static final Duration DEFAULT_WARMUP = Duration.ofSeconds(10);

  @Mixin ConfigOptions config = new ConfigOptions();
  @Mixin OutputOptions output = new OutputOptions();
  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "The measured time. Default: 20s.")
  Duration duration = Duration.ofSeconds(20);

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      description =
          "Load before the measurement, which is checked too. Default: 10s, or --ttl and 15s.")
  @Nullable Duration requestedWarmup;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Determines the keys and rows. Default: the start time.")
  @Nullable Long seed;

  @Option(
      names = "--switchover-every",
      paramLabel = "DURATION",
      converter = Durations.Positive.class,
      description = "Switches over at this interval, first after half of it.")
  @Nullable Duration switchoverInterval;

  @Option(
      names = "--client-site",
      paramLabel = "SITE",
      description = "The clients' site in a local deployment: east, west or third. Default: east.")
  @Nullable Site clientSite;

  @Option(
      names = "--emulate-links",
      negatable = true,
      description =
          "In a local deployment, clients add the delay between sites themselves, and link cuts and caps do not affect them. Default: above 500 clients.")
  @Nullable Boolean emulateLinks;

  @Option(
      names = "--third-config",
      paramLabel = "FILE",
      description = "The source of the inbound link. Default: third.yaml beside the configuration.")
  @Nullable Path thirdConfigFile;

  @Option(names = "--keep-table", description = "Does not drop the run's table afterwards.")
  boolean keepTable;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Generator processes. Default: as the limit of open files requires.")
  @Nullable Integer processCount;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Client threads on this machine. Default: from the rates and the cores.")
  @Nullable Integer threadCount;

  @Option(
      names = "--worker-count",
      paramLabel = "N",
      description = "The machines that share the clients and rates. Default: 1.")
  int workerCount = 1;

  @Option(names = "--worker-index", paramLabel = "I", description = "This machine's index, from 0.")
  int workerIndex;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "The common start of all workers, as in 2027-01-08T09:30:00Z.")
  @Nullable Instant startAt;

  @Option(
      names = "--merge",
      paramLabel = "FILE",
      arity = "1..*",
      description = "Runs nothing, and combines the --json output of all workers.")
  List<Path> resultFiles = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!resultFiles.isEmpty()) {
      return printReport(BenchReport.create(mergeResults()));
    }
    WorkerPlan plan = createPlan();
    Distribution distribution = output.parseUsage(() -> createDistribution(plan.workload()));
    try (var run = new BenchRun(plan, distribution, output::printProgress)) {
      BenchReport report = BenchReport.create(run.runBenchmark(switchoverInterval));
      int exitStatus = printReport(report);
      // A violation needs a diagnosis.
      if (keepTable || report.hasViolations()) {
        output.printProgress("The rows remain in table " + plan.table());
      } else {
        run.releaseTable();
      }
      return exitStatus;
    }
  }

  private int printReport(BenchReport report) {
    output.printResult(report, report.formatText());
    return report.hasViolations() ? ExitStatus.FAILED : ExitStatus.OK;
  }

  private WorkerPlan createPlan() throws IOException {
    Duration ttl = workloadOptions.ttl;
    Duration warmup =
        Objects.requireNonNullElse(
            requestedWarmup, ttl == null ? DEFAULT_WARMUP : ttl.plus(Timeline.STEADY_STATE_RAMP));
    output.requireUsage(
        duration.compareTo(MAX_PHASE_DURATION) <= 0 && warmup.compareTo(MAX_PHASE_DURATION) <= 0,
        "--duration %s and --warmup %s must each be at most %s"
            .formatted(
                Durations.format(duration),
                Durations.format(warmup),
                Durations.format(MAX_PHASE_DURATION)));
    Path configFile = config.getPath().toAbsolutePath().normalize();
    Path thirdFile =
        Objects.requireNonNullElse(thirdConfigFile, configFile.resolveSibling("third.yaml"));
    boolean hasThirdCluster =
        thirdConfigFile != null || (Files.exists(thirdFile) && !thirdFile.equals(configFile));
    Workload workload = output.parseUsage(() -> workloadOptions.createWorkload(hasThirdCluster));
    // A local deployment's client.yaml bypasses the links, which would hide their round trip.
    Path eastFile = configFile.resolveSibling("client-east.yaml");
    ClientConfig clientConfig =
        configFile.endsWith("client.yaml") && Files.exists(eastFile)
            ? ClientConfig.read(eastFile)
            : config.readConfig();

    if (clientSite != null) {
      clientConfig =
          LocalDeployment.open(Objects.requireNonNull(configFile.getParent()))
              .getClientConfig(clientSite);
    }
    long runId = Objects.requireNonNullElseGet(startAt, Instant::now).toEpochMilli();
    return new WorkerPlan(
        clientConfig,
        workload.inboundRate() > 0 ? ClientConfig.read(thirdFile) : null,
        "bench_" + runId,
        Objects.requireNonNullElse(seed, runId),
        warmup,
        duration,
        workload,
        0,
        workerCount,
        0,
        findEmulatedRoundTripTime(configFile, clientConfig, workload));
  }

  /** Returns null if the clients use the links of a local deployment, or if there are none. */
  private @Nullable Duration findEmulatedRoundTripTime(
      Path configFile, ClientConfig clientConfig, Workload workload) throws IOException {
    if (!Files.exists(configFile.resolveSibling("deployment.json"))
        || clientConfig.addressMap().isEmpty()
        || !Objects.requireNonNullElse(
            emulateLinks, workload.clientCount() > MAX_LINKED_CLIENT_COUNT)) {
      return null;
    }
    Duration roundTripTime =
        LocalDeployment.open(Objects.requireNonNull(configFile.getParent()))
            .getLink(Site.EAST, Site.WEST)
            .roundTripTime();
    output.printProgress(
        "The clients bypass the link processes, and add a round trip of "
            + Durations.format(roundTripTime)
            + " to other sites themselves");
    return roundTripTime;
  }

  private Distribution createDistribution(Workload workload) {
    WorkloadOptions.requireRange(
        "--worker-count",
        workerCount,
        1,
        Math.min(workload.clientCount(), Distribution.MAX_WORKER_COUNT));
    WorkloadOptions.requireRange("--worker-index", workerIndex, 0, workerCount - 1);
    WorkloadOptions.requireRange(
        "--processes",
        Objects.requireNonNullElse(processCount, 1),
        1,
        Distribution.MAX_PROCESS_COUNT);
    WorkloadOptions.requireRange("--threads", Objects.requireNonNullElse(threadCount, 1), 1, 1024);
    if (workerCount > 1 && startAt == null) {
      throw BatonException.invalid(
          "--worker-count %d needs the same --start-at TIME on every worker", workerCount);
    }
    return new Distribution(workerIndex, workerCount, startAt, processCount, threadCount);
  }

  private RunResult mergeResults() throws IOException {
    var results = new ArrayList<RunResult>();
    for (Path file : resultFiles) {
      results.add(readPartialResult(file));
    }
    RunResult merged = results.stream().reduce(RunResult::merge).orElseThrow();
    if (!merged.hasAllWorkers()) {
      throw BatonException.invalid(
          "the files hold workerIndexes=%s, but the run had workerCount=%d",
          merged.workerIndexes(), merged.workerCount());
    }
    return merged;
  }

  private static RunResult readPartialResult(Path file) throws IOException {
    try {
      return Optional.ofNullable(Json.decode(Files.readAllBytes(file), BenchReport.class))
          .map(BenchReport::partialResult)
          .orElseThrow(() ->
              BatonException.invalid(
                  "%s has no partialResult; expected the --json output of one of several workers",
                  file));
    } catch (JacksonException exception) {
      throw BatonException.invalid("%s: %s", file, exception.getOriginalMessage());
    }
  }
}
