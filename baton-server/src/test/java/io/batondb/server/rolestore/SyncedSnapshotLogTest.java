package io.batondb.server.rolestore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedSnapshotLogTest {
  @TempDir Path directory;

  @Test
  void everyNewFileIsFollowedByASyncOfItsDirectory() throws Exception {
    var syncedNames = new TreeSet<String>();
    var syncCount = new AtomicInteger();
    File database = directory.resolve("version-2").toFile();
    var log =
        new SyncedSnapshotLog(
            directory.toFile(),
            path -> {
              if (path.equals(database.toPath())) {
                syncCount.incrementAndGet();
                syncedNames.addAll(List.of(database.list()));
              }
            });

    log.save(new DataTree(), new ConcurrentHashMap<>(), false);
    assertThat(syncedNames).containsExactly("snapshot.0");
    commitTransaction(log, 1);
    assertThat(syncedNames).contains("log.1");
    commitTransaction(log, 2);
    assertThat(syncCount).hasValue(2);
    log.rollLog();
    log.commit();
    commitTransaction(log, 3);
    assertThat(syncedNames).contains("log.3");
    log.close();
  }

  private static void commitTransaction(SyncedSnapshotLog log, long zxid) throws IOException {
    var header = new TxnHeader(1, 1, zxid, 0, ZooDefs.OpCode.error);
    log.append(new Request(1, 1, header.getType(), header, new ErrorTxn(1), zxid));
    log.commit();
  }
}
