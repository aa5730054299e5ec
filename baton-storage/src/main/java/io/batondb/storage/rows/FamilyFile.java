package io.batondb.storage.rows;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * A sorted file on its way into one column family. Keys must be added in ascending order, and at
 * least one.
 */
final class FamilyFile implements AutoCloseable {
  private final Path path;
  private final EnvOptions environment = new EnvOptions();
  private final SstFileWriter writer;

  FamilyFile(Path path, Options options) throws IOException, RocksDBException {
    this.path = path;
    // After a crash the path may be a hard link to an ingested file, so it must not be truncated.
    Files.deleteIfExists(path);
    writer = new SstFileWriter(environment, options);
    writer.open(path.toString());
  }

  SstFileWriter getWriter() {
    return writer;
  }

  /**
   * Syncs the file, and returns its path. SstFileWriter evicts it from the page cache, although new
   * rows are read most.
   */
  Path finish() throws IOException, RocksDBException {
    writer.finish();
    try (FileChannel channel = FileChannel.open(path);
        Arena arena = Arena.ofConfined()) {
      channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).load();
    }
    return path;
  }

  @Override
  public void close() {
    writer.close();
    environment.close();
  }
}
