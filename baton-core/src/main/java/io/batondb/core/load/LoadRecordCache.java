package io.batondb.core.load;

import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.routing.Router;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The recently read records of loads. Reading one takes two round trips between sites, and chunks
 * are sequential, so without this cache the role store would set the rate of a load.
 */
final class LoadRecordCache {
  /** How long a record is used, from before its read was sent. */
  static final Duration LIFETIME = Duration.ofSeconds(1);

  /** Covers the difference between the clock rates of two servers. */
  static final Duration LIFETIME_WITH_DRIFT = LIFETIME.plusMillis(50);

  private static final long REFRESH_AGE_NANOS = LIFETIME.toNanos() / 4;
  private static final int MAX_ENTRY_COUNT = 1024;

  private static final class Entry {
    final LoadRecord load;
    final long readNanos;
    boolean refreshing;

    Entry(LoadRecord load, long readNanos) {
      this.load = load;
      this.readNanos = readNanos;
    }
  }

  private final Router router;
  private final SequencedMap<LoadTarget, Entry> entries = new LinkedHashMap<>();

  LoadRecordCache(Router router) {
    this.router = router;
  }

  /**
   * Like {@link LoadCalls#openLoad} of {@code calls}, but the record may be up to {@link #LIFETIME}
   * old.
   */
  void openLoad(
      LoadTarget target, LoadCalls calls, LoadCursors cursors, Consumer<LoadRecord> onLoad) {
    Entry entry = entries.get(target);
    long ageNanos = entry == null ? 0 : router.getScheduler().getNanoTime() - entry.readNanos;
    if (entry == null || ageNanos >= LIFETIME.toNanos()) {
      readRecord(target, calls, cursors, onLoad);
      return;
    }
    if (ageNanos >= REFRESH_AGE_NANOS && !entry.refreshing) {
      entry.refreshing = true;
      readRecord(
          target,
          new LoadCalls(
              router, target, () -> router.computeDeadline(LIFETIME), _ -> entries.remove(target)),
          cursors,
          _ -> {});
    }
    onLoad.accept(entry.load);
  }

  private void readRecord(
      LoadTarget target, LoadCalls calls, LoadCursors cursors, Consumer<LoadRecord> onLoad) {
    long readNanos = router.getScheduler().getNanoTime();
    calls.openLoad(
        cursors,
        load -> {
          entries.putLast(target, new Entry(load, readNanos));
          if (entries.size() > MAX_ENTRY_COUNT) {
            entries.pollFirstEntry();
          }
          onLoad.accept(load);
        });
  }
}
