package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/**
 * Completes the ingestions whose sync of the MANIFEST has failed. RocksDB then deletes its link to
 * the file, although the MANIFEST may keep the file's record. The staging link is the only copy.
 */
final class LegacyIngestionRecovery {
  private LegacyIngestionRecovery() {}

  /**
   * Links each staging file to the name under which the MANIFEST misses it. RocksDB compares each
   * file's unique id with the MANIFEST's, so a file that is only similar still counts as damage.
   */
  static void restoreFiles(StoreDirectory directory, RocksDB database)
      throws IOException, RocksDBException {
    for (Path stagingFile : LegacyStore.listStagingFiles(directory)) {
      for (SstFileMetaData table : database.getLiveFilesMetaData()) {
        Path tableFile = Path.of(table.path(), table.fileName());
        if (Files.notExists(tableFile) && matchesRecord(stagingFile, table)) {
          Files.createLink(tableFile, stagingFile);
          FileTrees.syncPath(directory.path());
        }
      }
    }
  }

  private static boolean matchesRecord(Path stagingFile, SstFileMetaData table)
      throws IOException, RocksDBException {
    if (Files.size(stagingFile) != table.size()) {
      return false;
    }
    try (Options options = LegacyStore.createOptions();
        var reader = new SstFileReader(options);
        var readOptions = new ReadOptions().setTotalOrderSeek(true)) {
      reader.open(stagingFile.toString());
      try (SstFileReaderIterator iterator = reader.newIterator(readOptions)) {
        iterator.seekToFirst();
        // The iterator skips deletes, which the record's key range includes.
        return !iterator.isValid()
            || (Arrays.compareUnsigned(table.smallestKey(), iterator.key()) <= 0
                && Arrays.compareUnsigned(iterator.key(), table.largestKey()) <= 0);
      }
    } catch (RocksDBException failure) {
      if (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption) {
        return false;
      }
      throw failure;
    }
  }
}
