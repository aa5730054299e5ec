package io.batondb.storage.rows;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB database. Its methods block, so the owner thread calls none of them once the store is
 * open.
 */
final class RowFiles implements AutoCloseable {
  private static final int MAX_LEVEL0_FILES = 3 * RocksOptions.SORTED_RUN_TARGET;

  /** A full compaction is worth its cost once deleted segments occupy this share of the files. */
  private static final double FULL_COMPACTION_GARBAGE_SHARE = 0.25;

  private final StoreDirectory directory;
  private final RocksOptions options;
  private final RocksDB database;
  private final CompactRangeOptions fullCompaction =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setAllowWriteStall(true);

  /** The oldest first. Only the flush thread uses it while the store is open. */
  private final SequencedSet<FileView> openViews = new LinkedHashSet<>();

  /** Actions that wait until a view, and every older one, is closed. */
  private final Map<FileView, List<Runnable>> actionsByView = new HashMap<>();

  /** Segments that are hidden by a range tombstone, and may still occupy space. */
  private final Set<Long> deletedSegmentIds = new HashSet<>();

  RowFiles(StoreDirectory directory, RowStoreSettings settings) throws RocksDBException {
    this.directory = directory;
    options = new RocksOptions(settings);
    try {
      database = RocksDB.open(options.get(), directory.path().toString());
    } catch (RocksDBException failure) {
      options.close();
      throw failure;
    }
  }

  /** Loads the metadata, and durably increments its open count. */
  StoreMetadata recoverMetadata() throws IOException, RocksDBException {
    StoreMetadata saved;
    try (var readOptions = new ReadOptions().setTotalOrderSeek(true);
        RocksIterator iterator = database.newIterator(readOptions)) {
      saved = StoreMetadata.load(iterator, directory.path());
    }
    int openCount = saved.openCount() + 1;
    ingestFile(new StoreMetadata(openCount, saved.segments(), Map.of()), new TreeMap<>());
    return new StoreMetadata(openCount, saved.segments(), saved.states());
  }

  /**
   * Returns the segments of earlier runs that have rows but are not in {@code metadata}: dropped,
   * or never saved.
   */
  List<Long> findOrphanSegments(StoreMetadata metadata) throws RocksDBException {
    Set<Long> liveIds =
        metadata.segments().stream()
            .map(StoreMetadata.SegmentEntry::segmentId)
            .collect(Collectors.toSet());
    List<Long> orphanIds = new ArrayList<>();
    try (var readOptions = new ReadOptions().setTotalOrderSeek(true);
        RocksIterator iterator = database.newIterator(readOptions)) {
      iterator.seek(RowFormat.createSegmentStart(1));
      while (iterator.isValid()) {
        long segmentId = RowFormat.getLong(iterator.key(), 0);
        if (segmentId < metadata.getFirstSegmentId() && !liveIds.contains(segmentId)) {
          orphanIds.add(segmentId);
        }
        iterator.seek(RowFormat.createSegmentStart(segmentId + 1));
      }
      iterator.status();
    }
    return orphanIds;
  }

