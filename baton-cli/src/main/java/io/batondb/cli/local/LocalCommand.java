package io.batondb.cli.local;

import io.batondb.cli.Durations;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.TextTable;
import io.batondb.cli.proxy.NetworkConditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton local}. */
@Command(
    name = "local",
    description = "Runs a pair and a third cluster on this machine.",
    synopsisSubcommandLabel = "COMMAND")
public final class LocalCommand {
  /** The {@code --dir} mixin. */
  static final class DirectoryOption {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        description = "The deployment's directory. Default: .baton.")
    Path path = Path.of(".baton");
  }

  /** The options of {@code up}. One that is absent keeps the value of an existing deployment. */
  static final class UpOptions {
    @Option(
        names = "--servers",
        paramLabel = "N",
        description = "Servers in each cluster of the pair. Default: 3.")
    @Nullable Integer serverCount;

    @Option(
        names = "--partitions",
        paramLabel = "N",
        description = "Partitions of the pair, a power of two. Default: 16.")
    @Nullable Integer partitionCount;

    @Option(
        names = "--rtt",
        paramLabel = "DURATION",
        description = "The round trip between sites. Default: 70ms.")
    @Nullable Duration roundTripTime;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The ports above this one are used. Default: 7100.")
    @Nullable Integer basePort;

    @Option(
        names = "--jvm-option",
        paramLabel = "OPTION",
        description = "Added to each server's JVM, as in --jvm-option=-Xmx8g. Repeatable.")
    @Nullable List<String> jvmOptions;

    @Option(
        names = "--tls",
        description = "Creates certificates in DIR/certs, and runs everything with TLS.")
    boolean tls;

    LocalSettings applyTo(LocalSettings base) {
      return new LocalSettings(
          Objects.requireNonNullElse(serverCount, base.serverCount()),
          Objects.requireNonNullElse(partitionCount, base.partitionCount()),
          Objects.requireNonNullElse(roundTripTime, base.roundTripTime()),
          Objects.requireNonNullElse(basePort, base.basePort()),
          Objects.requireNonNullElse(jvmOptions, base.jvmOptions()),
          tls || base.tls());
    }
  }

  /** The options of {@code link}. One that is absent keeps its value. */
  static final class LinkOptions {
    @Option(names = "--rtt", paramLabel = "DURATION", description = "The round trip.")
    @Nullable Duration roundTripTime;

    @Option(
        names = "--bandwidth",
        paramLabel = "RATE",
        converter = Bandwidth.class,
        description = "The cap on each direction, as in 100mbit, or unlimited.")
    @Nullable Long bitsPerSecond;

    @Option(names = "--cut", description = "Stops all traffic silently.")
    boolean cut;

    @Option(names = "--heal", description = "Ends a cut.")
    boolean heal;

    NetworkConditions applyTo(NetworkConditions base) {
      return new NetworkConditions(
          Objects.requireNonNullElse(roundTripTime, base.roundTripTime()),
          Objects.requireNonNullElse(bitsPerSecond, base.bitsPerSecond()),
          cut || (base.cut() && !heal));
    }
  }

  @Command(
      name = "up",
      description =
          "Starts the deployment, with its data if it exists, and returns when it is writable.")
  void startDeployment(
      @Mixin DirectoryOption directory, @Mixin UpOptions options, @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    LocalSettings base =
        Startup.isCreated(directory.path)
            ? LocalDeployment.open(directory.path).getSettings()
            : LocalSettings.DEFAULT;
    LocalSettings settings = output.parseUsage(() -> options.applyTo(base));
    output.printProgress("Starting east, west and third in " + directory.path);
    LocalDeployment deployment = LocalDeployment.upDetached(directory.path, settings);
    Duration roundTripTime = options.roundTripTime;
    if (roundTripTime != null) {
      // A link that was running already has kept its settings.
      for (LocalProcess link :
          deployment
              .getProcesses()
              .select(process -> process.getKind() == ProcessKind.LINK)
              .processes()) {
        DirectoryLock.runLocked(
            directory.path,
            () -> link.updateLink(current -> current.withRoundTripTime(roundTripTime)));
      }
    }
    printProcesses(deployment, output);
    output.printProgress("Ready. Client configuration: " + deployment.getDirectClientConfigFile());
  }

  @Command(name = "ps", description = "Lists the processes.")
  void listProcesses(@Mixin DirectoryOption directory, @Mixin OutputOptions output)
      throws IOException {
    printProcesses(LocalDeployment.open(directory.path), output);
  }

  @Command(name = "start", description = "Starts the named processes unless they are running.")
  void startProcesses(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "A name from 'local ps'.")
          String[] names,
      @Mixin DirectoryOption directory,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    LocalDeployment deployment = LocalDeployment.open(directory.path);
    output.parseUsage(() -> deployment.selectProcesses(names));
    deployment.start(names);
    printProcesses(deployment, output);
  }

  @Command(name = "stop", description = "Stops the named processes and keeps their data.")
  void stopProcesses(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "A name from 'local ps'.")
          String[] names,
      @Option(names = "--kill", description = "Sends SIGKILL, as in a crash, instead of SIGTERM.")
          boolean kill,
      @Mixin DirectoryOption directory,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    LocalDeployment deployment = LocalDeployment.open(directory.path);
    ProcessGroup selected = output.parseUsage(() -> deployment.selectProcesses(names));
    if (kill) {
      selected.kill();
    } else {
      selected.stop();
    }
    printProcesses(deployment, output);
  }

  @Command(name = "down", description = "Stops every process and keeps the data.")
  void stopDeployment(@Mixin DirectoryOption directory, @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    List<String> stopped =
        Files.exists(directory.path.resolve(LocalDeployment.SETTINGS_FILE))
            ? LocalDeployment.open(directory.path).down()
            : List.of();
    output.printResult(
        Map.of("stopped", stopped),
        "Stopped %d processes in %s".formatted(stopped.size(), directory.path));
  }

  @Command(name = "link", description = "Changes or shows the link between two sites.")
  void changeLink(
      @Parameters(index = "0", paramLabel = "SITE", description = "east, west or third.")
          Site first,
      @Parameters(index = "1", paramLabel = "SITE", description = "Another site.") Site second,
      @Mixin LinkOptions options,
      @Mixin DirectoryOption directory,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    output.requireUsage(!(options.cut && options.heal), "--cut and --heal exclude each other");
    String name = output.parseUsage(() -> Layout.getLinkName(first, second));
    LocalDeployment deployment = LocalDeployment.open(directory.path);
    NetworkConditions settings = deployment.setLink(first, second, options::applyTo);
    ProcessStatus status = deployment.getProcess(name);
    output.printResult(
        status, name + ": " + describeLink(settings) + (status.running() ? "" : " (not running)"));
  }

  private static void printProcesses(LocalDeployment deployment, OutputOptions output)
      throws IOException {
    List<ProcessStatus> statuses = deployment.list();
    var table = new TextTable("NAME", "SITE", "KIND", "STATE", "PID", "DETAILS");
    for (ProcessStatus status : statuses) {
      String state = status.paused() ? "paused" : status.running() ? "running" : "stopped";
      String details =
          status.link() != null
              ? describeLink(status.link())
              : status.httpUrl() != null ? status.httpUrl() : status.address();
      table.addRow(status.name(), status.site(), status.kind(), state, status.pid(), details);
    }
    output.printResult(statuses, table.toString());
  }

  private static String describeLink(NetworkConditions link) {
    return "rtt %s, bandwidth %s%s"
        .formatted(
            Durations.format(link.roundTripTime()),
            Bandwidth.format(link.bitsPerSecond()),
            link.cut() ? ", cut" : "");
  }
}
