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
  private List<SegmentBuffer> buffers = List.of();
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

  /** Returns an immutable list of the buffers that are not yet in the files, the oldest first. */
  List<SegmentBuffer> getBuffers() {
    return buffers;
  }

  @Nullable SegmentBuffer getWritableBuffer() {
    return writableBuffer;
  }

  /** Returns the flush number of the newest buffer, or 0 if all rows are in the files. */
  long getLastFlushNumber() {
    return buffers.isEmpty() ? 0 : buffers.getLast().getFlushNumber();
  }

  void addBuffer(SegmentBuffer buffer) {
    buffers = Stream.concat(buffers.stream(), Stream.of(buffer)).toList();
    writableBuffer = buffer;
  }

  /** Makes the next write start a new buffer, in a later flush. */
  void sealBuffer() {
    writableBuffer = null;
  }

  void removeOldestBuffer() {
    buffers = List.copyOf(buffers.subList(1, buffers.size()));
  }
}
