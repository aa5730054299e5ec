package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.PartitionRequest;
import io.batondb.protocol.message.SkipRequest;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Admits the skip of a lost chunk only once a replay has restored the chunk's rows. See
 * journal/chunk-without-its-rows.md.
 */
public final class SkipGuard {
  private final ShardContext context;
  private final BiConsumer<PartitionRequest, Responder> dispatchRequest;

  /** The export keys of the last scan's chunks that are not skipped yet. */
  private Set<ByteBuffer> restoredChunks = new HashSet<>();

  private int scannedTableId;
  private long scannedEpoch;

  /** {@code dispatchRequest} runs a read on this replica. */
  public SkipGuard(ShardContext context, BiConsumer<PartitionRequest, Responder> dispatchRequest) {
    this.context = context;
    this.dispatchRequest = dispatchRequest;
  }

  /**
   * Passes the look-up of the chunk in the export to {@code next}, or a failure. A replay skips
   * after its last row, so one scan serves all of its skips.
   */
  public void admitSkip(SkipRequest request, Responder next) {
    dispatchRequest.accept(
        ChunkSkips.createLookup(request),
        new Responder(
            response -> {
              if (response instanceof LookupResponse export) {
                checkChunk(request, export, next);
              } else {
                next.respond(response);
              }
            },
            next.views()));
  }

  private void checkChunk(SkipRequest request, LookupResponse export, Responder next) {
    try {
      var _ = ChunkSkips.createWrite(request, export);
    } catch (BatonException exception) {
      next.fail(exception);
      return;
    }
    if (tryTakeChunk(request)) {
      next.respond(export);
      return;
    }
    new RestoredChunkScan(context, dispatchRequest, request, next)
        .start(chunks -> {
          restoredChunks = chunks;
          scannedTableId = request.exportTableId();
          scannedEpoch = request.epoch();
          if (tryTakeChunk(request)) {
            next.respond(export);
          } else {
            next.fail(
                ErrorCode.CONFLICT,
                "partition=%d lacks rows of the lost chunk with contentHash=%d; replay them before the skip"
                    .formatted(request.partition(), request.contentHash()));
          }
        });
  }

  private boolean tryTakeChunk(SkipRequest request) {
    return scannedTableId == request.exportTableId()
        && scannedEpoch == request.epoch()
        && restoredChunks.remove(ByteBuffer.wrap(request.exportKey()));
  }
}
