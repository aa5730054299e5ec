package io.batondb.server.rolestore;

import static io.batondb.server.rolestore.MemberManifest.NO_ZXID;

import io.batondb.protocol.BatonException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's durable state. Each change takes effect with one write of the {@link MemberManifest},
 * after its files are synced and before it is acknowledged. A member loads exactly what its
 * manifest names, or nothing. With nothing it has no vote, and its files stay as they are until a
 * quorum of the other members sends it a snapshot. See
 * journal/member-snapshot-damage-two-actives.md.
 */
final class VerifiedSnapshotLog extends SyncedSnapshotLog {
  static final String INITIALIZE_FILE = "initialize";

  private static final Logger LOGGER = LoggerFactory.getLogger(VerifiedSnapshotLog.class);

  /**
   * A snapshot is written while transactions are applied, so it may hold parts of those up to the
   * one after {@code endZxid}. It is usable once the log has them all.
   */
  private record PendingSnapshot(long zxid, long endZxid) {}

  private final Path dataDirectory;
  private final boolean hasPeers;
  private final MemberFailureGuard guard;
  private final MemberFiles files;

  /** Held while a snapshot is written, which must not block commits. Precedes this monitor. */
  private final Object snapshotLock = new Object();

  private volatile MemberManifest manifest = MemberManifest.EMPTY;

  /** The tree that the manifest describes. ZooKeeper replaces its tree to load or receive one. */
  private @Nullable DataTree verifiedTree;

  private volatile @Nullable Thread snapshotReceiver;
  private @Nullable DataTree receivedTree;
  private @Nullable PendingSnapshot pendingSnapshot;
  private long appendedZxid = NO_ZXID;

  VerifiedSnapshotLog(Path dataDirectory, boolean hasPeers, MemberFailureGuard guard)
      throws IOException {
    super(dataDirectory.toFile());
    this.dataDirectory = dataDirectory;
    this.hasPeers = hasPeers;
    this.guard = guard;
    files = new MemberFiles(this);
  }

  boolean isDiskStalled() {
    return guard.isDiskStalled();
  }

  MemberManifest getManifest() {
    return manifest;
  }

