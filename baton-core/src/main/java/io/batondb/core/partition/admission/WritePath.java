package io.batondb.core.partition.admission;

import io.batondb.core.common.ClusterView;
import io.batondb.core.common.Responder;
import io.batondb.core.message.MemberIds;
import io.batondb.core.message.WriteObstacle;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.read.OvertakenBatches;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.partition.timing.LogTimer;
import io.batondb.core.partition.timing.WriteTimer;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.WriteStage;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.CheckpointRequest;
import io.batondb.protocol.message.LookupResponse;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.message.ReplayRequest;
import io.batondb.protocol.message.ServerTimes;
import io.batondb.protocol.message.SkipRequest;
import io.batondb.protocol.message.WriteRequest;
import io.batondb.protocol.message.WriteResponse;
import io.batondb.raft.RaftNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one partition's write requests through {@link Admission}, and acknowledges them once they
 * are committed.
 */
public final class WritePath {
  private static final int MAX_PENDING_WRITES = 1 << 17;

  /** Loads and links wait after the release of more writes than this. */
  private static final int MIN_BACKLOG_WRITES = 48;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final Admission admission;
  private final Deque<AdmittedWrite> pendingWrites = new ArrayDeque<>();

  /** Has one write for each of {@link #pendingWrites}. */
  private final WriteTimer writeTimer;

  private final LogTimer logTimer;
  private final HeldWrites heldWrites;
  private final Consumer<HeldWrites.Write> decideReleasedWrite = this::decideReleasedWrite;
  private final Runnable requestFlush;
  private boolean releaseScheduled;

  /** The position of the last admitted write that was held. */
  private long backlogPosition;

  /** At most the epoch of every pending write. */
  private long pendingEpoch;

  private @Nullable StreamTail tail;
  private @Nullable TimeRepair repair;
  private @Nullable UpdateQueue updates;

  public WritePath(ShardContext context, RaftNode raft, AppliedLog log, Runnable requestFlush) {
    this.requestFlush = requestFlush;
    this.context = context;
    this.raft = raft;
    this.log = log;
    admission = new Admission(context, log);
    heldWrites = new HeldWrites(context);
    writeTimer =
        new WriteTimer(context.stageMetrics(), context.self().id(), this::findQuorumFollowerId);
    logTimer = new LogTimer(context.stageMetrics());
  }

  /** Starts a term as leader, or ends it if {@code nextTail} is null. */
  public void setTail(@Nullable StreamTail nextTail) {
    if (repair != null) {
      repair.cancelRead();
    }
    tail = nextTail;
    backlogPosition = 0;
    repair =
        nextTail == null
            ? null
            : new TimeRepair(context, log, nextTail, () -> admission.isOpen(nextTail));
    failPendingWrites("the leader changed before the write was committed");
    UpdateQueue previous = updates;
    updates =
        nextTail == null
            ? null
            : new UpdateQueue(context, log, nextTail, admission, new UpdateReceiver());
    if (previous != null) {
      previous.restartWrites();
    }
  }

  private final class UpdateReceiver implements UpdateQueue.Receiver {
    @Override
    public void resumeWrite(HeldWrites.Write write, List<CurrentRow> currentRows) {
      long nowNanos = context.getNanoTime();
      if (tryPassRoles(write, nowNanos)) {
        admitWrite(write, currentRows, nowNanos);
      }
    }

    @Override
    public void restartWrite(HeldWrites.Write write) {
      decideWrite(write, context.getNanoTime());
    }

    @Override
    public void requestFlush() {
      requestFlush.run();
    }
  }

  private void failPendingWrites(String cause) {
    while (!pendingWrites.isEmpty()) {
      writeTimer.removeWrite();
      removePendingWrite().responder().fail(ErrorCode.OUTCOME_UNKNOWN, cause);
    }
  }

  public void handleWrite(WriteRequest request, Responder responder, long arrivedAtNanos) {
    var write =
        new HeldWrites.Write(
            request, responder, context.scheduler().getMessageDelayNanos(), arrivedAtNanos);
    if (heldWrites.hasReleasedWrites()) {
      heldWrites.queueBehindReleased(write, decideReleasedWrite);
    } else {
      decideWrite(write, arrivedAtNanos);
    }
  }

