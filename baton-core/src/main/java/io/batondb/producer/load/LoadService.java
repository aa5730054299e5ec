package io.batondb.producer.load;

import io.batondb.producer.Destination;
import io.batondb.producer.PartitionWrite;
import io.batondb.producer.Router;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.ProducerId;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The load operations of the HTTP API. It keeps no state but a cache, so each request may go to
 * another server. All methods run on the router's owner thread, once the router has a view. Each
 * calls exactly one of its callbacks, possibly before it returns.
 */
public final class LoadService {
  private final Router router;
  private final LoadRecordCache records = new LoadRecordCache();

  /** Creates the service. With a pinned {@code router}, chunks never go to the other cluster. */
  public LoadService(Router router) {
    this.router = router;
  }

  /**
   * Saves a chunk in every partition, and opens the load if necessary. After a retryable failure, a
   * part of the chunk may be committed, and it must be sent again.
   *
   * @param requiredEpoch see {@link PartitionWrite#requiredEpoch}
   * @param onCommitted gets the load's next chunk
   * @param onFailure gets a {@link ChunkGapException} if an earlier chunk is missing
   */
  public void putChunk(
      LoadTarget target,
      long chunkNumber,
      LoadChunk chunk,
      long requiredEpoch,
      long deadlineNanos,
      LongConsumer onCommitted,
      Consumer<? super BatonException> onFailure) {
    BatonException refusal =
        chunkNumber < 1 || chunkNumber > Limits.MAX_CHUNK_COUNT
            ? BatonException.invalid(
                "chunk=%d must be from 1 to %d", chunkNumber, Limits.MAX_CHUNK_COUNT)
            : router.findWriteRefusal(requiredEpoch);
    if (refusal != null) {
      onFailure.accept(refusal);
      return;
    }
    var requests = new LoadCalls(router, target, () -> deadlineNanos, onFailure);
    requests.readCursors(
        Destination.OWNER_LEADER,
        cursors -> {
          if (chunkNumber > cursors.getNextChunk()) {
            onFailure.accept(new ChunkGapException(target.loadId(), cursors.getNextChunk()));
            return;
          }
          records.openLoad(
              target,
              requests,
              cursors,
              load -> {
                var writer =
                    new ChunkWriter(
                        router,
                        target,
                        load,
                        cursors,
                        () -> deadlineNanos,
                        new ChunkWriter.Listener() {
                          @Override
                          public void onChunkCommitted(long committedNumber, LoadChunk committed) {
                            if (committedNumber == chunkNumber) {
                              onCommitted.accept(Math.max(chunkNumber + 1, cursors.getNextChunk()));
                            }
                          }

                          @Override
                          public void onFailure(BatonException exception) {
                            if (exception.getCode() == ErrorCode.UNAVAILABLE) {
                              records.invalidateRecord(target);
                            }
                            onFailure.accept(exception);
                          }
                        });
                if (cursors.getMinCursor() == 0) {
                  writer.writeOpeningChunk();
                }
                writer.writeChunk(chunkNumber, chunk, ChunkDigests.UNKNOWN);
              });
        });
  }

  /**
   * Reads the progress of a load, on a server of either cluster. It fails with NOT_FOUND if the
   * load was never opened, and with CONFLICT if its progress is no longer known.
   */
  public void getProgress(
      LoadTarget target,
      long deadlineNanos,
      Consumer<LoadProgress> onProgress,
      Consumer<? super BatonException> onFailure) {
    var requests = new LoadCalls(router, target, () -> deadlineNanos, onFailure);
    var owner = new Destination.Leader(Objects.requireNonNull(router.getView()).roles().getOwner());
    requests.readCursors(
        owner,
        cursors -> {
          if (!cursors.lacksCursor()) {
            reportProgress(requests, cursors, onProgress);
            return;
          }
          requests.getLoad(load -> {
            BatonException unknown = findUnknownProgress(load, cursors);
            if (unknown != null) {
              onFailure.accept(unknown);
            } else {
              reportProgress(requests, cursors, onProgress);
            }
          });
        });
  }

