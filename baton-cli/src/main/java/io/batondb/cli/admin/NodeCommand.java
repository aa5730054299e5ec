package io.batondb.cli.admin;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.OutputOptions;
import io.batondb.cli.PairSession;
import io.batondb.cli.SessionOptions;
import io.batondb.cli.TextTable;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.server.config.PairConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton node}. */
@Command(
    name = "node",
    description = "Lists, adds, moves, drains and removes servers.",
    subcommands = SetAddressCommand.class,
    synopsisSubcommandLabel = "COMMAND")
public final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_RETIREMENT_POLL_COUNT = 15;

  /** The options of {@code add}. */
  static final class ServerOptions {
    @Option(names = "--cluster", required = true, paramLabel = "CLUSTER")
    String cluster = "";

    @Mixin SetAddressCommand.AddressOptions addresses = new SetAddressCommand.AddressOptions();

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "The failure domain. Default: the server's name.")
    @Nullable String zone;
  }

  /** The servers that {@code safe-to-stop} checks together. */
  static final class StoppedServers {
    @Parameters(paramLabel = "NAME", arity = "0..*")
    List<String> names = List.of();

    @Option(names = "--zone", paramLabel = "ZONE", description = "All servers of this zone.")
    @Nullable String zone;

    @Option(
        names = "--cluster",
        paramLabel = "CLUSTER",
        description = "Limits --zone to one cluster. Default: both.")
    @Nullable String cluster;

    StoppedServers validate() {
      if (names.isEmpty() == (zone == null) || (cluster != null && zone == null)) {
        throw BatonException.invalid(
            "expected either NAME..., or --zone with an optional --cluster");
      }
      return this;
    }

    List<ServerInfo> selectServers(Topology topology) {
      if (zone == null) {
        return names.stream().map(topology::getServer).toList();
      }
      List<ServerInfo> servers =
          topology.servers().stream()
              .filter(server ->
                  server.zone().equals(zone)
                      && (cluster == null || server.cluster().equals(cluster)))
              .toList();
      if (servers.isEmpty()) {
        throw BatonException.invalid(
            "no server is in zone=%s%s; see 'baton node list'",
            zone, cluster == null ? "" : " of cluster=" + cluster);
      }
      return servers;
    }
  }

  /** The JSON output of {@code safe-to-stop}. */
  record StopAdvice(boolean safe, List<String> servers, List<String> blockers) {}

  @Command(name = "list", description = "Lists the servers with their replicas.")
  void listServers(@Mixin SessionOptions connection, @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      List<ServerInventory.Entry> servers = readInventory(session).listServers();
      var text =
          new TextTable(
              "SERVER", "CLUSTER", "ZONE", "ADDRESS", "STATE", "REPLICAS", "PLANNED", "LEADERS");
      servers.forEach(server ->
          text.addRow(
              server.name(),
              server.cluster(),
              server.zone(),
              server.address(),
              (server.reachable() ? "up" : "down") + (server.draining() ? ", draining" : ""),
              server.replicaCount(),
              server.plannedReplicaCount(),
              server.leaderCount()));
      output.printResult(servers, text.toString());
    }
  }

  @Command(
      name = "add",
      description = "Adds a server, or ends its drain. Replicas move to it once it runs.")
  void addServer(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ServerOptions options,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    PairConfig.Server server =
        output.parseUsage(() ->
            new PairConfig.Server(
                name,
                options.cluster,
                options.zone,
                options.addresses.address,
                options.addresses.httpAddress,
                options.addresses.cqlAddress));
    try (PairSession session = connection.openSession()) {
      Topology topology =
          session.call(
              new AdminRequest.AddServer(server.createInfo(0, session.usesTls())), Topology.class);
      output.printResult(
          Objects.requireNonNull(topology.findServer(name)),
          "Added " + name + ". Start it with 'baton server'.");
    }
  }

  @Command(
      name = "drain",
      description = "Moves a server's replicas to the others, and waits for that.")
  void drainServer(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--no-wait", description = "Returns at once.") boolean noWait,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      output.printResult(
          requestDrain(session, name, !noWait, output),
          noWait ? "Draining " + name : "Drained " + name);
    }
  }

  @Command(
      name = "remove",
      description =
          "Drains a server, running or dead, and removes it from the pair. It then stops.")
  void removeServer(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--powered-off",
              description =
                  "Declares that the server does not run. Needed if most of the grantors are dead.")
          boolean poweredOff,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    try (PairSession session = connection.openSession()) {
      if (session.getView().topology().findServer(name) != null) {
        requestDrain(session, name, true, output);
        if (!poweredOff) {
          awaitGrantorRetirement(session, name);
        }
      }
      session.call(new AdminRequest.RemoveServer(name, poweredOff), Topology.class);
      output.printResult(Map.of("removed", name), name + " is not part of the pair any more");
    }
  }

  @Command(
      name = "safe-to-stop",
      description =
          "Exits with 0 if every partition keeps a majority without the servers, else with 1.")
  int checkStop(
      @Mixin StoppedServers selection,
      @Mixin SessionOptions connection,
      @Mixin OutputOptions output)
      throws InterruptedException {
    output.parseUsage(selection::validate);
    try (PairSession session = connection.openSession()) {
      ServerInventory inventory = readInventory(session);
      List<ServerInfo> servers = selection.selectServers(inventory.view().topology());
      List<String> names = servers.stream().map(ServerInfo::name).toList();
      List<String> blockers = inventory.findStopBlockers(servers);
      output.printResult(
          new StopAdvice(blockers.isEmpty(), names, blockers),
          blockers.isEmpty()
              ? String.join(", ", names) + " can be stopped"
              : "Do not stop " + String.join(", ", names) + ": " + String.join("; ", blockers));
      return blockers.isEmpty() ? ExitStatus.OK : ExitStatus.FAILED;
    }
  }

  private static ServerInventory.Entry requestDrain(
      PairSession session, String name, boolean waits, OutputOptions output)
      throws InterruptedException {
    session.call(new AdminRequest.DrainServer(name), Topology.class);
    String reportedProgress = "";
    while (true) {
      ServerInventory inventory = readInventory(session);
      ServerInfo server = inventory.view().topology().getServer(name);
      ServerInventory.Entry entry = inventory.describeServer(server);
      if (!waits || inventory.isDrained(server)) {
        return entry;
      }
      String progress = inventory.describeDrain(server);
      if (!progress.equals(reportedProgress)) {
        reportedProgress = progress;
        output.printProgress(progress + " The drain continues if this command ends.");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns after a timeout too, and the server then refuses the removal with its reason. */
  private static void awaitGrantorRetirement(PairSession session, String name)
      throws InterruptedException {
    int serverId = session.getView().topology().getServer(name).id();
    for (int pollCount = 0;
        pollCount < MAX_RETIREMENT_POLL_COUNT && session.getView().roles().listsGrantor(serverId);
        pollCount++) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static ServerInventory readInventory(PairSession session) throws InterruptedException {
    PairStatus status = session.getStatus();
    return new ServerInventory(session.getView(), status);
  }
}
