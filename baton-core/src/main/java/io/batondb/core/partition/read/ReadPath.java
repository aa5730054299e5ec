package io.batondb.core.partition.read;

import io.batondb.core.common.ClusterView;
import io.batondb.core.common.Responder;
import io.batondb.core.common.TimeSource;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ReadBudget;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.stream.Cursor;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.ReleasedLoads;
import io.batondb.core.port.Retention;
import io.batondb.core.port.RowQuery;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.Limits;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.CursorRequest;
import io.batondb.protocol.message.CursorResponse;
import io.batondb.protocol.message.CutStateRequest;
import io.batondb.protocol.message.InboundProducersRequest;
import io.batondb.protocol.message.LookupRequest;
import io.batondb.protocol.message.LostRow;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.message.ReadRequest;
import io.batondb.protocol.message.ReadResponse;
import io.batondb.protocol.message.ReplayCheckRequest;
import io.batondb.protocol.schema.ExpiryRule;
import io.batondb.protocol.schema.RowRange;
import io.batondb.raft.RaftNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers one partition's reads of rows and cursors, strong or stale. */
public final class ReadPath {
  private static final int MAX_PENDING_READS = 8192;

  /** The memory of a key or a lost batch in a request, besides its bytes. */
  private static final long ELEMENT_OVERHEAD_BYTES = 64;

  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(700);

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final RoleRecordCheck roleRecordCheck;
  private final BooleanSupplier isCaughtUp;
  private final Supplier<@Nullable String> findStopReason;
  private final Deque<WaitingRead> waitingReads = new ArrayDeque<>();

  /**
   * The strong reads, with their ReadIndex applied, that wait for the activation after a
   * switchover.
   */
  private List<Read> heldReads = new ArrayList<>();

  private int pendingReadCount;
  private boolean closed;

  /** A strong read that continues once the entry at {@code index} is applied. */
  private record WaitingRead(long index, Read read) {}

  /** An accepted read. It counts as pending until {@code responder} has sent the response. */
  private record Read(Responder responder, Consumer<Responder> respond) {
    void sendResponse() {
      try {
        respond.accept(responder);
      } catch (BatonException exception) {
        responder.fail(exception);
      }
    }
  }

  public ReadPath(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      RoleRecordCheck roleRecordCheck,
      BooleanSupplier isCaughtUp,
      Supplier<@Nullable String> findStopReason) {
    this.findStopReason = findStopReason;
    this.isCaughtUp = isCaughtUp;
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.roleRecordCheck = roleRecordCheck;
  }

