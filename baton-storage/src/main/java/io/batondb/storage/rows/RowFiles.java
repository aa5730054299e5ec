package io.batondb.storage.rows;

import io.batondb.storage.rows.table.TableWriter;
import java.io.IOException;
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
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;

/**
 * The RocksDB database and its column families. Its methods block. Once the store is open, only the
 * flush thread calls them, except where one says otherwise. While it waits for a flush, one {@link
 * FlushWriter} per shard may call them concurrently.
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
  private final CompactRangeOptions fullCompaction =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setAllowWriteStall(true);

  /** Handles that must be closed before the database. */
  private final Set<Family> droppedFamilies = ConcurrentHashMap.newKeySet();

  /** The oldest first, each with the actions that wait until it and every older view is closed. */
  private final SequencedMap<FileView, List<Runnable>> actionsByView = new LinkedHashMap<>();

  private final CompactionPacer pacer = new CompactionPacer(System.nanoTime());
  private final AtomicLong flushedBytes = new AtomicLong();
  private final AtomicLong stagingFileCount = new AtomicLong();

  RowFiles(StoreDirectory directory, RowStoreSettings settings) throws RocksDBException {
    this.directory = directory;
    damagedSegments = new DamagedSegments(directory.path());
    options = new RocksOptions(settings);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      database = options.openDatabase(directory.path(), handles);
    } catch (RocksDBException failure) {
      options.close();
      throw failure;
    }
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

  RocksDB getDatabase() {
    return database;
  }

  /**
   * Loads the metadata, durably increments its open count, and finds the segments of each family.
   */
  StoreMetadata recoverMetadata() throws IOException, RocksDBException {
    StoreMetadata saved;
    try (var readOptions = new ReadOptions().setTotalOrderSeek(true);
        RocksIterator iterator = database.newIterator(readOptions)) {
      saved = StoreMetadata.load(iterator, directory.path());
      List<Long> savedIds =
          saved.segments().stream().map(StoreMetadata.SegmentEntry::segmentId).toList();
      damagedSegments.loadMarkers(savedIds);
      for (Family family : families) {
        try {
          findSegments(family, readOptions);
        } catch (RocksDBException failure) {
          family.markDamaged(failure);
          addPossibleSegments(family, savedIds);
        }
      }
    }
    int openCount = saved.openCount() + 1;
    writeMetadata(new StoreMetadata(openCount, saved.segments(), Map.of()));
    return new StoreMetadata(openCount, saved.segments(), saved.states());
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
    List<SstFileMetaData> tables =
        database.getColumnFamilyMetaData(family.getHandle()).levels().stream()
            .flatMap(level -> level.files().stream())
            .toList();
    segmentIds.stream()
        .filter(id -> FamilyName.getShard(id) == family.getName().shard())
        .filter(id ->
            tables.stream()
                .anyMatch(table ->
                    RowFormat.getLong(table.smallestKey(), 0) <= id
                        && id <= RowFormat.getLong(table.largestKey(), 0)))
        .forEach(family.getSegmentIds()::add);
  }

  /**
   * Returns the segments that have rows but are not in {@code metadata}: dropped, or never saved.
   */
  List<Long> findOrphanSegments(StoreMetadata metadata) {
    Set<Long> segmentIds = new HashSet<>();
    families.forEach(family -> segmentIds.addAll(family.getSegmentIds()));
    metadata.segments().forEach(entry -> segmentIds.remove(entry.segmentId()));
    return List.copyOf(segmentIds);
  }

  List<Family> listFamilies() {
    return List.copyOf(families);
  }

  synchronized List<Family> findFamilies(long segmentId) {
    return families.stream().filter(family -> family.getSegmentIds().contains(segmentId)).toList();
  }

  /** Returns the family that takes the rows of {@code name}, which is not known to be damaged. */
  synchronized Family getOrCreateFamily(FamilyName name) throws RocksDBException {
    for (Family family : families) {
      if (family.getName().equals(name) && !family.isDamaged()) {
        return family;
      }
    }
    int generation = getNextGeneration(name);
    var family =
        new Family(
            name,
            generation,
            database.createColumnFamily(options.describeFamily(name.encode(generation))));
    families.add(family);
    return family;
  }

  /**
   * Drops {@code family} durably. The open views can read it until {@link #closeFamily}, which
   * frees its space.
   */
  void dropFamily(Family family) throws RocksDBException {
    family.dropped = true;
    families.remove(family);
    droppedFamilies.add(family);
    database.dropColumnFamily(family.getHandle());
  }

  /** Any thread may call this. */
  void closeFamily(Family family) {
    droppedFamilies.remove(family);
    family.getHandle().close();
  }

  /** Starts a file for {@link #ingestFile}. */
  TableWriter createFile() throws IOException {
    return new TableWriter(directory.getStagingFile(stagingFileCount.getAndIncrement()));
  }

  /** Makes {@code file} a durable part of {@code family}, atomically. */
  void ingestFile(Family family, TableWriter file) throws IOException, RocksDBException {
    Path path = file.finishFile();
    long sizeBytes = Files.size(path);
    family.ingestedBytes += sizeBytes;
    flushedBytes.addAndGet(sizeBytes);
    try {
      ingestFile(family.getHandle(), path);
    } catch (RocksDBException failure) {
      Files.deleteIfExists(path);
      throw failure;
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
    options.setCompactionRate(
        pacer.updateRate(System.nanoTime(), flushedBytes.get(), getMaxLevel0FileCount()));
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

  /**
   * Merges {@code family} into one sorted run, unless it is dropped or damaged. Any thread may call
   * this.
   */
  void compactFamily(Family family) throws RocksDBException {
    try {
      if (!family.dropped && !family.isDamaged()) {
        database.compactRange(family.getHandle(), null, null, fullCompaction);
      }
    } catch (RocksDBException failure) {
      if (!family.dropped) {
        family.markDamaged(failure);
      }
    } catch (IllegalArgumentException failure) {
      // RocksJava lacks the status "column family dropped", and throws IllegalArgumentException for
      // it.
      if (!family.dropped) {
        throw failure;
      }
    }
  }

  /** Makes a running {@link #compactFamily} fail soon. Any thread may call this. */
  void cancelFullCompaction() {
    fullCompaction.setCanceled(true);
  }

  FileView openView() {
    Map<Long, List<Family>> familiesBySegment = new HashMap<>();
    families.forEach(family ->
        family
            .getSegmentIds()
            .forEach(segmentId ->
                familiesBySegment.computeIfAbsent(segmentId, _ -> new ArrayList<>()).add(family)));
    var view = new FileView(database, familiesBySegment);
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
    fullCompaction.close();
    options.close();
  }
}
