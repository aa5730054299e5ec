package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.storage.rows.table.TableWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

@Timeout(120)
final class RowFilesTest {
  /** Fewer than start a compaction by themselves. */
  private static final int SORTED_RUN_COUNT = 2;

  private static final int ROWS_PER_RUN = 100_000;

  @TempDir Path directory;

  @Test
  void familyThatIsDroppedDuringItsCompactionIsNoFailure() throws Exception {
    RocksLibrary.loadLibrary();
    try (var files =
        new RowFiles(new StoreDirectory(directory), new RowStoreSettings(1 << 20, 8 << 20, 2, 2))) {
      Family family = files.getOrCreateFamily(FamilyName.forPermanentRows(0));
      writeOverlappingRuns(files.getDatabase(), family);
      var compaction =
          new FutureTask<>(() -> {
            files.getManualCompactions().compactFamily(family, 0, false);
            return null;
          });
      Thread thread = Thread.ofPlatform().start(compaction);
      try {
        while (!compaction.isDone()
            && files.getDatabase().getLongProperty("rocksdb.num-running-compactions") == 0) {
          Thread.onSpinWait();
        }
        files.dropFamilies(List.of(family));
      } finally {
        thread.join();
      }

      assertThat(compaction).succeedsWithin(Duration.ZERO);
      assertThat(files.listFamilies()).isEmpty();
    }
  }

  @Test
  void ingestionThatFailsWithoutDamageKeepsItsStagingFile() throws Exception {
    RocksLibrary.loadLibrary();
    var storeDirectory = new StoreDirectory(directory);
    try (var files = new RowFiles(storeDirectory, new RowStoreSettings(1 << 20, 8 << 20, 2, 2));
        var file = files.createFile()) {
      Family family = files.getOrCreateFamily(FamilyName.forPermanentRows(0));
      // RocksDB cannot link the file to any of the next file numbers.
      for (int fileNumber = 1; fileNumber < 100; fileNumber++) {
        Files.createFile(directory.resolve("%06d.sst".formatted(fileNumber)));
      }
      file.addDelete(new byte[TableWriter.PREFIX_BYTES]);

      assertThatThrownBy(() -> files.ingestFile(family, file)).isInstanceOf(RocksDBException.class);

      assertThat(storeDirectory.getStagingFile(0)).exists();
    }
  }

  @Test
  void handlesOfDroppedFamiliesAreNotRetained() throws Exception {
    RocksLibrary.loadLibrary();
    var settings = new RowStoreSettings(1 << 20, 8 << 20, 2, 2);
    try (var files = new RowFiles(new StoreDirectory(directory), settings)) {
      int initialCount = files.getOwnedHandles().size();
      for (int count = 0; count < 5; count++) {
        Family family = files.getOrCreateFamily(FamilyName.forPermanentRows(0));
        files.dropFamilies(List.of(family));
        files.closeFamily(family);
      }

      assertThat(files.getOwnedHandles().size()).isEqualTo(initialCount + 1);
    }
  }

  private static void writeOverlappingRuns(RocksDB database, Family family)
      throws RocksDBException {
    var random = new SplittableRandom(1);
    var key = new byte[32];
    var value = new byte[100];
    try (var writeOptions = new WriteOptions();
        var flushOptions = new FlushOptions()) {
      writeOptions.setDisableWAL(true);
      for (int run = 0; run < SORTED_RUN_COUNT; run++) {
        for (int index = 0; index < ROWS_PER_RUN; index++) {
          random.nextBytes(value);
          ByteBuffer.wrap(key).putLong(0).put(StoreDriver.createKey(random.nextInt(), index));
          database.put(family.getHandle(), writeOptions, key, value);
        }
        database.flush(flushOptions, family.getHandle());
      }
    }
  }
}