  /** Returns the failure if a missing cursor of {@code load} may have been removed, else null. */
  private static @Nullable BatonException findUnknownProgress(
      LoadRecord load, LoadCursors cursors) {
    long ageMillis = cursors.getMaxClock() / 1000 - load.openedAtMillis();
    boolean mayBeRemoved =
        load.cancelled() || ageMillis > ProducerId.Kind.LOAD.getRetentionMillis();
    if (!mayBeRemoved || !cursors.lacksCursor()) {
      return null;
    }
    return BatonException.conflict(
        "loadId=%s %s, and its progress is no longer kept", load.loadId(), describeState(load));
  }

  private static String describeState(LoadRecord load) {
    if (!load.hasEnded()) {
      return "is open since time=" + Instant.ofEpochMilli(load.openedAtMillis());
    }
    return load.cancelled() ? "was cancelled" : "is complete with chunkCount=" + load.chunkCount();
  }

  /** Gets the record of a load, and creates it again if only a restored role store lacks it. */
  public void restoreLoad(
      LoadTarget target,
      long deadlineNanos,
      Consumer<LoadRecord> onLoad,
      Consumer<? super BatonException> onFailure) {
    var requests = new LoadCalls(router, target, () -> deadlineNanos, onFailure);
    requests.readCursors(
        Destination.OWNER_LEADER,
        cursors -> requests.getOrRestoreLoad(cursors, /* allowStale= */ false, onLoad));
  }

  /**
   * Closes a load, so that every later chunk is refused. It does not wait for the Standby.
   *
   * @param expectedChunkCount the number of chunks that the caller has sent, or null for as many as
   *     are committed. Null gives CONFLICT if the load opened before the last loss.
   * @param onFailure gets a {@link ChunkGapException} if a chunk is missing or only partly
   *     committed
   */
  public void completeLoad(
      LoadTarget target,
      @Nullable Long expectedChunkCount,
      long deadlineNanos,
      Consumer<LoadProgress> onProgress,
      Consumer<? super BatonException> onFailure) {
    var requests = new LoadCalls(router, target, () -> deadlineNanos, onFailure);
    requests.readCursors(
        Destination.OWNER_LEADER,
        cursors ->
            requests.getOrRestoreLoad(
                cursors,
                /* allowStale= */ false,
                load -> {
                  long committedCount = cursors.getCommittedChunkCount(load);
                  long chunkCount = Objects.requireNonNullElse(expectedChunkCount, committedCount);
                  BatonException mismatch = cursors.findMismatch(target.loadId());
                  BatonException unknown = findUnknownProgress(load, cursors);
                  if (mismatch != null || unknown != null) {
                    onFailure.accept(mismatch != null ? mismatch : unknown);
                  } else if (chunkCount < committedCount) {
                    onFailure.accept(
                        BatonException.conflict(
                            "loadId=%s has %d chunks, not chunkCount=%d",
                            target.loadId(), committedCount, chunkCount));
                  } else if (cursors.getNextChunk() <= chunkCount) {
                    onFailure.accept(
                        new ChunkGapException(target.loadId(), cursors.getNextChunk()));
                  } else if (expectedChunkCount == null && mayHaveLostLastChunks(load)) {
                    onFailure.accept(
                        BatonException.conflict(
                            "a failover or recovery may have lost chunks of loadId=%s from nextChunk=%d; send those that exist, and complete the load with chunkCount",
                            target.loadId(), cursors.getNextChunk()));
                  } else {
                    requests.completeLoad(
                        chunkCount,
                        cursors.getMostAdvanced().digest(),
                        _ -> reportProgress(requests, cursors, onProgress));
                  }
                }));
  }

  /** A chunk that was saved after the loss proves nothing: it may be a stalled, earlier attempt. */
  private boolean mayHaveLostLastChunks(LoadRecord load) {
    long lossEpoch = Objects.requireNonNull(router.getView()).roles().getLastLossEpoch();
    return !load.hasEnded() && load.openedEpoch() < lossEpoch;
  }

  private static void reportProgress(
      LoadCalls requests, LoadCursors cursors, Consumer<LoadProgress> onProgress) {
    long nextChunk = cursors.getNextChunk();
    requests.readReplicatedChunk(replicatedChunk ->
        onProgress.accept(
            new LoadProgress(
                nextChunk,
                replicatedChunk == null ? null : Math.min(replicatedChunk, nextChunk - 1))));
  }
}
