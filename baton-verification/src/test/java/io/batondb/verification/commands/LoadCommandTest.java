package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.cli.load.RejectedRow;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.protocol.Json;
import io.batondb.verification.process.CommandResult;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Runs {@code load} and {@code loads} against one local deployment. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("process")
final class LoadCommandTest {
  @AutoClose private static final PortRange PORTS = PortRange.reserve();
  private final Path directory;
  private final CommandRunner commands;
  private @Nullable LocalDeployment deployment;

  LoadCommandTest(@TempDir Path directory) {
    this.directory = directory;
    commands = new CommandRunner(directory.resolve("pair"));
  }

  @BeforeAll
  void startDeployment() throws Exception {
    deployment =
        LocalDeployment.up(
            commands.directory(),
            LocalSettings.DEFAULT
                .withServerCount(1)
                .withPartitionCount(4)
                .withRoundTripTime(Duration.ofMillis(10))
                .withBasePort(PORTS.getBasePort()));
  }

  @AfterAll
  void stopDeployment() throws IOException {
    if (deployment != null) {
      deployment.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl"})
  void loadsAnExportBackToIdenticalRows(String format) throws IOException {
    String original = "original_" + format;
    String copy = "copy_" + format;
    for (String table : List.of(original, copy)) {
      commands.expectSuccess(
          "table create "
              + table
              + " --partition-key id --sort-key time"
              + " --columns id:text,time:timestamp,count:bigint,ratio:double,flag:boolean,data:blob,note:text");
    }
    commands.expectSuccess(
        "load "
            + original
            + " "
            + writeFile(
                """
                {"id": "", "time": "0001-01-01T00:00:00Z"}
                {"id": " a,\\"b\\"\\r\\n", "time": "1969-12-31T23:59:59.999999Z", "ratio": -0.0, "data": "", "note": ""}
                {"id": "{é😀\\u0000", "time": "+20000-01-01T00:00:00Z", "count": -9223372036854775808, "ratio": "NaN", "flag": false}
                {"id": "#", "time": "2026-03-01T00:00:00Z", "ratio": 4.9e-324, "flag": true, "data": "AP8=", "note": "null"}
                """));
    commands.expectSuccess(
        "load "
            + copy
            + " "
            + writeFile(
                commands.expectSuccess("export " + original + " --format " + format).out()));
    assertThat(exportRows(copy)).hasSize(4).isEqualTo(exportRows(original));
  }

  @Test
  void resumesAfterABadRowAndRefusesOtherContent() throws IOException {
    createTable("resumed");
    Path path = writeFile(formatCsv(3000, "a") + "x,a\n");
    assertThat(expectFailure("load resumed --load-id r --rate 5000 " + path))
        .contains(path + ":3002: column id", "--load-id r to resume");
    JsonNode report =
        commands.runForJson("load resumed --load-id r " + writeFile(formatCsv(3001, "a")));
    assertThat(report.get("rowCount").asLong()).isEqualTo(3001);
    assertThat(report.get("replicated").asBoolean()).isTrue();
    List<String> expected = exportRows("resumed");
    assertThat(expectFailure("load resumed --load-id r " + writeFile(formatCsv(3001, "b"))))
        .contains("CHUNK_MISMATCH");
    assertThat(exportRows("resumed")).hasSize(3001).isEqualTo(expected);
  }

  @Test
  void validatesWithoutWritingAndListsRejectedRows() throws IOException {
    createTable("rejected");
    Path path = writeFile("id,note\n1,a\nx,b\n3\n4,d\n");
    assertThat(expectFailure("load rejected --validate-only " + path))
        .contains(path + ":3: column id", path + ":4: the record has 1 fields");
    commands.expectStatus(ExitStatus.WRONG_USAGE, "load rejected " + path + " --rejects " + path);
    assertThat(exportRows("rejected")).isEmpty();
    Path rejects = directory.resolve("rejects.jsonl");
    commands.expectSuccess("load rejected " + path + " --rejects " + rejects);
    assertThat(Files.readAllLines(rejects))
        .extracting(line -> Json.MAPPER.readValue(line, RejectedRow.class).text())
        .containsExactly("x,b", "3");
    assertThat(exportRows("rejected")).hasSize(2);
  }

  @Test
  void failsAtItsLimitOfBadRowsAndResumesWithAHigherOne() throws IOException {
    createTable("limited");
    String load = "load limited --rejects " + directory.resolve("limited.jsonl") + " ";
    Path onlyBadRows = writeFile("id,note\nx,a\ny,b\n");
    assertThat(expectFailure(load + onlyBadRows))
        .contains("2 of the first 2 rows", "--max-rejects");
    assertThat(expectFailure(load + onlyBadRows + " --max-rejects 5"))
        .contains("all 2 rows are bad");

    load += "--load-id l " + writeFile(formatCsv(1000, "a") + "x,a\n".repeat(101));
    assertThat(expectFailure(load))
        .contains("more than --max-rejects=100", "--load-id l to resume");
    assertThat(commands.runForJson(load + " --max-rejects 101").get("rejectedRowCount").asLong())
        .isEqualTo(101);
    assertThat(exportRows("limited")).hasSize(1000);
  }

  @Test
  void refusesAFileWithoutAColumnUnlessThatIsAllowed() throws IOException {
    createTable("partial");
    commands.expectSuccess("put partial id=1 note=stored");
    Path path = writeFile("id\n1\n");
    assertThat(expectFailure("load partial " + path)).contains("[note]", "--allow-missing-columns");
    assertThat(exportRows("partial")).containsExactly("{\"id\":1,\"note\":\"stored\"}");
    commands.expectSuccess("load partial --allow-missing-columns " + path);
    assertThat(exportRows("partial")).containsExactly("{\"id\":1,\"note\":null}");
  }

  @Test
  void reportsExpiredRowsAndFilesWithoutRows() throws IOException {
    String options = " --columns id:bigint,at:timestamp --partition-key id --ttl 1h";
    commands.expectSuccess("table create by_column" + options + " --ttl-column at");
    commands.expectSuccess("table create by_version" + options);
    Path path = writeFile("id,at\n1,2001-01-01T00:00:00Z\n2,2999-01-01T00:00:00Z\n3,\n");
    Path headerOnly = writeFile("id,at\n\n");
    CommandResult result =
        commands.expectSuccess("load by_column --json %s %s".formatted(path, headerOnly));
    assertThat(result.err())
        .contains("1 of 3 rows are already past the TTL", headerOnly + " has no rows");
    assertThat(result.parseJson().get("expiredRowCount").asLong()).isEqualTo(1);
    assertThat(exportRows("by_column")).hasSize(2);

    String load = "load by_version " + path;
    assertThat(commands.expectSuccess(load).err()).doesNotContain("warning");
    load += " --as-of " + Instant.now().minus(Duration.ofHours(2));
    assertThat(commands.expectSuccess(load).err()).contains("3 of 3 rows are already past");
    assertThat(commands.expectSuccess(load + " --validate-only").err()).contains("3 of 3 rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv --max-rejects 5", "a.jsonl --null NULL", "- -"})
  void refusesArgumentsThatWouldBeIgnored(String arguments) {
    commands.expectStatus(ExitStatus.WRONG_USAGE, "load any " + arguments);
  }

  @Test
  void refusesAPutThatWouldBeMisread() {
    commands.expectSuccess(
        "table create timed --columns at:timestamp,note:text --partition-key at");
    assertThat(expectFailure("put timed at=2027-01-08T09:30:00.0000001Z"))
        .contains("finer than a microsecond");
    assertThat(expectFailure("put timed at=2027010809")).contains("both an epoch time and a date");
    assertThat(expectFailure("put timed at=1799400600 note=\ufffd")).contains("not valid UTF-8");
    assertThat(exportRows("timed")).isEmpty();
  }

  @Test
  void refusesAKeyThatIsNotValidUtf8() {
    commands.expectSuccess(
        "table create named --columns id:text,name:text --partition-key id --sort-key name");
    for (String command :
        List.of(
            "delete named a \ufffd",
            "get named \ufffd a",
            "query named \ufffd",
            "query named a --from \ufffd",
            "query named a --to \ufffd")) {
      assertThat(expectFailure(command)).contains("not valid UTF-8");
    }
  }

  @Test
  void keepsRowsWrittenAfterTheAsOfTime() throws IOException {
    createTable("versioned");
    commands.expectSuccess("put versioned id=0 note=new");
    commands.expectSuccess(
        "load versioned "
            + writeFile(formatCsv(2, "old"))
            + " --as-of "
            + Instant.now().minus(Duration.ofHours(1)));
    assertThat(exportRows("versioned"))
        .containsExactly("{\"id\":0,\"note\":\"new\"}", "{\"id\":1,\"note\":\"old\"}");
  }

  @Test
  void finishesOnTheNewActiveAfterASwitchover() throws Exception {
    commands.waitUntilHealthy();
    Future<CommandResult> load =
        startLoad("switched", "--rate 4000 --json " + writeFile(formatCsv(20_000, "a")));
    commands.expectSuccess("switchover --to west");
    assertThat(load.get().exitStatus()).as(load.get().err()).isEqualTo(ExitStatus.OK);
    assertThat(load.get().parseJson().get("replicated").asBoolean()).isTrue();
    assertThat(exportRows("switched")).hasSize(20_000);
  }

  @Test
  void cancelsARunningLoad() throws Exception {
    Path path = writeFile(formatCsv(100_000, "a"));
    Future<CommandResult> load = startLoad("cancelled", "--rate 200 " + path);
    commands.expectSuccess("loads cancel cancelled");
    assertThat(load.get().err()).contains("loadId=cancelled was cancelled");
    assertThat(expectFailure("load cancelled --load-id cancelled " + path))
        .contains("was cancelled");
    assertThat(Polling.waitUntil(CommandRunner.TIMEOUT, () -> !isOpen("cancelled"))).isTrue();
    assertThat(expectFailure("loads cancel unknown")).contains("no table has loadId=unknown");
  }

  /** Creates a table, starts a load whose id is its name, and returns once the load is open. */
  private Future<CommandResult> startLoad(String table, String arguments) throws Exception {
    createTable(table);
    var load =
        CompletableFuture.supplyAsync(
            () -> commands.run("load %s --load-id %s %s".formatted(table, table, arguments)),
            Thread.ofVirtual()::start);
    assertThat(Polling.waitUntil(CommandRunner.TIMEOUT, () -> load.isDone() || isOpen(table)))
        .isTrue();
    return load;
  }

  private boolean isOpen(String loadId) {
    return commands.runForJson("loads list").findValuesAsString("loadId").contains(loadId);
  }

  private void createTable(String table) {
    commands.expectSuccess(
        "table create " + table + " --columns id:bigint,note:text --partition-key id");
  }

  private static String formatCsv(int rowCount, String note) {
    return IntStream.range(0, rowCount)
        .mapToObj(id -> id + "," + note + "\n")
        .collect(Collectors.joining("", "id,note\n", ""));
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "rows", ".txt"), content);
  }

  private List<String> exportRows(String table) {
    return commands.expectSuccess("export " + table).out().lines().sorted().toList();
  }

  private String expectFailure(String commandLine) {
    return commands.expectStatus(ExitStatus.FAILED, commandLine).err();
  }
}