  public void handleRead(ReadRequest request, Responder responder) {
    long arrivedAtNanos = context.getNanoTime() - context.scheduler().getMessageDelayNanos();
    if (request.catalogVersion() > context.getView().getCatalog().version()) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "this server does not have catalogVersion=" + request.catalogVersion() + " yet");
    }
    context.getView().requireNotDropped(request.tableId());
    RowRange range = request.range();
    RowQuery query =
        createQuery(context.getView(), request.tableId(), range, request.limit(), false);
    ExpiryRule rule = context.getView().findExpiryRule(request.tableId());
    startRead(
        request.consistency(),
        countKeyBytes(Arrays.asList(range.prefix(), range.lowerKey(), range.upperKey())),
        responder,
        counted -> {
          if (request.isExpiredAfter(context.getNanoTime() - arrivedAtNanos)) {
            counted.failExpired(request);
            return;
          }
          long stalenessMillis =
              request.consistency() == Consistency.STRONG
                  ? 0
                  : context.clock().computeStalenessMillis(log.getHead().timeMillis());
          readRows(
              query.withRetention(
                  Retention.atTime(rule, getExpiryTimeMicros(request.consistency()), 0)),
              stalenessMillis,
              counted);
        });
  }

  /** After an outage, a strong read can precede the heartbeat record that advances the stream. */
  private long getExpiryTimeMicros(Consistency consistency) {
    long streamMicros = log.getHead().timeMillis() * 1000;
    return consistency == Consistency.STRONG && context.clock().isSynchronized()
        ? Math.max(streamMicros, context.clock().getTimeMicros() - TimeSource.MAX_SKEW_MICROS)
        : streamMicros;
  }

  /**
   * The row store may serve a read after a later drop of its keyspace, by a snapshot or the
   * replica's deletion.
   */
  private void readRows(RowQuery query, long stalenessMillis, Responder responder) {
    int keyspace = log.getKeyspaces().getLive();
    ReadBudget.StoreQueue queue = context.memory().getReads().getQueue(query.range());
    long startNanos = context.getNanoTime();
    ReadBudget.QueuedRead queuedRead = queue.addRead(startNanos);
    context
        .rowStore()
        .read(
            keyspace,
            query,
            page -> {
              queue.removeRead(queuedRead);
              if (query.range().prefix() != null) {
                context
                    .stageMetrics()
                    .getLookupWindow()
                    .recordLatency(context.getNanoTime() - startNanos);
              }
              if (context.getView().isDropped(query.tableId())) {
                responder.fail(ClusterView.createDroppedError(query.tableId()));
              } else if (closed || keyspace != log.getKeyspaces().getLive() || log.isMerging()) {
                responder.fail(createReplacedException());
              } else {
                responder.respond(new ReadResponse(page, stalenessMillis));
              }
            },
            () -> {
              queue.removeRead(queuedRead);
              responder.fail(log.createDamageException());
            });
  }

  private BatonException createReplacedException() {
    return new BatonException(
        ErrorCode.UNAVAILABLE,
        "the rows of partition=" + log.getPartition() + " were replaced during the read");
  }

  public void handleLookup(LookupRequest request, Responder responder) {
    KeyLookup.validate(request);
    startRead(
        Consistency.STRONG,
        countKeyBytes(request.keys()) + Limits.MAX_PAGE_BYTES,
        responder,
        counted ->
            new KeyLookup(
                    context.rowStore(),
                    log,
                    request,
                    log.getCopyHorizons().getReclaimable(request.tableId(), context.getView()),
                    counted::respond,
                    () ->
                        counted.fail(
                            log.isDamaged()
                                ? log.createDamageException()
                                : createReplacedException()))
                .readNextKeys());
  }

  public void handleReplayCheck(ReplayCheckRequest request, Responder responder) {
    startRead(
        Consistency.STRONG,
        ELEMENT_OVERHEAD_BYTES * request.batches().size(),
        responder,
        counted -> counted.respond(OvertakenBatches.findInState(request, log.getState())));
  }

  public void handleCutStateRead(int pageIndex, Responder responder) {
    startRead(Consistency.STRONG, responder, counted -> counted.respond(readCutPage(pageIndex)));
  }

  public void handleInboundProducersRead(int tableId, Responder responder) {
    startRead(
        Consistency.STRONG, responder, counted -> counted.respond(readInboundProducers(tableId)));
  }

  private InboundProducersRequest.Response readInboundProducers(int tableId) {
    return new InboundProducersRequest.Response(
        log.getState()
            .getCursors()
            .streamCursors(ProducerId.Kind.INBOUND)
            .filter(cursor -> cursor.tableId() == tableId)
            .map(Cursor::producer)
            .toList(),
        context.getView().getCatalog().version());
  }

  private CutStateRequest.Response readCutPage(int pageIndex) {
    EncodedState state = log.getState().findCutState();
    if (state == null) {
      return new CutStateRequest.Response(null, 0, 0);
    }
    List<EncodedState> pages = state.splitPages(context.settings().getStatePageBytes());
    return new CutStateRequest.Response(
        pageIndex >= 0 && pageIndex < pages.size() ? pages.get(pageIndex).joinParts() : null,
        pages.size(),
        state.computeChecksum());
  }

  /** A cursor in a forked Standby does not show that a producer's rows are replicated. */
  public void handleCursorRead(CursorRequest request, Responder responder) {
    Suspension suspension = log.findSuspension();
    if (suspension != null && suspension.isFork() && request.consistency() == Consistency.STALE) {
      throw new BatonException(
          ErrorCode.UNAVAILABLE,
          "the stream of partition=" + log.getPartition() + " has forked; see 'baton status'");
    }
    startRead(
        request.consistency(),
        responder,
        counted -> {
          PartitionState state = log.getState();
          Cursor cursor =
              request.producer().kind().isBulk()
                  ? state.getCursors().findCursor(request.producer())
                  : null;
          long sequence =
              state.getCursors().getSequence(request.producer(), state.getHead().timeMillis());
          counted.respond(
              new CursorResponse(
                  sequence,
                  Math.max(
                      context.loads().raiseClock(state.getClock()),
                      context.clock().requireTimeMicros()),
                  cursor == null ? 0 : cursor.computeDigest(),
                  log.computeLostHorizon(),
                  context.getView().getRoles().version(),
                  describeLoad(request.producer(), sequence == 0 ? null : cursor)));
        });
  }

  private CursorResponse.Load describeLoad(ProducerId producer, @Nullable Cursor cursor) {
    if (producer.kind() != ProducerId.Kind.LOAD) {
      return CursorResponse.Load.NONE;
    }
    if (cursor == null) {
      long cutoffMillis = log.getState().getCursors().getLoadCutoffMillis();
      return new CursorResponse.Load(
          0,
          0,
          0,
          ReleasedLoads.findReleasedSequence(context.loads().findRecord(producer), cutoffMillis));
    }
    return new CursorResponse.Load(
        cursor.findChunkEpoch(), cursor.receipt().version(), cursor.findFirstHashedSequence(), 0);
  }

  /**
   * Returns the query for a request's arguments.
   *
   * @throws BatonException if they are malformed
   */
  static RowQuery createQuery(
      ClusterView view, int tableId, RowRange range, int limit, boolean includeTombstones) {
    if (!LostRow.isExportTable(tableId)) {
      view.getCodec(tableId);
    }
    if (limit < 1 || limit > Limits.MAX_PAGE_ROWS) {
      throw BatonException.invalid("limit=%d must be from 1 to %d", limit, Limits.MAX_PAGE_ROWS);
    }
    range.validate();
    return new RowQuery(tableId, range, limit, includeTombstones);
  }

  private static long countKeyBytes(List<? extends byte @Nullable []> keys) {
    long byteCount = 0;
    for (byte[] key : keys) {
      byteCount += key == null ? 0 : ELEMENT_OVERHEAD_BYTES + key.length;
    }
    return byteCount;
  }

  private void startRead(
      Consistency consistency, Responder responder, Consumer<Responder> respond) {
    startRead(consistency, 0, responder, respond);
  }

  /** The read holds {@code heldBytes} of keys or rows while it waits. */
  private void startRead(
      Consistency consistency, long heldBytes, Responder responder, Consumer<Responder> respond) {
    if (pendingReadCount >= MAX_PENDING_READS) {
      responder.fail(
          ErrorCode.OVERLOADED,
          "partition=" + log.getPartition() + " has " + pendingReadCount + " reads in progress");
      return;
    }
    if (log.hasGap()) {
      responder.fail(log.createDamageException());
      return;
    }
    var read =
        new Read(
            countPending(context.memory().getReads().reserveRead(heldBytes, responder)), respond);
    if (consistency == Consistency.STALE) {
      startStaleRead(read);
    } else if (!context.getRole().isOwner() && !isSwitchoverTarget()) {
      read.responder().failNotActive(context.getCluster());
    } else {
      requestReadIndex(read);
    }
  }

  private void requestReadIndex(Read read) {
    raft.requestReadIndex(index -> awaitIndex(index, read));
  }

  /** Counts a read until the returned responder has sent its response. */
  private Responder countPending(Responder responder) {
    pendingReadCount++;
    return responder.mapResponse(response -> {
      pendingReadCount--;
      return response;
    });
  }

  private void startStaleRead(Read read) {
    if (context.getRole() == Role.OFFLINE) {
      read.responder().failNotActive(context.getCluster());
    } else if (isCaughtUp.getAsBoolean()
        && log.getHead().position() > 0
        && !context
            .getView()
            .getRoles()
            .isAbandoned(context.getCluster(), log.getHead().role().epoch())) {
      read.sendResponse();
    } else {
      read.responder()
          .fail(
              ErrorCode.UNAVAILABLE,
              "this replica of partition=" + log.getPartition() + " has not caught up");
    }
  }

  private void awaitIndex(long index, Read read) {
    if (index < 0) {
      read.responder().failNotLeader(log.getPartition(), raft.getLeaderId());
    } else if (index > log.getAppliedIndex()) {
      waitingReads.add(new WaitingRead(index, read));
    } else {
      checkRoleAndRespond(read);
    }
  }

  /** Fails the reads of a replica that applies nothing more. */
  public void close() {
    closed = true;
    waitingReads.forEach(
        waiting -> waiting.read().responder().failNotLeader(log.getPartition(), 0));
    waitingReads.clear();
    takeHeldReads().forEach(this::refuseRead);
  }

  /** Continues the reads whose index has been applied. */
  public void continueReads() {
    if (!heldReads.isEmpty() && !isSwitchoverTarget()) {
      takeHeldReads().forEach(this::checkRoleAndRespond);
    }
    while (!waitingReads.isEmpty() && waitingReads.getFirst().index() <= log.getAppliedIndex()) {
      checkRoleAndRespond(waitingReads.removeFirst().read());
    }
  }

  /**
   * Answers a read whose ReadIndex is applied. Without a fence in the log and under a lease, the
   * other cluster cannot have been promoted. After a fence, only the role store can tell.
   */
  private void checkRoleAndRespond(Read read) {
    RoleEntry role = log.getHead().role();
    boolean owned = role.cluster().equals(context.getCluster());
    String stopReason = findStopReason.get();
    if (log.isMerging()) {
      read.responder().fail(createReplacedException());
    } else if (!raft.isLeader() || !log.hasAppliedCurrentTerm()) {
      // The ReadIndex is still valid, but only the leader knows whether the stream is stopped.
      read.responder().failNotLeader(log.getPartition(), raft.getLeaderId());
    } else if (stopReason != null) {
      read.responder().fail(ErrorCode.UNAVAILABLE, stopReason);
    } else if (owned && !role.fence() && isCurrent(role) && context.isAuthoritative(role.epoch())) {
      read.sendResponse();
    } else if (isSwitchoverTarget()) {
      holdRead(read);
    } else if (!context.hasLease()) {
      read.responder().failWithoutLease();
    } else if (owned && role.fence() && context.getRole() == Role.ACTIVE_TO_STANDBY) {
      roleRecordCheck.confirmFenced(
          role.epoch(),
          confirmed -> {
            if (confirmed) {
              read.sendResponse();
            } else {
              refuseRead(read);
            }
          });
    } else if (context.getRole() == Role.ACTIVE
        && raft.isLeader()
        && raft.getLastIndex() > log.getAppliedIndex()) {
      // The uncommitted end of the log probably has the activation.
      requestReadIndex(read);
    } else {
      refuseRead(read);
    }
  }

  /** A Standby that receives the stream again passes the epochs in which it was the Active. */
  private boolean isCurrent(RoleEntry role) {
    return context.getRole().isOwner() || role.epoch() > context.getView().getRoles().epoch();
  }

  private boolean isSwitchoverTarget() {
    return context.getRole() == Role.STANDBY
        && context.getView().getRoles().hasTransition(Transition.Kind.SWITCHOVER);
  }

  private void holdRead(Read read) {
    if (heldReads.isEmpty()) {
      context
          .scheduler()
          .schedule(
              MAX_HOLD_TIME,
              () -> {
                if (heldReads.contains(read)) {
                  takeHeldReads().forEach(this::refuseRead);
                }
              });
    }
    heldReads.add(read);
  }

  private List<Read> takeHeldReads() {
    List<Read> reads = heldReads;
    heldReads = new ArrayList<>();
    return reads;
  }

  private void refuseRead(Read read) {
    read.responder()
        .fail(
            ErrorCode.NOT_ACTIVE,
            "partition="
                + log.getPartition()
                + " is not active in cluster="
                + context.getCluster());
  }
}
