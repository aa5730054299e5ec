package io.batondb.storage.rows;

import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.storage.rows.StoreMetadata.SegmentEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * A row store of format version 2, which is a RocksDB database. It is opened only to be migrated.
 */
final class LegacyStore implements AutoCloseable {
  static final String CURRENT_FILE = "CURRENT";
  static final int SEGMENT_ID_BYTES = Long.BYTES;

  private static final int FORMAT_VERSION = 2;
  private static final int HEADER_RECORD = 0;
  private static final int STATE_RECORD = 1;
  private static final int SHARD_COUNT = 8;
  private static final int MAX_OPEN_FILES = 512;
  private static final Pattern FAMILY_NAME =
      Pattern.compile("rows-(\\d+)(?:-\\d+-(\\d+))?(?:-g\\d+)?");
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "CURRENT|IDENTITY|LOCK|LOG(\\.old\\.\\d+)?|(MANIFEST|OPTIONS)-.*|\\d+\\.(sst|log|dbtmp)|flush-\\d+\\.tmp");

  private final Options options = createOptions();
  private final ColumnFamilyOptions familyOptions = new ColumnFamilyOptions(options);
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final RocksDB database;

  /** A column family of rows. A shard of {@link #SHARD_COUNT} may hold any segment. */
  record Family(
      ColumnFamilyHandle handle, int shard, long windowEndMicros, List<SstFileMetaData> tables) {
    long getSizeBytes() {
      return tables.stream().mapToLong(SstFileMetaData::size).sum();
    }

    boolean mayHoldSegment(long segmentId) {
      return (shard == SHARD_COUNT || shard == segmentId % SHARD_COUNT)
          && tables.stream()
              .anyMatch(table ->
                  RowFormat.getLong(table.smallestKey(), 0) <= segmentId
                      && segmentId <= RowFormat.getLong(table.largestKey(), 0));
    }
  }

  /** Opens the database as it is, or creates an empty one. */
  LegacyStore(Path directory, boolean readOnly) throws RocksDBException {
    try (var databaseOptions = new DBOptions(options)) {
      List<byte[]> names =
          Files.exists(directory.resolve(CURRENT_FILE))
              ? RocksDB.listColumnFamilies(options, directory.toString())
              : List.of();
      // A damaged manifest lists no family, and the open then reports the damage.
      List<ColumnFamilyDescriptor> families =
          (names.isEmpty() ? List.of(RocksDB.DEFAULT_COLUMN_FAMILY) : names)
              .stream().map(name -> new ColumnFamilyDescriptor(name, familyOptions)).toList();
      database =
          readOnly
              ? RocksDB.openReadOnly(databaseOptions, directory.toString(), families, handles)
              : RocksDB.open(databaseOptions, directory.toString(), families, handles);
    } catch (RocksDBException failure) {
      familyOptions.close();
      options.close();
      throw failure;
    }
  }

  static Options createOptions() {
    return new Options()
        .setCreateIfMissing(true)
        // Otherwise one damaged file fails the open.
        .setParanoidChecks(false)
        .setMaxOpenFiles(MAX_OPEN_FILES)
        .setSkipStatsUpdateOnDbOpen(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(4)
        .setAllowFAllocate(false)
        .setMergeOperatorName("max")
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setDisableAutoCompactions(true);
  }

  /**
   * Opens the database, after it has repaired what a crash of the release that wrote it has left.
   */
  static LegacyStore recoverStore(StoreDirectory directory) throws IOException, RocksDBException {
    LegacyLibrary.loadLibrary();
    LegacyStore store;
    try {
      store = new LegacyStore(directory.path(), false);
    } catch (RocksDBException failure) {
      if (!isDamage(failure) || !LegacyTornManifest.truncateTornAppend(directory)) {
        throw failure;
      }
      store = new LegacyStore(directory.path(), false);
    }
    // RocksDB has already tried to open the files that are restored.
    try (LegacyStore incomplete = store) {
      LegacyIngestionRecovery.restoreFiles(directory, incomplete.database);
    }
    return new LegacyStore(directory.path(), false);
  }

  static boolean isLegacyFile(String name) {
    return FILE_NAME.matcher(name).matches();
  }

  /** Returns the files that a flush wrote before RocksDB ingested them. */
  static List<Path> listStagingFiles(StoreDirectory directory) throws IOException {
    try (DirectoryStream<Path> stagingFiles =
        Files.newDirectoryStream(directory.path(), "flush-*.tmp")) {
      return StreamSupport.stream(stagingFiles.spliterator(), false).toList();
    }
  }

  /** Returns whether {@code failure} says that a file is damaged, unreadable or missing. */
  static boolean isDamage(RocksDBException failure) {
    Status status = failure.getStatus();
    String reason = String.valueOf(failure.getMessage());
    return status != null
        && (status.getCode() == Status.Code.Corruption
            || (status.getCode() == Status.Code.IOError
                && (reason.contains("No such file or directory") || isReadError(failure))));
  }

  static boolean isReadError(RocksDBException failure) {
    return String.valueOf(failure.getMessage()).contains("While pread");
  }

  static byte[] createMetadataKey(int recordType, int number) {
    return ByteBuffer.allocate(SEGMENT_ID_BYTES + 2 * Integer.BYTES)
        .putLong(0)
        .putInt(recordType)
        .putInt(number)
        .array();
  }

  /** Returns whether {@code key} is the first key of the metadata. */
  static boolean isHeaderKey(byte[] key) {
    return Arrays.equals(key, createMetadataKey(HEADER_RECORD, 0));
  }

  static byte[] createRowKey(long segmentId, byte[] orderedKey) {
    return ByteBuffer.allocate(SEGMENT_ID_BYTES + orderedKey.length)
        .putLong(segmentId)
        .put(orderedKey)
        .array();
  }

  RocksDB getDatabase() {
    return database;
  }

  StoreMetadata readMetadata(Path directory) throws IOException, RocksDBException {
    try (var readOptions = new ReadOptions().setTotalOrderSeek(true);
        RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seekToFirst();
      iterator.status();
      if (!iterator.isValid()) {
        return new StoreMetadata(0, List.of(), Map.of());
      }
      if (!isHeaderKey(iterator.key())) {
        throw new CorruptRowStoreException(directory, "the header record is missing", null);
      }
      ByteBuffer header = ByteBuffer.wrap(iterator.value());
      Manifest.requireFormatVersion(directory, header.getInt(), FORMAT_VERSION);
      int openCount = header.getInt();
      List<SegmentEntry> segments = new ArrayList<>();
      while (header.hasRemaining()) {
        segments.add(new SegmentEntry(header.getInt(), header.getInt(), header.getLong()));
      }
      return new StoreMetadata(openCount, segments, readStates(iterator, directory));
    }
  }

  private static Map<Integer, byte[]> readStates(RocksIterator iterator, Path directory)
      throws IOException, RocksDBException {
    var states = new StateSegment.Collector(Runtime.getRuntime().maxMemory());
    for (iterator.seek(createMetadataKey(STATE_RECORD, 0)); iterator.isValid(); iterator.next()) {
      ByteBuffer key = ByteBuffer.wrap(iterator.key());
      if (key.getLong() != 0 || key.getInt() != STATE_RECORD) {
        break;
      }
      states.addState(key.getInt(), iterator.value());
    }
    iterator.status();
    return states.getStates(directory);
  }

  List<Family> listFamilies() throws RocksDBException {
    List<Family> families = new ArrayList<>();
    for (ColumnFamilyHandle handle : handles) {
      Matcher name = FAMILY_NAME.matcher(new String(handle.getName(), StandardCharsets.UTF_8));
      if (name.matches()) {
        families.add(
            new Family(
                handle,
                Integer.parseInt(name.group(1)),
                name.group(2) == null ? ExpiryRule.NEVER : Long.parseLong(name.group(2)),
                database.getColumnFamilyMetaData(handle).levels().stream()
                    .flatMap(level -> level.files().stream())
                    .toList()));
      } else if (!Arrays.equals(handle.getName(), RocksDB.DEFAULT_COLUMN_FAMILY)) {
        throw new RocksDBException(
            "unknown column family name=" + new String(handle.getName(), StandardCharsets.UTF_8));
      }
    }
    return families;
  }

  /** Drops {@code family} durably, and deletes its files. */
  void deleteFamily(Family family) throws RocksDBException {
    database.dropColumnFamily(family.handle());
    family.handle().close();
  }

  @Override
  public void close() {
    database.close();
    familyOptions.close();
    options.close();
  }
}
