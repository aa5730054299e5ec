package io.batondb.server.rolestore;

import io.batondb.storage.files.FileTrees;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Syncs what ZooKeeper does not. After a power loss, a member refuses to start if its first
 * snapshot was not synced, and forgets acknowledged transactions if a directory entry was not.
 */
class SyncedSnapshotLog extends FileTxnSnapLog {
  /** Makes the entries of a directory durable. */
  interface DirectorySync {
    void syncDirectory(Path directory) throws IOException;
  }

  private final DirectorySync directorySync;
  private boolean logFileOpen;
  private boolean logFileCreated;

  SyncedSnapshotLog(File directory) throws IOException {
    this(directory, FileTrees::syncPath);
  }

  SyncedSnapshotLog(File directory, DirectorySync directorySync) throws IOException {
    super(directory, directory);
    this.directorySync = directorySync;
  }

  /** Also syncs the data directory, from which ZooKeeper deletes the file {@code initialize}. */
  void syncDirectories() throws IOException {
    Path database = getSnapDir().toPath();
    directorySync.syncDirectory(database);
    directorySync.syncDirectory(database.resolve(".."));
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean sync)
      throws IOException {
    File snapshot = super.save(tree, sessionTimeouts, true);
    syncDirectories();
    return snapshot;
  }

  @Override
  public synchronized boolean append(Request request) throws IOException {
    boolean appended = super.append(request);
    logFileCreated |= appended && !logFileOpen;
    logFileOpen |= appended;
    return appended;
  }

  @Override
  public synchronized void commit() throws IOException {
    super.commit();
    if (logFileCreated) {
      syncDirectories();
      logFileCreated = false;
    }
  }

  @Override
  public synchronized void rollLog() throws IOException {
    super.rollLog();
    logFileOpen = false;
  }
}
