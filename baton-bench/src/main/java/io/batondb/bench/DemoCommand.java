package io.batondb.bench;

import io.batondb.bench.load.WorkerPlan;
import io.batondb.bench.load.Workload;
import io.batondb.cli.Durations;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.ShutdownInterrupt;
import io.batondb.cli.Subcommand;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Address;
import io.batondb.server.config.ListenAddresses;
import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton demo}. */
@Command(
    name = "demo",
    description =
        "Starts a local pair, writes on every path, switches over, checks every acknowledged write, and stops.")
public final class DemoCommand implements Subcommand {
  private static final Workload WORKLOAD =
      new Workload(8, 500, 1000, 200, 20, 100, 1, 0, new Workload.KeyMix(10, 5, 5, 0), null);
  private static final Duration WARMUP = Duration.ofSeconds(4);
  private static final Duration DURATION = Duration.ofSeconds(6);

  /**
   * Below the ephemeral ports of Linux and macOS, which a connection could take between the probe
   * and the start.
   */
  private static final int FIRST_BASE_PORT = 7200;

  private static final int LAST_BASE_PORT = 32_000;
  private static final int PORT_COUNT = 100;

  @Mixin OutputOptions output = new OutputOptions();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Uses the first 100 free ports from here. Default: 7200.")
  int firstBasePort = FIRST_BASE_PORT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    output.parseUsage(
        () -> WorkloadOptions.requireRange("--base-port", firstBasePort, 1024, LAST_BASE_PORT));
    LocalSettings settings = LocalSettings.DEFAULT.withBasePort(findBasePort());
    output.printProgress(
        "Starting east (Active), west (Standby) and a third cluster, %d servers each, %s apart"
            .formatted(settings.serverCount(), Durations.format(settings.roundTripTime())));
    BenchReport report;
    try (var _ = new ShutdownInterrupt()) {
      Path directory = Files.createTempDirectory("baton-demo-");
      try (var deployment = LocalDeployment.up(directory, settings)) {
        report = runWorkload(deployment);
      } finally {
        FileTrees.deleteTree(directory);
      }
    }
    boolean passed =
        !report.hasViolations()
            && report.failedWriteCount() + report.failedReadCount() == 0
            && report.switchoverCount() == 1;
    output.printResult(
        report, "\n" + report.formatSummary() + (passed ? "The demo passed." : "The demo FAILED."));
    return passed ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private BenchReport runWorkload(LocalDeployment deployment)
      throws IOException, InterruptedException {
    var plan =
        new WorkerPlan(
            deployment.getClientConfig(Site.EAST),
            deployment.getThirdClientConfig(),
            "scans",
            System.currentTimeMillis(),
            WARMUP,
            DURATION,
            WORKLOAD,
            0,
            1,
            0,
            null);
    try (var run = new BenchRun(plan, Distribution.AUTOMATIC, output::printProgress)) {
      return BenchReport.create(run.runBenchmark(DURATION));
    }
  }

  private int findBasePort() throws IOException {
    for (int basePort = firstBasePort; basePort <= LAST_BASE_PORT; basePort += PORT_COUNT) {
      if (IntStream.range(basePort + 1, basePort + PORT_COUNT).allMatch(DemoCommand::isPortFree)) {
        return basePort;
      }
    }
    throw new IOException(
        "there are no %d consecutive free ports from %d to %d"
            .formatted(PORT_COUNT, firstBasePort, LAST_BASE_PORT));
  }

  private static boolean isPortFree(int port) {
    try {
      ListenAddresses.requireBindable(new Address("127.0.0.1", port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
