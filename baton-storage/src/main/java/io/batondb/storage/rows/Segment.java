package io.batondb.storage.rows;

import io.batondb.core.port.Retention;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in one keyspace, from their first write until they are dropped. Its id is
 * never reused, so a drop only has to forget it. Only the owner thread uses it.
 */
final class Segment {
  private final long id;
  private Retention retention;
  private List<Shared<SegmentBuffer>> buffers = List.of();
  private @Nullable SegmentBuffer writableBuffer;

  Segment(long id, Retention retention) {
    this.id = id;
    this.retention = retention;
  }

  Retention getRetention() {
    return retention;
  }

  void setRetention(Retention nextRetention) {
    retention = nextRetention;
  }

  long getId() {
    return id;
  }

  /**
   * Returns an immutable list of the buffers that are not yet in the files, the oldest first. A
   * reader must retain them, because their memory is recycled.
   */
  List<Shared<SegmentBuffer>> getBuffers() {
    return buffers;
  }

  @Nullable SegmentBuffer getWritableBuffer() {
    return writableBuffer;
  }

  /** Returns the flush number of the newest buffer, or 0 if all rows are in the files. */
  long getLastFlushNumber() {
    return buffers.isEmpty() ? 0 : buffers.getLast().get().getFlushNumber();
  }

  void addBuffer(SegmentBuffer buffer) {
    var shared = new Shared<>(buffer, released -> released.getArena().releaseChunks());
    buffers = Stream.concat(buffers.stream(), Stream.of(shared)).toList();
    writableBuffer = buffer;
  }

  /** Makes the next write start a new buffer, in a later flush. */
  void sealBuffer() {
    writableBuffer = null;
  }

  void removeOldestBuffer() {
    buffers.getFirst().release();
    buffers = List.copyOf(buffers.subList(1, buffers.size()));
  }
}
