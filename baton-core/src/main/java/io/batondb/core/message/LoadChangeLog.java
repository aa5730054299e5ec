package io.batondb.core.message;

import io.batondb.protocol.PairDocument;
import io.batondb.protocol.cluster.LoadRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest openings and ends of loads. Each load has a document of its own, so only this one has
 * a version that a lease can prove for all of them.
 *
 * @param version the role store's version of this document; 0 before the first load
 * @param changeCount the number of records that were ever appended
 * @param maxRowVersion the highest row version of any load that was ever opened, until a repair of
 *     the time lowers it
 * @param recentChanges the last appended records, the oldest first
 */
public record LoadChangeLog(
    String pairId,
    long version,
    long changeCount,
    long maxRowVersion,
    List<LoadRecord> recentChanges)
    implements PairDocument {
  public static final int MAX_RECENT_CHANGE_COUNT = 128;

  public static LoadChangeLog createEmpty(String pairId) {
    return new LoadChangeLog(pairId, 0, 0, 0, List.of());
  }

  /** Returns the next version, or this one if it has all of {@code loads}. */
  public LoadChangeLog append(List<LoadRecord> loads) {
    List<LoadRecord> added = loads.stream().filter(load -> !recentChanges.contains(load)).toList();
    if (added.isEmpty()) {
      return this;
    }
    return new LoadChangeLog(
        pairId,
        version + 1,
        changeCount + added.size(),
        added.stream()
            .filter(load -> !load.hasEnded())
            .mapToLong(LoadRecord::rowVersion)
            .reduce(maxRowVersion, Math::max),
        Stream.concat(recentChanges.stream(), added.stream())
            .skip(Math.max(0, recentChanges.size() + added.size() - MAX_RECENT_CHANGE_COUNT))
            .toList());
  }

  /**
   * Returns the next version with {@code maxRowVersion} at {@code limit}, or this one if it is not
   * above.
   */
  public LoadChangeLog limitRowVersion(long limit) {
    return maxRowVersion <= limit
        ? this
        : new LoadChangeLog(pairId, version + 1, changeCount, limit, recentChanges);
  }

  /** Returns whether this version lists every change since {@code earlier}. */
  public boolean isContinuationOf(LoadChangeLog earlier) {
    return changeCount - recentChanges.size() <= earlier.changeCount;
  }
}
