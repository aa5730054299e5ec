package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.ReleasedLoads;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.ChunkTree;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;

/** A load writes consecutive chunks at one version, for as long as its record is open. */
record LoadPolicy(ShardContext context, AppliedLog log) implements ProducerPolicy {
  @Override
  public void validateHeader(Batch batch) {
    if ((batch.sequence() != batch.previous() + 1 && !batch.isSkip())
        || batch.sequence() - 1 > Limits.MAX_CHUNK_COUNT
        || batch.attributes().loadVersion() < 1) {
      throw BatonException.invalid(
          "a load needs consecutive chunks up to %d and a positive version: previous=%d, sequence=%d, loadVersion=%d",
          Limits.MAX_CHUNK_COUNT,
          batch.previous(),
          batch.sequence(),
          batch.attributes().loadVersion());
    }
  }

  @Override
  public long findSuppliedVersion(Batch batch, long maxRowVersion, long partitionClock) {
    return batch.attributes().loadVersion();
  }

  @Override
  public void requireAccepted(Batch batch) {
    if (!batch.isSkip()) {
      context.loads().requireAccepted(batch);
    }
  }

  /** Otherwise the loader's own copy of the chunk would be acknowledged without its rows. */
  @Override
  public void validateContent(WriteRequest request) {
    Batch chunk = request.batch();
    LoadRecord load = context.loads().findRecord(chunk.producer());
    boolean hasTree = load == null || load.hashVersion() == LoadRecord.TREE_HASH_VERSION;
    if (hasTree
        && chunk.previous() > 0
        && !chunk.isSkip()
        && !ChunkTree.containsPart(
            chunk.attributes().contentHash(),
            request.partition(),
            context.getView().getTopology().partitionCount(),
            chunk.rows(),
            chunk.attributes().hashPath())) {
      throw BatonException.invalid(
          "the rows and the hash path of partition=%d do not give contentHash=%d of chunk=%d",
          request.partition(), chunk.attributes().contentHash(), chunk.previous());
    }
  }

  @Override
  public boolean admitProducer(Batch batch, long cursor, StreamTail tail, Responder responder) {
    if (cursor == 0) {
      requireNoRemovedCursor(batch, tail.getTimeMillis(), tail);
    }
    if (!batch.isSkip()) {
      requireAboveLostHorizon(batch);
    }
    return true;
  }

  /** A load below the horizon is already refused at its empty first chunk. */
  @Override
  public void validateNextBatch(WriteRequest request, StreamTail tail) {
    Batch chunk = request.batch();
    requireSameEarlierChunks(request, tail);
    BatchValidator.validateHorizon(
        request,
        chunk.attributes().loadVersion(),
        tail.getHorizon(chunk.tableId()),
        "cancel this load, and use a new load id with a later --as-of or none");
  }

  private static void requireSameEarlierChunks(WriteRequest request, StreamTail tail) {
    long previousDigest = request.batch().attributes().previousDigest();
    if (previousDigest == ChunkDigests.UNKNOWN) {
      return;
    }
    long digest = tail.getDigest(request.batch().producer());
    if (digest != ChunkDigests.UNKNOWN && digest != previousDigest) {
      throw new BatonException(
          ErrorCode.CHUNK_MISMATCH,
          "the chunks before chunk=%d of this load were saved with other content"
              .formatted(request.batch().previous()));
    }
  }

  /**
   * A load without a cursor may start only if no release or expiry explains that, because the
   * hashes of its chunks were removed with the cursor.
   */
  private void requireNoRemovedCursor(Batch batch, long timeMillis, StreamTail tail) {
    long expiredMillis = timeMillis - ProducerId.Kind.LOAD.getRetentionMillis();
    long cutoffMillis = Math.max(tail.getLoadCutoffMillis(), expiredMillis);
    LoadRecord load = context.loads().findRecord(batch.producer());
    if (load != null && ReleasedLoads.isReleased(load, cutoffMillis)) {
      throw BatonException.conflict(
          "loadId=%s is complete, and its cursor in partition=%d may have been released or have expired; to load the rows again, use another id, and keep later writes with 'baton load --as-of %s'",
          load.loadId(), log.getPartition(), Timestamps.toInstant(load.rowVersion()));
    }
    if (load != null && load.openedAtMillis() < expiredMillis && !batch.isSkip()) {
      throw BatonException.conflict(
          "loadId=%s is open, but its cursor in partition=%d may have expired, so its chunks cannot be compared; cancel it, use another id, and keep later writes with 'baton load --as-of %s'",
          load.loadId(), log.getPartition(), Timestamps.toInstant(load.rowVersion()));
    }
  }

  /**
   * Refuses a chunk that may be below the horizon that an emptied partition has lost. That horizon
   * trailed the time by a grace period, and could not pass the version of an open load.
   */
  private void requireAboveLostHorizon(Batch chunk) {
    long version = chunk.attributes().loadVersion();
    LostHorizon lostHorizon = log.computeLostHorizon();
    if (version >= lostHorizon.maxVersion()
        || !lostHorizon.coversRow(
            context.getView().getCatalog().getTable(chunk.tableId()), version)) {
      return;
    }
    long graceMillis = context.settings().tombstoneGrace().toMillis();
    LoadRecord load = context.loads().findRecord(chunk.producer());
    boolean hasHeldHorizon =
        load != null
            && (!load.hasEnded() || load.endedAtMillis() > log.getState().getRestartTimeMillis())
            && version >= (load.openedAtMillis() - graceMillis) * 1000;
    if (!hasHeldHorizon) {
      throw BatonException.conflict(
          "rows of time=%s could undo a delete: a recovery has emptied partition=%d, which may have collected its tombstones up to horizon=%s; cancel this load if it is open, and use a new load id with that horizon as --as-of, which replaces the writes before it; to keep the rows' time, load a new table, or, if none of them was deleted, a file in the format of 'baton salvage'",
          Timestamps.toInstant(version),
          log.getPartition(),
          Timestamps.toInstant(lostHorizon.maxVersion()));
    }
  }
}
