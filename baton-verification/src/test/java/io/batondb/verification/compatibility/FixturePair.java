package io.batondb.verification.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.server.BatonServer;
import io.batondb.server.config.PairConfig;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.config.ServerConfig;
import io.batondb.server.rolestore.RoleStoreAdmin;
import io.batondb.server.rolestore.RoleStoreMember;
import io.batondb.verification.process.CommandResult;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One server per cluster, one for a third cluster, and one role store member, in this process. The
 * role store holds fixed names in place of addresses, so the directories open on any ports.
 */
final class FixturePair implements AutoCloseable {
  static final List<String> CLUSTERS = List.of("east", "west");
  static final String THIRD = "third";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final PortRange ports = PortRange.reserve();
  private final Path directory;
  private final Path workDirectory;
  private final RoleStoreConfig memberConfig;

  private final Map<String, String> addressMap;
  private final Map<String, BatonServer> serversByCluster = new HashMap<>();
  private RoleStoreMember member;

  /** The data is in {@code data/} of {@code workDirectory}. */
  FixturePair(Path workDirectory) throws IOException {
    this.workDirectory = workDirectory;
    directory = workDirectory.resolve("data");
    var self = new RoleStoreConfig.Member(1, getAddress(1), getAddress(2), getAddress(3));
    memberConfig = new RoleStoreConfig(1, List.of(self), directory.resolve("role-store"), Map.of());
    addressMap =
        Map.of(
            "east.invalid:7000",
            getAddress(4),
            "west.invalid:7000",
            getAddress(5),
            "third.invalid:7000",
            getAddress(6));
    new ClientConfig(List.of("east.invalid:7000", "west.invalid:7000"), addressMap)
        .write(getClientFile("client"));
    new ClientConfig(List.of("third.invalid:7000"), addressMap).write(getClientFile(THIRD));
  }

  Path getClientFile(String name) {
    return workDirectory.resolve(name + ".yaml");
  }

  private RoleStoreAccess getAccess(String cluster) {
    return new RoleStoreAccess(
        List.of(getAddress(1)), List.of(), cluster.equals(THIRD) ? "/third" : "/baton");
  }

  private String getAddress(int index) {
    return "127.0.0.1:" + (ports.getBasePort() + index);
  }

  void create() throws IOException, InterruptedException {
    RoleStoreMember.initializeDirectory(memberConfig);
    member = RoleStoreMember.start(memberConfig, false);
    createPair("fixture", CLUSTERS);
    createPair("source", List.of(THIRD));
    startServer(THIRD);
    startServers();
  }

  private void createPair(String name, List<String> clusters)
      throws IOException, InterruptedException {
    List<PairConfig.Server> entries =
        clusters.stream()
            .map(cluster ->
                new PairConfig.Server(
                    cluster + "-1",
                    cluster,
                    null,
                    cluster + ".invalid:7000",
                    cluster + ".invalid:7001"))
            .toList();
    var config =
        new PairConfig(
            name, clusters.getFirst(), null, getAccess(clusters.getFirst()), entries, Map.of());
    try (var admin = RoleStoreAdmin.connect(config, false, TIMEOUT)) {
      admin.createPair(config, 2);
    }
  }

  void open() throws IOException, InterruptedException {
    member = RoleStoreMember.start(memberConfig, false);
    if (hasThirdCluster()) {
      startServer(THIRD);
    }
    startServers();
  }

  boolean hasThirdCluster() {
    return Files.exists(directory.resolve(THIRD + "-1"));
  }

  void startServer(String cluster) throws IOException {
    String name = cluster + "-1";
    int index = List.of("east", "west", THIRD).indexOf(cluster);
    var config =
        new ServerConfig(
            name,
            getAddress(4 + index),
            getAddress(7 + index),
            directory.resolve(name),
            getAccess(cluster),
            addressMap,
            0);
    serversByCluster.put(cluster, BatonServer.start(config, false));
  }

  void stopServer(String cluster) {
    serversByCluster.remove(cluster).close();
  }

  private void startServers() throws IOException, InterruptedException {
    for (String cluster : CLUSTERS) {
      startServer(cluster);
    }
    waitUntilHealthy();
  }

  void waitUntilHealthy() throws IOException, InterruptedException {
    if (!Polling.waitUntil(
        TIMEOUT,
        () -> runCommand("status --json").parseJson().get("switchoverBlockers").isEmpty())) {
      throw new AssertionError("the pair cannot switch over: " + runCommand("status").out());
    }
  }

  /** Splits {@code commandLine} at spaces, and requires success. */
  CommandResult runCommand(String commandLine, String... arguments) {
    return tryCommand("client", commandLine, arguments).requireStatus(ExitStatus.OK);
  }

  /** Like {@link #runCommand}, on the third cluster. */
  CommandResult runOnThird(String commandLine, String... arguments) {
    return tryCommand(THIRD, commandLine, arguments).requireStatus(ExitStatus.OK);
  }

  /** Waits until {@code table} has {@code rowCount} rows, and returns them. */
  List<String> waitForRows(String table, int rowCount) throws IOException, InterruptedException {
    List<String> rows =
        Polling.fetchUntil(
            TIMEOUT,
            () -> runCommand("export " + table).out().lines().toList(),
            lines -> lines.size() == rowCount);
    assertThat(rows).hasSize(rowCount);
    return rows;
  }

  CommandResult tryCommand(String clientName, String commandLine, String... arguments) {
    var all = new ArrayList<>(List.of(commandLine.split(" ")));
    all.addAll(List.of(arguments));
    all.add("--config=" + getClientFile(clientName));
    return CommandResult.execute(all);
  }

  @Override
  public void close() throws IOException {
    try (ports;
        RoleStoreMember _ = member) {
      serversByCluster.values().forEach(BatonServer::close);
    }
  }
}
