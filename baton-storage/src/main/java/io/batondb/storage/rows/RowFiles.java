package io.batondb.storage.rows;

import io.batondb.core.port.RowStoreMetrics;
import io.batondb.storage.files.FullDiskRetry;
import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;

/**
 * The RocksDB database and its column families. Its methods block. Once the store is open, only the
 * flush thread calls them, except where one says otherwise. While it waits for a flush, one {@link
 * FlushWriter} per shard may call them concurrently. An {@link OverwriteSweep} reads and ingests at
 * any time.
 */
final class RowFiles implements AutoCloseable {
  static final int UNDELAYED_LEVEL0_FILES =
      CompactionPacer.MAX_PACED_LEVEL0_FILES + RocksOptions.SORTED_RUN_TARGET / 2;
  static final Duration DELAY_PER_EXCESS_FILE = Duration.ofMillis(50);

  private final StoreDirectory directory;
  private final RocksOptions options;
  private final RocksDB database;
  private final DamagedSegments damagedSegments;
  private final Set<Family> families = new LinkedHashSet<>();
  private final CompactionSpace compactionSpace;
  private final ManualCompactions manualCompactions;

  /** Handles that must be closed before the database. */
  private final Set<Family> droppedFamilies = ConcurrentHashMap.newKeySet();

  /** The oldest first, each with the actions that wait until it and every older view is closed. */
  private final SequencedMap<FileView, List<Runnable>> actionsByView = new LinkedHashMap<>();

  private final CompactionPacer pacer = new CompactionPacer(System.nanoTime());
  private final AtomicLong ingestedBytes = new AtomicLong();
  private final AtomicLong ingestedEntries = new AtomicLong();
  private final AtomicLong stagingFileCount = new AtomicLong();
  private final FullDiskRetry fullDiskRetry = new FullDiskRetry();

  RowFiles(StoreDirectory directory, RowStoreSettings settings) throws RocksDBException {
    this(directory, settings, directory.path().toFile()::getUsableSpace);
  }

