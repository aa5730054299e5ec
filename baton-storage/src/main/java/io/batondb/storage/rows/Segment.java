package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in one keyspace, from their first write until they are dropped. Its id is
 * never reused, so a drop only has to forget it. Only the owner thread uses it.
 */
final class Segment {
  private final long id;

  private final int keyspace;
  private final int tableId;
  private Retention retention;
  private List<Shared<WriteBuffer>> buffers = List.of();

  /** By hash; null in place of an empty map. */
  private @Nullable Map<Long, LookupPlanner.TrackedKey> trackedKeys;

  Segment(long id, int keyspace, int tableId, Retention retention) {
    this.keyspace = keyspace;
    this.tableId = tableId;
    this.id = id;
    this.retention = retention;
  }

  Retention getRetention() {
    return retention;
  }

  void setRetention(Retention nextRetention) {
    retention = nextRetention;
  }

  int getKeyspace() {
    return keyspace;
  }

  int getTableId() {
    return tableId;
  }

  long getId() {
    return id;
  }

  /**
   * Returns an immutable list of the buffers that are not yet in the files, the oldest first. A
   * reader must retain them, because their memory is recycled.
   */
  List<Shared<WriteBuffer>> getBuffers() {
    return buffers;
  }

  /** Returns the flush number of the newest buffer, or 0 if all rows are in the files. */
  long getLastFlushNumber() {
    return buffers.isEmpty() ? 0 : buffers.getLast().get().getFlushNumber();
  }

  void addBuffer(Shared<WriteBuffer> buffer) {
    buffer.retain();
    buffers =
        switch (buffers.size()) {
          case 0 -> List.of(buffer);
          case 1 -> List.of(buffers.getFirst(), buffer);
          default -> Stream.concat(buffers.stream(), Stream.of(buffer)).toList();
        };
  }

  boolean hasTrackedKeys() {
    return trackedKeys != null;
  }

  LookupPlanner.@Nullable TrackedKey findTrackedKey(long hash) {
    return trackedKeys == null ? null : trackedKeys.get(hash);
  }

  void addTrackedKey(long hash, LookupPlanner.TrackedKey key) {
    if (trackedKeys == null) {
      trackedKeys = new HashMap<>();
    }
    trackedKeys.put(hash, key);
  }

  void removeTrackedKey(long hash) {
    if (trackedKeys != null && trackedKeys.remove(hash) != null && trackedKeys.isEmpty()) {
      trackedKeys = null;
    }
  }

  void removeOldestBuffer() {
    buffers.getFirst().release();
    buffers =
        buffers.size() == 2
            ? List.of(buffers.getLast())
            : List.copyOf(buffers.subList(1, buffers.size()));
  }
}
