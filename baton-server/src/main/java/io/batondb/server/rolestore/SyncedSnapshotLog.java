package io.batondb.server.rolestore;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Syncs every snapshot. ZooKeeper does not sync a new member's first one, and after a power loss it
 * refuses to start with a transaction log and no valid snapshot.
 */
final class SyncedSnapshotLog extends FileTxnSnapLog {
  SyncedSnapshotLog(File directory) throws IOException {
    super(directory, directory);
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean sync)
      throws IOException {
    return super.save(tree, sessionTimeouts, true);
  }
}
