package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrapes real servers over TLS, with a certificate that has only the monitor permission. */
@Tag("process")
final class MetricsTest {
  private static final Pattern METRIC_NAME = Pattern.compile("\\bbaton_\\w+");

  private static TlsDeployment deployment;
  private static HttpClient client;

  @BeforeAll
  static void startDeployment(@TempDir Path directory) throws Exception {
    deployment = new TlsDeployment(directory);
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(
                TlsProbe.create(
                        deployment.issueCertificate(
                            "prometheus", "--grant local:monitor --grant local-third:monitor"))
                    .context())
            .build();
    String third = " --config " + deployment.local.getThirdClientConfigFile();
    deployment.commands.expectSuccess("table create items " + TlsDeployment.TABLE_OPTIONS);
    deployment.commands.expectSuccess("table create items " + TlsDeployment.TABLE_OPTIONS + third);
    deployment.commands.expectSuccess("put items id=linked" + third);
  }

  @AfterAll
  static void stopDeployment() throws IOException {
    deployment.close();
    client.shutdownNow();
  }

  private static HttpResponse<String> sendGet(String server, String path)
      throws IOException, InterruptedException {
    URI uri = URI.create(deployment.local.getProcess(server).httpUrl() + path);
    return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Returns the value of each series, summed over the servers of {@code clusters}. */
  private static Map<String, Double> scrapeClusters(String... clusters)
      throws IOException, InterruptedException {
    var values = new TreeMap<String, Double>();
    for (String cluster : clusters) {
      for (String server : List.of(cluster + "-1", cluster + "-2")) {
        HttpResponse<String> response = sendGet(server, "/metrics");
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        response
            .body()
            .lines()
            .filter(line -> !line.startsWith("#"))
            .forEach(line -> {
              int separator = line.lastIndexOf(' ');
              values.merge(
                  line.substring(0, separator),
                  Double.valueOf(line.substring(separator + 1).replace("Inf", "Infinity")),
                  Double::sum);
            });
      }
    }
    return values;
  }

  private static void waitForValue(String cluster, String series, double expected)
      throws Exception {
    TlsDeployment.waitUntil(
        "%s of cluster=%s is %s".formatted(series, cluster, expected),
        () -> Objects.equals(scrapeClusters(cluster).get(series), expected));
  }

  private static List<String> findMetricNames(String text) {
    return METRIC_NAME.matcher(text).results().map(MatchResult::group).distinct().toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"monitoring/alerts.yml", "docs/monitoring.md"})
  void everyNamedMetricExists(String file) throws Exception {
    var missing = new HashSet<>(findMetricNames(Files.readString(Path.of("..", file))));
    assertThat(missing).hasSizeGreaterThan(20);
    Polling.waitUntil(
        CommandRunner.TIMEOUT,
        () -> {
          findMetricNames(String.join(" ", scrapeClusters("east", "third").keySet()))
              .forEach(missing::remove);
          return missing.isEmpty();
        });
    assertThat(missing).isEmpty();
  }

  @Test
  void rowsAndReadsAreCountedByPath() throws Exception {
    deployment.commands.expectSuccess("put items id=direct");
    deployment.commands.expectSuccess("get items direct");

    assertThat(scrapeClusters("east"))
        .containsEntry("baton_written_rows_total{path=\"client\"}", 1.0)
        .containsEntry("baton_written_rows_total{path=\"load\"}", 0.0)
        .containsEntry("baton_write_duration_seconds_count{path=\"client\"}", 1.0)
        .containsEntry("baton_read_requests_total{consistency=\"strong\"}", 1.0)
        .containsEntry("baton_role{role=\"Active\"}", 2.0)
        .containsKey("jvm_memory_used_bytes{area=\"heap\"}");
    waitForValue("east", "baton_written_rows_total{path=\"inbound\"}", 1);
  }

  @Test
  void cutLinkMakesTheLagUnknownAndNotZero() throws Exception {
    deployment.commands.expectSuccess("local link east west --cut");
    try {
      waitForValue("east", "baton_unknown_lag_partitions", 2);
      assertThat(scrapeClusters("east").keySet())
          .noneMatch(series -> series.startsWith("baton_partition_lag_seconds"));
    } finally {
      deployment.commands.expectSuccess("local link east west --heal");
      deployment.commands.waitUntilHealthy();
    }
    waitForValue("east", "baton_unknown_lag_partitions", 0);
  }

  @Test
  void offlineClusterIsNoSilentStandby() throws Exception {
    deployment.commands.expectSuccess("offline west");
    deployment.commands.expectSuccess("local link east west --cut");
    try {
      TlsDeployment.waitUntil(
          "no partition has a lag",
          () ->
              scrapeClusters("east").keySet().stream()
                  .noneMatch(series -> series.startsWith("baton_partition_lag_seconds")));
      assertThat(scrapeClusters("east")).containsEntry("baton_unknown_lag_partitions", 0.0);
    } finally {
      deployment.commands.expectSuccess("local link east west --heal");
      TlsDeployment.waitUntil(
          "the stream flows",
          () ->
              scrapeClusters("east").keySet().stream()
                      .filter(series -> series.startsWith("baton_partition_lag_seconds"))
                      .count()
                  == 2);
      deployment.commands.expectSuccess("rejoin west");
      deployment.commands.waitUntilHealthy();
    }
  }

  @Test
  void monitorPermissionAllowsTheConsole() throws Exception {
    for (String path :
        List.of("/", "/console/main.js", "/v1/status", "/v1/history", "/v1/loss-reports")) {
      assertThat(sendGet("east-1", path).statusCode()).as(path).isEqualTo(200);
    }
    assertThat(sendGet("east-1", "/").headers().firstValue("content-security-policy").orElseThrow())
        .startsWith("default-src 'none'")
        .doesNotContain("unsafe");
  }
}
