package io.batondb.producer.loss;

import io.batondb.producer.Destination;
import io.batondb.protocol.Message;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.LostChunk;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.WriteResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lost chunks of one load in one partition, during a replay.
 *
 * <p>The rule: a replayed chunk counts as sent again. The replay moves the load's cursor over it,
 * so a resumed load cannot put an earlier row of a key over the replayed one. It stops before an
 * undecided row, which the load can still supply, unless that would let it undo the replay.
 */
final class LostLoad {
  private final ActivePartition partition;
  private final CursorRequest cursorRequest;
  private final long version;
  private final long epoch;
  private final NavigableMap<Long, ExportedChunk> chunksBySequence = new TreeMap<>();
  private final Map<Long, Integer> rowCountsBySequence = new HashMap<>();
  private long minUndecidedSequence = Long.MAX_VALUE;
  private boolean hasOutrankedRow;
  private long cursor;

  /** Whether a time repair has left {@link #version} in the future. It has cancelled the load. */
  private boolean inFuture;

  private record ExportedChunk(long sequence, LostChunk chunk, byte[] exportKey) {}

  /** Creates the load that has written {@code row}. */
  LostLoad(ActivePartition partition, LostRow row) {
    this.partition = partition;
    cursorRequest =
        new CursorRequest(
            partition.range().partition(),
            Objects.requireNonNull(row.producer()),
            Consistency.STRONG);
    version = row.version();
    epoch = Objects.requireNonNull(partition.router().getView()).roles().epoch();
  }

  /** Must complete before any key of the load is marked. */
  void readCursor(Runnable onRead) {
    partition.callLeader(
        cursorRequest,
        CursorResponse.class,
        response -> {
          cursor = response.sequence();
          inFuture = version > response.clock();
          onRead.run();
        });
  }

  /** Records that another lost row replaces one of this load. */
  void recordOutrankedRow() {
    hasOutrankedRow = true;
  }

  /** Adds the chunk that {@code row} starts. */
  void addChunk(LostRow row) {
    // The row store has only the last mutation of each key.
    hasOutrankedRow |= row.isStoredChunk();
    chunksBySequence.put(
        row.sequence(),
        new ExportedChunk(row.sequence(), Objects.requireNonNull(row.chunk()), row.getExportKey()));
  }

  /** Adds a row of the load, which has been replayed if it was missing. */
  void addRow(MarkedRow marked) {
    long sequence = marked.row().sequence();
    rowCountsBySequence.merge(sequence, 1, Integer::sum);
    if (marked.state() == MarkedRow.State.UNDECIDED && sequence > cursor) {
      minUndecidedSequence = Math.min(minUndecidedSequence, sequence);
    }
  }

  /** Records an undecided row from the row store, which may be of any chunk of this load. */
  void recordUndecidedStoredRow() {
    minUndecidedSequence = 0;
  }

  /**
   * Moves the cursor over the chunks whose rows have all been added. Reports false if the load has
   * written or the epoch has changed since {@link #readCursor}, because either may have undone a
   * replayed row.
   */
  void skipChunks(Consumer<Boolean> onResult) {
    ExportedChunk skip = findNextSkip();
    if (skip == null || inFuture) {
      onResult.accept(true);
      return;
    }
    var request =
        new SkipRequest(
            partition.range().partition(),
            epoch,
            partition.catalog().version(),
            LostRow.getExportTableId(partition.epoch()),
            skip.exportKey(),
            version,
            skip.chunk().contentHash(),
            cursor);
    partition
        .router()
        .callWithView(
            Destination.OWNER_LEADER,
            // In another epoch, a read ends the retries.
            view -> view.roles().epoch() == epoch ? request : cursorRequest,
            Message.class,
            partition.router().computeDeadline(partition.timeout()),
            response -> {
              if (response instanceof WriteResponse write && !write.duplicate()) {
                cursor = skip.sequence();
                skipChunks(onResult);
              } else {
                onResult.accept(false);
              }
            },
            failure -> {
              switch (failure.getCode()) {
                case SEQUENCE_GAP, CHUNK_MISMATCH -> onResult.accept(false);
                // The load is released or below the horizon, so its chunks are refused too.
                case CONFLICT -> onResult.accept(true);
                default -> partition.onFailure().accept(failure);
              }
            });
  }

  private @Nullable ExportedChunk findNextSkip() {
    Map.Entry<Long, ExportedChunk> next = chunksBySequence.higherEntry(cursor);
    if (next == null) {
      return null;
    }
    LostChunk chunk = next.getValue().chunk();
    // Without every lost mutation, an undecided row is likely to be newer than the stored one.
    boolean skipsUndecided = hasOutrankedRow && partition.exportComplete();
    if (chunk.previous() > cursor
        || rowCountsBySequence.getOrDefault(next.getKey(), 0) < chunk.rowCount()
        || (next.getKey() >= minUndecidedSequence && !skipsUndecided)) {
      return null;
    }
    // A partition always gets its hashes back, so that it refuses other content.
    return hasOutrankedRow || chunk.contentHash() != 0 ? next.getValue() : null;
  }
}
