package io.batondb.producer.load;

import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.CursorResponse;
import java.util.List;
import java.util.Objects;

/**
 * A load's cursor in every partition of one cluster. A cursor equals the number of the next chunk.
 *
 * @param epoch the epoch when the reads began
 */
record LoadCursors(long epoch, List<CursorResponse> partitions) {
  long getCursor(int partition) {
    return partitions.get(partition).sequence();
  }

  long getMinCursor() {
    return partitions.stream().mapToLong(CursorResponse::sequence).min().orElseThrow();
  }

  long getMaxCursor() {
    return partitions.stream().mapToLong(CursorResponse::sequence).max().orElseThrow();
  }

  long getMaxClock() {
    return partitions.stream().mapToLong(CursorResponse::clock).max().orElseThrow();
  }

  /** Returns the first chunk with rows that some partition lacks. */
  long getNextChunk() {
    return Math.max(1, getMinCursor());
  }

  /**
   * Returns the number of chunks that any partition or {@code load}'s completion shows to be
   * committed.
   */
  long getCommittedChunkCount(LoadRecord load) {
    return Math.max(getMaxCursor() - 1, Objects.requireNonNullElse(load.chunkCount(), 0L));
  }
}
