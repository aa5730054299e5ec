package io.batondb.server.rolestore;

import static io.batondb.server.rolestore.MemberManifest.NO_ZXID;
import static org.apache.zookeeper.server.persistence.FileSnap.SNAPSHOT_FILE_PREFIX;
import static org.apache.zookeeper.server.persistence.FileTxnLog.LOG_FILE_PREFIX;
import static org.apache.zookeeper.server.quorum.QuorumPeer.ACCEPTED_EPOCH_FILENAME;
import static org.apache.zookeeper.server.quorum.QuorumPeer.CURRENT_EPOCH_FILENAME;

import io.batondb.storage.files.FileTrees;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog.PlayBackListener;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnHeader;

/**
 * Verifies and deletes a member's snapshots and logs. ZooKeeper's own reader skips a damaged
 * snapshot, takes a damaged record for the end of its log, and only logs a digest mismatch.
 */
final class MemberFiles {
  private final FileTxnSnapLog log;
  private final Path directory;

  MemberFiles(FileTxnSnapLog log) {
    this.log = log;
    directory = log.getSnapDir().toPath();
  }

  /**
   * Reads the manifest. A directory with ZooKeeper's epoch files was last written by a release
   * without manifests, so its manifest is derived from its newest snapshot and its whole log.
   */
  MemberManifest readManifest() throws IOException {
    long snapshotZxid = findLastZxid(SNAPSHOT_FILE_PREFIX, Long.MAX_VALUE);
    if (snapshotZxid == NO_ZXID && Files.notExists(directory.resolve(MemberManifest.FILE_NAME))) {
      return MemberManifest.EMPTY;
    }
    if (!hasEpochFiles()) {
      return MemberManifest.readFile(directory);
    }
    var tree = new DataTree();
    var sessions = new HashMap<Long, Integer>();
    loadSnapshot(snapshotZxid, tree, sessions);
    applyTransactions(Long.MAX_VALUE, tree, sessions, (_, _, _) -> {});
    long acceptedEpoch = readEpoch(ACCEPTED_EPOCH_FILENAME);
    long currentEpoch = readEpoch(CURRENT_EPOCH_FILENAME);
    long lastZxid = tree.lastProcessedZxid;
    if (acceptedEpoch < currentEpoch || currentEpoch < ZxidUtils.getEpochFromZxid(lastZxid)) {
      throw new IOException(
          "acceptedEpoch=%d, currentEpoch=%d and lastZxid=0x%x contradict each other"
              .formatted(acceptedEpoch, currentEpoch, lastZxid));
    }
    return new MemberManifest(acceptedEpoch, currentEpoch, snapshotZxid, lastZxid);
  }

  boolean hasEpochFiles() {
    return Files.exists(directory.resolve(CURRENT_EPOCH_FILENAME));
  }

  private long readEpoch(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    try {
      return Long.parseLong(Files.readString(file).strip());
    } catch (NumberFormatException e) {
      throw new IOException("file=%s holds no epoch".formatted(file), e);
    }
  }

  File getSnapshotFile(long zxid) {
    return directory.resolve(Util.makeSnapshotName(zxid)).toFile();
  }

  void loadSnapshot(long zxid, DataTree tree, Map<Long, Integer> sessions) throws IOException {
    File file = getSnapshotFile(zxid);
    var reader =
        new FileSnap(directory.toFile()) {
          @Override
          protected List<File> findNValidSnapshots(int count) {
            return List.of(file);
          }
        };
    try {
      reader.deserialize(tree, sessions);
    } catch (IOException | RuntimeException e) {
      // ZooKeeper parses the file before it compares the checksum.
      throw new IOException("file=%s is missing, unreadable or damaged".formatted(file), e);
    }
  }

  /** Advances {@code tree} to {@code lastZxid}, and reads no record after that one. */
  void replayLog(
      long lastZxid, DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    if (tree.lastProcessedZxid < lastZxid) {
      applyTransactions(lastZxid, tree, sessions, listener);
      if (tree.lastProcessedZxid != lastZxid) {
        throw new IOException(
            "the log ends at zxid=0x%x instead of lastZxid=0x%x"
                .formatted(tree.lastProcessedZxid, lastZxid));
      }
    }
    DataTree.ZxidDigest snapshotEnd = tree.getDigestFromLoadedSnapshot();
    if (snapshotEnd != null) {
      throw new IOException(
          "the log lacks zxid=0x%x, at which the snapshot ends".formatted(snapshotEnd.getZxid()));
    }
  }

