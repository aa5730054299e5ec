package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.core.NodeSettings;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands of inbound links, against real processes. */
@Timeout(600)
final class InboundCommandTest {
  private static final int ROW_COUNT = 50_000;

  @TempDir Path directory;

  @Test
  void linkIsCreatedWithABackfillPausedResumedAndDropped() throws Exception {
    try (PortRange ports = PortRange.reserve();
        LocalDeployment deployment =
            LocalDeployment.up(
                directory,
                LocalSettings.DEFAULT
                    .withServerCount(1)
                    .withPartitionCount(4)
                    .withRoundTripTime(Duration.ofMillis(10))
                    .withBasePort(ports.getBasePort()))) {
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
      Thread.sleep(NodeSettings.DEFAULT.saveInterval().plusSeconds(3));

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