  /**
   * Checks the condition of {@code request} in the step that appends its rows, so it is never held.
   */
  public void handleReplay(ReplayRequest request, Responder responder) {
    Admission.Verdict verdict = checkWrite(ChunkSkips.requireNoSkip(request.write()));
    if (verdict != Admission.Verdict.OPEN) {
      refuseWrite(verdict, request.write().epoch(), responder);
      return;
    }
    ReplayCheckRequest.Response overtakenBatches =
        OvertakenBatches.findInTail(
            request.toCheck(), log.getState(), Objects.requireNonNull(tail), context.loads());
    if (overtakenBatches.equals(ReplayCheckRequest.Response.EMPTY)
        && log.getState().getRepair().position() <= request.lookupPosition()) {
      long nowNanos = context.getNanoTime();
      admitWrite(
          new HeldWrites.Write(request.write(), responder, 0, nowNanos), List.of(), nowNanos);
    } else {
      responder.respond(overtakenBatches);
    }
  }

  /** Returns the responder for the look-up of {@code request}, which continues with its write. */
  public Responder createSkipResponder(SkipRequest request, Responder responder) {
    return new Responder(
        response -> {
          if (!(response instanceof LookupResponse export)) {
            responder.respond(response);
            return;
          }
          try {
            handleWrite(ChunkSkips.createWrite(request, export), responder, context.getNanoTime());
            requestFlush.run();
          } catch (BatonException exception) {
            responder.fail(exception);
          }
        },
        responder.views());
  }

  private Admission.Verdict checkWrite(WriteRequest request) {
    Admission.Verdict verdict = admission.checkRole(request.epoch(), tail);
    ClusterView view = context.getView();
    // A catalog that is restored from the servers' copies must have the columns of every row.
    return verdict == Admission.Verdict.OPEN
            && (request.catalogVersion() > view.getCatalog().version()
                || !request.getFeature().isActiveAt(Objects.requireNonNull(tail).getFeatureLevel())
                || (!view.unsavedTableIds().isEmpty()
                    && view.unsavedTableIds().contains(request.batch().tableId())))
        ? Admission.Verdict.NOT_YET
        : verdict;
  }

  private void decideWrite(HeldWrites.Write write, long nowNanos) {
    if (tryPassRoles(write, nowNanos) && !Objects.requireNonNull(updates).tryAdd(write)) {
      admitWrite(write, List.of(), nowNanos);
    }
  }

  /** Returns whether {@code write} may be admitted now, and otherwise holds or refuses it. */
  private boolean tryPassRoles(HeldWrites.Write write, long nowNanos) {
    WriteRequest request = write.request();
    Responder responder = write.responder();
    if (request.isExpiredAfter(write.queuedNanos() + nowNanos - write.arrivedAtNanos())) {
      responder.failExpired(request);
      return false;
    }
    if (request.deadlineMillis() != WriteRequest.NO_DEADLINE
        && context.getTimeMillis() >= request.deadlineMillis()) {
      responder.fail(
          ErrorCode.OVERLOADED,
          "the write is %d ms past its deadline at the leader: it was delayed, or the time of the"
                  .formatted(context.getTimeMillis() - request.deadlineMillis())
              + " server that took it is behind");
      return false;
    }
    Admission.Verdict verdict = checkWrite(request);
    if (verdict == Admission.Verdict.OPEN) {
      return true;
    }
    if (verdict != Admission.Verdict.NOT_YET || !raft.isLeader() || !heldWrites.tryHold(write)) {
      refuseWrite(verdict, request.epoch(), responder);
    }
    return false;
  }

  private void admitWrite(HeldWrites.Write arrival, List<CurrentRow> currentRows, long nowNanos) {
    WriteRequest request = arrival.request();
    Responder responder = arrival.responder();
    try {
      requireCapacity();
      AdmittedWrite write =
          admission.admitBatch(request, currentRows, Objects.requireNonNull(tail), responder);
      if (write != null) {
        addPendingWrite(write, request.epoch());
        writeTimer.addWrite(arrival.queuedNanos(), arrival.arrivedAtNanos(), nowNanos);
      }
    } catch (BatonException exception) {
      responder.fail(exception);
    }
  }

  private void addPendingWrite(AdmittedWrite write, long epoch) {
    if (pendingWrites.isEmpty()) {
      pendingEpoch = epoch;
    }
    pendingWrites.add(write);
    context.memory().addPendingBytes(write.byteCount());
  }

  private AdmittedWrite removePendingWrite() {
    AdmittedWrite write = pendingWrites.removeFirst();
    context.memory().addPendingBytes(-write.byteCount());
    return write;
  }

  private void requireCapacity() {
    if (pendingWrites.size() >= MAX_PENDING_WRITES) {
      throw new BatonException(
          ErrorCode.OVERLOADED,
          "partition="
              + log.getPartition()
              + " has "
              + MAX_PENDING_WRITES
              + " requests waiting to be saved");
    }
  }

