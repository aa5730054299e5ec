package io.batondb.storage.rows;

import com.sun.management.UnixOperatingSystemMXBean;
import io.batondb.storage.rows.table.TableWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileReader;

/**
 * The RocksDB configuration and its native objects. {@code journal/row-store.md} has the
 * measurements behind it.
 */
final class RocksOptions implements AutoCloseable {
  /**
   * Compaction starts at this many sorted runs. A run costs each look-up 1 to 2 µs, and a rewrite
   * costs each stored row about 2 µs.
   */
  static final int SORTED_RUN_TARGET = 48;

  static final int MIN_MERGE_WIDTH = SORTED_RUN_TARGET / 2;

  static final long MAX_FILE_BYTES = 1 << 30;

  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int BLOCK_BYTES = 8 << 10;

  /** For compactions: 30% fewer bytes than LZ4, for 0.5 µs more per row. */
  private static final int ZSTD_LEVEL = 1;

  /**
   * RocksDB's own write stalls do not apply to ingestion; {@link RowFiles} delays flushes instead.
   */
  private static final int DISABLED_STALL_TRIGGER = 1 << 20;

  /**
   * A compaction that waits for the one thread of the last level counts as a job. With as few jobs
   * as threads, such compactions would block all others. The thread pools are the limit instead.
   */
  private static final int MAX_BACKGROUND_JOBS = 64;

  private final int compactionThreadCount;
  private static final long RATE_REFILL_MICROS = 10_000;

  private final RateLimiter compactionLimiter =
      new RateLimiter(CompactionPacer.MIN_BYTES_PER_SECOND, RATE_REFILL_MICROS);
  private final Cache blockCache;
  private final SstFileManager fileManager;
  private final ReservationLeak reservationLeak;
  private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final CompressionOptions compression = new CompressionOptions().setLevel(ZSTD_LEVEL);
  private final CompactionFailures compactionFailures = new CompactionFailures();
  private final Options options = new Options();
  private final ColumnFamilyOptions familyOptions;

  RocksOptions(RowStoreSettings settings) throws RocksDBException {
    fileManager = new SstFileManager(Env.getDefault());
    reservationLeak = new ReservationLeak(fileManager);
    blockCache = new HyperClockCache(settings.cacheBytes(), 0, -1, false);
    options
        .setCreateIfMissing(true)
        .setSstFileManager(fileManager)
        // Otherwise one damaged file stops the writes to all families, or fails the open.
        .setParanoidChecks(false)
        .setListeners(List.of(compactionFailures, reservationLeak))
        .setMaxOpenFiles(computeMaxOpenFileCount())
        .setMaxFileOpeningThreads(4)
        .setSkipStatsUpdateOnDbOpen(true)
        .setMaxManifestFileSize(16 << 20)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(16 << 20)
        .setKeepLogFileNum(4)
        .setAllowFAllocate(false)
        .setBytesPerSync(1 << 20)
        .setMergeOperatorName("max")
        .useFixedLengthPrefixExtractor(TableWriter.PREFIX_BYTES)
        .setCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setCompressionOptions(compression)
        .setTableFormatConfig(createTableConfig());
    compactionThreadCount = settings.compactionThreadCount();
    configureCompaction();
    familyOptions = new ColumnFamilyOptions(options);
  }

  /** Returns half of the process's limit, which leaves the other half to connections. */
  private static int computeMaxOpenFileCount() {
    long limit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return Math.clamp(limit / 2, 1, Integer.MAX_VALUE);
  }

  ColumnFamilyDescriptor describeFamily(byte[] name) {
    return new ColumnFamilyDescriptor(name, familyOptions);
  }

  /**
   * Opens or creates the database, and adds the handles of all its column families to {@code
   * handles}.
   */
  RocksDB openDatabase(Path directory, List<ColumnFamilyHandle> handles) throws RocksDBException {
    try (var databaseOptions = new DBOptions(options)) {
      return RocksDB.open(
          databaseOptions, directory.toString(), describeFamilies(directory), handles);
    } finally {
      // Opening has grown the pools to MAX_BACKGROUND_JOBS.
      Env.getDefault()
          .setBackgroundThreads(compactionThreadCount, Priority.LOW)
          .setBackgroundThreads(1, Priority.HIGH);
    }
  }

  /** Returns the names of the table files in the MANIFEST of {@code directory}, present or not. */
  List<String> listTableNames(Path directory) throws RocksDBException {
    try (var databaseOptions = new DBOptions(options);
        RocksDB database =
            RocksDB.openReadOnly(
                databaseOptions,
                directory.toString(),
                describeFamilies(directory),
                new ArrayList<>())) {
      return database.getLiveFilesMetaData().stream()
          .map(table -> Path.of(table.fileName()).getFileName().toString())
          .toList();
    }
  }

  private List<ColumnFamilyDescriptor> describeFamilies(Path directory) throws RocksDBException {
    List<byte[]> names =
        Files.exists(directory.resolve("CURRENT"))
            ? RocksDB.listColumnFamilies(options, directory.toString())
            : List.of();
    // A damaged manifest lists no family, and the open then reports the damage.
    return (names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names)
        .stream().map(this::describeFamily).toList();
  }

  /**
   * Indexes and filters are partitioned and live in the block cache, so that memory does not grow
   * with the data.
   */
  private BlockBasedTableConfig createTableConfig() {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setBlockSize(BLOCK_BYTES)
        // The portable build of RocksDB computes CRC32C in software.
        .setChecksumType(ChecksumType.kXXH3)
        .setFilterPolicy(bloomFilter)
        .setWholeKeyFiltering(false)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setPinTopLevelIndexAndFilter(false);
  }

  private void configureCompaction() {
    try (var universal = new CompactionOptionsUniversal()) {
      options
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(
              universal.setMinMergeWidth(MIN_MERGE_WIDTH).setSizeRatio(1));
    }
    // Compactions into the last level use this pool, so only one family is rewritten whole at a
    // time.
    Env.getDefault().setBackgroundThreads(1, Priority.BOTTOM);
    Env.getDefault()
        .lowerThreadPoolCPUPriority(Priority.BOTTOM)
        .lowerThreadPoolCPUPriority(Priority.LOW);
    options
        .setRateLimiter(compactionLimiter)
        .setMaxBackgroundJobs(MAX_BACKGROUND_JOBS)
        // Both default to 30 days, after which universal compaction rewrites a whole family.
        .setTtl(0)
        .setPeriodicCompactionSeconds(0)
        .setTargetFileSizeBase(MAX_FILE_BYTES)
        .setLevel0FileNumCompactionTrigger(SORTED_RUN_TARGET)
        .setLevel0SlowdownWritesTrigger(DISABLED_STALL_TRIGGER)
        .setLevel0StopWritesTrigger(DISABLED_STALL_TRIGGER)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0);
  }

  SstFileManager getFileManager() {
    return fileManager;
  }

  ReservationLeak getReservationLeak() {
    return reservationLeak;
  }

  SstFileReader createFileReader() {
    return new SstFileReader(options);
  }

  CompactionFailures getCompactionFailures() {
    return compactionFailures;
  }

  void setCompactionRate(long bytesPerSecond) {
    compactionLimiter.setBytesPerSecond(bytesPerSecond);
  }

  @Override
  public void close() {
    familyOptions.close();
    options.close();
    compactionFailures.close();
    reservationLeak.close();
    compactionLimiter.close();
    compression.close();
    bloomFilter.close();
    blockCache.close();
    fileManager.close();
  }
}
