package io.batondb.producer.load;

import io.batondb.producer.PartitionWrite;
import io.batondb.producer.ProducerPipeline;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.BatchAttributes;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.protocol.runtime.Scheduler;
import io.batondb.protocol.schema.RowBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Writes consecutive chunks of a load in one epoch, starting from cursors that were read in that
 * epoch.
 *
 * <p>The anchor partition gets each chunk first, with its content hash, and the other partitions
 * get it only after the anchor's acknowledgement. So a chunk number with other content is refused
 * before any of it is applied. A chunk that is in flight behind others has their digest, so the
 * anchor refuses it too if another loader has taken their numbers.
 *
 * <p>A failover can leave the anchor behind other partitions. A chunk that the anchor lacks is then
 * first compared by a partition that has it. That partition keeps only its last {@link
 * Limits#CHUNK_HASH_WINDOW} hashes. An earlier chunk is refused, unless the caller has compared the
 * digest of its input.
 */
final class ChunkWriter {
  /** No pipeline then holds more writes than a partition keeps receipts for. */
  static final int MAX_PENDING_CHUNKS = Limits.PRODUCER_WINDOW;

  /** Receives the outcomes. Nothing follows {@link #onFailure}. */
  interface Listener {
    default void onPartCommitted(long chunkNumber, WriteResponse response) {}

    void onChunkCommitted(long chunkNumber, LoadChunk chunk);

    /**
     * {@code exception} is a {@link ChunkGapException} if a partition's cursor is lower than
     * expected.
     */
    void onFailure(BatonException exception);
  }

  private static final class PendingChunk {
    final long number;
    final LoadChunk chunk;
    final long previousDigest;
    int uncommittedPartCount;

    /** Whether a partition that is ahead of the anchor has yet to compare the chunk. */
    boolean awaitsComparison;

    PendingChunk(long number, LoadChunk chunk, long previousDigest) {
      this.previousDigest = previousDigest;
      this.number = number;
      this.chunk = chunk;
      uncommittedPartCount = chunk.blocks().size();
    }
  }

  private final Scheduler scheduler;
  private final LoadTarget target;
  private final LoadRecord load;
  private final LoadCursors cursors;
  private final LongSupplier deadlines;
  private final Listener listener;
  private final int anchorPartition;
  private final List<ProducerPipeline> pipelines = new ArrayList<>();
  private final Deque<PendingChunk> uncommittedChunks = new ArrayDeque<>();
  private final Deque<PendingChunk> unsentChunks = new ArrayDeque<>();

  /** Whether the input is known to have the chunks of the most advanced partition. */
  private boolean inputVerified;

  /**
   * Whether the anchor has appended a chunk of this writer, so that only a concurrent loader can
   * make a later chunk a mismatch.
   */
  private boolean hasAppended;

  private boolean closed;

  ChunkWriter(
      Router router,
      LoadTarget target,
      LoadRecord load,
      LoadCursors cursors,
      LongSupplier deadlines,
      Listener listener) {
    scheduler = router.getScheduler();
    this.target = target;
    this.load = load;
    this.cursors = cursors;
    this.deadlines = deadlines;
    this.listener = listener;
    int partitionCount = cursors.partitions().size();
    ProducerId producer = target.getProducer();
    anchorPartition = producer.getAnchorPartition(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      pipelines.add(
          ProducerPipeline.forProducer(
              router,
              partition,
              producer,
              Long.MAX_VALUE,
              cursor -> failLoad(new ChunkGapException(target.loadId(), Math.max(1, cursor)))));
    }
  }

  /** Records that the input has the digest of the most advanced partition. */
  void markInputVerified() {
    inputVerified = true;
  }

  /** Writes the empty chunk 0. */
  void writeOpeningChunk() {
    writeChunk(0, LoadChunk.split(RowBlock.EMPTY, pipelines.size()), ChunkDigests.UNKNOWN);
  }

  /**
   * Writes the chunk that follows the previous one. Fewer than {@link #MAX_PENDING_CHUNKS} may be
   * uncommitted.
   *
   * @param previousDigest see {@link BatchAttributes#previousDigest}; it may be unknown only if no
   *     earlier chunk with rows is uncommitted
   */
  void writeChunk(long chunkNumber, LoadChunk chunk, long previousDigest) {
    if (chunk.blocks().size() != pipelines.size()) {
      throw new IllegalArgumentException(
          "chunk=%d has %d blocks, expected partitionCount=%d"
              .formatted(chunkNumber, chunk.blocks().size(), pipelines.size()));
    }
    try {
      load.requireAccepted(chunkNumber);
    } catch (BatonException exception) {
      failLoad(exception);
      return;
    }
    if (chunkNumber > Limits.MAX_CHUNK_COUNT) {
      failLoad(
          new BatonException(
              ErrorCode.TOO_LARGE,
              "chunk=%d exceeds the limit of %d chunks per load"
                  .formatted(chunkNumber, Limits.MAX_CHUNK_COUNT)));
    } else if (!closed) {
      var pending = new PendingChunk(chunkNumber, chunk, previousDigest);
      uncommittedChunks.add(pending);
      unsentChunks.add(pending);
      requestComparison(pending);
      sendToAnchor();
    }
  }

  private void requestComparison(PendingChunk pending) {
    if (inputVerified
        || !cursors.isPartlyCommitted(pending.number)
        || cursors.canCompare(anchorPartition, pending.number)) {
      return;
    }
    OptionalInt partition = cursors.findComparingPartition(pending.number);
    if (partition.isEmpty()) {
      failLoad(
          BatonException.conflict(
              "only some partitions have chunk=%d of loadId=%s, and none has its hash any more, so it cannot be compared; replay the loss report, or use another id, and keep later writes with 'baton load --as-of %s'",
              pending.number, target.loadId(), Timestamps.toInstant(load.rowVersion())));
      return;
    }
    pending.awaitsComparison = true;
    submitPart(
        pending,
        partition.getAsInt(),
        _ -> {
          pending.awaitsComparison = false;
          sendToAnchor();
        });
  }

  /** Drops all chunks without a callback. Parts that were sent may still be applied. */
  void close() {
    closed = true;
    pipelines.forEach(ProducerPipeline::clear);
  }

  /**
   * A chunk that the anchor may append must not be in flight behind one that may turn out to be a
   * mismatch.
   */
  private void sendToAnchor() {
    while (!closed
        && !unsentChunks.isEmpty()
        && !unsentChunks.getFirst().awaitsComparison
        && (hasAppended
            || isCommitted(unsentChunks.getFirst(), anchorPartition)
            || pipelines.get(anchorPartition).isEmpty())) {
      PendingChunk pending = unsentChunks.removeFirst();
      if (inputVerified
          && cursors.isReleased(anchorPartition)
          && isCommitted(pending, anchorPartition)) {
        scheduler.execute(() -> bypassAnchor(pending));
      } else {
        sendPart(pending, anchorPartition);
      }
    }
  }

  private void bypassAnchor(PendingChunk pending) {
    pending.uncommittedPartCount--;
    sendToOtherPartitions(pending);
    reportCommittedChunks();
  }

  private boolean isCommitted(PendingChunk pending, int partition) {
    return pending.number < cursors.getCursor(partition);
  }

  private void sendPart(PendingChunk pending, int partition) {
    submitPart(pending, partition, response -> handleAcknowledgement(pending, partition, response));
  }

  private void submitPart(PendingChunk pending, int partition, Consumer<WriteResponse> onResponse) {
    var write =
        new PartitionWrite(
            target.tableId(),
            target.catalogVersion(),
            pending.chunk.blocks().get(partition),
            createAttributes(pending, partition),
            cursors.epoch());
    pipelines
        .get(partition)
        .submit(
            pending.number,
            pending.number + 1,
            write,
            deadlines.getAsLong(),
            onResponse,
            this::failLoad);
  }

  private BatchAttributes createAttributes(PendingChunk pending, int partition) {
    boolean isAnchor = partition == anchorPartition;
    if (pending.number == 0) {
      // A hash in the opening chunk makes a partition keep all hashes.
      return BatchAttributes.forChunk(load.rowVersion(), isAnchor ? pending.chunk.checksum() : 0);
    }
    return BatchAttributes.forChunk(
            load.rowVersion(),
            pending.chunk.getContentHash(load),
            isAnchor ? pending.previousDigest : ChunkDigests.UNKNOWN)
        .withHashPath(pending.chunk.tree().getPath(partition));
  }

  private void handleAcknowledgement(PendingChunk pending, int partition, WriteResponse response) {
    pending.uncommittedPartCount--;
    if (partition == anchorPartition) {
      hasAppended |= !response.duplicate();
      sendToOtherPartitions(pending);
      sendToAnchor();
    }
    listener.onPartCommitted(pending.number, response);
    reportCommittedChunks();
  }

  private void reportCommittedChunks() {
    while (!closed
        && !uncommittedChunks.isEmpty()
        && uncommittedChunks.getFirst().uncommittedPartCount == 0) {
      PendingChunk committed = uncommittedChunks.removeFirst();
      listener.onChunkCommitted(committed.number, committed.chunk);
    }
  }

  private void sendToOtherPartitions(PendingChunk pending) {
    for (int partition = 0; partition < pipelines.size() && !closed; partition++) {
      if (partition == anchorPartition) {
        continue;
      }
      if (isCommitted(pending, partition)) {
        pending.uncommittedPartCount--;
      } else {
        sendPart(pending, partition);
      }
    }
  }

  private void failLoad(BatonException exception) {
    if (!closed) {
      close();
      listener.onFailure(exception);
    }
  }
}