  public void handleCheckpoint(CheckpointRequest request, Responder responder) {
    requireCapacity();
    Admission.Verdict verdict = admission.checkRole(request.epoch(), tail);
    if (verdict == Admission.Verdict.OPEN
        && tail != null
        && tail.appendControl(StreamRecord.Type.CHECKPOINT, request.epoch())) {
      var receipt =
          new Receipt(request.epoch(), request.partition(), tail.getPosition(), tail.getClock());
      addPendingWrite(
          new AdmittedWrite(tail.getPosition(), null, receipt, responder), request.epoch());
      long nowNanos = context.getNanoTime();
      writeTimer.addWrite(0, nowNanos, nowNanos);
    } else {
      refuseWrite(verdict, request.epoch(), responder);
    }
  }

  /** Passes the repair to {@code handleRequest} if the partition is open. */
  public void handleRepair(Responder responder, Consumer<TimeRepair> handleRequest) {
    long epoch = context.getView().getRoles().epoch();
    Admission.Verdict verdict = admission.checkRole(epoch, tail);
    if (verdict == Admission.Verdict.OPEN) {
      handleRequest.accept(Objects.requireNonNull(repair));
    } else {
      refuseWrite(verdict, epoch, responder);
    }
  }

  /** Runs on every tick. */
  public void advanceRepair() {
    if (repair != null) {
      repair.advance();
    }
  }

  public void collectRepairProblems(List<Problem> problems) {
    if (repair != null) {
      repair.collectProblems(problems);
    }
  }

  /** Appends a heartbeat record if the partition is open and has nothing in progress. */
  public void appendHeartbeat() {
    if (tail != null && tail.getPendingBytes() == 0) {
      appendMarker();
    }
  }

  /** Appends a heartbeat record if the partition is open, and returns whether it did. */
  public boolean appendMarker() {
    return tail != null
        && admission.isOpen(tail)
        && tail.appendControl(StreamRecord.Type.HEARTBEAT, context.getView().getRoles().epoch());
  }

  public void releaseIdleMemory() {
    writeTimer.releaseIfIdle();
    if (updates != null) {
      updates.releaseIdleMemory();
    }
  }

  /** See {@link Admission#admitHorizon}. */
  public void appendHorizon(long replicatedPosition) {
    if (tail != null) {
      admission.admitHorizon(tail, replicatedPosition);
    }
  }

  private void refuseWrite(Admission.Verdict verdict, long epoch, Responder responder) {
    if (verdict == Admission.Verdict.STALE_EPOCH) {
      responder.fail(
          ErrorCode.STALE_EPOCH,
          "epoch="
              + epoch
              + " is older than the current epoch="
              + context.getView().getRoles().epoch());
    } else if (context.getRole() != Role.ACTIVE) {
      responder.failNotActive(context.getCluster());
    } else if (verdict == Admission.Verdict.NOT_ACTIVE) {
      responder.fail(
          ErrorCode.NOT_ACTIVE,
          "partition=" + log.getPartition() + " is fenced for epoch=" + epoch);
    } else if (raft.isLeader() && !context.hasLease()) {
      responder.failWithoutLease();
    } else if (raft.isLeader() && tail != null && tail.findStopReason() != null) {
      responder.fail(ErrorCode.UNAVAILABLE, Objects.requireNonNull(tail.findStopReason()));
    } else if (!raft.isLeader()) {
      responder.failNotLeader(log.getPartition(), raft.getLeaderId());
    } else {
      responder.fail(
          ErrorCode.UNAVAILABLE,
          "partition="
              + log.getPartition()
              + " is not ready for epoch="
              + epoch
              + " and the request's catalog");
    }
  }

  /** See {@link Admission#findWriteObstacle}. */
  public @Nullable WriteObstacle findWriteObstacle() {
    return tail == null ? null : admission.findWriteObstacle(tail);
  }

  public void checkDisks() {
    admission.checkDisks();
  }

  /** Returns whether writes that were held, and have been released, are still to be applied. */
  public boolean hasBacklog() {
    return heldWrites.hasReleasedWrites() || backlogPosition > log.getHead().position();
  }

  /** Admits, refuses or holds again each held write. */
  public void retryHeldWrites() {
    if (tail != null && !context.getView().rolesSaved() && !heldWrites.hasExpiredWrite()) {
      // A promotion admits nothing before its copy, which causes another call.
      return;
    }
    heldWrites.releaseAll();
    decideReleasedWrites();
  }

