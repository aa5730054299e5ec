package io.batondb.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.cli.ExitStatus;
import io.batondb.verification.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tarball outside the checkout. */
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