  /** Makes {@code metadata} and {@code buffersBySegmentId} durable, atomically. */
  void ingestFile(
      @Nullable StoreMetadata metadata, SortedMap<Long, SegmentBuffer> buffersBySegmentId)
      throws IOException, RocksDBException {
    Path file = directory.getStagingFile();
    // After a crash the staging file may be a hard link to an ingested file, so it must not be
    // truncated.
    Files.deleteIfExists(file);
    try (var environment = new EnvOptions();
        var writer = new SstFileWriter(environment, options.get())) {
      writer.open(file.toString());
      if (metadata != null) {
        metadata.writeTo(writer);
      }
      for (var entry : buffersBySegmentId.entrySet()) {
        writeRows(
            writer, entry.getKey(), entry.getValue().sortAllRows().openCursor(KeyInterval.ALL));
      }
      writer.finish();
    }
    loadIntoPageCache(file);
    try (var ingestion = new IngestExternalFileOptions()) {
      database.ingestExternalFile(
          List.of(file.toString()), ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
    }
  }

  private static void writeRows(SstFileWriter writer, long segmentId, RowCursor cursor)
      throws RocksDBException {
    while (cursor.advance()) {
      StoredRow row = cursor.getRow();
      byte[] key = row.copyFileKey(segmentId);
      if (row.getKind() == RowFormat.KIND_REMOVAL) {
        writer.delete(key);
      } else if (cursor.hidesOlderRows()) {
        writer.put(key, row.copyFileValue());
      } else {
        writer.merge(key, row.copyFileValue());
      }
    }
  }

  /**
   * SstFileWriter evicts its file from the page cache, although the newest rows are the most likely
   * to be read.
   */
  private static void loadIntoPageCache(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofConfined()) {
      channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).load();
    }
  }

  /**
   * Returns whether flushes must wait for compaction. After a compaction has failed, the next flush
   * reports that.
   */
  boolean isCompactionBehind() throws RocksDBException {
    return Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0")) >= MAX_LEVEL0_FILES
        && database.getLongProperty("rocksdb.background-errors") == 0;
  }

  /**
   * Deletes the files that hold only rows of {@code segmentIds}, even under open views, and hides
   * their other rows.
   */
  void deleteSegments(List<Long> segmentIds) throws RocksDBException {
    try (var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions()) {
      for (long segmentId : segmentIds) {
        byte[] start = RowFormat.createSegmentStart(segmentId);
        byte[] end = RowFormat.createSegmentStart(segmentId + 1);
        database.deleteFilesInRanges(database.getDefaultColumnFamily(), List.of(start, end), false);
        database.deleteRange(writeOptions, start, end);
      }
      database.flush(flushOptions.setAllowWriteStall(true));
    }
  }

  /**
   * Compacts all files if {@code segmentIds} and the segments of earlier calls occupy much of them.
   * Not thread-safe.
   */
  void reclaimSpace(List<Long> segmentIds) throws RocksDBException {
    deletedSegmentIds.addAll(segmentIds);
    long garbageBytes = 0;
    for (long segmentId : List.copyOf(deletedSegmentIds)) {
      long segmentBytes = estimateSegmentBytes(segmentId);
      garbageBytes += segmentBytes;
      if (segmentBytes == 0) {
        deletedSegmentIds.remove(segmentId);
      }
    }
    if (garbageBytes
        > FULL_COMPACTION_GARBAGE_SHARE * database.getLongProperty("rocksdb.live-sst-files-size")) {
      deletedSegmentIds.clear();
      database.compactRange(database.getDefaultColumnFamily(), null, null, fullCompaction);
    }
  }

  private long estimateSegmentBytes(long segmentId) {
    try (var start = new Slice(RowFormat.createSegmentStart(segmentId));
        var end = new Slice(RowFormat.createSegmentStart(segmentId + 1))) {
      return database
          .getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[
          0];
    }
  }

  FileView openView() {
    var view = new FileView(database);
    openViews.add(view);
    return view;
  }

  /** Runs {@code action} once all views that are open now have been closed. */
  void runAfterOpenViews(Runnable action) {
    actionsByView.computeIfAbsent(openViews.getLast(), _ -> new ArrayList<>()).add(action);
  }

  void closeView(FileView view) {
    FileView olderView =
        openViews.stream()
            .takeWhile(Predicate.isEqual(view).negate())
            .reduce((_, newer) -> newer)
            .orElse(null);
    openViews.remove(view);
    view.close();
    List<Runnable> actions = Objects.requireNonNullElse(actionsByView.remove(view), List.of());
    if (olderView == null) {
      actions.forEach(Runnable::run);
    } else {
      actionsByView.computeIfAbsent(olderView, _ -> new ArrayList<>()).addAll(actions);
    }
  }

  void closeIdleIterators() {
    openViews.forEach(FileView::closeIdleIterators);
  }

  /** Makes a running {@link #reclaimSpace} fail soon. */
  void cancelFullCompaction() {
    fullCompaction.setCanceled(true);
  }

  @Override
  public void close() {
    openViews.forEach(FileView::close);
    database.close();
    fullCompaction.close();
    options.close();
  }
}
