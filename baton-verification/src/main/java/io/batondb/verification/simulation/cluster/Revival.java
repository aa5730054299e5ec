package io.batondb.verification.simulation.cluster;

import io.batondb.raft.Incarnations;
import io.batondb.raft.LogEntry;
import io.batondb.verification.simulation.storage.GroupLog;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A recovery has continued from a log with entries that a later leader had replaced.
 *
 * @param sharedPosition the last stream position before those entries
 * @param installedPosition the end of the other cluster's snapshot, if the seed has installed one
 *     before it appended any record; otherwise {@code sharedPosition}
 */
public record Revival(DurableLogs.Group group, long sharedPosition, long installedPosition) {
  /** Returns null unless {@code seed} has revived an entry that {@code other} had replaced. */
  static @Nullable Revival find(DurableLogs.Group group, GroupLog seed, GroupLog other) {
    long otherIncarnation = Incarnations.getIncarnation(other.getLastPoint().term());
    if (Incarnations.getIncarnation(seed.getLastPoint().term()) <= otherIncarnation) {
      return null;
    }
    OptionalInt replacedIndex = findReplacedIndex(seed, other);
    if (replacedIndex.isEmpty()) {
      return null;
    }
    List<LogEntry> entries = seed.getEntries();
    DurableRange shared =
        DurableRange.findFloor(entries.subList(0, replacedIndex.getAsInt()), Long.MAX_VALUE);
    long sharedPosition = shared == null ? 0 : shared.endPosition();
    return new Revival(
        group,
        sharedPosition,
        entries.stream()
            .filter(entry -> Incarnations.getIncarnation(entry.term()) > otherIncarnation)
            .map(entry -> DurableRange.findFloor(List.of(entry), Long.MAX_VALUE))
            .filter(Objects::nonNull)
            .findFirst()
            .filter(range -> range.record() == null)
            .map(DurableRange::endPosition)
            .orElse(sharedPosition));
  }

  /** Returns the list index of the first entry of {@code log} that {@code other} has replaced. */
  static OptionalInt findReplacedIndex(GroupLog log, GroupLog other) {
    return IntStream.range(0, Math.min(log.getEntries().size(), other.getEntries().size()))
        .filter(index -> log.getEntries().get(index).term() < other.getEntries().get(index).term())
        .findFirst();
  }

  /** Returns whether the snapshot has replaced the revived row at {@code position}. */
  public boolean isDiscarded(long position) {
    return sharedPosition < position && position <= installedPosition;
  }
}