  RowFiles(StoreDirectory directory, RowStoreSettings settings, LongSupplier getFreeBytes)
      throws RocksDBException {
    this.directory = directory;
    damagedSegments = new DamagedSegments(directory.path());
    options = new RocksOptions(settings);
    compactionSpace =
        new CompactionSpace(
            options.getFileManager(),
            options.getReservationLeak(),
            getFreeBytes,
            settings.diskReserveBytes());
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      database = options.openDatabase(directory.path(), handles);
    } catch (RocksDBException failure) {
      options.close();
      throw failure;
    }
    manualCompactions =
        new ManualCompactions(
            database,
            compactionSpace,
            options.getReservationLeak(),
            settings.compactionThreadCount());
    for (ColumnFamilyHandle handle : handles) {
      FamilyName name = FamilyName.parse(handle.getName());
      if (name != null) {
        families.add(new Family(name, FamilyName.parseGeneration(handle.getName()), handle));
      }
    }
    families.stream()
        .filter(family -> family.getGeneration() + 1 < getNextGeneration(family.getName()))
        .forEach(Family::markDamaged);
  }

  private int getNextGeneration(FamilyName name) {
    return families.stream()
        .filter(family -> family.getName().equals(name))
        .mapToInt(family -> family.getGeneration() + 1)
        .max()
        .orElse(0);
  }

  /** Any thread may call this. */
  DamagedSegments getDamagedSegments() {
    return damagedSegments;
  }

  /** See {@link CompactionFailures#markDamagedFamilies}. */
  void checkCompactions() throws RocksDBException {
    options.getCompactionFailures().markDamagedFamilies(families);
  }

  CompactionSpace getCompactionSpace() {
    return compactionSpace;
  }

  ManualCompactions getManualCompactions() {
    return manualCompactions;
  }

  /** Any thread may call this. */
  SstFileReader createFileReader() {
    return options.createFileReader();
  }

  /** Any thread may call this. */
  List<SstFileMetaData> listTableFiles(Family family) {
    return database.getColumnFamilyMetaData(family.getHandle()).levels().stream()
        .flatMap(level -> level.files().stream())
        .toList();
  }

  RocksDB getDatabase() {
    return database;
  }

  /**
   * Loads the metadata, durably increments its open count, and finds the segments of each family.
   */
  StoreMetadata recoverMetadata() throws IOException, RocksDBException {
    StoreMetadata checkpointed;
    try (var readOptions = new ReadOptions().setTotalOrderSeek(true);
        RocksIterator iterator = database.newIterator(readOptions)) {
      checkpointed =
          StoreMetadata.load(iterator, directory.path(), Runtime.getRuntime().maxMemory());
      List<Long> checkpointedIds =
          checkpointed.segments().stream().map(StoreMetadata.SegmentEntry::segmentId).toList();
      damagedSegments.loadMarkers(checkpointedIds);
      for (Family family : families) {
        try {
          findSegments(family, readOptions);
        } catch (RocksDBException failure) {
          family.markDamaged(failure);
          addPossibleSegments(family, checkpointedIds);
        }
      }
    }
    int openCount = checkpointed.openCount() + 1;
    writeMetadata(new StoreMetadata(openCount, checkpointed.segments(), Map.of()));
    return new StoreMetadata(openCount, checkpointed.segments(), checkpointed.states());
  }

  /** It takes one seek per segment, whatever the size of the data. */
  private void findSegments(Family family, ReadOptions readOptions) throws RocksDBException {
    try (RocksIterator iterator = database.newIterator(family.getHandle(), readOptions)) {
      iterator.seekToFirst();
      while (iterator.isValid()) {
        long segmentId = RowFormat.getLong(iterator.key(), 0);
        family.getSegmentIds().add(segmentId);
        iterator.seek(RowFormat.createSegmentStart(segmentId + 1));
      }
      iterator.status();
    }
  }

  /** Adds those of {@code segmentIds} that the key range of a file of {@code family} covers. */
  private void addPossibleSegments(Family family, List<Long> segmentIds) {
    List<SstFileMetaData> tables = listTableFiles(family);
    segmentIds.stream()
        .filter(family.getName()::canHoldSegment)
        .filter(id ->
            tables.stream()
                .anyMatch(table ->
                    RowFormat.getLong(table.smallestKey(), 0) <= id
                        && id <= RowFormat.getLong(table.largestKey(), 0)))
        .forEach(family.getSegmentIds()::add);
  }

  /**
   * Returns the segments that have rows but are not in {@code metadata}: dropped, or never
   * checkpointed.
   */
  List<Long> findOrphanSegments(StoreMetadata metadata) {
    Set<Long> segmentIds = new HashSet<>();
    families.forEach(family -> segmentIds.addAll(family.getSegmentIds()));
    metadata.segments().forEach(entry -> segmentIds.remove(entry.segmentId()));
    return List.copyOf(segmentIds);
  }

  /** Any thread may call this. */
  synchronized List<Family> listFamilies() {
    return List.copyOf(families);
  }

  synchronized List<Family> findFamilies(long segmentId) {
    return families.stream().filter(family -> family.getSegmentIds().contains(segmentId)).toList();
  }

  /** Returns the family that takes the rows of {@code name}, which is not known to be damaged. */
  synchronized @Nullable Family findFamily(FamilyName name) {
    return families.stream()
        .filter(family -> family.getName().equals(name) && !family.isDamaged())
        .findAny()
        .orElse(null);
  }

  Family getOrCreateFamily(FamilyName name) throws RocksDBException {
    return Objects.requireNonNull(getOrCreateFamilies(List.of(name)).get(name));
  }

  /**
   * Like {@link #findFamily} for distinct {@code names}, and creates the missing families. RocksDB
   * rewrites the options of all families once per call.
   */
  synchronized Map<FamilyName, Family> getOrCreateFamilies(List<FamilyName> names)
      throws RocksDBException {
    Map<FamilyName, Family> familiesByName = new HashMap<>();
    names.forEach(name -> familiesByName.computeIfAbsent(name, this::findFamily));
    List<FamilyName> missingNames =
        names.stream().filter(name -> !familiesByName.containsKey(name)).toList();
    if (missingNames.isEmpty()) {
      return familiesByName;
    }
    getOwnedHandles().removeIf(handle -> !handle.isOwningHandle());
    List<ColumnFamilyHandle> handles =
        database.createColumnFamilies(
            missingNames.stream()
                .map(name -> options.describeFamily(name.encode(getNextGeneration(name))))
                .toList());
    for (int index = 0; index < handles.size(); index++) {
      FamilyName name = missingNames.get(index);
      var family = new Family(name, getNextGeneration(name), handles.get(index));
      families.add(family);
      familiesByName.put(name, family);
    }
    return familiesByName;
  }

  /**
   * Drops {@code obsolete} durably. The open views can read each until {@link #closeFamily}, which
   * frees its space.
   */
  void dropFamilies(List<Family> obsolete) throws RocksDBException {
    for (Family family : obsolete) {
      family.getChangeLock().readLock().lock();
      try {
        family.dropped = true;
      } finally {
        family.getChangeLock().readLock().unlock();
      }
      synchronized (this) {
        families.remove(family);
      }
      droppedFamilies.add(family);
    }
    database.dropColumnFamilies(obsolete.stream().map(Family::getHandle).toList());
  }

  /**
   * Returns RocksDB's list of every handle that it has created. Its own method of removal deletes
   * the files too, and would need a lock that blocks flushes.
   */
  @SuppressWarnings("unchecked")
  List<ColumnFamilyHandle> getOwnedHandles() {
    try {
      Field field = RocksDB.class.getDeclaredField("ownedColumnFamilyHandles");
      field.setAccessible(true);
      return (List<ColumnFamilyHandle>) field.get(database);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this RocksDB has no field ownedColumnFamilyHandles", e);
    }
  }

  /** Any thread may call this. */
  void closeFamily(Family family) {
    droppedFamilies.remove(family);
    family.getHandle().close();
  }

  /**
   * Deletes the output of compactions that ended because their family was dropped. RocksDB finds
   * such files only in a scan of its directory, every 6 hours or when deletions are enabled again.
   */
  void deleteOrphanedFiles() throws RocksDBException {
    database.disableFileDeletions();
    database.enableFileDeletions();
  }

  /**
   * Sets whether the writers of {@link #createFile} wait while the disk is full. Any thread may
   * call this.
   */
  void setFullDiskRetryEnabled(boolean enabled) {
    fullDiskRetry.setEnabled(enabled);
  }

  /** Starts a file for {@link #ingestFile}. */
  TableWriter createFile() throws IOException {
    return new TableWriter(
        directory.getStagingFile(stagingFileCount.getAndIncrement()), fullDiskRetry);
  }

  /** Makes {@code file} a durable part of {@code family}, atomically. */
  void ingestFile(Family family, TableWriter file) throws IOException, RocksDBException {
    Path path = file.finishFile();
    long sizeBytes = Files.size(path);
    synchronized (this) {
      family.ingestedBytes += sizeBytes;
    }
    ingestedEntries.addAndGet(file.getEntryCount());
    ingestedBytes.addAndGet(sizeBytes);
    family.getChangeLock().readLock().lock();
    try {
      ingestFile(family.getHandle(), path);
    } catch (RocksDBException failure) {
      // Any other failure ends the store, and its next open may need the file.
      if (StoreDirectory.isDamage(failure)) {
        Files.deleteIfExists(path);
      }
      throw failure;
    } finally {
      family.getChangeLock().readLock().unlock();
    }
  }

  private void ingestFile(ColumnFamilyHandle handle, Path path) throws RocksDBException {
    try (var ingestion = new IngestExternalFileOptions()) {
      database.ingestExternalFile(
          handle,
          List.of(path.toString()),
          ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
    }
  }

  /** Makes {@code metadata} durable, atomically. */
  void writeMetadata(StoreMetadata metadata) throws IOException, RocksDBException {
    try (TableWriter file = createFile()) {
      metadata.writeTo(file);
      ingestFile(database.getDefaultColumnFamily(), file.finishFile());
    }
  }

  /**
   * Returns how long a flush waits for compaction. The delay grows with the backlog but is finite,
   * because one compaction of a large family can take an hour. See journal/compaction-stalls.md.
   */
  Duration getFlushDelay() throws RocksDBException {
    return DELAY_PER_EXCESS_FILE.multipliedBy(
        Math.max(0, getMaxLevel0FileCount() - UNDELAYED_LEVEL0_FILES));
  }

  /** Adapts the rate of compaction to that of the flushes, and to the backlog. */
  void paceCompaction() throws RocksDBException {
    long bytesPerSecond =
        pacer.updateRate(System.nanoTime(), ingestedBytes.get(), getMaxLevel0FileCount());
    // The rate must be higher before the limit is reached, because only a flush changes it.
    boolean collecting = getGarbageBytes() > GarbageMonitor.MAX_GARBAGE_SHARE / 2 * getTotalBytes();
    options.setCompactionRate(
        bytesPerSecond * (collecting ? CompactionPacer.GARBAGE_RATE_FACTOR : 1));
  }

  private int getMaxLevel0FileCount() throws RocksDBException {
    int maxCount = 0;
    for (Family family : families) {
      if (!family.isDamaged()) {
        maxCount = Math.max(maxCount, countLevel0Files(family));
      }
    }
    return maxCount;
  }

  int countLevel0Files(Family family) throws RocksDBException {
    return Integer.parseInt(
        database.getProperty(family.getHandle(), "rocksdb.num-files-at-level0"));
  }

  /**
   * Returns whether background work must add no file to {@code family}, so that flushes are not
   * delayed.
   */
  boolean hasCompactionBacklog(Family family) throws RocksDBException {
    return countLevel0Files(family) >= CompactionPacer.MAX_PACED_LEVEL0_FILES;
  }

  /** Returns the size of the files that were ingested since the store was opened. */
  long getIngestedBytes() {
    return ingestedBytes.get();
  }

  long getIngestedEntries() {
    return ingestedEntries.get();
  }

  long getGarbageBytes() {
    return families.stream().mapToLong(Family::getGarbageBytes).sum();
  }

  long getTotalBytes() throws RocksDBException {
    long totalBytes = 0;
    for (Family family : families) {
      totalBytes += getSizeBytes(family);
    }
    return totalBytes;
  }

  long getSizeBytes(Family family) throws RocksDBException {
    return database.getLongProperty(family.getHandle(), "rocksdb.live-sst-files-size");
  }

  /**
   * Estimates the size of the keys from {@code start} to before {@code end} in the files of {@code
   * family}.
   */
  long estimateBytes(Family family, byte[] start, byte[] end) {
    try (var startSlice = new Slice(start);
        var endSlice = new Slice(end)) {
      return database
          .getApproximateSizes(
              family.getHandle(),
              List.of(new Range(startSlice, endSlice)),
              SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  RowStoreMetrics.Disk collectMetrics() throws RocksDBException {
    return new RowStoreMetrics.Disk(
        getTotalBytes(),
        getGarbageBytes(),
        compactionSpace.getBudgetBytes(),
        families.size(),
        getMaxLevel0FileCount(),
        actionsByView.size());
  }

  FileView openView() {
    var view = new FileView(database, listFamilies());
    actionsByView.put(view, new ArrayList<>());
    return view;
  }

  /** Runs {@code action} once all views that are open now have been closed. */
  void runAfterOpenViews(Runnable action) {
    actionsByView.lastEntry().getValue().add(action);
  }

  void closeView(FileView view) {
    List<Runnable> olderActions =
        actionsByView.entrySet().stream()
            .takeWhile(entry -> !entry.getKey().equals(view))
            .map(Map.Entry::getValue)
            .reduce((_, newer) -> newer)
            .orElse(null);
    List<Runnable> actions = Objects.requireNonNull(actionsByView.remove(view));
    view.close();
    if (olderActions == null) {
      actions.forEach(Runnable::run);
    } else {
      olderActions.addAll(actions);
    }
  }

  void closeIdleIterators() {
    actionsByView.keySet().forEach(FileView::closeIdleIterators);
  }

  @Override
  public void close() {
    actionsByView.keySet().forEach(FileView::close);
    droppedFamilies.forEach(this::closeFamily);
    database.close();
    manualCompactions.close();
    options.close();
  }
}
