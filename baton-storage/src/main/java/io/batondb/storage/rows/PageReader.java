package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.protocol.schema.RowPage;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges a segment's files and buffers into one page. It runs on a reader thread. */
final class PageReader {
  /** Bounds the work for a page of a range that is mostly tombstones or expired rows. */
  private static final int MAX_SKIPPED_ROWS = Limits.MAX_PAGE_ROWS;

  /** A run of this many skipped rows is reported in {@link Result#slowRange}. */
  static final int LONG_RUN_ROWS = 256;

  private static final int SHORT_PAGE_SKIPPED_ROWS = 4 * LONG_RUN_ROWS;

  /** Bounds the work for a page of a range that is mostly below {@link RowQuery#minPosition}. */
  private static final int MAX_UNCHANGED_ROWS = 1 << 16;

  private final RowQuery query;
  private final MergedRows rows;

  /** Null if the segment has none that applies. */
  private final @Nullable RangeDeletes rangeDeletes;

  /** The range deletes hide all rows of the query below this version. */
  private final long coveringVersion;

  private byte @Nullable [] lastReturnedKey;

  /**
   * @param emptyRanges intervals of the partition key that have no visible row
   * @param shortPage whether the page ends after few skipped rows, because a search is passing them
   */
  record Plan(List<KeyInterval> emptyRanges, boolean shortPage) {
    static final Plan DEFAULT = new Plan(List.of(), false);
  }

  /**
   * @param slowRange the rest of the query's range, if that starts with a long run without a row
   */
  record Result(RowPage page, @Nullable RowRange slowRange) {}

  PageReader(ReadQueue.Read read, KeyInterval interval, boolean diskBound) throws IOException {
    query = read.query();
    RunView files = read.files().get();
    // They are selected once, so that all intervals and the range deletes see the same writes.
    List<SortedRows> bufferedRows = new ArrayList<>();
    boolean hasRangeDeletes = files.hasRangeDeletes();
    for (Shared<WriteBuffer> buffer : read.buffers()) {
      buffer.get().selectRows(interval, bufferedRows);
      hasRangeDeletes |= buffer.get().getArena().hasRangeDeletes();
    }
    long endVersion =
        query.includeTombstones() && query.rangeMode() != RowQuery.RangeMode.AS_TOMBSTONE
            ? query.retention().horizon()
            : Long.MAX_VALUE;
    rangeDeletes =
        hasRangeDeletes && endVersion > 0
            ? new RangeDeletes(files, bufferedRows, query.tableId(), endVersion)
            : null;
    byte[] prefix = query.range().prefix();
    List<KeyInterval> emptyRanges = read.plan().emptyRanges();
    List<KeyInterval> intervals =
        emptyRanges.isEmpty() ? List.of(interval) : interval.subtractAll(emptyRanges);
    coveringVersion =
        rangeDeletes == null
                || prefix == null
                || RangeKeys.isRangeKey(prefix, 0)
                || intervals.isEmpty()
            ? Long.MIN_VALUE
            : rangeDeletes.findCoveringVersion(
                prefix, intervals.getFirst().extendTo(intervals.getLast()));
    rows =
        new MergedRows(
            query.rangeMode() == RowQuery.RangeMode.RANGE_DELETES_ONLY
                ? files.selectRangeDeletes()
                : files,
            bufferedRows,
            query.tableId(),
            intervals,
            new RunView.ReadOptions(query.retention(), coveringVersion, diskBound));
  }

  static Result readPage(ReadQueue.Read read, boolean diskBound) throws IOException {
    var reader = new PageReader(read, KeyInterval.from(read.query().range()), diskBound);
    Result result =
        reader.collectRows(read.plan().shortPage() ? SHORT_PAGE_SKIPPED_ROWS : MAX_SKIPPED_ROWS);
    reader.rows.releaseBuffers();
    return result.page().rows().rowCount() == 0 && reader.isCoveredKey()
        ? reader.createTombstonePage()
        : result;
  }

  private boolean isCoveredKey() {
    return query.rangeMode() == RowQuery.RangeMode.AS_TOMBSTONE
        && coveringVersion >= query.retention().horizon();
  }

  private Result createTombstonePage() {
    var page = new RowBlock.Builder();
    page.add(Objects.requireNonNull(query.range().lowerKey()), null, coveringVersion);
    List<Long> positions = query.minPosition() == RowQuery.NO_POSITIONS ? List.of() : List.of(0L);
    return new Result(new RowPage(page.build(), null, positions), null);
  }

  private RowRange getRemainingRange() {
    return lastReturnedKey == null ? query.range() : query.range().resumeAfter(lastReturnedKey);
  }

  /**
   * With tombstones, absent rows never end a page: how many are still stored differs between
   * replicas.
   */
  private Result collectRows(int maxSkippedRows) throws IOException {
    var page = new RowBlock.Builder();
    List<Long> positions =
        query.minPosition() == RowQuery.NO_POSITIONS ? List.of() : new ArrayList<>();
    int unchangedCount = 0;
    int skippedCount = 0;
    int runLength = 0;
    RowRange slowRange = null;
    byte[] lastKey = null;
    for (StoredRow row = findNextRow(); row != null; row = findNextRow()) {
      Retention.Visibility visibility = getVisibility(row);
      if ((query.includeTombstones() && visibility == Retention.Visibility.ABSENT)
          || (query.rangeMode() == RowQuery.RangeMode.RANGE_DELETES_ONLY && !row.isRangeDelete())) {
        continue;
      }
      if (lastKey != null) {
        return new Result(new RowPage(page.build(), lastKey, positions), slowRange);
      }
      if (query.minPosition() > 0 && row.getPosition() < query.minPosition()) {
        unchangedCount++;
      } else if (visibility == Retention.Visibility.ROW || query.includeTombstones()) {
        if (query.minPosition() != RowQuery.NO_POSITIONS) {
          positions.add(row.getPosition());
        }
        lastReturnedKey = row.appendTo(page, visibility == Retention.Visibility.TOMBSTONE);
        runLength = 0;
      } else {
        skippedCount++;
        if (++runLength == LONG_RUN_ROWS && slowRange == null) {
          slowRange = getRemainingRange();
        }
      }
      if (page.getRowCount() >= query.limit()
          || page.getByteCount() >= Limits.MAX_PAGE_BYTES
          || skippedCount >= maxSkippedRows
          || unchangedCount >= MAX_UNCHANGED_ROWS) {
        lastKey = row.copyRowKey();
      }
    }
    return new Result(new RowPage(page.build(), null, positions), slowRange);
  }

  /** See {@link MergedRows#findNextRow}. */
  @Nullable StoredRow findNextRow() throws IOException {
    return rows.findNextRow();
  }

  /** Returns what the query's retention and the range deletes leave of {@code row}. */
  Retention.Visibility getVisibility(StoredRow row) throws IOException {
    Retention.Visibility visibility = row.getVisibility(query.retention());
    return visibility != Retention.Visibility.ABSENT
            && rangeDeletes != null
            && rangeDeletes.isHidden(row, query.range().reverse())
        ? Retention.Visibility.ABSENT
        : visibility;
  }
}