  /** Returns {@link MemberManifest#NO_ZXID} if the caller must discard {@code tree}. */
  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) {
    synchronized (snapshotLock) {
      synchronized (this) {
        rollLog();
        Path initializeFile = dataDirectory.resolve(INITIALIZE_FILE);
        String defect = loadDatabase(tree, sessions, listener);
        if (!manifest.hasDatabase() && Files.exists(initializeFile)) {
          writeSnapshot(tree, new ConcurrentHashMap<>());
          manifest = MemberManifest.EMPTY.withZxids(0, 0);
        } else if (defect != null) {
          continueWithoutDatabase(defect);
          return NO_ZXID;
        }
        resetState(tree);
        // After a failed fsync, the manifest that was read may be only in the page cache.
        writeManifest(manifest);
        guard.runOperation(
            "sync the data directory",
            () -> {
              syncDirectories();
              files.deleteEpochFiles();
              if (Files.deleteIfExists(initializeFile)) {
                syncDirectories();
              }
            });
        return manifest.lastZxid();
      }
    }
  }

  /** Returns why the database is unusable, or null if it is loaded. */
  private @Nullable String loadDatabase(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) {
    try {
      manifest = files.readManifest();
      if (!manifest.hasDatabase()) {
        return "it is empty, or has differed from a leader's";
      }
      files.loadSnapshot(manifest.snapshotZxid(), tree, sessions);
      files.replayLog(manifest.lastZxid(), tree, sessions, listener);
      return null;
    } catch (IOException e) {
      return e.toString();
    }
  }

  private void continueWithoutDatabase(String defect) {
    if (!hasPeers) {
      throw guard.reportFailure(
          BatonException.invalid(
              "dataDirectory=%s has no verified database (%s), and there is no other member to copy from; see \"A role store without its data\" in docs/recovery.md",
              dataDirectory, defect));
    }
    LOGGER.warn(
        "dataDirectory={} has no verified database ({}); this member votes once it has copied the data from a quorum of the others",
        dataDirectory,
        defect);
    resetState(null);
    if (files.hasEpochFiles()) {
      // ZooKeeper refuses to start with damaged epoch files, and an earlier manifest is stale.
      writeManifest(MemberManifest.EMPTY);
    }
    guard.runOperation("delete the epoch files", files::deleteEpochFiles);
  }

  /** Applies the logged transactions before an election. If it fails, ZooKeeper restores. */
  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    return guard.callWithTimeout(
        "read the log",
        () -> {
          files.replayLog(manifest.lastZxid(), tree, sessions, listener);
          return tree.lastProcessedZxid;
        });
  }

  /** Fails the member unless a tree at {@code zxid} is what a restart would load. */
  synchronized void requireDurable(long zxid) {
    guard.requireNoFailure();
    long lastZxid = manifest.lastZxid();
    // A new leader advances its tree to the start of its epoch, without a transaction.
    boolean startsEpoch = zxid > lastZxid && ZxidUtils.getCounterFromZxid(zxid) == 0;
    if (zxid != NO_ZXID && (appendedZxid != lastZxid || (zxid != lastZxid && !startsEpoch))) {
      throw guard.reportFailure(
          new IllegalStateException(
              "appliedZxid=0x%x and appendedZxid=0x%x are not the manifest's lastZxid=0x%x"
                  .formatted(zxid, appendedZxid, lastZxid)));
    }
  }

  /**
   * Gives up the vote durably and fails the member. No file is deleted: the leader may be wrong.
   */
  synchronized RuntimeException reportDivergence(long zxid) {
    writeManifest(manifest.withZxids(NO_ZXID, NO_ZXID));
    return guard.reportFailure(
        new IllegalStateException(
            "the database differs from the leader's at zxid=0x%x".formatted(zxid)));
  }

  @Override
  public synchronized boolean append(Request request) {
    // The leader also passes its reads through the log's thread.
    if (request.getHdr() == null) {
      return false;
    }
    appendedZxid = request.getHdr().getZxid();
    return guard.callOperation("append to the log", () -> super.append(request));
  }

  @Override
  public synchronized void rollLog() {
    guard.runOperation("roll the log", super::rollLog);
  }

  @Override
  public synchronized void commit() throws IOException {
    try {
      guard.runOperation("sync the log", super::commit);
      recordSyncedLog();
    } catch (RuntimeException e) {
      // ZooKeeper's shutdown commits too, and continues only after an IOException.
      throw new IOException(e);
    }
  }

  private void recordSyncedLog() {
    // The history of a new leader takes effect together with its epoch.
    if (ZxidUtils.getEpochFromZxid(appendedZxid) != manifest.currentEpoch()) {
      return;
    }
    PendingSnapshot snapshot = pendingSnapshot;
    if (snapshot == null || appendedZxid <= snapshot.endZxid()) {
      writeManifest(manifest.withZxids(manifest.snapshotZxid(), appendedZxid));
      return;
    }
    pendingSnapshot = null;
    writeManifest(manifest.withZxids(snapshot.zxid(), appendedZxid));
    guard.runOperation("delete old files", () -> files.deleteFilesBefore(snapshot.zxid()));
  }

  synchronized void setAcceptedEpoch(long epoch) {
    writeManifest(manifest.withEpochs(epoch, manifest.currentEpoch()));
  }

  /** Completes a synchronization, whose snapshot or transactions are synced already. */
  void setCurrentEpoch(long epoch) {
    synchronized (snapshotLock) {
      synchronized (this) {
        MemberManifest next = manifest.withEpochs(manifest.acceptedEpoch(), epoch);
        DataTree tree = receivedTree;
        if (tree == null) {
          writeManifest(next.withZxids(next.snapshotZxid(), appendedZxid));
          return;
        }
        rollLog();
        writeManifest(next.withZxids(tree.lastProcessedZxid, tree.lastProcessedZxid));
        resetState(tree);
        guard.runOperation("sync the data directory", this::syncDirectories);
      }
    }
  }

  /** Declares that the next snapshot of the calling thread is the leader's. */
  void beginSnapshotTransfer() {
    snapshotReceiver = Thread.currentThread();
  }

  boolean isReceivingSnapshot() {
    return snapshotReceiver != null;
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
    synchronized (snapshotLock) {
      long zxid = tree.lastProcessedZxid;
      boolean received = Thread.currentThread().equals(snapshotReceiver);
      synchronized (this) {
        if (received) {
          receivedTree = tree;
          pendingSnapshot = null;
        }
        // After a failed write, ZooKeeper can rename the partial file over an intact one.
        if (hasSnapshot(zxid) || !(received || tree.equals(verifiedTree))) {
          return files.getSnapshotFile(zxid);
        }
      }
      File file = writeSnapshot(tree, sessions);
      synchronized (this) {
        pendingSnapshot =
            new PendingSnapshot(MemberFiles.parseSnapshotZxid(file), tree.lastProcessedZxid);
      }
      return file;
    }
  }

  private boolean hasSnapshot(long zxid) {
    return verifiedTree != null
        && (zxid == manifest.snapshotZxid()
            || (pendingSnapshot != null && zxid == pendingSnapshot.zxid()));
  }

  private File writeSnapshot(DataTree tree, ConcurrentHashMap<Long, Integer> sessions) {
    return guard.callOperation("write a snapshot", () -> super.save(tree, sessions, true));
  }

  /** Continues from the manifest, which describes {@code tree}, or without a database. */
  private void resetState(@Nullable DataTree tree) {
    verifiedTree = tree;
    snapshotReceiver = null;
    receivedTree = null;
    pendingSnapshot = null;
    appendedZxid = tree == null ? NO_ZXID : manifest.lastZxid();
    if (tree != null) {
      guard.runOperation("delete unused files", () -> files.trimToManifest(manifest));
    }
  }

  private void writeManifest(MemberManifest next) {
    guard.runOperation("write the manifest", () -> next.writeFile(getSnapDir().toPath()));
    manifest = next;
  }
}