  /**
   * Admits the oldest released writes, and leaves the rest to later iterations of the event loop.
   */
  private void decideReleasedWrites() {
    if (heldWrites.countReleasedWrites() > MIN_BACKLOG_WRITES) {
      admission.delayBulkWrites();
    }
    if (admission.isOpen(tail)) {
      heldWrites.takeSlice(this::isApplied, decideReleasedWrite);
    } else {
      heldWrites.takeAll(decideReleasedWrite);
    }
    if (heldWrites.hasReleasedWrites() && !releaseScheduled) {
      releaseScheduled = true;
      context
          .scheduler()
          .schedule(
              Duration.ofNanos(heldWrites.getSliceDelayNanos()),
              () -> {
                releaseScheduled = false;
                decideReleasedWrites();
                requestFlush.run();
              });
    }
  }

  private void decideReleasedWrite(HeldWrites.Write write) {
    decideWrite(write, context.getNanoTime());
    backlogPosition = tail == null ? 0 : tail.getPosition();
  }

  private boolean isApplied(HeldWrites.Write write) {
    Batch batch = write.request().batch();
    return batch.producer().kind() == ProducerId.Kind.CLIENT
        && batch.sequence()
            <= log.getState()
                .getCursors()
                .getSequence(batch.producer(), log.getHead().timeMillis());
  }

  /**
   * Polls for the changes that raise no event: a timeout, a lost election, a renewed lease, an
   * aborted leadership transfer.
   */
  public void retryHeldWritesIfDue() {
    if (!heldWrites.isEmpty()
        && (heldWrites.hasExpiredWrite() || !raft.isLeader() || admission.isOpen(tail))) {
      retryHeldWrites();
    }
  }

  /**
   * Answers the writes that have been applied. The tail must be current, or their positions may
   * hold other records.
   */
  public void acknowledgeApplied() {
    long nowNanos = context.getNanoTime();
    logTimer.recordProgress(raft, log.getAppliedIndex(), nowNanos);
    if (updates != null) {
      updates.advance();
    }
    if (tail == null || pendingWrites.isEmpty()) {
      return;
    }
    writeTimer.enterStage(findStage(tail), nowNanos);
    if (context.getView().getRoles().isAbandoned(context.getCluster(), pendingEpoch)) {
      failPendingWrites("a forced failover began before the write was acknowledged");
    }
    long position = context.isAuthoritative(pendingEpoch) ? log.getHead().position() : -1;
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().endPosition() <= position) {
      AdmittedWrite write = removePendingWrite();
      ServerTimes times = writeTimer.removeWrite();
      Batch batch = write.batch();
      if (batch != null && refuseOutdated(batch, write.responder())) {
        tail.forgetBatch(batch);
      } else if (write.receipt() == null) {
        DuplicateWrites.acknowledgeDuplicate(write, log, times);
      } else {
        long obsoleteSequence =
            batch == null ? 0 : admission.getPolicy(batch).getObsoleteSequence(batch);
        write
            .responder()
            .respond(
                new WriteResponse(
                    write.receipt(), false, obsoleteSequence, times, write.outcomes()));
        if (batch != null) {
          tail.forgetBatch(batch);
        }
      }
    }
  }

  /** Returns what the oldest unapplied write waits for. An applied one can only lack the lease. */
  private WriteStage findStage(StreamTail currentTail) {
    long commitIndex = raft.getCommitIndex();
    if (log.getAppliedIndex() < commitIndex) {
      return WriteStage.APPLY;
    }
    if (commitIndex < raft.getLastIndex()) {
      return commitIndex < raft.getDurableIndex() ? WriteStage.QUORUM : WriteStage.FSYNC;
    }
    return currentTail.getPendingBytes() > 0 ? WriteStage.ENCODE : WriteStage.HELD;
  }

  /** Returns the server of the least advanced follower that has every committed entry, or 0. */
  private int findQuorumFollowerId() {
    long followerId = 0;
    long minMatchIndex = Long.MAX_VALUE;
    for (long memberId : raft.getMembership().voters()) {
      long matchIndex = raft.getMatchIndex(memberId);
      if (memberId != raft.getSelfId()
          && matchIndex >= raft.getCommitIndex()
          && matchIndex < minMatchIndex) {
        followerId = memberId;
        minMatchIndex = matchIndex;
      }
    }
    return MemberIds.getServerId(followerId);
  }

  /**
   * Answers a write whose table or load has ended since its admission, and returns whether it did.
   * That change may have returned already. The rows of such a chunk stay, like all earlier ones.
   */
  private boolean refuseOutdated(Batch batch, Responder responder) {
    try {
      BatchValidator.requireWritable(batch, admission.getPolicy(batch), context);
      return false;
    } catch (BatonException exception) {
      responder.fail(
          exception.getCode().isRetryable() ? ErrorCode.OUTCOME_UNKNOWN : exception.getCode(),
          String.valueOf(exception.getMessage()));
      return true;
    }
  }
}
