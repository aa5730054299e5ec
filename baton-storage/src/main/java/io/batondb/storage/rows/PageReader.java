package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Merges a segment's files and buffers into one page. It runs on a reader thread. */
final class PageReader {
  /** Bounds the work for a page of a range that is mostly tombstones or expired rows. */
  private static final int MAX_SKIPPED_ROWS = Limits.MAX_PAGE_ROWS;

  /** The cursors that have a current row, the oldest source first. */
  private final List<RowCursor> cursors = new ArrayList<>();

  /** The cursors at the current key, the oldest source first. */
  private final List<RowCursor> currentCursors = new ArrayList<>();

  private final boolean reverse;

  private PageReader(List<RowCursor> sources, boolean reverse) throws RocksDBException {
    this.reverse = reverse;
    for (RowCursor source : sources) {
      if (source.advance()) {
        cursors.add(source);
      }
    }
  }

  /**
   * Reads from {@code files} and from {@code buffers}, which hold the later mutations, the oldest
   * first.
   */
  static RowPage readPage(
      Segment segment, FileView files, List<Shared<WriteBuffer>> buffers, RowQuery query)
      throws RocksDBException {
    long segmentId = segment.getId();
    KeyInterval interval = KeyInterval.from(query.range());
    List<Family> families = new ArrayList<>(files.getFamilies(segmentId));
    families.removeIf(family -> query.retention().isForgotten(family.getName().endMicros()));
    List<RocksIterator> iterators = new ArrayList<>();
    try {
      List<RowCursor> sources = new ArrayList<>();
      for (Family family : families) {
        iterators.add(files.acquireIterator(family, interval));
        sources.add(new FileCursor(iterators.getLast(), segmentId, interval));
      }
      for (Shared<WriteBuffer> buffer : buffers) {
        buffer.get().addCursors(segment.getTag(), interval, sources);
      }
      return new PageReader(sources, interval.reverse()).collectRows(query);
    } catch (RocksDBException failure) {
      for (int index = 0; index < iterators.size(); index++) {
        try {
          iterators.get(index).status();
        } catch (RocksDBException familyFailure) {
          families.get(index).markDamaged(familyFailure);
        }
      }
      throw failure;
    } finally {
      for (int index = 0; index < iterators.size(); index++) {
        files.releaseIterator(families.get(index), interval, iterators.get(index));
      }
    }
  }

  /**
   * With tombstones, absent rows never end a page: how many are still stored differs between
   * replicas.
   */
  private RowPage collectRows(RowQuery query) throws RocksDBException {
    var page = new RowBlock.Builder();
    int skippedCount = 0;
    byte[] lastKey = null;
    for (StoredRow row = findNextRow(); row != null; row = findNextRow()) {
      Retention.Visibility visibility = row.getVisibility(query.retention());
      if (query.includeTombstones() && visibility == Retention.Visibility.ABSENT) {
        continue;
      }
      if (lastKey != null) {
        return new RowPage(page.build(), lastKey);
      }
      if (visibility == Retention.Visibility.ROW || query.includeTombstones()) {
        row.appendTo(page, visibility == Retention.Visibility.TOMBSTONE);
      } else {
        skippedCount++;
      }
      if (page.getRowCount() >= query.limit()
          || page.getByteCount() >= Limits.MAX_PAGE_BYTES
          || skippedCount >= MAX_SKIPPED_ROWS) {
        lastKey = row.copyRowKey();
      }
    }
    return new RowPage(page.build(), null);
  }

  /** Returns the winning mutation of the next key that has one. It is valid until the next call. */
  private @Nullable StoredRow findNextRow() throws RocksDBException {
    while (moveToNextKey()) {
      StoredRow winner = null;
      for (RowCursor cursor : currentCursors) {
        if (winner == null || cursor.hidesOlderRows() || cursor.getRow().supersedes(winner)) {
          winner = cursor.getRow();
        }
      }
      if (winner != null && winner.getKind() != RowFormat.KIND_REMOVAL) {
        return winner;
      }
    }
    return null;
  }

  private boolean moveToNextKey() throws RocksDBException {
    for (RowCursor cursor : currentCursors) {
      if (!cursor.advance()) {
        cursors.remove(cursor);
      }
    }
    currentCursors.clear();
    for (RowCursor cursor : cursors) {
      int order =
          currentCursors.isEmpty()
              ? 0
              : cursor.getRow().compareKey(currentCursors.getFirst().getRow());
      if (reverse ? order > 0 : order < 0) {
        currentCursors.clear();
      } else if (order != 0) {
        continue;
      }
      currentCursors.add(cursor);
    }
    return !currentCursors.isEmpty();
  }
}
