package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

class StoreMetadataTest {
  @Test
  void heapThatIsTooSmallForTheStatesIsRefusedWithASufficientSize(@TempDir Path directory)
      throws Exception {
    var storeDirectory = new StoreDirectory(directory);
    storeDirectory.prepareForOpen();
    RocksLibrary.loadLibrary();
    var files = new RowFiles(storeDirectory, new RowStoreSettings(1 << 20, 8 << 20, 2, 2));
    storeDirectory.deleteStagingFiles();
    files.writeMetadata(
        new StoreMetadata(1, List.of(), Map.of(0, new byte[1 << 20], -1, new byte[3 << 20])));
    files.close();

    try (RocksDB database = RocksDB.openReadOnly(directory.toString());
        RocksIterator iterator = database.newIterator()) {
      // A CorruptRowStoreException would quarantine the directory.
      assertThatThrownBy(() -> StoreMetadata.load(iterator, directory, 1 << 20))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("-Xmx9m");
      assertThat(StoreMetadata.load(iterator, directory, 8 << 20).states()).containsOnlyKeys(0, -1);
    }
  }
}
