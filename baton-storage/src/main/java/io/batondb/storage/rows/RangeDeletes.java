package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import io.batondb.protocol.schema.RangeKeys;
import io.batondb.protocol.schema.RowRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which rows of a segment its {@linkplain RangeKeys range deletes} hide. It holds those of
 * one partition key at a time. See journal/range-deletes.md.
 */
final class RangeDeletes {
  private static final long NO_VERSION = Long.MIN_VALUE;

  /** Bounds the heap of a read. A partition key with more ranges is loaded in several passes. */
  static final int MAX_ENTRY_COUNT = 8192;

  /** A read loads this many more range deletes than it needs yet, so that few take one pass. */
  private static final int MIN_SPARE_COUNT = 32;

  private final RunView files;
  private final List<SortedRows> bufferedRows;
  private final int tableId;
  private final long endVersion;

  /** From each ordered key to the next, rows below its version are hidden. */
  private final NavigableMap<byte[], Long> versions = new TreeMap<>(Arrays::compareUnsigned);

  private @Nullable KeyInterval loadedInterval;

  /** Ignores the range deletes from {@code endVersion} on. */
  RangeDeletes(RunView view, List<SortedRows> bufferedRows, int tableId, long endVersion) {
    files = view.selectRangeDeletes();
    this.bufferedRows = bufferedRows;
    this.tableId = tableId;
    this.endVersion = endVersion;
  }

  /** Returns whether a run of {@code view} has a row that {@code rangeDelete} hides. */
  static boolean hidesAnyRow(StoredRow rangeDelete, RunView view, Retention retention)
      throws IOException {
    RunView.Cursor cursor = view.openCursor(decodeInterval(rangeDelete), retention);
    boolean found = false;
    while (!found && cursor.advance()) {
      found = cursor.getRow().getVersion() < rangeDelete.getVersion();
    }
    cursor.releaseBuffers();
    return found;
  }

  private static KeyInterval decodeInterval(StoredRow rangeDelete) {
    return KeyInterval.from(RangeKeys.decodeRange(rangeDelete.copyRowKey()));
  }

  /** The rows of successive calls follow the direction of {@code reverse}. */
  boolean isHidden(StoredRow row, boolean reverse) throws IOException {
    if (row.isRangeDelete()) {
      return false;
    }
    if (loadedInterval == null || !loadedInterval.contains(row)) {
      byte[] key = row.copyRowKey();
      byte[] prefix = RangeKeys.createRowPrefix(key, 0);
      RowRange range =
          reverse
              ? new RowRange(prefix, null, RowRange.forKey(key).upperKey(), true)
              : new RowRange(prefix, key, null, false);
      loadInterval(prefix, KeyInterval.from(range), row.copyOrderedKey());
    }
    return !versions.isEmpty() && row.getVersion() < getVersion(row.copyOrderedKey());
  }

  /** Returns a version below which all rows of {@code interval} of {@code prefix} are hidden. */
  long findCoveringVersion(byte[] prefix, KeyInterval interval) throws IOException {
    if (interval.isEmpty()) {
      return NO_VERSION;
    }
    KeyInterval loaded = loadInterval(prefix, interval, interval.getUpper());
    if (!loaded.encloses(interval) && isEndCovered(interval)) {
      loaded = loadInterval(prefix, interval, interval.lower());
    }
    return loaded.encloses(interval)
        ? versions.headMap(interval.getUpper()).values().stream()
            .reduce(getVersion(interval.lower()), Math::min)
        : NO_VERSION;
  }

  private boolean isEndCovered(KeyInterval interval) {
    Map.Entry<byte[], Long> entry = versions.lowerEntry(interval.getUpper());
    return entry != null && entry.getValue() != NO_VERSION;
  }

  private long getVersion(byte[] orderedKey) {
    Map.Entry<byte[], Long> entry = versions.floorEntry(orderedKey);
    return entry == null ? NO_VERSION : entry.getValue();
  }

  /**
   * Loads as much of the start of {@code requested} as fits, and returns that part. It reads the
   * range deletes by descending upper bound, and may omit the keys below {@code requiredKey}.
   */
  private KeyInterval loadInterval(byte[] prefix, KeyInterval requested, byte[] requiredKey)
      throws IOException {
    versions.clear();
    KeyInterval interval = requested;
    byte[] requiredSeekKey = createSeekKey(prefix, requiredKey);
    var range =
        new RowRange(
            RangeKeys.createRangePrefix(prefix, 0),
            createSeekKey(prefix, requested.lower()),
            null,
            true);
    var rows =
        new MergedRows(
            files,
            bufferedRows,
            tableId,
            List.of(KeyInterval.from(range)),
            RunView.ReadOptions.ALL_RUNS);
    // Reading twice as many as required keeps the passes of a reverse read linear in total.
    int spareCount = MIN_SPARE_COUNT;
    for (StoredRow row = rows.findNextRow(); row != null; row = rows.findNextRow()) {
      byte[] key = row.copyRowKey();
      spareCount += Arrays.compareUnsigned(key, requiredSeekKey) >= 0 ? 1 : -1;
      if (spareCount < 0) {
        interval =
            interval.intersectWith(
                KeyInterval.from(
                    new RowRange(prefix, RangeKeys.createRowKeyAbove(key), null, false)));
        break;
      }
      if (row.getVersion() < endVersion) {
        addRange(interval.intersectWith(decodeInterval(row)), row.getVersion());
      }
      while (versions.size() > MAX_ENTRY_COUNT) {
        interval = removeFarthestEntry(interval);
      }
    }
    rows.releaseBuffers();
    loadedInterval = interval;
    return interval;
  }

  private static byte[] createSeekKey(byte[] prefix, byte[] orderedKey) {
    return RangeKeys.createSeekKey(
        prefix, Arrays.copyOfRange(orderedKey, RowFormat.HASH_BYTES, orderedKey.length));
  }

  /** Returns the part of {@code interval} that the remaining entries describe. */
  private KeyInterval removeFarthestEntry(KeyInterval interval) {
    if (interval.reverse()) {
      versions.pollFirstEntry();
      return interval.withBounds(versions.firstKey(), interval.getUpper());
    }
    return interval.withBounds(interval.lower(), versions.pollLastEntry().getKey());
  }

  /** Joins adjacent parts with one version, so that a queue's growing ranges take two entries. */
  private void addRange(KeyInterval interval, long version) {
    if (interval.isEmpty()) {
      return;
    }
    versions.put(interval.getUpper(), getVersion(interval.getUpper()));
    versions.put(interval.lower(), getVersion(interval.lower()));
    long previousVersion = NO_VERSION;
    for (var entries = versions.subMap(interval.lower(), interval.getUpper()).entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<byte[], Long> entry = entries.next();
      long raisedVersion = Math.max(entry.getValue(), version);
      if (raisedVersion == previousVersion) {
        entries.remove();
      } else {
        entry.setValue(raisedVersion);
      }
      previousVersion = raisedVersion;
    }
    versions.remove(interval.getUpper(), previousVersion);
  }
}
