package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.message.WriteObstacle;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.link.TombstoneHold;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.retention.CursorReleasePlanner;
import io.batondb.core.partition.retention.HorizonPlanner;
import io.batondb.core.partition.stream.ClientGeneration;
import io.batondb.core.partition.stream.CursorRelease;
import io.batondb.core.partition.stream.CursorTable;
import io.batondb.core.partition.stream.HorizonChange;
import io.batondb.core.partition.stream.ReleasedLoads;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.Timestamps;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one gate into a partition's stream for clients, HTTP, bulk loads, inbound links, checkpoints,
 * heartbeats and horizons.
 *
 * <p>It decides against the tail of the leader's log, in the step that appends. A write is
 * therefore either before the fence in the log, and drains, or it is refused. The server's role
 * record can only refuse more.
 */
final class Admission {
  private static final long MIN_PENDING_BYTES = 2 << 20;
  private static final int CACHE_BYTES_PER_PENDING_BYTE = 16;
  private static final long MAX_PENDING_BYTES = 32 << 20;
  private static final long MAX_PENDING_BULK_BYTES = 8 << 20;

  private final ShardContext context;
  private final AppliedLog log;
  private final BulkThrottle bulkThrottle = new BulkThrottle();
  private final CursorReleasePlanner releasePlanner;
  private boolean diskFull;

  /** What the roles say about a write of one epoch. */
  enum Verdict {
    OPEN,
    NOT_ACTIVE,
    STALE_EPOCH,
    /**
     * This server has not learned of the epoch yet, or has not activated the partition in it, or
     * has no lease, or does not lead, or the partition is suspended.
     */
    NOT_YET
  }

  Admission(ShardContext context, AppliedLog log) {
    this.context = context;
    this.log = log;
    releasePlanner =
        new CursorReleasePlanner(
            context.memory().getCursors(),
            context.settings().cursors().minIdleTime(),
            log.getPartition());
  }

  /** Reads the state of the disks, which changes too slowly to be read for every write. */
  void checkDisks() {
    diskFull = context.isDiskFull(log.getPartition());
  }

  /**
   * Decides whether a write of {@code epoch} may be appended. {@code tail} is null unless this
   * replica leads.
   */
  Verdict checkRole(long epoch, @Nullable StreamTail tail) {
    long knownEpoch = context.getView().getRoles().epoch();
    if (epoch > knownEpoch) {
      return Verdict.NOT_YET;
    }
    if (context.getRole() != Role.ACTIVE) {
      return Verdict.NOT_ACTIVE;
    }
    if (epoch < knownEpoch) {
      return Verdict.STALE_EPOCH;
    }
    if (tail == null
        || !tail.canAppend()
        || findAppendObstacle(tail) != null
        || tail.getRole().epoch() < epoch) {
      return Verdict.NOT_YET;
    }
    // The fence: the role record may be stale, but every leader's log has every committed role
    // record.
    return tail.getRole().isOpen(epoch) ? Verdict.OPEN : Verdict.NOT_ACTIVE;
  }

  private @Nullable WriteObstacle findAppendObstacle(StreamTail tail) {
    if (tail.findStopReason() != null) {
      return WriteObstacle.SUSPENDED;
    }
    if (!context.hasLease()) {
      return WriteObstacle.NO_LEASE;
    }
    return context.clock().isSynchronized() ? null : WriteObstacle.UNKNOWN_TIME;
  }

  /** Returns why every batch would be held or refused even if the roles allowed it, or null. */
  @Nullable WriteObstacle findWriteObstacle(StreamTail tail) {
    WriteObstacle obstacle = findAppendObstacle(tail);
    if (obstacle == null && log.isDamaged()) {
      return WriteObstacle.DAMAGED_LEADER;
    }
    return obstacle == null && diskFull ? WriteObstacle.DISK_FULL : obstacle;
  }

  /** Returns whether a write of the latest known epoch may be appended. */
  boolean isOpen(@Nullable StreamTail tail) {
    return checkRole(context.getView().getRoles().epoch(), tail) == Verdict.OPEN;
  }

