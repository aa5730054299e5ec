package io.batondb.storage.rows;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The compactions that RocksDB does not start by itself. They block, and run one at a time. */
final class ManualCompactions implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManualCompactions.class);

  private final RocksDB database;
  private final CompactionSpace space;
  private final int threadCount;
  private final CompactRangeOptions fullCompaction =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setAllowWriteStall(true);

  private interface Compaction {
    void run() throws RocksDBException;
  }

  ManualCompactions(RocksDB database, CompactionSpace space, int threadCount) {
    this.database = database;
    this.space = space;
    this.threadCount = threadCount;
  }

  /**
   * Merges {@code family} into one sorted run. With {@code garbageBytes} above 0 it uses all
   * threads, because it must keep up with the overwrites.
   *
   * @return false if the family is dropped or damaged, or the disk has too little space
   */
  boolean compactFamily(Family family, long garbageBytes) throws RocksDBException {
    fullCompaction.setMaxSubcompactions(garbageBytes > 0 ? threadCount : 1);
    space.setGarbageCredit(garbageBytes);
    try {
      return runCompaction(
          family, () -> database.compactRange(family.getHandle(), null, null, fullCompaction));
    } finally {
      space.setGarbageCredit(0);
    }
  }

  /**
   * Merges the smallest adjacent files of level 0. RocksDB repeats a choice for which there is no
   * space, and would merge nothing else in that family.
   *
   * @return whether it has merged any
   */
  boolean mergeSmallestRuns(Family family) throws RocksDBException {
    List<String> names =
        database.getColumnFamilyMetaData(family.getHandle()).levels().getFirst().files().stream()
            .gather(Gatherers.windowSliding(RocksOptions.MIN_MERGE_WIDTH))
            .filter(tables -> tables.stream().noneMatch(SstFileMetaData::beingCompacted))
            .min(
                Comparator.comparingLong(
                    tables -> tables.stream().mapToLong(SstFileMetaData::size).sum()))
            .orElse(List.of())
            .stream()
            .map(SstFileMetaData::fileName)
            .toList();
    try (var options = new CompactionOptions()) {
      options.setCompression(CompressionType.ZSTD_COMPRESSION);
      return names.size() > 1
          && runCompaction(
              family, () -> database.compactFiles(options, family.getHandle(), names, 0, 0, null));
    }
  }

  private static boolean runCompaction(Family family, Compaction compaction)
      throws RocksDBException {
    if (family.dropped || family.isDamaged()) {
      return false;
    }
    try {
      compaction.run();
      return true;
    } catch (RocksDBException failure) {
      if (!family.dropped && !isTransient(failure)) {
        family.markDamaged(failure);
      }
      LOGGER.info(
          "the compaction of family={} did not complete: {}",
          family.getName(),
          failure.getMessage());
    } catch (IllegalArgumentException _) {
      // RocksJava lacks the statuses "column family dropped" and "compaction too large".
    }
    return false;
  }

  /** Returns whether the compaction was aborted, lacked space, or lost its input to another. */
  private static boolean isTransient(RocksDBException failure) {
    Status status = failure.getStatus();
    return status != null
        && switch (status.getCode()) {
          case Incomplete, Aborted, InvalidArgument, Undefined -> true;
          default -> status.getSubCode() == Status.SubCode.NoSpace;
        };
  }

  /** Makes a running {@link #compactFamily} end soon. Any thread may call this. */
  void cancelFullCompaction() {
    fullCompaction.setCanceled(true);
  }

  @Override
  public void close() {
    fullCompaction.close();
  }
}
