package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.CompactionStyle;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Compactions that take long, as those of a large store do. */
@Timeout(120)
final class CompactionBacklogTest {
  private static final int THREAD_COUNT = 2;
  private static final int FAMILY_COUNT = 2 * THREAD_COUNT;
  private static final RowStoreSettings SETTINGS =
      new RowStoreSettings(1 << 20, 8 << 20, 2, THREAD_COUNT);

  @TempDir Path directory;

  /** Keeps a compaction on its thread until {@code released} is complete. */
  private static final class BlockingListener extends AbstractEventListener {
    final CompletableFuture<Boolean> started = new CompletableFuture<>();
    final CompletableFuture<Boolean> released = new CompletableFuture<>();

    BlockingListener() {
      super(EnabledEventCallback.ON_COMPACTION_BEGIN);
    }

    @Override
    public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
      started.complete(true);
      released.join();
    }
  }

  @BeforeAll
  static void loadLibrary() throws IOException {
    RocksLibrary.loadLibrary();
  }

  @Test
  void newRunsAreMergedWhileFullCompactionsWaitForTheirThread() throws Exception {
    try (RowFiles files = openFiles();
        var listener = new BlockingListener();
        var options = new Options();
        RocksDB other = openOtherDatabase(options, listener)) {
      try {
        // All databases of a process share the one thread of the last level.
        writeRuns(other, other.getDefaultColumnFamily(), 2);
        listener.started.get();
        for (int index = 0; index < FAMILY_COUNT; index++) {
          writeRuns(
              files.getDatabase(),
              files.getOrCreateFamily(FamilyName.forPermanentRows(index)).getHandle(),
              RocksOptions.SORTED_RUN_TARGET);
        }
        Family family = files.listFamilies().getFirst();
        int addedCount = 2 * RocksOptions.SORTED_RUN_TARGET;

        writeRuns(files.getDatabase(), family.getHandle(), addedCount);

        while (files.countLevel0Files(family) >= RocksOptions.SORTED_RUN_TARGET + addedCount) {
          Thread.sleep(10);
        }
        assertThat(files.countLevel0Files(files.listFamilies().getLast()))
            .as("the files of a family that still waits")
            .isEqualTo(RocksOptions.SORTED_RUN_TARGET);
      } finally {
        listener.released.complete(true);
      }
    }
  }

  @Test
  void flushDelayGrowsWithTheBacklog() throws Exception {
    try (RowFiles files = openFiles()) {
      ColumnFamilyHandle handle =
          files.getOrCreateFamily(FamilyName.forPermanentRows(0)).getHandle();
      files
          .getDatabase()
          .setOptions(
              handle, MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());

      writeRuns(files.getDatabase(), handle, RowFiles.UNDELAYED_LEVEL0_FILES);
      assertThat(files.getFlushDelay()).isZero();

      writeRuns(files.getDatabase(), handle, 3);
      assertThat(files.getFlushDelay()).isEqualTo(RowFiles.DELAY_PER_EXCESS_FILE.multipliedBy(3));
    }
  }

  private RowFiles openFiles() throws IOException, RocksDBException {
    return new RowFiles(
        new StoreDirectory(Files.createDirectory(directory.resolve("rows"))), SETTINGS);
  }

  private RocksDB openOtherDatabase(Options options, BlockingListener listener)
      throws RocksDBException {
    options
        .setCreateIfMissing(true)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(2)
        .setListeners(List.of(listener));
    return RocksDB.open(options, directory.resolve("other").toString());
  }

  private static void writeRuns(RocksDB database, ColumnFamilyHandle handle, int runCount)
      throws RocksDBException {
    try (var writeOptions = new WriteOptions();
        var flushOptions = new FlushOptions()) {
      writeOptions.setDisableWAL(true);
      for (int run = 0; run < runCount; run++) {
        database.put(handle, writeOptions, new byte[32], new byte[100]);
        database.flush(flushOptions, handle);
      }
    }
  }
}
