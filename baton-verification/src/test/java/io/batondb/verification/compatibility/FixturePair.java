package io.batondb.verification.compatibility;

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
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One server per cluster and one role store member, in this process. The role store holds fixed
 * names in place of addresses, so the directories open on any ports.
 */
final class FixturePair implements AutoCloseable {
  static final List<String> CLUSTERS = List.of("east", "west");
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final PortRange ports = PortRange.reserve();
  private final Path directory;
  private final Path clientFile;
  private final RoleStoreConfig memberConfig;
  private final RoleStoreAccess access;
  private final Map<String, String> addressMap;
  private final List<BatonServer> servers = new ArrayList<>();
  private RoleStoreMember member;

  /** The data is in {@code data/} of {@code workDirectory}. */
  FixturePair(Path workDirectory) throws IOException {
    directory = workDirectory.resolve("data");
    var self = new RoleStoreConfig.Member(1, getAddress(1), getAddress(2), getAddress(3));
    memberConfig = new RoleStoreConfig(1, List.of(self), directory.resolve("role-store"), Map.of());
    access = new RoleStoreAccess(List.of(self.clientAddress()), List.of(), "/baton");
    addressMap = Map.of("east.invalid:7000", getAddress(4), "west.invalid:7000", getAddress(5));
    clientFile = workDirectory.resolve("client.yaml");
    new ClientConfig(List.copyOf(addressMap.keySet()), addressMap).write(clientFile);
  }

  private String getAddress(int index) {
    return "127.0.0.1:" + (ports.getBasePort() + index);
  }

  void create() throws IOException, InterruptedException {
    RoleStoreMember.initializeDirectory(memberConfig);
    member = RoleStoreMember.start(memberConfig, false);
    List<PairConfig.Server> entries =
        CLUSTERS.stream()
            .map(cluster ->
                new PairConfig.Server(
                    cluster + "-1",
                    cluster,
                    null,
                    cluster + ".invalid:7000",
                    cluster + ".invalid:7001"))
            .toList();
    var config = new PairConfig("fixture", "east", null, access, entries, Map.of());
    try (var admin = RoleStoreAdmin.connect(config, false, TIMEOUT)) {
      admin.createPair(config, 2);
    }
    startServers();
  }

  void open() throws IOException, InterruptedException {
    member = RoleStoreMember.start(memberConfig, false);
    startServers();
  }

  private void startServers() throws IOException, InterruptedException {
    for (String cluster : CLUSTERS) {
      String name = cluster + "-1";
      int index = CLUSTERS.indexOf(cluster);
      var config =
          new ServerConfig(
              name,
              getAddress(4 + index),
              getAddress(6 + index),
              directory.resolve(name),
              access,
              addressMap,
              0);
      servers.add(BatonServer.start(config, false));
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
    var all = new ArrayList<>(List.of(commandLine.split(" ")));
    all.addAll(List.of(arguments));
    all.add("--config=" + clientFile);
    return CommandResult.execute(all).requireStatus(ExitStatus.OK);
  }

  @Override
  public void close() throws IOException {
    try (ports;
        RoleStoreMember _ = member) {
      servers.forEach(BatonServer::close);
    }
  }
}
