package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowStoreMetrics;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileMetaData;

/**
 * The alternative to {@link RunEngine} for the {@link ScaleModel}: RocksDB with one column family
 * per segment and window, which could be exported as files. It has the same merge rule, block size
 * and compression, and all filters and indexes in memory. It lacks removals, drops, the collection
 * of garbage and the handling of damage, so its costs are lower bounds. A key's first 8 bytes would
 * be the table id. See journal/partition-files.md.
 */
final class PartitionFamilyEngine implements FileEngine {
  private static final int GROWTH_FACTOR = 12;

  private final StoreDirectory directory;
  private final Workers workers;
  private final long bufferBytes;
  private final ColumnFamilyOptions familyOptions;
  private final RocksDB database;
  private final StoreMetadata recovered;
  private final Executor flushThread;
  private final Executor compactionThreads;
  private final Map<String, Family> familiesByName = new ConcurrentHashMap<>();
  private final Map<Long, Retention> retentions = new ConcurrentHashMap<>();
  private final Set<Family> busyFamilies = ConcurrentHashMap.newKeySet();
  private final Set<Family> completeFamilies = ConcurrentHashMap.newKeySet();
  private final List<Family> expiredFamilies = new ArrayList<>();
  private final FullDiskRetry retry = new FullDiskRetry();
  private long fileCount;
  private Shared<FileView> view;

