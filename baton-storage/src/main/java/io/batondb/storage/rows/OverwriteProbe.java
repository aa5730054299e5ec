package io.batondb.storage.rows;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDBException;

/**
 * Finds the rows of a segment in one family that a row in another family supersedes. Under a time
 * to live by write time, the versions of a key lie in different windows, which no compaction
 * merges.
 *
 * <p>It may miss such a row, and never reports another. It ignores earlier windows, which can
 * supersede only rows that had expired when they were flushed.
 */
final class OverwriteProbe implements AutoCloseable {
  /** A cursor that is further behind seeks, so that a denser family does not add work per row. */
  private static final int MAX_STEP_COUNT = 16;

  private final RowFiles files;
  private final long segmentId;
  private final List<Family> otherFamilies;

  /** The cursors that have a current row. */
  private final Map<Family, ScanCursor> cursors = new HashMap<>();

  private boolean opened;

  OverwriteProbe(RowFiles files, List<Family> families, Family source, long segmentId) {
    this.files = files;
    this.segmentId = segmentId;
    otherFamilies =
        families.stream()
            .filter(family -> !family.equals(source) && !family.isDamaged())
            .filter(family -> !family.getName().precedes(source.getName()))
            .filter(family -> family.getSegmentIds().contains(segmentId))
            .toList();
  }

  /** The keys of successive calls must ascend. */
  boolean isOverwritten(StoredRow row) {
    boolean overwritten = false;
    for (Family family : otherFamilies) {
      if (!opened) {
        cursors.put(family, ScanCursor.openBounded(files, family, segmentId, row.copyOrderedKey()));
      }
      ScanCursor cursor = cursors.get(family);
      if (cursor == null) {
        continue;
      }
      if (advanceTo(cursor, row)) {
        overwritten |= cursor.getRow().compareKey(row) == 0 && cursor.getRow().supersedes(row);
      } else {
        cursors.remove(family);
        cursor.close();
      }
    }
    opened = true;
    return overwritten;
  }

  /** Returns whether {@code cursor} has reached a key that is not below that of {@code row}. */
  private boolean advanceTo(ScanCursor cursor, StoredRow row) {
    try {
      boolean valid = opened || cursor.advance();
      for (int stepCount = 0; valid && cursor.getRow().compareKey(row) < 0; stepCount++) {
        if (stepCount == MAX_STEP_COUNT) {
          cursor.seekTo(row.copyOrderedKey());
        }
        valid = cursor.advance();
      }
      return valid;
    } catch (RocksDBException _) {
      // The row is kept. A read or a compaction of the other family reports its failure.
      return false;
    }
  }

  @Override
  public void close() {
    cursors.values().forEach(ScanCursor::close);
  }
}
