package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.ProcessStatus;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The life cycle of a local deployment. */
@Timeout(600)
@Tag("process")
final class LocalCommandTest {
  @AutoClose private static final PortRange PORTS = PortRange.reserve();
  private final int basePort = PORTS.getBasePort();
  private final String upCommand =
      "local up --servers 1 --partitions 2 --rtt 10ms --base-port " + basePort;
  private final Path directory;
  private final CommandRunner commands;

  LocalCommandTest(@TempDir Path directory) {
    this.directory = directory;
    commands = new CommandRunner(directory);
  }

  @AfterEach
  void stopProcesses() {
    commands.expectSuccess("local down");
  }

  @Test
  void restartKeepsRowsAndRoles() throws Exception {
    assertThat(commands.runForJson(upCommand))
        .hasSize(10)
        .allMatch(process -> process.get("running").asBoolean());
    commands.expectSuccess("table create items --columns id:text --partition-key id");
    commands.expectSuccess("put items id=a");
    commands.expectSuccess("switchover --to west");

    LocalDeployment deployment = LocalDeployment.open(directory);
    commands.expectSuccess("local stop east-1 --kill");
    commands.expectSuccess("local stop west-1");
    JsonNode killed = commands.runForJson("local ps").get(0);
    assertThat(killed.get("name").asString()).isEqualTo("east-1");
    assertThat(killed.get("running").asBoolean()).isFalse();
    commands.expectStatus(ExitStatus.WRONG_USAGE, "local start east-9");
    assertThat(commands.runForJson("local start east-1 west-1"))
        .allMatch(process -> process.get("running").asBoolean());

    deployment.pause("third-1");
    assertThat(commands.runForJson("local down").get("stopped")).hasSize(10);
    assertThat(deployment.list()).noneMatch(ProcessStatus::running);
    assertThat(commands.expectStatus(ExitStatus.FAILED, "status --timeout 1s").err())
        .contains("127.0.0.1:");
    assertThat(commands.expectStatus(ExitStatus.FAILED, "local up --partitions 8").err())
        .contains("--partitions 2", "--partitions 8");

    commands.expectSuccess("local up");
    assertThat(commands.runForJson("status").at("/clusters/west/role").asString())
        .isEqualTo("Active");
    assertThat(commands.runForJson("get items a").get("id").asString()).isEqualTo("a");
  }

  @Test
  void busyPortIsNamedBeforeAnythingStarts() throws IOException {
    try (var occupied = new ServerSocket(basePort + 2, 1, InetAddress.getLoopbackAddress())) {
      assertThat(commands.expectStatus(ExitStatus.FAILED, upCommand).err())
          .contains("west-1 cannot listen on port " + occupied.getLocalPort());
    }
    assertThat(directory.resolve("deployment.json")).doesNotExist();
  }

  @Test
  void failedStartShowsTheLogLeavesNoProcessAndCanBeRepeated() throws IOException {
    assertThat(
            commands
                .expectStatus(ExitStatus.FAILED, upCommand + " --jvm-option=-XX:+NoSuchOption")
                .err())
        .contains("has exited", "output.log", "NoSuchOption");
    assertThat(LocalDeployment.open(directory).list()).noneMatch(ProcessStatus::running);
    assertThat(commands.runForJson(upCommand))
        .allMatch(process -> process.get("running").asBoolean());
  }

  @Test
  void foreignFilesAreNeverReplaced() throws IOException {
    Path file =
        Files.writeString(
            Files.createDirectories(directory.resolve("east-1")).resolve("notes.txt"), "mine");
    assertThat(commands.expectStatus(ExitStatus.FAILED, upCommand).err()).contains("east-1 exists");
    assertThat(file).hasContent("mine");
  }
}
