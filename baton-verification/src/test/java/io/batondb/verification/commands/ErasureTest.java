package io.batondb.verification.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.cli.Polling;
import io.batondb.cli.local.LocalDeployment;
import io.batondb.cli.local.LocalSettings;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Searches the files of both clusters for values that are deleted, purged or expired. */
@Timeout(600)
@Tag("process")
final class ErasureTest {
  private static final int ERASURE_SECONDS = 20;

  /** What the manual promises. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(ERASURE_SECONDS).plusMinutes(2);

  private static final List<String> SERVERS = List.of("east-1", "west-1");
  private static final String COLUMNS = " --columns id:text,value:blob --partition-key id";

  @TempDir Path directory;
  private final Map<String, Path> dataDirectories = new HashMap<>();

  @Test
  void removedValuesLeaveEveryFileAndOthersStay() throws Exception {
    try (PortRange ports = PortRange.reserve();
        LocalDeployment deployment = startDeployment(ports)) {
      var commands = new CommandRunner(directory);
      for (String table : List.of("permanent", "purged", "shortened")) {
        commands.expectSuccess("table create " + table + COLUMNS);
      }
      commands.expectSuccess("table create extended --ttl 1s" + COLUMNS);
      commands.expectSuccess("table set-ttl extended 1h");
      Instant overlapEnd = Instant.now().plusSeconds(16);
      putValue(commands, "permanent", "deleted");
      putValue(commands, "permanent", "kept");
      putValue(commands, "purged", "purged");
      putValue(commands, "shortened", "expired");
      assertThat(
              Polling.waitUntil(
                  CommandRunner.TIMEOUT, () -> findValue("deleted").contains("west-1/log")))
          .as("the search finds a value in a log")
          .isTrue();
      assertThat(
              Polling.waitUntil(
                  CommandRunner.TIMEOUT,
                  () -> findValue("deleted").containsAll(Set.of("east-1/rows", "west-1/rows"))))
          .as("the search finds a value in the row files")
          .isTrue();

      Thread.sleep(Math.max(0, Duration.between(Instant.now(), overlapEnd).toMillis()));
      putValue(commands, "extended", "extended");
      commands.expectSuccess("delete permanent deleted");
      commands.expectSuccess("table drop purged --confirm purged --purge");
      commands.expectStatus(ExitStatus.WRONG_USAGE, "table set-ttl shortened 2s");
      commands.expectSuccess("table set-ttl shortened 2s --confirm shortened");
      List<String> removedKeys = List.of("deleted", "purged", "expired");
      boolean erased =
          Polling.waitUntil(
              MAX_DELAY, () -> removedKeys.stream().allMatch(key -> findValue(key).isEmpty()));
      assertThat(removedKeys).allSatisfy(key -> assertThat(findValue(key)).as(key).isEmpty());
      assertThat(erased).isTrue();

      assertThat(findValue("kept")).contains("east-1/rows", "west-1/rows");
      assertThat(findValue("extended")).contains("east-1/rows", "west-1/rows");
      commands.expectSuccess("verify");
      commands.expectSuccess("switchover --to west --max-pause 1m");
      commands.expectSuccess("get permanent kept");
      commands.expectSuccess("get extended extended");
    }
  }

  private LocalDeployment startDeployment(PortRange ports)
      throws IOException, InterruptedException {
    LocalDeployment deployment =
        LocalDeployment.up(
            directory,
            LocalSettings.DEFAULT
                .withServerCount(1)
                .withPartitionCount(2)
                .withRoundTripTime(Duration.ofMillis(10))
                .withJvmOptions(List.of("-Xmx192m", "-XX:TieredStopAtLevel=1"))
                .withBasePort(ports.getBasePort()));
    for (String server : SERVERS) {
      dataDirectories.put(server, Path.of(deployment.getProcess(server).dataDirectory()));
      deployment.stop(server);
      Files.writeString(
          dataDirectories.get(server).resolveSibling("config.yaml"),
          "erasureSeconds: " + ERASURE_SECONDS + "\n",
          StandardOpenOption.APPEND);
      deployment.start(server);
    }
    return deployment;
  }

  /** Random bytes are stored as they are, whatever the compression. */
  private static byte[] createValue(String key) {
    var value = new byte[4096];
    new Random(key.hashCode()).nextBytes(value);
    return value;
  }

  private static void putValue(CommandRunner commands, String table, String key) {
    commands.expectSuccess(
        "put %s id=%s value=%s"
            .formatted(table, key, Base64.getEncoder().encodeToString(createValue(key))));
  }

  /** Returns the directories, as SERVER/NAME, with a file that has a part of the key's value. */
  private Set<String> findValue(String key) {
    String part = new String(createValue(key), 2000, 24, ISO_8859_1);
    var locations = new TreeSet<String>();
    for (String server : SERVERS) {
      Path root = dataDirectories.get(server);
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
          if (Files.readString(path, ISO_8859_1).contains(part)) {
            locations.add(server + "/" + root.relativize(path).getName(0));
          }
        }
      } catch (IOException | UncheckedIOException error) {
        // A file that has vanished may have been renamed.
        if (error instanceof NoSuchFileException
            || error.getCause() instanceof NoSuchFileException) {
          return findValue(key);
        }
        throw new IllegalStateException("cannot search directory=" + root, error);
      }
    }
    return locations;
  }
}
