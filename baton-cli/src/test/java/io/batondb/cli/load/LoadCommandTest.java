package io.batondb.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Main;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.cli.local.Site;
import io.batondb.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Runs {@code load} and {@code loads} against real processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LoadCommandTest {
  @TempDir static Path directory = Path.of("");

  private static @Nullable LocalDeployment deployment;

  private record Outcome(int exitStatus, String out, String err) {
    JsonNode parseJson() {
      assertThat(exitStatus).as(err).isEqualTo(ExitStatus.OK);
      return Json.MAPPER.readTree(out);
    }
  }

  @BeforeAll
  static void startDeployment() throws Exception {
    deployment =
        LocalDeployment.up(
            directory.resolve("pair"),
            LocalSettings.DEFAULT
                .withServerCount(1)
                .withPartitionCount(4)
                .withRoundTripTime(Duration.ofMillis(10))
                .withBasePort(findBasePort()));
  }

  @AfterAll
  static void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void loadsAnExportBackToIdenticalRows(String format) throws IOException {
    String columns =
        "id:text,time:timestamp,count:bigint,ratio:double,flag:boolean,data:blob,note:text";
    for (String table : List.of("original_" + format, "copy_" + format)) {
      runOrFail(
          "table",
          "create",
          table,
          "--columns",
          columns,
          "--partition-key",
          "id",
          "--sort-key",
          "time");
    }
    Path rows =
        Files.writeString(
            directory.resolve("typed.jsonl"),
            """
            {"id": "", "time": "0001-01-01T00:00:00Z"}
            {"id": " a,\\"b\\"\\r\\n", "time": "1969-12-31T23:59:59.999999Z", "ratio": -0.0, "data": "", "note": ""}
            {"id": "{é😀\\u0000", "time": "+20000-01-01T00:00:00Z", "count": -9223372036854775808, "ratio": "NaN", "flag": false}
            {"id": "#", "time": "2026-03-01T00:00:00Z", "ratio": 4.9e-324, "flag": true, "data": "AP8=", "note": "null"}
            """);
    runOrFail("load", "original_" + format, rows.toString());
    Path export =
        Files.writeString(
            directory.resolve("export." + format),
            runOrFail("export", "original_" + format, "--format", format));
    runOrFail("load", "copy_" + format, export.toString());
    assertThat(exportRows("copy_" + format)).hasSize(4).isEqualTo(exportRows("original_" + format));
  }

  @Test
  void resumesAfterABadRowAndRefusesOtherContent() throws IOException {
    createTable("resumed");
    Path path = Files.writeString(directory.resolve("resumed.csv"), formatCsv(3000, "a") + "x,a\n");
    Outcome failure = run("load", "resumed", path.toString(), "--load-id", "r", "--rate", "5000");
    assertThat(failure.exitStatus()).isEqualTo(ExitStatus.FAILED);
    assertThat(failure.err()).contains(path + ":3002: column id", "--load-id r to resume");
    JsonNode report =
        run("load", "resumed", writeCsv(3001, "a"), "--load-id", "r", "--json").parseJson();
    assertThat(report.get("rowCount").asLong()).isEqualTo(3001);
    assertThat(report.get("replicated").asBoolean()).isTrue();
    List<String> expected = exportRows("resumed");
    assertThat(run("load", "resumed", writeCsv(3001, "b"), "--load-id", "r").err())
        .contains("CHUNK_MISMATCH");
    assertThat(exportRows("resumed")).hasSize(3001).isEqualTo(expected);
  }

  @Test
  void validatesWithoutWritingAndSetsBadRowsAside() throws IOException {
    createTable("rejected");
    String path =
        Files.writeString(directory.resolve("rejected.csv"), "id,note\n1,a\nx,b\n3\n4,d\n")
            .toString();
    Outcome validation = run("load", "rejected", path, "--validate-only");
    assertThat(validation.exitStatus()).isEqualTo(ExitStatus.FAILED);
    assertThat(validation.err())
        .contains(path + ":3: column id", path + ":4: the record has 1 fields");
    assertThat(run("load", "rejected", path, "--rejects", path).exitStatus())
        .isEqualTo(ExitStatus.WRONG_USAGE);
    assertThat(exportRows("rejected")).isEmpty();
    Path rejects = directory.resolve("rejects.jsonl");
    runOrFail("load", "rejected", path, "--rejects", rejects.toString());
    assertThat(Files.readAllLines(rejects))
        .extracting(line -> Json.MAPPER.readValue(line, RejectedRow.class).text())
        .containsExactly("x,b", "3");
    assertThat(exportRows("rejected")).hasSize(2);
  }

  @Test
  void keepsRowsWrittenAfterTheAsOfTime() throws IOException {
    createTable("versioned");
    runOrFail("load", "versioned", writeCsv(1, "new"));
    runOrFail(
        "load",
        "versioned",
        writeCsv(2, "old"),
        "--as-of",
        Instant.now().minusSeconds(3600).toString());
    assertThat(exportRows("versioned"))
        .containsExactly("{\"id\":0,\"note\":\"new\"}", "{\"id\":1,\"note\":\"old\"}");
  }

  @Test
  void finishesOnTheNewActiveAfterASwitchover() throws Exception {
    createTable("switched");
    CompletableFuture<Outcome> load =
        startLoad("switched", writeCsv(20_000, "a"), "--rate", "4000", "--json");
    runOrFail("switchover", "--to", "west");
    assertThat(load.get().parseJson().get("replicated").asBoolean()).isTrue();
    assertThat(exportRows("switched")).hasSize(20_000);
  }

  @Test
  void cancelsARunningLoad() throws Exception {
    createTable("cancelled");
    String path = writeCsv(100_000, "a");
    CompletableFuture<Outcome> load = startLoad("cancelled", path, "--rate", "200");
    runOrFail("loads", "cancel", "cancelled");
    assertThat(load.get().err()).contains("loadId=cancelled was cancelled");
    assertThat(run("load", "cancelled", path, "--load-id", "cancelled").err())
        .contains("was cancelled");
    assertThat(runOrFail("loads", "list")).doesNotContain("cancelled");
    assertThat(run("loads", "cancel", "unknown").exitStatus()).isEqualTo(ExitStatus.FAILED);
  }

  /** Starts a load whose id is the table's name, and returns once it is open. */
  private static CompletableFuture<Outcome> startLoad(String table, String... arguments)
      throws InterruptedException {
    String[] command =
        Stream.concat(Stream.of("load", table, "--load-id", table), Stream.of(arguments))
            .toArray(String[]::new);
    CompletableFuture<Outcome> load =
        CompletableFuture.supplyAsync(() -> run(command), Thread.ofVirtual()::start);
    while (!load.isDone() && !runOrFail("loads", "list").contains(table)) {
      Thread.sleep(20);
    }
    return load;
  }

  private static void createTable(String table) {
    runOrFail(
        "table", "create", table, "--columns", "id:bigint,note:text", "--partition-key", "id");
  }

  private static String formatCsv(int rowCount, String note) {
    return IntStream.range(0, rowCount)
        .mapToObj(id -> id + "," + note + "\n")
        .collect(Collectors.joining("", "id,note\n", ""));
  }

  private static String writeCsv(int rowCount, String note) throws IOException {
    return Files.writeString(
            Files.createTempFile(directory, "rows", ".csv"), formatCsv(rowCount, note))
        .toString();
  }

  private static List<String> exportRows(String table) {
    return runOrFail("export", table).lines().sorted().toList();
  }

  private static String runOrFail(String... arguments) {
    Outcome outcome = run(arguments);
    assertThat(outcome.exitStatus()).as(outcome.err()).isEqualTo(ExitStatus.OK);
    return outcome.out();
  }

  private static Outcome run(String... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    String config = Objects.requireNonNull(deployment).getClientConfigFile(Site.EAST).toString();
    int exitStatus =
        Main.execute(
            new PrintWriter(out),
            new PrintWriter(err),
            Stream.concat(Stream.of(arguments), Stream.of("--config", config))
                .toArray(String[]::new));
    return new Outcome(exitStatus, out.toString(), err.toString());
  }

  private static int findBasePort() {
    return ThreadLocalRandom.current()
        .ints(50, 112, 120)
        .map(hundred -> hundred * 100)
        .filter(basePort ->
            IntStream.range(basePort, basePort + 100).allMatch(LoadCommandTest::isPortFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
