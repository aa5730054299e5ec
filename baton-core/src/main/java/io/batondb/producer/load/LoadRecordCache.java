package io.batondb.producer.load;

import io.batondb.protocol.cluster.LoadRecord;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The recently used records of loads. Reading one takes two round trips between sites, and chunks
 * are sequential, so without this cache the role store would set the rate of a load. A stale record
 * is harmless: its row version never changes, and the leaders refuse a load that has ended.
 */
final class LoadRecordCache {
  private static final int MAX_ENTRY_COUNT = 1024;

  private final SequencedMap<LoadTarget, LoadRecord> records = new LinkedHashMap<>();

  /** Makes the next chunk ask the role store, which alone knows that a load was retired. */
  void invalidateRecord(LoadTarget target) {
    records.remove(target);
  }

  /** Like {@link LoadCalls#openLoad} of {@code calls}, but the load may have ended since. */
  void openLoad(
      LoadTarget target, LoadCalls calls, LoadCursors cursors, Consumer<LoadRecord> onLoad) {
    Consumer<LoadRecord> useRecord =
        load -> {
          records.putLast(target, load);
          if (records.size() > MAX_ENTRY_COUNT) {
            records.pollFirstEntry();
          }
          onLoad.accept(load);
        };
    LoadRecord cached = records.get(target);
    if (cached == null) {
      calls.openLoad(cursors, useRecord);
    } else {
      useRecord.accept(cached);
    }
  }
}
