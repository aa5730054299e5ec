package io.batondb.storage.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Loads RocksDB's native library without leaving a copy in the temporary directory when the process
 * is killed.
 */
final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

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
      try (Stream<Path> files = Files.list(extractionDirectory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(extractionDirectory);
    }
  }
}