  /**
   * Appends the batch of {@code request}, whose role check has passed, unless it is a duplicate or
   * is refused.
   *
   * @return the write to answer once the tail's current position is applied, or null if it was
   *     refused
   */
  @Nullable AdmittedWrite admitBatch(WriteRequest request, StreamTail tail, Responder responder) {
    Batch batch = request.batch();
    long suppliedVersion = BatchValidator.validate(request, context, tail.getClock());
    // A duplicate stays in memory too, until the original is applied.
    if (!context.memory().canAdmit(batch, bulkThrottle.mustYield(batch.producer().kind()))) {
      responder.fail(
          ErrorCode.OVERLOADED,
          "server=" + context.self().name() + " has too many bytes waiting to be saved");
      return null;
    }
    long timeMillis = tail.advanceTime();
    long cursor = tail.getSequence(batch.producer());
    if (batch.sequence() <= cursor) {
      return new AdmittedWrite(tail.getPosition(), batch, null, responder);
    }
    if (cursor == 0 && isExpiredClient(batch.producer(), timeMillis, tail)) {
      responder.fail(
          ErrorCode.UNKNOWN_PRODUCER,
          batch.producer()
              + " has no cursor, and was created too long before or after timeMillis="
              + timeMillis,
          getClientGeneration().createIdHigh(timeMillis));
      return null;
    }
    if (cursor == 0 && batch.producer().kind() == ProducerId.Kind.LOAD) {
      requireNoRemovedCursor(batch, timeMillis, tail);
    }
    if (batch.producer().kind() == ProducerId.Kind.LOAD && !batch.isSkip()) {
      requireAboveLostHorizon(batch);
    }
    if (!CursorTable.isNextBatch(batch, cursor)) {
      responder.fail(
          ErrorCode.SEQUENCE_GAP,
          "previous=" + batch.previous() + " is not the producer's cursor=" + cursor,
          cursor);
      return null;
    }
    requireSameEarlierChunks(request, tail);
    if (batch.producer().kind().isBulk()) {
      BatchValidator.validateHorizon(request, tail.getHorizon(batch.tableId()));
    }
    // `recover` takes a group with a damaged leader for leaderless, and deletes its replicas.
    if (log.isDamaged()) {
      responder.fail(log.createDamageException());
      return null;
    }
    String overload = findOverload(batch, cursor == 0, tail);
    if (overload != null) {
      responder.fail(ErrorCode.OVERLOADED, overload);
      return null;
    }
    long version =
        batch.producer().kind().isBulk()
            ? suppliedVersion
            : Math.max(context.getTimeMicros(), context.loads().raiseClock(tail.getClock()) + 1);
    var receipt =
        new Receipt(request.epoch(), request.partition(), tail.getPosition() + 1, version);
    tail.appendBatch(batch.withVersion(version));
    if (batch.producer().kind().isBulk()) {
      bulkThrottle.recordBulkWrite(batch.producer().kind(), batch.rows().length());
    } else {
      bulkThrottle.recordAppWrite(context.getNanoTime(), batch.rows().length());
    }
    return new AdmittedWrite(tail.getPosition(), batch, receipt, responder);
  }

  /**
   * Appends a horizon record if one is due and the partition is open. See {@link HorizonPlanner}.
   * Cursors are released without a confirmed time too, or new clients would be refused until then.
   */
  void admitHorizon(StreamTail tail, long replicatedPosition) {
    if (!isOpen(tail)
        || !context.clock().isSynchronized()
        || tail.hasPendingHorizon()
        || !log.getHead().role().equals(tail.getRole())) {
      return;
    }
    List<HorizonChange> changes =
        !context.clock().isConfirmed()
            ? List.of()
            : new HorizonPlanner(
                    context.getView(),
                    context.loads(),
                    context.settings().tombstoneGrace(),
                    log.getState(),
                    replicatedPosition,
                    tableId -> TombstoneHold.tryRelease(context, tableId))
                .planChanges();
    CursorRelease release =
        releasePlanner.planRelease(
            log.getState(),
            tail::hasPendingBatch,
            context.loads()::findRecord,
            context.getView().lossReportsByEpoch().values());
    if (!changes.isEmpty() || !release.isEmpty()) {
      openLostLoads(release, tail);
      tail.appendHorizon(changes, release);
    }
  }

  /** Gives a cursor to each load that would otherwise count as {@link ReleasedLoads released}. */
  private void openLostLoads(CursorRelease release, StreamTail tail) {
    if (release.loads().isEmpty()) {
      return;
    }
    long expiredMillis = tail.advanceTime() - ProducerId.Kind.LOAD.getRetentionMillis();
    long startMillis = Math.max(tail.getLoadCutoffMillis(), expiredMillis);
    int partitionCount = context.getView().getTopology().partitionCount();
    for (LoadRecord load :
        context.loads().listOpenedBetween(startMillis, release.loadCutoffMillis())) {
      Batch opening = ReleasedLoads.createOpeningBatch(load, log.getPartition(), partitionCount);
      if (!load.cancelled()
          && !context.getView().isDropped(load.tableId())
          && load.rowVersion() <= context.getTimeMicros()
          && tail.getSequence(opening.producer()) == 0) {
        tail.appendBatch(opening);
      }
    }
  }

