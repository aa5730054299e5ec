package io.batondb.verification.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.verification.process.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/** Runs commands in this JVM against the local deployment in one directory. */
record CommandRunner(Path directory) {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /**
   * Splits {@code commandLine} at spaces, and adds {@code --dir} or {@code --config} unless it has
   * one.
   */
  CommandResult run(String commandLine) {
    var arguments = new ArrayList<>(List.of(commandLine.split(" ")));
    if (commandLine.startsWith("local")) {
      arguments.add("--dir=" + directory);
    } else if (!commandLine.startsWith("certs") && !commandLine.contains("--config")) {
      arguments.add("--config=" + directory.resolve("client.yaml"));
    }
    return CommandResult.execute(arguments);
  }

  CommandResult expectStatus(int expectedStatus, String commandLine) {
    CommandResult result = run(commandLine);
    assertThat(result.exitStatus())
        .as("exit status of '%s':%n%s%s", commandLine, result.out(), result.err())
        .isEqualTo(expectedStatus);
    return result;
  }

  CommandResult expectSuccess(String commandLine) {
    return expectStatus(ExitStatus.OK, commandLine);
  }

  JsonNode runForJson(String commandLine) {
    return expectSuccess(commandLine + " --json").parseJson();
  }

  void waitForStatus(String description, Predicate<JsonNode> condition)
      throws IOException, InterruptedException {
    assertThat(Polling.waitUntil(TIMEOUT, () -> condition.test(runForJson("status"))))
        .as(description)
        .isTrue();
  }

  void waitUntilHealthy() throws IOException, InterruptedException {
    waitForStatus(
        "every server is up and a switchover can run",
        status ->
            status.get("writable").asBoolean()
                && status.get("switchoverBlockers").isEmpty()
                && status.findValues("reachable").stream().allMatch(JsonNode::asBoolean));
  }
}
