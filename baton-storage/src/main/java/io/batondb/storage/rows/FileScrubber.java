package io.batondb.storage.rows;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the checksums of every row file in turn, on a thread of its own, so that damage which no
 * read meets is repaired while another replica is intact. {@link FamilySalvage} then finds the
 * damaged segments.
 */
final class FileScrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileScrubber.class);

  private static final long STEP_MILLIS = 500;

  private final RowFiles files;
  private final Duration passInterval;

  /** The rest of this pass, in random order, so that restarts do not always skip the same files. */
  private final List<LiveFileMetaData> pendingTables = new ArrayList<>();

  private long passDueNanos;
  private long availableBytes;
  private double bytesPerSecond;

  private FileScrubber(RowFiles files, Duration passInterval) {
    this.files = files;
    this.passInterval = passInterval;
    passDueNanos = System.nanoTime() + passInterval.toNanos();
  }

  /** Starts a pass at most once per {@code passInterval}, the first one after that time. */
  static void start(RowFiles files, Workers workers, Duration passInterval) {
    var _ =
        workers
            .createBackgroundPool("rows-scrub", 1)
            .scheduleWithFixedDelay(
                workers.guardTask(new FileScrubber(files, passInterval)::runStep),
                STEP_MILLIS,
                STEP_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private void runStep() throws RocksDBException {
    if (pendingTables.isEmpty() && System.nanoTime() - passDueNanos >= 0) {
      passDueNanos = System.nanoTime() + passInterval.toNanos();
      pendingTables.addAll(files.getDatabase().getLiveFilesMetaData());
      Collections.shuffle(pendingTables);
      var rate = new ScrubRate();
      for (LiveFileMetaData table : pendingTables) {
        FamilyName name = FamilyName.parse(table.columnFamilyName());
        rate.addFile(table.size(), name == null ? 0 : name.windowMicros());
      }
      bytesPerSecond = rate.getBytesPerSecond();
    }
    availableBytes = Math.min(availableBytes, 0) + (long) (bytesPerSecond * STEP_MILLIS / 1000);
    while (availableBytes > 0 && !pendingTables.isEmpty()) {
      LiveFileMetaData table = pendingTables.removeLast();
      // The metadata is in no family. It is rewritten at each checkpoint, and read at each start.
      for (Family family : files.listFamilies()) {
        if (!family.isDamaged() && Arrays.equals(family.encodeName(), table.columnFamilyName())) {
          verifyFile(family, table);
        }
      }
    }
  }

  private void verifyFile(Family family, LiveFileMetaData table) throws RocksDBException {
    try (SstFileReader reader = files.createFileReader()) {
      reader.open(Path.of(table.path(), table.fileName()).toString());
      availableBytes -= table.size();
      reader.verifyChecksum();
    } catch (RocksDBException failure) {
      if (!StoreDirectory.isDamage(failure)) {
        LOGGER.warn("cannot verify file={}: {}", table.fileName(), failure.getMessage());
      } else if (isLive(table)) {
        family.markDamaged(failure);
      }
    }
  }

  /** Returns false if a compaction or a drop has deleted {@code table} since the pass began. */
  private boolean isLive(LiveFileMetaData table) {
    return files.getDatabase().getLiveFilesMetaData().stream()
        .anyMatch(live -> live.fileName().equals(table.fileName()));
  }
}
