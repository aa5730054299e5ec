package io.batondb.core.partition.admission;

import io.batondb.core.common.Responder;
import io.batondb.core.message.WriteObstacle;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.link.TombstoneHold;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.retention.CursorReleasePlanner;
import io.batondb.core.partition.retention.HorizonPlanner;
import io.batondb.core.partition.stream.CursorRelease;
import io.batondb.core.partition.stream.CursorTable;
import io.batondb.core.partition.stream.HorizonChange;
import io.batondb.core.partition.stream.ReleasedLoads;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.LoadRecord;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.WriteRequest;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final Map<ProducerId.Kind, ProducerPolicy> policies =
      new EnumMap<>(ProducerId.Kind.class);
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
    for (ProducerId.Kind kind : ProducerId.Kind.values()) {
      policies.put(kind, ProducerPolicy.create(kind, context, log));
    }
  }

  ProducerPolicy getPolicy(Batch batch) {
    return Objects.requireNonNull(policies.get(batch.producer().kind()));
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
   * @param currentRows one for each update of the batch
   * @return the write to answer once the tail's current position is applied, or null if it was
   *     refused
   */
  @Nullable AdmittedWrite admitBatch(
      WriteRequest request, List<CurrentRow> currentRows, StreamTail tail, Responder responder) {
    Batch batch = request.batch();
    ProducerPolicy policy = getPolicy(batch);
    long suppliedVersion = BatchValidator.validate(request, policy, context, tail.getClock());
    // A duplicate stays in memory too, until the original is applied.
    requireMemory(batch);
    long timeMillis = tail.advanceTime();
    UpdateDecision decision =
        currentRows.isEmpty()
            ? null
            : new UpdateDecision(
                batch, currentRows, context.getView().findExpiryRule(batch.tableId()), timeMillis);
    long cursor = tail.getSequence(batch.producer());
    if (batch.sequence() <= cursor) {
      var duplicate = new AdmittedWrite(tail.getPosition(), batch, null, responder);
      return decision == null ? duplicate : duplicate.withOutcomes(decision.describeFailures(), 0);
    }
    if (!policy.admitProducer(batch, cursor, tail, responder)) {
      return null;
    }
    if (!CursorTable.isNextBatch(batch, cursor)) {
      responder.fail(
          ErrorCode.SEQUENCE_GAP,
          "previous=" + batch.previous() + " is not the producer's cursor=" + cursor,
          cursor);
      return null;
    }
    policy.validateNextBatch(request, tail);
    RowWidths.requireAllColumns(batch, context.getView(), log.getState());
    RangeDeleteRules.requireAdmissible(
        batch, context.getView().getCatalog().featureLevel(), log, tail);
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
    Batch appended =
        RangeDeleteRules.stampKeys(
            createRows(request, decision, version, tail).withVersion(version));
    tail.appendBatch(RowWidths.stampWidth(appended, context.getView(), log.getState()));
    if (batch.producer().kind().isBulk()) {
      bulkThrottle.recordBulkWrite(batch.producer().kind(), batch.rows().length());
    } else {
      bulkThrottle.recordAppWrite(
          context.getNanoTime(), context.scheduler().getMessageDelayNanos(), batch.rows().length());
    }
    var write = new AdmittedWrite(tail.getPosition(), batch, receipt, responder);
    return decision == null
        ? write
        : write.withOutcomes(decision.getOutcomes(), appended.rows().length());
  }

  /** Returns the batch of {@code request} with the rows that the stream gets. */
  private Batch createRows(
      WriteRequest request, @Nullable UpdateDecision decision, long version, StreamTail tail) {
    EventTimeVersions eventTimes = EventTimeVersions.create(request, context, log, tail);
    if (decision != null) {
      return decision.decideRows(version, eventTimes);
    }
    return eventTimes == null ? request.batch() : eventTimes.assignVersions();
  }

  /** Throws OVERLOADED unless the server has the memory to keep {@code batch}. */
  void requireMemory(Batch batch) {
    if (!context.memory().canAdmit(batch, bulkThrottle.mustYield(batch.producer().kind()))) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "server=" + context.self().name() + " has too many bytes waiting to be saved");
    }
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

  /** Refuses loads and inbound links for a moment, so that applications get the servers' time. */
  void delayBulkWrites() {
    bulkThrottle.recordBacklog(context.getNanoTime());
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
