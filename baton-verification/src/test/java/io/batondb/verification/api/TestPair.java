package io.batondb.verification.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ClientConfig;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.admin.TransitionRunner;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import io.batondb.client.BatonClient;
import io.batondb.client.BatonClientBuilder;
import io.batondb.protocol.cluster.RoleChange;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A small deployment. Each test uses its own table, and may find either cluster Active. */
final class TestPair implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final LocalSettings SETTINGS =
      LocalSettings.DEFAULT
          .withServerCount(2)
          .withPartitionCount(4)
          .withRoundTripTime(Duration.ofMillis(4));
  static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new Column("parcel", ColumnType.TEXT),
              new Column("step", ColumnType.BIGINT),
              new Column("note", ColumnType.TEXT),
              new Column("weight", ColumnType.DOUBLE),
              new Column("fragile", ColumnType.BOOLEAN),
              new Column("at", ColumnType.TIMESTAMP),
              new Column("image", ColumnType.BLOB)),
          "parcel",
          List.of("step"));

  private final PortRange ports = PortRange.reserve();

  final LocalDeployment deployment;
  final ClientConfig config;
  final BatonClient client;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private String activeCluster = "east";
  private int tableCount;

  TestPair(Path directory) throws IOException, InterruptedException {
    this(directory, SETTINGS);
  }

  TestPair(Path directory, LocalSettings settings) throws IOException, InterruptedException {
    deployment = LocalDeployment.up(directory, settings.withBasePort(ports.getBasePort()));
    config = deployment.getClientConfig(Site.EAST);
    client = createBuilder().build();
  }

  BatonClientBuilder createBuilder() {
    return BatonClient.builder().seeds(config.seeds()).addressMap(config.addressMap());
  }

  /** Creates a table with {@link #SCHEMA}, and returns its name. */
  String createTable() {
    return client.createTable("table" + ++tableCount, SCHEMA).name();
  }

  String getActiveCluster() {
    return activeCluster;
  }

  String getStandbyCluster() {
    return activeCluster.equals("east") ? "west" : "east";
  }

  HttpEndpoint getActiveHttp() {
    return getHttp(activeCluster + "-1");
  }

  HttpEndpoint getHttp(String server) {
    try {
      return new HttpEndpoint(httpClient, deployment.getProcess(server).httpUrl());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Switches over, waits until the health checks of both clusters agree, and returns the new epoch.
   */
  long switchOver() throws IOException, InterruptedException {
    try (var session = new PairSession(config, TIMEOUT)) {
      RoleChange change =
          new TransitionRunner(session, _ -> {})
              .run(TransitionRunner.createSwitchover(getStandbyCluster(), TIMEOUT, TIMEOUT, false));
      assertThat(change.outcome()).isEqualTo(RoleChange.Outcome.COMPLETED);
      activeCluster = change.active();
      waitUntil(() -> getActiveHttp().get("/v1/health/active").status() == 200);
      waitUntil(() ->
          getHttp(getStandbyCluster() + "-1")
                  .get("/v1/health/active")
                  .json()
                  .path("epoch")
                  .asLong(0)
              == change.epoch());
      return change.epoch();
    }
  }

  static void waitUntil(Polling.Condition condition) throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(TIMEOUT, condition))
        .as("the condition holds within %s", TIMEOUT)
        .isTrue();
  }

  @Override
  public void close() throws IOException {
    try (ports;
        deployment;
        client;
        httpClient) {
      httpClient.shutdownNow();
    }
  }
}
