package io.batondb.storage.log;

import io.batondb.raft.LogEntry;
import io.batondb.raft.LogStore;
import io.batondb.storage.log.LogDirectory.LogFile;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Reads durable entries from segment files. Used by one thread. */
final class EntryReader {
  /** Copying this many bytes of other groups costs about as much as another system call. */
  private static final int MAX_GAP_BYTES = 8 << 10;

  private static final int REGION_BYTES = 1 << 20;
  private static final int MAX_PREFETCHED_REGIONS = 512;

  /** A read of fewer entries gains nothing from loading whole regions. */
  private static final int MIN_PREFETCH_ENTRY_COUNT = 16;

  /** Says that the entry at {@code index} cannot be read. */
  static final class DamagedEntryException extends IOException {
    private static final long serialVersionUID = 1;

    final long index;

    DamagedEntryException(long index, String message) {
      super(message);
      this.index = index;
    }
  }

  private record Region(long segmentNumber, int regionNumber) {}

  private final LogDirectory directory;
  private final LogCatalog catalog;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(REGION_BYTES);
  private final LinkedHashSet<Region> prefetchedRegions = new LinkedHashSet<>();

  EntryReader(LogDirectory directory, LogCatalog catalog) {
    this.directory = directory;
    this.catalog = catalog;
  }

  /** See {@link LogStore#read}. The result ends at the end of a segment at the latest. */
  List<LogEntry> readEntries(int groupId, long fromIndex, long toIndex, int maxBytes)
      throws IOException {
    LogCatalog.ReadPlan plan = catalog.planRead(groupId, fromIndex, toIndex, maxBytes);
    if (plan == null) {
      long missingIndex = catalog.findLastMissingIndex(groupId, fromIndex);
      if (missingIndex > 0) {
        throw new DamagedEntryException(missingIndex, "the segment of the entry is missing");
      }
      return List.of();
    }
    Segment segment = plan.segment();
    try (LogFile file = directory.openForReading(segment.getFileName())) {
      EntryTable table = plan.activeTable();
      if (table == null) {
        table =
            readTable(file, segment, groupId, plan.toIndex())
                .copyRange(fromIndex, plan.toIndex(), maxBytes);
      }
      return readTableEntries(file, segment, groupId, table);
    } catch (IOException e) {
      if (segment.number() < catalog.getFirstSegmentNumber()) {
        // The file was freed during the read, because its entries were discarded or rewritten.
        return readEntries(groupId, fromIndex, toIndex, maxBytes);
      }
      if (e instanceof NoSuchFileException) {
        throw new DamagedEntryException(plan.toIndex(), e.toString());
      }
      throw e;
    }
  }

  private static EntryTable readTable(LogFile file, Segment segment, int groupId, long toIndex)
      throws DamagedEntryException {
    try {
      return SegmentIndex.readTable(file, segment, groupId);
    } catch (IOException e) {
      throw new DamagedEntryException(
          toIndex, "cannot read the index of file=%s: %s".formatted(file.getPath(), e));
    }
  }

  private List<LogEntry> readTableEntries(
      LogFile file, Segment segment, int groupId, EntryTable table) throws IOException {
    boolean prefetch = table.getLastIndex() - table.getFirstIndex() + 1 >= MIN_PREFETCH_ENTRY_COUNT;
    List<LogEntry> entries = new ArrayList<>();
    long index = table.getFirstIndex();
    while (index <= table.getLastIndex()) {
      long lastIndex = findSpanEnd(table, index);
      int startOffset = table.getOffset(index);
      int spanBytes = table.getEndOffset(lastIndex) - startOffset;
      if (prefetch && spanBytes < REGION_BYTES / 2) {
        prefetchRegion(file, new Region(segment.number(), startOffset / REGION_BYTES));
      }
      ByteBuffer span =
          spanBytes > REGION_BYTES
              ? ByteBuffer.allocate(spanBytes)
              : buffer.clear().limit(spanBytes);
      try {
        file.read(span, startOffset);
      } catch (IOException e) {
        throw new DamagedEntryException(
            lastIndex,
            "cannot read file=%s at offset=%d: %s".formatted(file.getPath(), startOffset, e));
      }
      span.flip();
      for (; index <= lastIndex; index++) {
        try {
          span.position(table.getOffset(index) - startOffset);
          entries.add(RecordCodec.readEntry(span, segment.salt(), groupId, index));
        } catch (BufferUnderflowException | IllegalArgumentException e) {
          throw new DamagedEntryException(
              index,
              "invalid entry in file=%s at offset=%d: %s"
                  .formatted(file.getPath(), table.getOffset(index), e));
        }
      }
    }
    return entries;
  }

  /** Returns the last entry that is read in the same system call as {@code firstIndex}. */
  private static long findSpanEnd(EntryTable table, long firstIndex) {
    long index = firstIndex;
    while (index < table.getLastIndex()
        && table.getOffset(index + 1) - table.getEndOffset(index) <= MAX_GAP_BYTES
        && table.getEndOffset(index + 1) - table.getOffset(firstIndex) <= REGION_BYTES) {
      index++;
    }
    return index;
  }

  /**
   * Loads {@code region} into the page cache with one large read. The kernel does not read ahead
   * for the strided accesses of one group, and the other groups need the same pages.
   */
  private void prefetchRegion(LogFile file, Region region) {
    if (prefetchedRegions.add(region)) {
      try {
        file.read(buffer.clear(), (long) region.regionNumber() * REGION_BYTES);
      } catch (IOException _) {
        // Only the read of an entry in the bad sector reports it.
      }
      if (prefetchedRegions.size() > MAX_PREFETCHED_REGIONS) {
        prefetchedRegions.removeFirst();
      }
    }
  }
}
