package io.batondb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.protocol.Json;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the tarball outside the checkout. */
@Tag("process")
class ReleaseIT {
  private static Release release;

  @BeforeAll
  static void unpackRelease(@TempDir Path directory) throws Exception {
    release = Release.unpack(directory);
  }

  @Test
  void demoPasses() throws Exception {
    try (var ports = PortRange.reserve()) {
      assertThat(release.runBaton("demo --base-port " + ports.getBasePort()))
          .contains("Switchover to west", "The demo passed.");
    }
  }

  @Test
  void versionIsPrinted() throws Exception {
    assertThat(release.runBaton("--version")).containsPattern("BatonDB \\d+\\.\\d+\\.\\d+");
  }

  @Test
  void serverNamesTheKeyAndValueOfAConfigurationError() throws Exception {
    Files.writeString(
        release.getWorkingDirectory().resolve("server.yaml"),
        Files.readString(release.home().resolve("conf/server.yaml")) + "ioThreads: -1\n");
    assertThat(release.startBaton("server --config server.yaml").waitForExit(ExitStatus.FAILED))
        .contains("server.yaml", "ioThreads=-1");
  }

  @Test
  void classPathOfServersHasNoLibraryOfYcsb() {
    assertThat(release.home().resolve("ycsb/lib").toFile().list()).contains("core-0.17.0.jar");
    assertThat(release.home().resolve("lib").toFile().list())
        .noneMatch(name -> name.matches("core-.*|htrace.*|.*-asl-.*|junit.*"));
  }

  @Test
  void nodesHaveNoToolsOnTheirClassPath() throws Exception {
    for (String name : List.of("server", "role-store")) {
      ProcessBuilder command = release.createCommand("batondb/bin/baton " + name + " --help");
      command.environment().put("BATON_JAVA_OPTIONS", "-XshowSettings:properties");
      String output = Program.start(name, command).waitForExit(0);
      assertThat(output).contains("Usage: baton " + name, "--config", "--insecure");
      assertNodeWithoutTools(output);
    }
  }

  @Test
  void localNodesHaveNoToolsOnTheirClassPath() throws Exception {
    try (var ports = PortRange.reserve()) {
      try {
        release.runBaton("local up --dir local --servers 1 --base-port " + ports.getBasePort());
        for (String name : List.of("east-1", "west-1", "east-store")) {
          JsonNode identity =
              Json.MAPPER.readTree(
                  release.getWorkingDirectory().resolve("local", name, "pid.json"));
          ProcessBuilder command =
              release.createCommand("ps -ww -o args= -p " + identity.get("pid").asLong());
          assertNodeWithoutTools(Program.start("ps", command).waitForExit(0));
        }
      } finally {
        release.runBaton("local down --dir local");
      }
    }
  }

  private static void assertNodeWithoutTools(String jvmDescription) {
    assertThat(jvmDescription)
        .contains("io.batondb.server.main.NodeMain", "lib/baton-server-")
        .doesNotContain("lib/baton-cli-", "lib/baton-bench-", "lib/*");
  }

  @Test
  void noLinkOfTheManualOrTheJournalIsDead() throws IOException {
    try (Stream<Path> files = Files.walk(release.home())) {
      List<Path> pages = files.filter(file -> file.toString().endsWith(".md")).toList();
      assertThat(pages)
          .contains(
              release.home().resolve("docs/security.md"),
              release.home().resolve("journal/security.md"));
      assertThat(
              pages.stream().flatMap(page -> MarkdownPage.readPage(page).listDeadLinks().stream()))
          .isEmpty();
    }
  }

  @Test
  void clientHasJavadoc() throws IOException {
    try (Stream<Path> files = Files.walk(release.home().resolve("maven/io/batondb/baton-client"))) {
      Path jar =
          files.filter(file -> file.toString().endsWith("-javadoc.jar")).findAny().orElseThrow();
      try (var archive = new ZipFile(jar.toFile())) {
        assertThat(archive.getEntry("io/batondb/client/BatonClient.html")).isNotNull();
      }
    }
  }
}
