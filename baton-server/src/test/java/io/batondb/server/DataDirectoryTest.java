package io.batondb.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.core.control.topology.Placement;
import io.batondb.protocol.Json;
import io.batondb.protocol.Release;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path directory;

  private static Topology createTopology(String pairId) {
    return Placement.createTopology(
        pairId,
        List.of(new ServerInfo(1, "east-1", "east", "a", "127.0.0.1:1", "http://127.0.0.1:2")),
        1);
  }

  @Test
  void claimedDirectoryRefusesOtherServersAndPairs() throws Exception {
    DataDirectory.open(directory, "east-1").claimForPair(createTopology("first"));
    assertThatThrownBy(() -> DataDirectory.open(directory, "east-2"))
        .hasMessageContaining("belongs to server=east-1");
    var reopened = DataDirectory.open(directory, "east-1");
    reopened.claimForPair(createTopology("first"));
    assertThatThrownBy(() -> reopened.claimForPair(createTopology("second")))
        .hasMessageContaining("belongs to pairId=first");
  }

  @Test
  void mistypedNameDoesNotClaimTheDirectory() throws Exception {
    assertThatThrownBy(
            () -> DataDirectory.open(directory, "eats-1").claimForPair(createTopology("first")))
        .hasMessageContaining("name=eats-1");
    DataDirectory.open(directory, "east-1").claimForPair(createTopology("first"));
    assertThat(directory.resolve("identity.json")).content().contains("east-1");
  }

  @Test
  void refusesDirectoryWithOtherFiles() throws Exception {
    Files.writeString(directory.resolve("notes.txt"), "");
    assertThatThrownBy(() -> DataDirectory.open(directory, "east-1"))
        .hasMessageContaining("file=notes.txt");
  }

  @Test
  void setsDataAsideAfterDamagedIdentityAndRefusesUnknownFormat() throws Exception {
    DataDirectory.open(directory, "east-1").claimForPair(createTopology("first"));
    Path file = directory.resolve("identity.json");
    String identity = Files.readString(file);
    for (String damaged : List.of("", "null", "{", identity.replace("first", "firsu"))) {
      Files.writeString(file, damaged);
      Files.writeString(
          Files.createDirectories(directory.resolve("log")).resolve("segment"), "old");

      assertThat(DataDirectory.open(directory, "east-1").getLogDirectory()).doesNotExist();
    }
    try (Stream<Path> files = Files.walk(directory.resolve("set-aside"))) {
      assertThat(files.filter(Files::isRegularFile)).hasSize(4);
    }
    Files.writeString(file, identity.replace("\"formatVersion\":3", "\"formatVersion\":4"));
    assertThatThrownBy(() -> DataDirectory.open(directory, "east-1"))
        .hasMessageContainingAll("formatVersion=4", "expected 1 to 3");
  }

  @Test
  void directoryOfAnEarlierReleaseGetsAVersionThatThisReleaseAloneOpens() throws Exception {
    Path file = directory.resolve("identity.json");
    Files.write(file, Json.encode(DataDirectory.Identity.create(1, "pair", "east-1", 0, null)));
    Path rows = Files.createDirectory(directory.resolve("rows"));

    DataDirectory.open(directory, "east-1");

    assertThat(file)
        .hasBinaryContent(
            Json.encode(
                DataDirectory.Identity.create(3, "pair", "east-1", 1, Release.CURRENT.version())));
    assertThat(rows).exists();
  }

  private Path linkLogDirectory(Path otherDisk) throws IOException {
    DataDirectory.open(directory, "east-1").claimForPair(createTopology("first"));
    Files.writeString(otherDisk.resolve("segment"), "old");
    return Files.createSymbolicLink(directory.resolve("log"), otherDisk);
  }

  @Test
  void linkedLogDirectoryStaysOnItsDisk(@TempDir Path otherDisk) throws Exception {
    Path link = linkLogDirectory(otherDisk);
    var opened = DataDirectory.open(directory, "east-1");

    opened.quarantineData("the first damage");
    opened.quarantineData("the second damage");

    assertThat(link).isSymbolicLink();
    assertThat(link.resolve("segment")).doesNotExist();
    assertThat(otherDisk).isDirectoryRecursivelyContaining("glob:**/set-aside/*/segment");
    opened.deleteQuarantine();
    assertThat(otherDisk).isEmptyDirectory();
  }

  @Test
  void openCompletesAnInterruptedQuarantineOfALinkedDirectory(@TempDir Path otherDisk)
      throws Exception {
    Path link = linkLogDirectory(otherDisk);
    Files.writeString(Files.createDirectory(link.resolve("set-aside.tmp")).resolve("moved"), "");

    DataDirectory.open(directory, "east-1");

    assertThat(otherDisk.toFile().list()).containsExactly("set-aside");
    assertThat(otherDisk).isDirectoryRecursivelyContaining("glob:**/set-aside/*/segment");
  }

  @Test
  void serverRefusesPublicAddressBeforeItTouchesTheDirectory() {
    var access = new RoleStoreAccess(List.of("127.0.0.1:1"), List.of(), "/baton/test");
    var config =
        new ServerConfig(
            "east-1", "0.0.0.0:13001", "127.0.0.1:13002", directory, access, Map.of(), 0);
    assertThatThrownBy(() -> BatonServer.start(config, false))
        .hasMessageContainingAll("address=0.0.0.0:13001", "--insecure");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void releaseCanGoBackUntilTheLevelIsRaised() throws Exception {
    var first = new Release("1.0", 1, 1);
    var second = new Release("2.0", 1, 2);
    var third = new Release("3.0", 2, 3);
    DataDirectory.open(directory, "east-1", first).claimForPair(createTopology("pair"));
    DataDirectory.open(directory, "east-1", second).raiseFeatureLevel(1);
    DataDirectory.open(directory, "east-1", first);
    assertThatThrownBy(() -> DataDirectory.open(directory, "east-1", third))
        .hasMessageContainingAll(
            "version=1.0 has featureLevel=1", "3.0", "featureLevels=2..3", "first upgrade");

    DataDirectory.open(directory, "east-1", second).raiseFeatureLevel(2);

    assertThatThrownBy(() -> DataDirectory.open(directory, "east-1", first))
        .hasMessageContainingAll(
            "version=2.0 has featureLevel=2", "1.0", "featureLevels=1..1", "cannot be undone");
    DataDirectory.open(directory, "east-1", third);
    assertThat(directory.resolve("set-aside")).doesNotExist();
  }
}
