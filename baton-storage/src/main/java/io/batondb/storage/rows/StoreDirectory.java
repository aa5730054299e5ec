package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** The files that the row store keeps beside RocksDB's. */
record StoreDirectory(Path path) {
  private static final String CORRUPTION_MARKER = "CORRUPT";

  /** Returns a file that a flush writes before RocksDB ingests it. */
  Path getStagingFile(long fileIndex) {
    return path.resolve("flush-" + fileIndex + ".tmp");
  }

  /**
   * Creates the directory if necessary, and refuses one that RocksDB would take for new although it
   * has rows.
   */
  void prepareForOpen() throws IOException {
    Files.createDirectories(path);
    FileTrees.syncPath(path.toAbsolutePath().resolve(".."));
    Path marker = path.resolve(CORRUPTION_MARKER);
    if (Files.exists(marker)) {
      throw new CorruptRowStoreException(
          path, "an earlier run found: " + Files.readString(marker), null);
    }
    if (!Files.exists(path.resolve("CURRENT")) && hasTableFiles()) {
      throw new CorruptRowStoreException(path, "the file CURRENT is missing", null);
    }
  }

  /**
   * Deletes the staging files of a crashed run. The caller must hold RocksDB's lock, or they may
   * belong to a running store.
   */
  void deleteStagingFiles() throws IOException {
    for (Path file : listStagingFiles()) {
      Files.delete(file);
    }
  }

  List<Path> listStagingFiles() throws IOException {
    try (DirectoryStream<Path> stagingFiles = Files.newDirectoryStream(path, "flush-*.tmp")) {
      return StreamSupport.stream(stagingFiles.spliterator(), false).toList();
    }
  }

  boolean hasTableFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.anyMatch(file -> file.toString().endsWith(".sst"));
    }
  }

  /**
   * Returns the exception to report for {@code failure}. Damage that belongs to no family of rows
   * is also recorded, so that the next start replaces the store instead of failing on the same
   * block again.
   */
  IOException translateFailure(RocksDBException failure) {
    return isDamage(failure) ? recordCorruption(failure) : wrapFailure(failure);
  }

  /** Makes every later open fail, and returns the exception to report for {@code failure}. */
  CorruptRowStoreException recordCorruption(Exception failure) {
    String reason = String.valueOf(failure.getMessage());
    var corruption = new CorruptRowStoreException(path, reason, failure);
    try {
      FileTrees.syncPath(Files.writeString(path.resolve(CORRUPTION_MARKER), reason));
      FileTrees.syncPath(path);
    } catch (IOException markerFailure) {
      corruption.addSuppressed(markerFailure);
    }
    return corruption;
  }

  /** Returns an exception that names this directory. */
  IOException wrapFailure(Exception failure) {
    return new IOException(
        "the row store in directory=%s failed: %s".formatted(path, failure.getMessage()), failure);
  }

  /** Returns whether {@code failure} says that a file is damaged, unreadable or missing. */
  static boolean isDamage(RocksDBException failure) {
    Status status = failure.getStatus();
    String reason = String.valueOf(failure.getMessage());
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || (status.getCode() == Status.Code.IOError
                && (reason.contains("No such file or directory")
                    || reason.contains("While pread"))));
  }
}
