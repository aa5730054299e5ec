package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.PairSession;
import io.batondb.cli.Polling;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.core.common.NodeSettings;
import io.batondb.protocol.cluster.InboundLinks;
import io.batondb.protocol.cluster.UnlinkedTable;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands of inbound links, against real processes. */
@Timeout(600)
@Tag("process")
final class InboundCommandTest {
  private static final int ROW_COUNT = 50_000;

  @TempDir Path directory;

  @Test
  void linkIsCreatedWithABackfillPausedResumedAndDropped() throws Exception {
    try (PortRange ports = PortRange.reserve();
        LocalDeployment deployment = startDeployment(ports)) {
      var commands = new CommandRunner(directory);
      String source = " --config " + deployment.getThirdClientConfigFile();
      String create =
          "inbound create feed --tables scans --target-config "
              + directory.resolve("client.yaml")
              + source;
      for (String side : List.of("", source)) {
        commands.expectSuccess(
            "table create scans --columns id:text,note:text --partition-key id" + side);
      }
      assertThat(commands.expectStatus(ExitStatus.FAILED, create).err()).contains("to-pair");
      commands.expectStatus(ExitStatus.WRONG_USAGE, "inbound create feed" + source);
      commands.expectStatus(ExitStatus.FAILED, "inbound pause feed" + source);
      commands.expectSuccess("inbound drop to-pair" + source);
      commands.expectSuccess("load scans " + writeRows() + source);
      commands.expectSuccess("delete scans 0" + source);
      // The source truncates its log after its next periodic save.
      Thread.sleep(NodeSettings.DEFAULT.checkpointInterval().plusSeconds(3));

      assertThat(commands.runForJson(create).at("/link/tables/0").asString()).isEqualTo("scans");
      commands.expectSuccess(create);
      waitForLink(commands, source, link -> link.get("pendingPositions").asLong(-1) == 0);
      assertThat(commands.expectSuccess("export scans").out().lines()).hasSize(ROW_COUNT - 1);
      assertThat(Files.readString(Path.of(deployment.getProcess("third-1").logFile())))
          .contains("backfilling");

      commands.expectSuccess("inbound pause feed" + source);
      commands.expectSuccess("table add-column scans weight:bigint" + source);
      commands.expectSuccess("put scans id=heavy weight=7" + source);
      assertThat(commands.expectSuccess("inbound list" + source).out()).contains("feed", "paused");
      commands.expectStatus(
          ExitStatus.WRONG_USAGE,
          "inbound resume feed --skip-before 2999-01-01T00:00:00Z" + source);
      assertThat(commands.expectSuccess("inbound drop fed" + source).out())
          .contains("does not exist");
      commands.expectSuccess("inbound resume feed --skip-before 2020-01-01T00:00:00Z" + source);
      waitForLink(commands, source, link -> link.get("state").asString().equals("stalled"));
      assertThat(commands.expectSuccess("inbound list" + source).out())
          .contains("lacks source columns", "2020-01-01");
      commands.expectSuccess("table add-column scans weight:bigint");
      waitForLink(commands, source, link -> link.get("pendingPositions").asLong(-1) == 0);
      assertThat(commands.expectSuccess("get scans heavy").out()).contains("7");

      commands.expectSuccess("inbound drop feed" + source);
      commands.expectSuccess("inbound drop feed" + source);
      assertThat(commands.runForJson("inbound list" + source)).isEmpty();
    }
  }

  @Test
  void linkThatWouldMissDeletesNeedsAnEmptyTableOrAcceptance() throws Exception {
    try (PortRange ports = PortRange.reserve();
        LocalDeployment deployment = startDeployment(ports)) {
      deployment.stop("third-1");
      Files.writeString(
          Path.of(deployment.getProcess("third-1").dataDirectory()).resolveSibling("config.yaml"),
          "tombstoneGraceSeconds: 1\n",
          StandardOpenOption.APPEND);
      deployment.start("third-1");
      var commands = new CommandRunner(directory);
      String source = " --config " + deployment.getThirdClientConfigFile();
      String columns = " --columns id:text --partition-key id";
      List<String> tables = List.of("kept", "renewed", "absent");
      for (String table : tables) {
        commands.expectSuccess("table create " + table + columns);
        commands.expectSuccess("table create " + table + columns + source);
        commands.expectSuccess("put " + table + " id=deleted" + source);
        assertThat(
                Polling.waitUntil(
                    CommandRunner.TIMEOUT,
                    () -> commands.expectSuccess("export " + table).out().contains("deleted")))
            .isTrue();
      }
      commands.expectSuccess("inbound drop to-pair" + source);
      for (String table : tables) {
        commands.expectSuccess("delete " + table + " deleted" + source);
      }
      waitForCollection(deployment, tables.size());
      String create =
          "inbound create feed --target-config " + directory.resolve("client.yaml") + source;

      assertThat(commands.expectStatus(ExitStatus.FAILED, create).err())
          .contains("--accept-stale-rows kept,renewed,absent");
      commands.expectSuccess("table drop renewed --confirm renewed");
      commands.expectSuccess("table create renewed" + columns);
      commands.expectSuccess("table drop absent --confirm absent");
      assertThat(commands.expectStatus(ExitStatus.FAILED, create).err()).contains("tables=[kept]");
      commands.expectSuccess(create + " --accept-stale-rows kept");
      waitForLink(commands, source, link -> link.get("pendingPositions").asLong(-1) == 0);
    }
  }

  private static void waitForCollection(LocalDeployment deployment, int tableCount)
      throws IOException, InterruptedException {
    try (var session = new PairSession(deployment.getThirdClientConfig(), CommandRunner.TIMEOUT)) {
      assertThat(
              Polling.waitUntil(
                  CommandRunner.TIMEOUT,
                  () ->
                      session
                              .call(new AdminRequest.GetLinks(), InboundLinks.class)
                              .unlinkedTables()
                              .stream()
                              .filter(UnlinkedTable::tombstonesCollected)
                              .count()
                          == tableCount))
          .isTrue();
    }
  }

  private LocalDeployment startDeployment(PortRange ports)
      throws IOException, InterruptedException {
    return LocalDeployment.up(
        directory,
        LocalSettings.DEFAULT
            .withServerCount(1)
            .withPartitionCount(4)
            .withRoundTripTime(Duration.ofMillis(10))
            .withBasePort(ports.getBasePort()));
  }

  private Path writeRows() throws IOException {
    return Files.write(
        directory.resolve("rows.csv"),
        Stream.concat(
                Stream.of("id,note"),
                IntStream.range(0, ROW_COUNT).mapToObj(id -> id + "," + "x".repeat(200)))
            .toList());
  }

  private static void waitForLink(
      CommandRunner commands, String source, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    assertThat(
            Polling.waitUntil(
                CommandRunner.TIMEOUT,
                () -> condition.test(commands.runForJson("inbound list" + source).get(0))))
        .isTrue();
  }
}