  private PartitionFamilyEngine(
      StoreDirectory directory, RowStoreSettings settings, Workers workers)
      throws IOException, RocksDBException {
    this.directory = directory;
    this.workers = workers;
    bufferBytes = settings.bufferBytes();
    var properties = new Properties();
    properties.put(
        "block_based_table_factory",
        "{block_cache=%d;block_size=4096;checksum=kXXH3;filter_policy=bloomfilter:10;whole_key_filtering=false;cache_index_and_filter_blocks=false}"
            .formatted(settings.cacheBytes() / 10));
    familyOptions =
        ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
            .setMergeOperatorName("max")
            .useFixedLengthPrefixExtractor(TableWriter.PREFIX_BYTES)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setNumLevels(1)
            .setCompressionOptions(new CompressionOptions().setLevel(1))
            .setDisableAutoCompactions(true);
    String path = directory.path().toString();
    List<byte[]> names =
        Files.exists(directory.path().resolve("CURRENT"))
            ? RocksDB.listColumnFamilies(new Options(), path)
            : List.of(RocksDB.DEFAULT_COLUMN_FAMILY);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    database =
        RocksDB.open(
            new DBOptions()
                .setCreateIfMissing(true)
                .setMaxOpenFiles(-1)
                .setMaxManifestFileSize(16 << 20)
                .setSkipStatsUpdateOnDbOpen(true)
                .setAllowFAllocate(false)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL),
            path,
            names.stream()
                .map(name ->
                    new ColumnFamilyDescriptor(
                        name,
                        Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY)
                            ? new ColumnFamilyOptions(familyOptions)
                                .setDisableAutoCompactions(false)
                                .setLevel0FileNumCompactionTrigger(GROWTH_FACTOR)
                            : familyOptions))
                .toList(),
            handles);
    for (ColumnFamilyHandle handle : handles.subList(1, handles.size())) {
      addFamily(new String(handle.getName(), StandardCharsets.UTF_8), handle);
    }
    try (var options = new ReadOptions().setTotalOrderSeek(true);
        RocksIterator iterator = database.newIterator(options)) {
      StoreMetadata metadata = StoreMetadata.load(iterator, directory.path(), Long.MAX_VALUE);
      recovered =
          new StoreMetadata(metadata.openCount() + 1, metadata.segments(), metadata.states());
    }
    flushThread = workers.createBackgroundPool("rows-flush", 1);
    compactionThreads =
        workers.createBackgroundPool("rows-compact", settings.compactionThreadCount());
    view = shareView(new FileView(database, List.copyOf(familiesByName.values())));
  }

  static FileEngine open(StoreDirectory directory, RowStoreSettings settings, Workers workers)
      throws IOException {
    RocksLibrary.loadLibrary();
    try {
      return new PartitionFamilyEngine(directory, settings, workers);
    } catch (RocksDBException failure) {
      throw directory.translateFailure(failure);
    }
  }

  private Family addFamily(String name, ColumnFamilyHandle handle) {
    int separator = name.indexOf('-');
    var family =
        new Family(new FamilyName(0, 1, Long.parseLong(name.substring(separator + 1))), 0, handle);
    family.getSegmentIds().add(Long.parseLong(name.substring(0, separator)));
    familiesByName.put(name, family);
    return family;
  }

  private Shared<FileView> shareView(FileView fileView) {
    return new Shared<>(fileView, released -> flushThread.execute(released::close));
  }

  @Override
  public void startFlush(
      List<FlushInput> inputs, long memoryBytes, StoreMetadata metadata, Runnable onFlushed) {
    flushThread.execute(
        workers.guardTask(() -> {
          for (FlushInput input : inputs) {
            writeSegment(input);
          }
          if (metadata != null) {
            try (TableWriter file = createFile()) {
              metadata.writeTo(file);
              ingestFile(database.getDefaultColumnFamily(), file);
            }
          }
          var nextView = new FileView(database, List.copyOf(familiesByName.values()));
          workers.runOnOwner(() -> {
            view.release();
            view = shareView(nextView);
            onFlushed.run();
          });
        }));
  }

  private TableWriter createFile() throws IOException {
    return new TableWriter(directory.getStagingFile(fileCount++), retry);
  }

  private void ingestFile(ColumnFamilyHandle handle, TableWriter file)
      throws IOException, RocksDBException {
    try (var options = new IngestExternalFileOptions()) {
      database.ingestExternalFile(
          handle,
          List.of(file.finishFile().toString()),
          options.setMoveFiles(true).setWriteGlobalSeqno(false));
    }
  }

  private void writeSegment(FlushInput input) throws IOException, RocksDBException {
    long windowMicros = WindowWriter.getTtlMicros(input.retention()) / WindowWriter.WINDOWS_PER_TTL;
    byte[] keyPrefix = RowFormat.createFileKey(input.segmentId(), new byte[0], 0, 0);
    Map<Long, TableWriter> filesByWindow = new HashMap<>();
    for (SortedRows.Cursor cursor = input.openCursor(); cursor.advance(); ) {
      StoredRow row = cursor.getRow();
      long endMicros =
          windowMicros == 0
              ? ExpiryRule.NEVER
              : (row.getExpiryMicros(input.retention().rule()) / windowMicros + 1) * windowMicros;
      TableWriter file = filesByWindow.get(endMicros);
      if (file == null) {
        file = createFile();
        filesByWindow.put(endMicros, file);
      }
      row.writeTo(file.appendToKey(keyPrefix, 0, keyPrefix.length), TableWriter.Operation.MERGE);
    }
    for (Map.Entry<Long, TableWriter> entry : filesByWindow.entrySet()) {
      String name = input.segmentId() + "-" + entry.getKey();
      Family family = familiesByName.get(name);
      if (family == null) {
        family =
            addFamily(
                name,
                database.createColumnFamily(
                    new ColumnFamilyDescriptor(
                        name.getBytes(StandardCharsets.UTF_8), familyOptions)));
      }
      try (TableWriter file = entry.getValue()) {
        ingestFile(family.getHandle(), file);
      }
      if (++family.ingestedBytes % GROWTH_FACTOR == 0) {
        startCompaction(family, false);
      }
    }
  }

  private void startCompaction(Family family, boolean complete) {
    if (busyFamilies.add(family)) {
      if (complete) {
        completeFamilies.add(family);
      }
      compactionThreads.execute(
          workers.guardTask(() -> {
            while (mergeFiles(family, complete) && !complete) {
              // The output may complete a larger merge.
            }
            busyFamilies.remove(family);
          }));
    }
  }

  /** RocksDB can merge only adjacent files of level 0, so this takes the newest ones. */
  private boolean mergeFiles(Family family, boolean complete) throws RocksDBException {
    List<SstFileMetaData> tables =
        database.getColumnFamilyMetaData(family.getHandle()).levels().getFirst().files();
    int selectedCount = complete ? tables.size() : 0;
    long totalBytes = 0;
    long largestBytes = 0;
    for (int count = 1; !complete && count <= tables.size(); count++) {
      totalBytes += tables.get(count - 1).size();
      largestBytes = Math.max(largestBytes, tables.get(count - 1).size());
      selectedCount = totalBytes >= (GROWTH_FACTOR - 1) * largestBytes ? count : selectedCount;
    }
    if (selectedCount < 2) {
      return false;
    }
    List<SstFileMetaData> inputs = tables.subList(0, selectedCount);
    boolean large = family.getName().endMicros() == ExpiryRule.NEVER;
    large &= inputs.stream().mapToLong(SstFileMetaData::size).sum() >= bufferBytes / 16;
    try (var options = new CompactionOptions()) {
      options.setCompression(
          complete || large ? CompressionType.ZSTD_COMPRESSION : CompressionType.LZ4_COMPRESSION);
      database.compactFiles(
          options,
          family.getHandle(),
          inputs.stream().map(SstFileMetaData::fileName).toList(),
          0,
          0,
          null);
    }
    return true;
  }

  @Override
  public void setRetention(long segmentId, Retention retention) {
    retentions.put(segmentId, retention);
    flushThread.execute(
        workers.guardTask(() -> {
          for (Family family : List.copyOf(familiesByName.values())) {
            if (!family.getSegmentIds().contains(segmentId) || retention.rule() == null) {
              continue;
            }
            long endMicros = family.getName().endMicros();
            if (retention.isForgotten(endMicros)) {
              familiesByName.values().remove(family);
              database.dropColumnFamily(family.getHandle());
              expiredFamilies.add(family);
              // No view is as old as the previous window's expiry.
              if (expiredFamilies.size() > retentions.size()) {
                expiredFamilies.removeFirst().getHandle().close();
              }
            } else if (endMicros - WindowWriter.getTtlMicros(retention) <= retention.timeMicros()
                && !completeFamilies.contains(family)) {
              startCompaction(family, true);
            }
          }
        }));
  }

  @Override
  public StoreMetadata getRecoveredMetadata() {
    return recovered;
  }

  @Override
  public DamagedSegments getDamagedSegments() {
    return new DamagedSegments(directory.path());
  }

  @Override
  public Shared<FileView> getView(long segmentId) {
    return view;
  }

  @Override
  public void setBacklog(double backlog) {}

  @Override
  public void deleteSegments(List<Long> segmentIds) {
    throw new UnsupportedOperationException("the model drops no segment");
  }

  @Override
  public long getFreeDiskBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public RowStoreMetrics.Disk getDiskMetrics() {
    long sizeBytes =
        database.getLiveFilesMetaData().stream().mapToLong(SstFileMetaData::size).sum();
    return new RowStoreMetrics.Disk(sizeBytes, 0, 0, familiesByName.size(), 0, 1);
  }

  @Override
  public void close() {
    workers.close();
    view.get().close();
    database.close();
  }
}
