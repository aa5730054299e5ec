package io.batondb.verification.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.protocol.Json;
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
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Up to three servers per cluster, one for a third cluster, and one role store member, in this
 * process. The role store holds fixed names in place of addresses, so the directories open on any
 * ports.
 */
final class FixturePair implements AutoCloseable {
  static final List<String> CLUSTERS = List.of("east", "west");
  static final String THIRD = "third";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final List<String> ALL_CLUSTERS = List.of("east", "west", THIRD);
  private static final List<String> SERVERS =
      List.of("east-1", "east-2", "east-3", "west-1", "west-2", "west-3", "third-1");

  private final PortRange ports = PortRange.reserve();
  private final Path directory;
  private final Path workDirectory;
  private final RoleStoreConfig memberConfig;

  private final Map<String, String> addressMap = new HashMap<>();
  private final Map<String, BatonServer> serversByName = new HashMap<>();
  private RoleStoreMember member;

  /** The data is in {@code data/} of {@code workDirectory}. */
  FixturePair(Path workDirectory) throws IOException {
    this.workDirectory = workDirectory;
    directory = workDirectory.resolve("data");
    var self = new RoleStoreConfig.Member(1, getAddress(1), getAddress(2), getAddress(3));
    memberConfig = new RoleStoreConfig(1, List.of(self), directory.resolve("role-store"), Map.of());
    SERVERS.forEach(name -> addressMap.put(getHost(name) + ":7000", getServerAddress(name, 0)));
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

  private String getServerAddress(String name, int portOffset) {
    return getAddress(4 + 2 * SERVERS.indexOf(name) + portOffset);
  }

  private static String getHost(String name) {
    return name.replace("-1", "") + ".invalid";
  }

  private static String getCluster(String name) {
    return name.substring(0, name.indexOf('-'));
  }

  void create() throws IOException, InterruptedException {
    RoleStoreMember.initializeDirectory(memberConfig);
    member = RoleStoreMember.start(memberConfig, false);
    createPair("fixture", CLUSTERS);
    createPair("source", List.of(THIRD));
    for (String name : SERVERS) {
      startServer(name);
    }
    waitUntilHealthy();
  }

  private void createPair(String name, List<String> clusters)
      throws IOException, InterruptedException {
    List<PairConfig.Server> entries =
        SERVERS.stream()
            .filter(server -> clusters.contains(getCluster(server)))
            .map(server ->
                new PairConfig.Server(
                    server,
                    getCluster(server),
                    null,
                    getHost(server) + ":7000",
                    getHost(server) + ":7001"))
            .toList();
    var config =
        new PairConfig(
            name, clusters.getFirst(), null, getAccess(clusters.getFirst()), entries, Map.of());
    try (var admin = RoleStoreAdmin.connect(config, false, TIMEOUT)) {
      admin.createPair(config, 2);
    }
  }

  void open() throws IOException, InterruptedException {
    start();
    waitUntilHealthy();
  }

  /** Starts the role store, and each server that has a data directory. */
  void start() throws IOException, InterruptedException {
    member = RoleStoreMember.start(memberConfig, false);
    for (String cluster : ALL_CLUSTERS) {
      startCluster(cluster);
    }
  }

  boolean hasThirdCluster() {
    return Files.exists(directory.resolve(THIRD + "-1"));
  }

  void startCluster(String cluster) throws IOException {
    for (String name : listServers(cluster)) {
      startServer(name);
    }
  }

  void stopCluster(String cluster) {
    listServers(cluster).parallelStream().map(serversByName::get).forEach(BatonServer::close);
    serversByName.keySet().removeAll(listServers(cluster));
  }

  private List<String> listServers(String cluster) {
    return SERVERS.stream()
        .filter(name -> getCluster(name).equals(cluster) && Files.exists(directory.resolve(name)))
        .toList();
  }

  private void startServer(String name) throws IOException {
    var config =
        new ServerConfig(
            name,
            getServerAddress(name, 0),
            getServerAddress(name, 1),
            directory.resolve(name),
            getAccess(getCluster(name)),
            addressMap,
            0);
    serversByName.put(name, BatonServer.start(config, false));
  }

  /** Sends an HTTP request to the first server of {@code cluster}, and requires status 200. */
  JsonNode sendHttp(String cluster, String method, String path, String body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + getServerAddress(cluster + "-1", 1) + path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      return Json.MAPPER.readTree(response.body());
    }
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
      serversByName.values().parallelStream().forEach(BatonServer::close);
    }
  }
}
