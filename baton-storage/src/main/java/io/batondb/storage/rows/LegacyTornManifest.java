package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a MANIFEST whose last append has kept its length in a power loss, but not all of its
 * sectors, which read as zeros or stale bytes. RocksDB takes that record for corrupt, and ignores a
 * short one.
 */
final class LegacyTornManifest {
  private static final Logger LOGGER = LoggerFactory.getLogger(LegacyTornManifest.class);
  private static final int SECTOR_BYTES = 512;

  /**
   * The column family id in an ingested file's properties. A compaction's output has a real one.
   */
  private static final int UNKNOWN_FAMILY_ID = Integer.MAX_VALUE;

  private LegacyTornManifest() {}

  /**
   * Truncates the torn end of each MANIFEST, and returns whether there was any. An intact record
   * may end in zeros too, so only an open that has found damage may call this.
   */
  static boolean truncateTornAppend(StoreDirectory directory) throws IOException {
    boolean truncated = false;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.path(), "MANIFEST-*")) {
      for (Path file : files) {
        byte[] contents = Files.readAllBytes(file);
        int length = findWrittenLength(contents);
        var records = new LegacyManifestRecords(contents);
        OptionalInt tailOffset = records.findInvalidTail();
        if (tailOffset.isPresent()
            && isCompleteManifest(
                directory,
                Arrays.copyOf(contents, tailOffset.getAsInt()),
                records.hasRecordInTail())) {
          length = tailOffset.getAsInt();
        }
        if (length < contents.length) {
          LOGGER.warn("file={} is torn; truncating it to length={}", file, length);
          try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(length).force(true);
          }
          truncated = true;
        }
      }
    }
    return truncated;
  }

  /**
   * Returns whether the files prove that nothing has relied on a record after {@code prefix}. A
   * completed compaction or drop has deleted files that it lists. A completed checkpoint has left a
   * file that it lacks, and has deleted that file's staging link.
   *
   * @param hasLaterRecords whether the tail has several records, so that a compaction may have
   *     merged its checkpoints with each other
   */
  private static boolean isCompleteManifest(
      StoreDirectory directory, byte[] prefix, boolean hasLaterRecords) throws IOException {
    Path trial = Files.createDirectories(directory.path().resolve("manifest-trial"));
    try (var options = LegacyStore.createOptions();
        DirectoryStream<Path> tables = Files.newDirectoryStream(directory.path(), "*.sst")) {
      Files.write(trial.resolve("MANIFEST-000001"), prefix);
      Files.writeString(trial.resolve("CURRENT"), "MANIFEST-000001\n");
      Set<String> missingNames = new HashSet<>(listTableNames(trial));
      for (Path table : tables) {
        if (!missingNames.remove(table.getFileName().toString())
            && !hasStagingLink(directory, table)
            && isCheckpoint(options, table, hasLaterRecords)) {
          return false;
        }
      }
      return missingNames.isEmpty();
    } catch (RocksDBException failure) {
      if (LegacyStore.isDamage(failure)) {
        return false;
      }
      throw directory.wrapFailure(failure);
    } finally {
      FileTrees.deleteTree(trial);
    }
  }

  /** Returns the names of the table files in the MANIFEST of {@code directory}, present or not. */
  private static List<String> listTableNames(Path directory) throws RocksDBException {
    try (var store = new LegacyStore(directory, true)) {
      return store.getDatabase().getLiveFilesMetaData().stream()
          .map(table -> Path.of(table.fileName()).getFileName().toString())
          .toList();
    }
  }

  private static boolean hasStagingLink(StoreDirectory directory, Path table) throws IOException {
    for (Path stagingFile : LegacyStore.listStagingFiles(directory)) {
      if (Files.isSameFile(stagingFile, table)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code table} is an ingested file of {@link StoreMetadata}, or with {@code
   * includesMerged}, the output of a compaction of those.
   */
  private static boolean isCheckpoint(Options options, Path table, boolean includesMerged)
      throws RocksDBException {
    try (SstFileReader reader = new SstFileReader(options);
        var readOptions = new ReadOptions().setTotalOrderSeek(true)) {
      try {
        reader.open(table.toString());
      } catch (RocksDBException failure) {
        if (LegacyStore.isDamage(failure)) {
          return false; // The unfinished output of a compaction has no footer.
        }
        throw failure;
      }
      try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
        iterator.seekToFirst();
        iterator.status();
        return iterator.isValid()
            && LegacyStore.isHeaderKey(iterator.key())
            && (includesMerged
                || reader.getTableProperties().getColumnFamilyId() == UNKNOWN_FAMILY_ID);
      }
    }
  }

  /** Returns the end of the last sector that has a non-zero byte. */
  private static int findWrittenLength(byte[] contents) {
    int length = contents.length;
    while (length > 0 && contents[length - 1] == 0) {
      length--;
    }
    return Math.ceilDiv(length, SECTOR_BYTES) * SECTOR_BYTES;
  }
}
