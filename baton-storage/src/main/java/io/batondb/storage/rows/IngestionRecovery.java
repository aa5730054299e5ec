package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/**
 * Completes the ingestions whose sync of the MANIFEST has failed. RocksDB then deletes its link to
 * the file, although the MANIFEST may keep the file's record. The staging link is the only copy.
 */
final class IngestionRecovery {
  private IngestionRecovery() {}

  /**
   * Links each staging file to the name under which the MANIFEST misses it. RocksDB compares each
   * file's unique id with the MANIFEST's, so a file that is only similar still counts as damage.
   *
   * @return whether a file was restored
   */
  static boolean restoreFiles(StoreDirectory directory, RowFiles files)
      throws IOException, RocksDBException {
    boolean restored = false;
    for (Path stagingFile : directory.listStagingFiles()) {
      for (SstFileMetaData table : files.getDatabase().getLiveFilesMetaData()) {
        Path tableFile = Path.of(table.path(), table.fileName());
        if (Files.notExists(tableFile) && matchesRecord(files, stagingFile, table)) {
          Files.createLink(tableFile, stagingFile);
          FileTrees.syncPath(directory.path());
          restored = true;
        }
      }
    }
    return restored;
  }

  private static boolean matchesRecord(RowFiles files, Path stagingFile, SstFileMetaData table)
      throws IOException, RocksDBException {
    if (Files.size(stagingFile) != table.size()) {
      return false;
    }
    try (SstFileReader reader = files.createFileReader();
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
