package io.batondb.storage.rows;

import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Gatherers;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The compactions that RocksDB does not start by itself. They block, and run one at a time. */
final class ManualCompactions implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManualCompactions.class);

  /** A merge of small files is this many times its largest input, which bounds the rewrites. */
  private static final int MIN_SMALL_FILE_GROWTH = 8;

  private final RocksDB database;
  private final CompactionSpace space;
  private final ReservationLeak leak;
  private final int threadCount;
  private final CompactRangeOptions fullCompaction =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setAllowWriteStall(true);

  private interface Compaction {
    void run() throws RocksDBException;
  }

  ManualCompactions(
      RocksDB database, CompactionSpace space, ReservationLeak leak, int threadCount) {
    this.leak = leak;
    this.database = database;
    this.space = space;
    this.threadCount = threadCount;
  }

  /**
   * Merges {@code family} into one sorted run, which is {@code garbageBytes} smaller.
   *
   * @param urgent whether it must keep up with overwrites. It then runs on the calling thread if it
   *     can, because on a busy machine RocksDB's threads get almost no CPU.
   * @return false if the family is dropped or damaged, or the disk has too little space
   */
  boolean compactFamily(Family family, long garbageBytes, boolean urgent) throws RocksDBException {
    fullCompaction.setMaxSubcompactions(garbageBytes > 0 ? threadCount : 1);
    space.setGarbageCredit(garbageBytes);
    try {
      return runCompaction(
          family,
          () -> {
            List<LevelMetaData> levels =
                database.getColumnFamilyMetaData(family.getHandle()).levels();
            List<SstFileMetaData> tables =
                levels.stream().flatMap(level -> level.files().stream()).toList();
            if (urgent
                && !tables.isEmpty()
                && tables.stream().noneMatch(SstFileMetaData::beingCompacted)) {
              compactFiles(
                  family,
                  tables.stream().map(SstFileMetaData::fileName).toList(),
                  levels.size() - 1);
            } else {
              database.compactRange(family.getHandle(), null, null, fullCompaction);
            }
          });
    } finally {
      space.setGarbageCredit(0);
    }
  }

  private void compactFiles(Family family, List<String> names, int outputLevel)
      throws RocksDBException {
    try (var options = new CompactionOptions()) {
      options.setCompression(CompressionType.ZSTD_COMPRESSION);
      if (outputLevel > 0) {
        options
            .setOutputFileSizeLimit(RocksOptions.MAX_FILE_BYTES)
            .setMaxSubcompactions(Math.ceilDiv(threadCount, 2));
      }
      database.compactFiles(options, family.getHandle(), names, outputLevel, 0, null);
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
    return names.size() > 1 && runCompaction(family, () -> compactFiles(family, names, 0));
  }

  /**
   * Returns adjacent small files of the last level that are worth a merge, or none. The files of a
   * snapshot, which arrives in key order, overlap no others. RocksDB therefore ingests them into
   * that level, counts them as one sorted run, and never merges them.
   */
  List<String> findSmallFiles(Family family) {
    List<SstFileMetaData> tables =
        database.getColumnFamilyMetaData(family.getHandle()).levels().getLast().files();
    for (int end = RocksOptions.MIN_MERGE_WIDTH; end <= tables.size(); end++) {
      List<SstFileMetaData> window = tables.subList(end - RocksOptions.MIN_MERGE_WIDTH, end);
      LongSummaryStatistics sizes =
          window.stream().mapToLong(SstFileMetaData::size).summaryStatistics();
      if (sizes.getSum() <= Math.min(RocksOptions.MAX_FILE_BYTES, space.getBudgetBytes())
          && sizes.getMax() * MIN_SMALL_FILE_GROWTH <= sizes.getSum()
          && window.stream().noneMatch(SstFileMetaData::beingCompacted)) {
        return window.stream().map(SstFileMetaData::fileName).toList();
      }
    }
    return List.of();
  }

  /** Merges the result of {@link #findSmallFiles}, and returns whether that has succeeded. */
  boolean mergeSmallFiles(Family family, List<String> names) throws RocksDBException {
    return runCompaction(
        family, () -> compactFiles(family, names, database.numberLevels(family.getHandle()) - 1));
  }

  private boolean runCompaction(Family family, Compaction compaction) throws RocksDBException {
    if (family.dropped || family.isDamaged()) {
      return false;
    }
    leak.addJob(ReservationLeak.MANUAL_JOB_ID);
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
    } finally {
      leak.removeJob(ReservationLeak.MANUAL_JOB_ID);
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

  /** Ends all compactions for good. Any thread may call this. */
  void cancelFullCompaction() {
    fullCompaction.setCanceled(true);
    database.abortAllCompactions();
  }

  @Override
  public void close() {
    fullCompaction.close();
  }
}