  private static void requireSameEarlierChunks(WriteRequest request, StreamTail tail) {
    if (request.previousDigest() == ChunkDigests.UNKNOWN) {
      return;
    }
    long digest = tail.getDigest(request.batch().producer());
    if (digest != ChunkDigests.UNKNOWN && digest != request.previousDigest()) {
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
    LostHorizon lostHorizon = log.computeLostHorizon();
    if (chunk.version() >= lostHorizon.maxVersion()
        || !lostHorizon.coversRow(
            context.getView().getCatalog().getTable(chunk.tableId()), chunk.version())) {
      return;
    }
    long graceMillis = context.settings().tombstoneGrace().toMillis();
    LoadRecord load = context.loads().findRecord(chunk.producer());
    boolean hasHeldHorizon =
        load != null
            && (!load.hasEnded() || load.endedAtMillis() > log.getState().getRestartTimeMillis())
            && chunk.version() >= (load.openedAtMillis() - graceMillis) * 1000;
    if (!hasHeldHorizon) {
      throw BatonException.conflict(
          "rows of time=%s could undo a delete: a recovery has emptied partition=%d, which may have collected its tombstones up to horizon=%s; cancel this load if it is open, and use a new load id with that horizon as --as-of, which replaces the writes before it; to keep the rows' time, load a new table, or, if none of them was deleted, a file in the format of 'baton salvage'",
          Timestamps.toInstant(chunk.version()),
          log.getPartition(),
          Timestamps.toInstant(lostHorizon.maxVersion()));
    }
  }

  /** Refuses loads and inbound links for a moment, so that applications get the servers' time. */
  void delayBulkWrites() {
    bulkThrottle.recordBacklog(context.getNanoTime());
  }

  private ClientGeneration getClientGeneration() {
    return log.getState().getCursors().getClientGeneration();
  }

  private boolean isExpiredClient(ProducerId producer, long timeMillis, StreamTail tail) {
    long retentionMillis = ProducerId.Kind.CLIENT.getRetentionMillis();
    long creationMillis = ClientGeneration.getCreationMillis(producer.high());
    return producer.kind() == ProducerId.Kind.CLIENT
        && (creationMillis < Math.max(timeMillis - retentionMillis, tail.getClientCutoffMillis())
            || creationMillis > timeMillis + retentionMillis
            || !getClientGeneration().allowsId(producer.high()));
  }

  /**
   * Returns why a batch must wait, or null. Loads and links reach their limits before applications
   * do.
   */
  private @Nullable String findOverload(Batch batch, boolean newProducer, StreamTail tail) {
    ProducerId.Kind kind = batch.producer().kind();
    if (kind.isBulk() && context.getView().getRoles().hasTransition(Transition.Kind.SWITCHOVER)) {
      return "loads and inbound links wait while the Standby catches up for a switchover";
    }
    if (kind.isBulk()
        && bulkThrottle.mustWait(
            kind,
            context.getNanoTime(),
            tail.getPendingBytes(),
            context.rowStore().isBacklogged())) {
      return "loads and inbound links wait while partition="
          + log.getPartition()
          + " on server="
          + context.self().name()
          + " is busy with the writes of applications";
    }
    if (kind.isBulk() && log.getState().getRepair().running()) {
      return "loads and inbound links wait while the time of partition="
          + log.getPartition()
          + " is repaired";
    }
    if (tail.getPendingBytes() > computePendingLimit(kind)) {
      return "partition="
          + log.getPartition()
          + " has "
          + tail.getPendingBytes()
          + " bytes waiting to be saved";
    }
    if (context.memory().isLogBehind(batch, bulkThrottle.mustYield(kind))) {
      return "the write-ahead log of server=" + context.self().name() + " is behind";
    }
    // A replaced replica has no vote, and frees its disk only after its export.
    if (diskFull && (!LostRow.isExportTable(batch.tableId()) || tail.hasVoterWithFullDisk())) {
      return "a disk of partition=" + log.getPartition() + " is nearly full";
    }
    return context.memory().getCursors().findRefusal(batch, newProducer);
  }

  /** Follows the heap, which holds several copies of each pending row. Bulk rows yield first. */
  private long computePendingLimit(ProducerId.Kind kind) {
    long limit =
        Math.clamp(
            context.settings().cacheBytes() / CACHE_BYTES_PER_PENDING_BYTE,
            MIN_PENDING_BYTES,
            MAX_PENDING_BYTES);
    return bulkThrottle.mustYield(kind) ? Math.min(limit / 2, MAX_PENDING_BULK_BYTES) : limit;
  }
}
