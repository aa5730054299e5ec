package io.batondb.verification.simulation.check;

import io.batondb.protocol.message.Consistency;
import io.batondb.verification.history.Read;
import io.batondb.verification.simulation.workload.RowKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * P5 and P7 against the committed rows: a strong read returns what its key held at some moment of
 * the read, in a stream that was the Active's then. This stays exact across failovers and replays,
 * where the history alone does not know every version.
 */
public final class ReadCheck {
  /** The value of each key by the time from which it held, until a failover at {@code endedAt}. */
  private record Timeline(
      long startedAt, long endedAt, Map<String, NavigableMap<Long, Optional<String>>> values) {
    boolean explains(Read read) {
      NavigableMap<Long, Optional<String>> changes =
          values.getOrDefault(read.key(), createChanges());
      return read.invokedAt() < endedAt
          && read.returnedAt() > startedAt
          && changes
              .subMap(changes.floorKey(read.invokedAt()), read.returnedAt())
              .containsValue(Optional.ofNullable(read.value()));
    }
  }

  private ReadCheck() {}

  /** {@code takeoverTimes} has the time of each forced promotion, by the epoch that it began. */
  static void verify(
      CommittedRows rows, NavigableMap<Long, Long> takeoverTimes, Collection<Read> reads) {
    var starts = new TreeMap<>(takeoverTimes);
    starts.put(1L, Long.MIN_VALUE);
    var timelines = new ArrayList<Timeline>();
    starts.forEach((epoch, startedAt) -> {
      Map.Entry<Long, Long> next = starts.higherEntry(epoch);
      timelines.add(
          new Timeline(
              startedAt,
              next == null ? Long.MAX_VALUE : next.getValue(),
              indexValues(rows.getTimeline(epoch))));
    });
    for (Read read : reads) {
      if (read.consistency() == Consistency.STRONG
          && timelines.stream().noneMatch(timeline -> timeline.explains(read))) {
        throw new AssertionError(
            "P5: the Active's stream never held the result of %s during that time".formatted(read));
      }
    }
  }

  private static Map<String, NavigableMap<Long, Optional<String>>> indexValues(
      List<StreamRow> rows) {
    var values = new HashMap<String, NavigableMap<Long, Optional<String>>>();
    var versions = new HashMap<String, Long>();
    for (StreamRow row : rows) {
      if (!row.isExported()) {
        RowKey.Entry entry = RowKey.decodeEntry(row.row());
        if (versions.merge(entry.key(), row.row().version(), Math::max) == row.row().version()) {
          values
              .computeIfAbsent(entry.key(), _ -> createChanges())
              .put(row.appliedAt(), Optional.ofNullable(entry.value()));
        }
      }
    }
    return values;
  }

  private static NavigableMap<Long, Optional<String>> createChanges() {
    return new TreeMap<>(Map.of(Long.MIN_VALUE, Optional.empty()));
  }
}
