package io.batondb.server.rolestore;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("extended")
final class RoleStoreMemberTest {
  @TempDir Path directory;

  /**
   * ZooKeeper syncs a snapshot exactly if it writes it through a temporary file, which it renames
   * after the sync. Only Linux reports every such file.
   */
  @Test
  @EnabledOnOs(OS.LINUX)
  void firstSnapshotIsSyncedBeforeItGetsItsName() throws Exception {
    Path database = Files.createDirectories(directory.resolve("member1/version-2"));
    var createdNames = new ArrayList<String>();
    try (WatchService watcher = database.getFileSystem().newWatchService()) {
      database.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      try (var ensemble = new TestEnsemble(directory, 1)) {
        ensemble.waitForLeader();
      }
      while (!createdNames.contains("snapshot.0")) {
        WatchKey key = watcher.take();
        key.pollEvents().forEach(event -> createdNames.add(event.context().toString()));
        key.reset();
      }
    }

    assertThat(createdNames)
        .filteredOn(name -> name.startsWith("snapshot."))
        .startsWith("snapshot.0.tmp", "snapshot.0");
  }
}