  private void applyTransactions(
      long maxZxid, DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    try (TxnIterator records = log.readTxnLog(tree.lastProcessedZxid + 1)) {
      boolean hasRecord = records.getHeader() != null;
      while (hasRecord) {
        TxnHeader header = records.getHeader();
        long zxid = header.getZxid();
        requireSuccessor(tree.lastProcessedZxid, zxid);
        log.processTransaction(header, tree, sessions, records.getTxn());
        if (!tree.compareDigest(header, records.getTxn(), records.getDigest())) {
          throw new IOException("the digest at zxid=0x%x is not the leader's".formatted(zxid));
        }
        listener.onTxnLoaded(header, records.getTxn(), records.getDigest());
        hasRecord = zxid < maxZxid && records.next();
      }
    } catch (KeeperException | RuntimeException e) {
      throw new IOException(
          "the log is damaged after zxid=0x%x: %s".formatted(tree.lastProcessedZxid, e), e);
    }
  }

  private static void requireSuccessor(long previousZxid, long zxid) throws IOException {
    boolean startsEpoch = zxid > previousZxid && ZxidUtils.getCounterFromZxid(zxid) == 1;
    if (zxid != previousZxid + 1 && !startsEpoch) {
      throw new IOException(
          "the log has a gap between zxid=0x%x and zxid=0x%x".formatted(previousZxid, zxid));
    }
  }

  /** Removes whatever {@code manifest} does not include. The caller syncs the directory. */
  void trimToManifest(MemberManifest manifest) throws IOException {
    deleteFiles(SNAPSHOT_FILE_PREFIX, zxid -> zxid != manifest.snapshotZxid());
    if (manifest.lastZxid() == manifest.snapshotZxid()) {
      deleteFiles(LOG_FILE_PREFIX, _ -> true);
      return;
    }
    deleteFilesBefore(manifest.snapshotZxid());
    deleteFiles(LOG_FILE_PREFIX, zxid -> zxid > manifest.lastZxid());
    try (var writer = new FileTxnLog(directory.toFile())) {
      writer.truncate(manifest.lastZxid());
    }
    for (Path file : listFiles(LOG_FILE_PREFIX)) {
      FileTrees.syncPath(file);
    }
  }

  /** Deletes the files that the snapshot of {@code snapshotZxid} replaces. */
  void deleteFilesBefore(long snapshotZxid) throws IOException {
    long firstLogZxid = findLastZxid(LOG_FILE_PREFIX, snapshotZxid + 1);
    deleteFiles(SNAPSHOT_FILE_PREFIX, zxid -> zxid != NO_ZXID && zxid < snapshotZxid);
    deleteFiles(LOG_FILE_PREFIX, zxid -> zxid < firstLogZxid);
  }

  /** The first file marks a directory without a manifest, which needs the second one too. */
  void deleteEpochFiles() throws IOException {
    for (String fileName : List.of(CURRENT_EPOCH_FILENAME, ACCEPTED_EPOCH_FILENAME)) {
      if (Files.deleteIfExists(directory.resolve(fileName))) {
        FileTrees.syncPath(directory);
      }
    }
  }

  private long findLastZxid(String prefix, long maxZxid) throws IOException {
    return listFiles(prefix).stream()
        .mapToLong(file -> parseZxid(file, prefix))
        .filter(zxid -> zxid <= maxZxid)
        .max()
        .orElse(NO_ZXID);
  }

  private void deleteFiles(String prefix, LongPredicate zxidFilter) throws IOException {
    for (Path file : listFiles(prefix)) {
      if (zxidFilter.test(parseZxid(file, prefix))) {
        Files.delete(file);
      }
    }
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix + ".")).toList();
    }
  }

  static long parseSnapshotZxid(File file) {
    return parseZxid(file.toPath(), SNAPSHOT_FILE_PREFIX);
  }

  /** Returns {@link MemberManifest#NO_ZXID} for an unfinished snapshot. */
  private static long parseZxid(Path file, String prefix) {
    String name = file.getFileName().toString();
    return name.endsWith(".tmp") ? NO_ZXID : Util.getZxidFromName(name, prefix);
  }
}
