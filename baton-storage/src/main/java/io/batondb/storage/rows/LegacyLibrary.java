package io.batondb.storage.rows;

import io.batondb.storage.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native library without leaving a copy in the temporary directory when the process
 * is killed.
 */
final class LegacyLibrary {
  private static boolean loaded;

  private LegacyLibrary() {}

  static synchronized void loadLibrary() throws IOException {
    if (loaded) {
      return;
    }
    Path extractionDirectory = Files.createTempDirectory("baton-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(extractionDirectory.toString());
      RocksDB.loadLibrary();
      loaded = true;
    } finally {
      FileTrees.deleteTree(extractionDirectory);
    }
  }
}
