package io.batondb.core.partition.link;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamReader;
import io.batondb.core.partition.stream.TableState;
import io.batondb.producer.Destination;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.cluster.InboundLink;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.TableBinding;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.Consistency;
import io.batondb.protocol.message.LinkSequence;
import io.batondb.protocol.message.ProducerId;
import io.batondb.protocol.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes one table from one source partition to the Active of the target. It keeps no durable
 * state: the target's cursors say whether a {@link LogTransfer} can continue or a {@link Backfill}
 * is needed, whichever leader or cluster sent or received.
 */
final class TableLink implements RowSender.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableLink.class);
  private static final long SCAN_INTERVAL_MILLIS = 10_000;
  private static final long MIN_RETRY_MILLIS = 1000;
  private static final long MAX_BACKFILL_RETRY_MILLIS = 60_000;

  /** After this long without a response, a backfill releases its snapshot. */
  private static final long BACKFILL_TIMEOUT_MILLIS = 120_000;

  private final ShardContext context;
  private final AppliedLog log;
  private final LogStarts logStarts;
  private final LinkTarget target;
  private final Table source;
  private final TableBinding binding;
  private final RollbackDetector rollbackDetector;
  private final TargetRange range;
  private final ProducerId producer;
  private final CursorScan activeScan;
  private final CursorScan standbyScan;
  private final LinkMemory.Account memory;
  private boolean paused;
  private long epoch;

  /** Whether the cursors may have passed rows that are to be sent, so the backlog is unknown. */
  private boolean hasSkippedRows;

  /** Null while the schemas do not match. */
  private @Nullable TableMapping mapping;

  /** The binding that must be stored before a row is sent; null once it is. */
  private @Nullable TableBinding missingBinding;

  private @Nullable Transfer transfer;
  private @Nullable LogWait logWait;

  /**
   * What the Active had at the last scan or transfer; null if unknown or if it needs a backfill.
   */
  private @Nullable Long confirmedPosition;

  /** The position of the source's last time repair when {@link #transfer} began. */
  private long repairPosition;

  /**
   * The lowest version clocks that the target's clusters have reported since the source's stream is
   * in the future, or {@link Long#MAX_VALUE}. They bound the versions that were delivered.
   */
  private long activeClock = Long.MAX_VALUE;

  private long standbyClock = Long.MAX_VALUE;

  private boolean needsBackfill;
  private long snapshotPosition;
  private long replicatedPosition;
  private long activeScanDueNanos;
  private long standbyScanDueNanos;
  private long respondedAtNanos;
  private long retryMillis = MIN_RETRY_MILLIS;
  private @Nullable String error;

  /** {@link #error} is over once the target has this position. */
  private long errorPosition;

  TableLink(
      ShardContext context,
      AppliedLog log,
      LogStarts logStarts,
      RollbackDetector rollbackDetector,
      LinkTarget target,
      Table source,
      TableBinding binding) {
    this.binding = binding;
    this.rollbackDetector = rollbackDetector;
    this.context = context;
    this.log = log;
    this.logStarts = logStarts;
    this.target = target;
    this.source = source;
    range =
        TargetRange.forSource(
            log.getPartition(),
            context.getView().getTopology().partitionCount(),
            getTargetView().topology().partitionCount());
    producer = TableBinder.createProducer(context, binding, log.getPartition());
    activeScan = new CursorScan(target.getRouter(), producer, range);
    standbyScan = new CursorScan(target.getRouter(), producer, range);
    memory = target.getMemory().createAccount(this::resumeReading);
    activeScanDueNanos = context.getNanoTime();
    standbyScanDueNanos = computeDueNanos(SCAN_INTERVAL_MILLIS);
    respondedAtNanos = context.getNanoTime();
  }

  private PairView getTargetView() {
    return Objects.requireNonNull(target.getRouter().getView());
  }

  private long computeDueNanos(long delayMillis) {
    return context.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  /** Takes the current settings and schemas. A transfer continues unless they forbid it. */
  void configure(InboundLink link, Table sourceTable, Table targetTable) {
    paused = link.paused();
    hasSkippedRows = binding.hasSkippedRowsOf(link);
    activeScanDueNanos = context.getNanoTime();
    try {
      TableMapping next =
          TableMapping.create(sourceTable, targetTable, getTargetView().catalog().version(), link);

      missingBinding = target.getBinder().isBound(binding, link) ? null : binding;
      if (mapping == null
          || mapping.minVersion() != next.minVersion()
          || mapping.minVersionSetAtMicros() != next.minVersionSetAtMicros()) {
        error = null;
      }
      mapping = next;
      if (paused || missingBinding != null) {
        stopTransfer();
      } else if (transfer != null) {
        transfer.getSender().setMapping(next);
      }
    } catch (BatonException exception) {
      mapping = null;
      onFailure(exception);
    }
  }

  void tick() {
    followRoles();
    if (missingBinding != null && mapping != null) {
      target.getBinder().requestCheckedBinding(missingBinding, target.getRouter(), paused);
    }
    if (transfer != null
        && (transfer.isFinished()
            || isAwaitingRepair()
            || memory.demoteIfStalled(context.getMonotonicMillis())
            || repairPosition != log.getState().getRepair().position()
            || (needsBackfill
                && context.getElapsedMillis(respondedAtNanos) > BACKFILL_TIMEOUT_MILLIS))) {
      stopTransfer();
    }
    if (!activeScan.isRunning() && (transfer == null || transfer.getSender().isIdle())) {
      respondedAtNanos = context.getNanoTime();
    }
    if (transfer != null) {
      transfer.tick();
    } else if (!activeScan.isRunning() && context.getNanoTime() >= activeScanDueNanos) {
      activeScan.start(
          Destination.OWNER_LEADER, Consistency.STRONG, this::resumeAt, this::onFailure);
    }
    if (transfer instanceof Backfill backfill) {
      snapshotPosition = backfill.getPosition();
    } else if (transfer instanceof LogTransfer logTransfer) {
      confirmPosition(logTransfer.getConfirmedPosition());
    }
    if (!log.isInFuture()) {
      activeClock = Long.MAX_VALUE;
      standbyClock = Long.MAX_VALUE;
    } else if (!standbyScan.isRunning()) {
      standbyScanDueNanos = Math.min(standbyScanDueNanos, computeDueNanos(MIN_RETRY_MILLIS));
    }
    if (context.getNanoTime() >= standbyScanDueNanos) {
      readReplicatedPosition();
    }
  }

  /**
   * Cursors may go back with a new epoch, so they are read again. A backfill continues, and reads
   * them when it ends.
   */
  private void followRoles() {
    long targetEpoch = getTargetView().roles().epoch();
    if (targetEpoch != epoch) {
      epoch = targetEpoch;
      confirmedPosition = null;
      activeScanDueNanos = context.getNanoTime();
      activeScan.cancel();
      if (transfer instanceof LogTransfer) {
        stopTransfer();
      }
    }
  }

  /**
   * A forced failover of the target may lose what only its Active has, so the Standby's cursors
   * release the log.
   */
  private void readReplicatedPosition() {
    standbyScanDueNanos = computeDueNanos(SCAN_INTERVAL_MILLIS);
    RoleRecord roles = getTargetView().roles();
    if (roles.hasTransition(Transition.Kind.REJOIN)) {
      // A rejoin ends at positions from its beginning, so the new Standby may lack any later row.
      return;
    }
    String peer = roles.getPeer(roles.getOwner());
    standbyScan.start(
        new Destination.Leader(
            peer == null || roles.getRole(peer) == Role.OFFLINE ? roles.getOwner() : peer),
        Consistency.STALE,
        cursors -> {
          if (standbyScan.getMaxRoleVersion() > roles.version()) {
            // A rejoin may have begun, so these may not be the cursors of the Standby.
            return;
          }
          standbyClock = Math.min(standbyClock, standbyScan.getMaxClock());
          replicatedPosition =
              CursorScan.isComplete(cursors) ? CursorScan.getMinimumPosition(cursors) : 0;
        },
        failure ->
            LOGGER.warn(
                "cannot read the cursors of table={}: {}", source.name(), failure.getMessage()));
  }

  private void resumeAt(long[] cursors) {
    respondedAtNanos = context.getNanoTime();
    activeClock = Math.min(activeClock, activeScan.getMaxClock());
    long waitStartNanos = logWait == null ? respondedAtNanos : logWait.startNanos();
    logWait = null;
    long highestCursor = Arrays.stream(cursors).max().orElseThrow();
    long sentPosition = rollbackDetector.getMaxSentPosition(producer);
    if (highestCursor > LinkSequence.forAnnouncement(LinkSequence.forPosition(sentPosition))) {
      reportRollback(
          binding.markRolledBack(),
          BatonException.invalid(
              "the target has position=%d, but the source has sent at most position=%d",
              LinkSequence.getPosition(highestCursor), sentPosition));
      return;
    }
    OptionalLong forkedPosition =
        activeScan.findForkedPosition(cursors, log.getState().getBranches());
    if (forkedPosition.isPresent()) {
      reportRollback(
          binding.markRolledBack(),
          BatonException.invalid(
              "the target has received position=%d from a stream that the source has lost",
              forkedPosition.getAsLong()));
      return;
    }
    long position = Math.max(CursorScan.getMinimumPosition(cursors), getPositionBeforeFirstRow());
    repairPosition = log.getState().getRepair().position();
    boolean canUseLog = CursorScan.isComplete(cursors);
    StreamReader reader = canUseLog ? log.openReader(position) : null;
    if (reader == null && position < replicatedPosition) {
      // Late writes may have advanced the cursors during the scan. Another scan costs less than a
      // backfill.
      replicatedPosition = 0;
      return;
    }
    if (reader == null && canUseLog) {
      // Whatever has truncated this log applies to the voters that are down too.
      List<Integer> serverIds =
          logStarts.listServersWithLogAfter(position, highestCursor > 0 && !log.isTruncated());
      logWait = serverIds.isEmpty() ? null : new LogWait(position, serverIds, waitStartNanos);
    }
    needsBackfill = reader == null && logWait == null;
    if (needsBackfill) {
      confirmedPosition = null;
      snapshotPosition = 0;
      if (hasLostDeletes(cursors)) {
        reportRollback(
            binding.markDeletesLost(), BatonException.conflict(TableBinder.LOST_DELETES_MESSAGE));
        return;
      }
    } else {
      confirmPosition(position);
    }
    boolean waiting = logWait != null || isAwaitingRepair();
    if (paused || mapping == null || missingBinding != null || waiting) {
      activeScanDueNanos = computeDueNanos(waiting ? MIN_RETRY_MILLIS : SCAN_INTERVAL_MILLIS);
      return;
    }
    rollbackDetector.recordTransfer(producer);
    var sender =
        new RowSender(
            target.getRouter(),
            producer,
            range,
            epoch,
            cursors,
            activeScan.copyLostHorizons(),
            mapping,
            endPosition -> log.getState().getBranches().getBranchId(endPosition),
            context::getTimeMillis,
            this);
    transfer =
        reader == null
            ? new Backfill(context, log, target, source.id(), sender, this::onFailure)
            : new LogTransfer(
                context,
                log,
                reader,
                sender,
                memory,
                range.size() * context.getView().getTopology().partitionCount(),
                this::onFailure);
  }

  /** Returns whether a backfill would lack tombstones that follow one of {@code cursors}. */
  private boolean hasLostDeletes(long[] cursors) {
    TableState table = log.getState().getTables().get(source.id());
    return table != null
        && table.getHorizon().reclaimVersion() > binding.acceptedAtMicros()
        && activeScan.precedesCollectedTombstones(
            cursors, table, binding.mayHaveRowsWithoutCursor());
  }

  /** A repair lowers the source's versions, but not those that the target has received. */
  private boolean isAwaitingRepair() {
    return log.getState().getRepair().running() || log.isInFuture();
  }

  /**
   * Returns a bound of the versions in the target, while the source's stream is in the future, or
   * {@link Long#MAX_VALUE}. The Standby counts, because a failover may lose the target's repair.
   */
  long getTargetClock() {
    return getTargetView().roles().hasTransition(Transition.Kind.REJOIN)
        ? activeClock
        : Math.max(activeClock, standbyClock);
  }

  private void reportRollback(TableBinding marked, BatonException cause) {
    rollbackDetector.confirmLeadership(() -> target.getBinder().requestBinding(marked));
    if (mapping == null) {
      // The table has stalled already, and its error names the remedy.
      activeScanDueNanos = computeDueNanos(retryMillis);
    } else {
      onFailure(cause);
    }
  }

  private void confirmPosition(long position) {
    confirmedPosition = position;
    if (mapping != null && position >= errorPosition) {
      error = null;
      retryMillis = MIN_RETRY_MILLIS;
    }
  }

  private long getPositionBeforeFirstRow() {
    long firstPosition = log.getState().getFirstPosition(source.id());
    return firstPosition == 0 ? log.getHead().position() : firstPosition - 1;
  }

  @Override
  public void onConfirmed() {
    target.recordConfirmation();
    respondedAtNanos = context.getNanoTime();
    if (transfer != null) {
      transfer.onConfirmed();
    }
  }

  private void resumeReading() {
    if (transfer instanceof LogTransfer logTransfer) {
      logTransfer.readRows();
    }
  }

  @Override
  public void onGap() {
    stopTransfer();
  }

  @Override
  public void onFailure(BatonException exception) {
    String message = String.valueOf(exception.getMessage());
    if (!message.equals(error) && (error == null || mapping == null)) {
      LOGGER.warn(
          "an inbound link has stalled at table={}, partition={}: {}",
          source.name(),
          log.getPartition(),
          message);
    }
    error = message;
    errorPosition =
        transfer instanceof LogTransfer logTransfer ? logTransfer.getConfirmedPosition() + 1 : 0;
    activeScanDueNanos = computeDueNanos(retryMillis);
    if (transfer instanceof Backfill) {
      // Each attempt sends the pages before the failing one again.
      retryMillis = Math.min(retryMillis * 2, MAX_BACKFILL_RETRY_MILLIS);
    }
    stopTransfer();
  }

  private void stopTransfer() {
    if (transfer != null) {
      transfer.close();
      transfer = null;
    }
  }

  /** Returns the position up to which both clusters of the target have every row and tombstone. */
  long getDeliveredPosition() {
    return Math.max(replicatedPosition, getPositionBeforeFirstRow());
  }

  /**
   * Returns the position up to which the log is not needed. A backfill needs only what follows its
   * snapshot.
   */
  long getReleasedPosition() {
    return needsBackfill && snapshotPosition == 0
        ? log.getHead().position()
        : Math.max(snapshotPosition, getDeliveredPosition());
  }

  /** Returns the position after which the table needs the log of another replica. */
  OptionalLong findAwaitedPosition() {
    return logWait == null ? OptionalLong.empty() : OptionalLong.of(logWait.position());
  }

  PairStatus.LinkStatus getStatus(String linkName) {
    followRoles();
    var errors = new ArrayList<String>();
    if (error != null) {
      errors.add("table=%s: %s".formatted(source.name(), error));
    }
    if (log.isInFuture()) {
      errors.add(
          "the source's stream time is in the future; check its clocks, and run 'baton repair-time' there");
    }
    String obstacle = missingBinding == null || paused ? null : target.getBinder().findObstacle();
    if (obstacle != null) {
      errors.add("table=%s: %s".formatted(source.name(), obstacle));
    }
    if (context.getElapsedMillis(respondedAtNanos) >= LinkTarget.RESPONSE_TIMEOUT_MILLIS) {
      errors.add(target.describeTimeout());
    }
    if (logWait != null
        && context.getElapsedMillis(logWait.startNanos()) >= LinkTarget.RESPONSE_TIMEOUT_MILLIS) {
      errors.add(
          "table=%s: %s"
              .formatted(source.name(), logWait.describeCause(context.getView().getTopology())));
    }

    return new PairStatus.LinkStatus(
        linkName,
        paused,
        confirmedPosition == null || hasSkippedRows
            ? null
            : log.getHead().position() - confirmedPosition,
        needsBackfill ? 1 : 0,
        transfer instanceof Backfill backfill ? backfill.getRowCount() : 0,
        errors);
  }

  void close() {
    stopTransfer();
    activeScan.cancel();
    standbyScan.cancel();
  }
}
