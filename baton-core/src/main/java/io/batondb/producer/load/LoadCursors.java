package io.batondb.producer.load;

import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.message.ProducerId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** Returns the row version of the load, which some partition must have a cursor for. */
  long getRowVersion() {
    return getMostAdvanced().load().rowVersion();
  }

  CursorResponse getMostAdvanced() {
    return Collections.max(partitions, Comparator.comparingLong(CursorResponse::sequence));
  }

  /** Returns whether some partitions have the chunk, and others lack it. */
  boolean isPartlyCommitted(long chunkNumber) {
    return chunkNumber >= getNextChunk() && chunkNumber < getMaxCursor();
  }

  /** Returns whether {@code partition} has the chunk, and refuses other content for it. */
  boolean canCompare(int partition, long chunkNumber) {
    return chunkNumber < getCursor(partition)
        && chunkNumber + 1 >= partitions.get(partition).load().firstHashedSequence();
  }

  /** Returns a partition that {@link #canCompare} the chunk. */
  OptionalInt findComparingPartition(long chunkNumber) {
    return IntStream.range(0, partitions.size())
        .filter(partition -> canCompare(partition, chunkNumber))
        .findFirst();
  }

  /** Returns whether each partly committed chunk has a partition that can compare it. */
  boolean canCompareAllChunks() {
    long chunkNumber = getNextChunk();
    for (OptionalInt partition = findComparingPartition(chunkNumber);
        partition.isPresent();
        partition = findComparingPartition(chunkNumber)) {
      chunkNumber = getCursor(partition.getAsInt());
    }
    return chunkNumber >= getMaxCursor();
  }

  /** Returns the failure if partitions at the same cursor have different chunks, or null. */
  @Nullable BatonException findMismatch(String loadId) {
    Map<Long, Long> digestsByCursor = new HashMap<>();
    for (CursorResponse cursor : partitions) {
      if (cursor.sequence() > 0
          && cursor.digest() != 0
          && digestsByCursor.computeIfAbsent(cursor.sequence(), _ -> cursor.digest())
              != cursor.digest()) {
        return new BatonException(
            ErrorCode.CHUNK_MISMATCH,
            "loadId=%s cannot complete: a failover lost parts of its chunks up to chunk=%d, and they were sent again with other content, so the table has rows of both inputs; load the correct input under a new id"
                .formatted(loadId, cursor.sequence() - 1));
      }
    }
    return null;
  }

  /** Returns the first chunk with rows that some partition lacks. A released cursor counts. */
  long getNextChunk() {
    return partitions.stream()
        .mapToLong(cursor -> Math.max(1, getSavedSequence(cursor)))
        .min()
        .orElseThrow();
  }

  /**
   * Returns whether {@code load} is complete, some partitions have lost chunks of it, and others
   * have released its cursor, so that only the digest in its record can compare an input. After the
   * retention time, a missing cursor no longer shows a release.
   */
  boolean needsRecordedDigest(LoadRecord load) {
    return load.digest() != ChunkDigests.UNKNOWN
        && getNextChunk() <= getCommittedChunkCount(load)
        && partitions.stream().anyMatch(cursor -> cursor.load().releasedSequence() > 0)
        && getMaxClock() / 1000 - load.openedAtMillis() < ProducerId.Kind.LOAD.getRetentionMillis();
  }

  /**
   * Gives each partition that has all chunks of the complete {@code load} a released cursor with
   * the recorded digest and no hashes. One that still has its cursor may release it at any moment.
   */
  LoadCursors withRecordedDigest(LoadRecord load) {
    long endSequence = getCommittedChunkCount(load) + 1;
    var released =
        new CursorResponse(
            endSequence,
            getMaxClock(),
            load.digest(),
            LostHorizon.NONE,
            0,
            new CursorResponse.Load(0, load.rowVersion(), Long.MAX_VALUE, endSequence));
    return new LoadCursors(
        epoch,
        partitions.stream()
            .map(cursor -> getSavedSequence(cursor) == endSequence ? released : cursor)
            .toList());
  }

  private static long getSavedSequence(CursorResponse cursor) {
    return Math.max(cursor.sequence(), cursor.load().releasedSequence());
  }

  /** Returns whether {@code partition} refuses even the chunks that it has. */
  boolean isReleased(int partition) {
    return partitions.get(partition).load().releasedSequence() > 0;
  }

  /** Returns whether a partition has no cursor, and has not released one either. */
  boolean lacksCursor() {
    return partitions.stream()
        .anyMatch(cursor -> cursor.sequence() == 0 && cursor.load().releasedSequence() == 0);
  }

  /**
   * Returns the number of chunks that any partition or {@code load}'s completion shows to be
   * committed.
   */
  long getCommittedChunkCount(LoadRecord load) {
    return Math.max(getMaxCursor() - 1, Objects.requireNonNullElse(load.chunkCount(), 0L));
  }
}
