package io.batondb.core.partition.log;

import io.batondb.core.common.DiskIdentity;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.EntryDecoder.DecodedEntry;
import io.batondb.core.partition.retention.Reclaimer;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.Horizons;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.RepairState;
import io.batondb.core.partition.stream.RepairStep;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.port.RowBatch;
import io.batondb.core.port.RowStore;
import io.batondb.protocol.BatonException;
import io.batondb.protocol.ErrorCode;
import io.batondb.protocol.message.LostHorizon;
import io.batondb.protocol.schema.RowBlock;
import io.batondb.raft.LogEntry;
import io.batondb.raft.LogPoint;
import io.batondb.raft.RaftNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The applied prefix of one partition's Raft log. It feeds committed records to the partition's
 * state and the row store, and checkpoints that state.
 */
public final class AppliedLog {

  private static final int APPLY_BATCH_BYTES = 1 << 20;
  private static final Duration OVERLOAD_RETRY_DELAY = Duration.ofMillis(2);

  private final int groupId;
  private final int partition;
  private final RaftNode raft;
  private final ShardContext context;
  private final RowStore rowStore;
  private final Listener listener;
  private final Keyspaces keyspaces;
  private final Reclaimer reclaimer;
  private final ChangeRetention changeRetention;
  private final EntryDecoder decoder;
  private final PositionIndex positionIndex = new PositionIndex();
  private final Consumer<List<LogEntry>> decodeEntries = this::decodeEntries;
  private final Consumer<List<DecodedEntry>> applyEntries = this::applyEntries;

  /**
   * The end of the log at start-up, here or on the sender of a snapshot. The row store may have
   * rows from beyond any checkpoint up to here, so those get no snapshot. A checkpoint is applied
   * only once it is durable, so it cannot have rows from beyond a later one.
   */
  private long recoveredIndex;

  private PartitionState state = new PartitionState();
  private @Nullable Suspension suspension;

  /** The term of the entry before the last suspension, or a later one after a restart or a copy. */
  private long termBeforeSuspension;

  private long appliedIndex;
  private long appliedTerm;
  private long checkpointedIndex;
  private long snapshotIndex;

  /** An entry that could not be applied, because the replica lacked its staged rows. */
  private @Nullable MissedInstall missedInstall;

  private long installCount;
  private long checkpointedInstallCount;
  private long checkpointedDropCount;
  private boolean applyPending;

  /** The {@link #installCount} at the start of the one read that is pending. */
  private long readInstallCount;

  private boolean paused;

  private record MissedInstall(long index, LocalCommand command) {}

  /** Learns of applied records. */
  public interface Listener {
    /** Called with the state and the row store exactly at the position of a checkpoint record. */
    void onCheckpoint(long position);

    /** Called after each batch of entries. */
    void onApplied();
  }

  /** Continues from the state that the row store has recovered. */
  public AppliedLog(int groupId, RaftNode raft, ShardContext context, Listener listener) {
    this.groupId = groupId;
    partition = DiskIdentity.getPartition(groupId);
    this.raft = raft;
    this.context = context;
    this.listener = listener;
    rowStore = context.rowStore();
    decoder = new EntryDecoder(context.codecPool());
    recoveredIndex = raft.getLastIndex();
    keyspaces = new Keyspaces(partition, rowStore, id -> context.getView().findExpiryRule(id));
    changeRetention = new ChangeRetention(context.views());
    reclaimer = new Reclaimer(context.views(), rowStore, this::getConfirmedTimeMillis);
    byte[] checkpointed = rowStore.getRecoveredState(groupId);
    if (checkpointed != null) {
      var checkpoint =
          ReplicaCheckpoint.decode(
              checkpointed, partition, raft.getBaseIndex(), keyspaces, positionIndex, rowStore);
      appliedIndex = checkpoint.applied().index();
      appliedTerm = checkpoint.applied().term();
      checkpointedIndex = appliedIndex;
      state = checkpoint.state();
      recoveredIndex = Math.max(recoveredIndex, checkpoint.recoveredIndex());
      suspension = checkpoint.suspension();
      termBeforeSuspension = appliedTerm;
      rowStore.releaseRecoveredState(groupId);
      raft.reportCommitted(new LogPoint(appliedIndex, appliedTerm));
    }
  }

  public int getPartition() {
    return partition;
  }

  /** Returns the index up to which the row store may be ahead of the applied entries. */
  public long getRecoveredIndex() {
    return recoveredIndex;
  }

  /** See {@link RaftNode#getOverruledIndex}. */
  public boolean isOverruled() {
    return raft.getOverruledIndex() > 0;
  }

  /** Returns whether a crash has kept the checkpointed state, but not its last entries. */
  public boolean isAheadOfEntries() {
    return raft.isMissing(getAppliedPoint());
  }

  /** Returns whether no entries are being read, decoded or applied. */
  public boolean isIdle() {
    return !applyPending;
  }

  /** Returns whether rows are damaged or missing, so that only a snapshot makes them complete. */
  public boolean isDamaged() {
    return hasGap() || keyspaces.isDamaged() || getMissedInstallIndex() > 0;
  }

  /** Returns whether the live rows are those of the applied state. */
  public boolean hasCompleteRows() {
    return !hasGap() && !keyspaces.isDamaged() && !isMerging();
  }

  /** Returns the index of the next entry if it installs a copy that this replica lacks, or 0. */
  public long getMissedInstallIndex() {
    if (missedInstall != null
        && (missedInstall.index() <= appliedIndex || keyspaces.canApply(missedInstall.command()))) {
      missedInstall = null;
    }
    return missedInstall == null ? 0 : missedInstall.index();
  }

  /**
   * Returns whether the live rows are behind the state, until an incremental snapshot is merged.
   * Nothing is applied or read meanwhile.
   */
  public boolean isMerging() {
    return keyspaces.isMerging();
  }

  /** Returns whether the rows end before the log begins, so that nothing can be applied. */
  public boolean hasGap() {
    return appliedIndex < raft.getBaseIndex();
  }

  /** Returns the retryable error of a read that has found damaged rows. */
  public BatonException createDamageException() {
    return new BatonException(
        ErrorCode.UNAVAILABLE,
        "the rows of partition=%d on server=%s are damaged; `baton status` shows their repair"
            .formatted(partition, context.self().name()));
  }

  /** Stops or resumes applying, from the next batch. */
  public void setPaused(boolean next) {
    paused = next;
  }

  public Keyspaces getKeyspaces() {
    return keyspaces;
  }

  /**
   * Returns how often the stream has been replaced. Whatever was derived from it is obsolete after
   * a change.
   */
  public long getInstallCount() {
    return installCount;
  }

  /** Returns the position after which the log has every record. */
  public long getFirstPosition() {
    return positionIndex.getFirst().position();
  }

  /** Returns whether the log has been truncated since the last snapshot and the last restart. */
  public boolean isTruncated() {
    return positionIndex.isTruncated();
  }

  /** Returns whether the rows are exactly those of the stream's head. */
  public boolean hasRowsOfHead() {
    return !isDamaged()
        && !isMerging()
        && appliedIndex >= recoveredIndex
        && keyspaces.getCopiedPosition() <= getHead().position();
  }

  public ChangeRetention getChangeRetention() {
    return changeRetention;
  }

  public PartitionState getState() {
    return state;
  }

  /** Returns the horizons below which a snapshot, a backfill or a rewind may omit rows. */
  public Horizons getCopyHorizons() {
    return state.copyHorizons().limitExpiry(getConfirmedTimeMillis());
  }

  private long getConfirmedTimeMillis() {
    return context.clock().isConfirmed() ? context.getTimeMillis() : 0;
  }

  /**
   * Returns the horizon that a recovery has lost. Without a recovery, a stream begins after epoch 1
   * only if a failover precedes its first record, and then no tombstone has been collected.
   */
  public LostHorizon computeLostHorizon() {
    long restartTimeMillis = state.getRestartTimeMillis();
    if (restartTimeMillis == 0 || !context.getView().recoveries().mayHaveEmptied(getPartition())) {
      return LostHorizon.NONE;
    }
    // A repair lowers a horizon to its own time, and not to one grace period before.
    long horizonMillis =
        state.limitToRepairTime(restartTimeMillis - context.settings().tombstoneGrace().toMillis());
    return new LostHorizon(
        Math.max(0, horizonMillis) * 1000,
        state.limitToRepairTime(restartTimeMillis),
        state.getFirstEpoch());
  }

  /** Returns whether the stream time needs a repair. */
  public boolean isInFuture() {
    return context.clock().isSynchronized()
        && RepairState.isInFuture(getHead().timeMillis(), context.getTimeMillis());
  }

  public StreamHead getHead() {
    return state.getHead();
  }

  /** Returns the suspension that is in force, or null. */
  public @Nullable Suspension findSuspension() {
    return findSuspensionAt(getHead().position());
  }

  /** Returns the last suspension, unless the stream had passed its epoch at {@code position}. */
  public @Nullable Suspension findSuspensionAt(long position) {
    return suspension != null
            && (suspension.epoch() >= getHead().role().epoch()
                || state.getSharedLimit(suspension.epoch()) >= position)
        ? suspension
        : null;
  }

  /** Returns whether an era is known to have begun with the last suspension, or after it. */
  public boolean hasEraSinceSuspension() {
    return raft.hasBegunEraAfter(termBeforeSuspension);
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  public LogPoint getAppliedPoint() {
    return new LogPoint(appliedIndex, appliedTerm);
  }

  public long getCheckpointedIndex() {
    return checkpointedIndex;
  }

  /** Returns the index of the last entry since start-up that has installed staged rows, or 0. */
  long getSnapshotIndex() {
    return snapshotIndex;
  }

  EntryDecoder getDecoder() {
    return decoder;
  }

  PositionIndex getPositionIndex() {
    return positionIndex;
  }

  /**
   * Returns whether an entry of the current term has been applied, and with it everything of
   * earlier terms.
   */
  public boolean hasAppliedCurrentTerm() {
    return appliedIndex > 0 && appliedTerm == raft.getTerm() && !isMerging();
  }

  /** Applies the next batch of committed entries, unless the row store is full. */
  public void applyCommitted() {
    if (isMerging()) {
      mergeIncrement();
      return;
    }
    if (applyPending
        || paused
        || hasGap()
        || getMissedInstallIndex() > 0
        || raft.isDiverged()
        || appliedIndex >= raft.getCommitIndex()) {
      return;
    }
    applyPending = true;
    if (rowStore.isOverloaded() || !context.memory().tryStartApplyRead()) {
      context.scheduler().schedule(OVERLOAD_RETRY_DELAY, this::resumeApplying);
    } else {
      readInstallCount = installCount;
      raft.readEntries(appliedIndex + 1, raft.getCommitIndex(), APPLY_BATCH_BYTES, decodeEntries);
    }
  }

  /** The live rows change only once a restart would repeat the merge. */
  private void mergeIncrement() {
    if (applyPending
        || keyspaces.isDamaged()
        || (keyspaces.isMergingRestore() && checkpointedInstallCount < installCount)) {
      return;
    }
    applyPending = true;
    if (keyspaces.isRewritingIncrement()
        && (rowStore.isBacklogged() || !context.getDiskSpace().canStoreMergedRows())) {
      context.scheduler().schedule(OVERLOAD_RETRY_DELAY, this::resumeApplying);
    } else {
      keyspaces.continueMerge(() -> {
        resumeApplying();
        notifyListener();
      });
    }
  }

  private void notifyListener() {
    if (!isMerging()) {
      listener.onApplied();
    }
  }

  private void decodeEntries(List<LogEntry> entries) {
    decoder.decodeEntries(entries, applyEntries);
  }

  private void resumeApplying() {
    applyPending = false;
    applyCommitted();
  }

  private void applyEntries(List<DecodedEntry> entries) {
    context.memory().finishApplyRead();
    // A read that has found a damaged entry returns none, and pauses this log.
    if (installCount != readInstallCount || entries.isEmpty()) {
      resumeApplying();
      return;
    }
    var allRecords = new ArrayList<StreamRecord>(entries.size());
    int batchCount = 0;
    for (DecodedEntry decoded : entries) {
      for (StreamRecord record : decoded.records()) {
        allRecords.add(record);
        batchCount += record.getBatches().size();
      }
    }
    List<RowBatch> rows = new ArrayList<>(batchCount);
    state.getCursors().prefetchCursors(allRecords);
    boolean awaitsDisk = false;
    for (DecodedEntry decoded : entries) {
      LogEntry entry = decoded.entry();
      List<StreamRecord> records = decoded.records();
      awaitsDisk =
          entry.index() > raft.getDurableIndex()
              && records.stream().anyMatch(AppliedLog::isCheckpoint);
      if (awaitsDisk || isMerging()) {
        break;
      }
      if (!records.isEmpty()
          && !getHead().isContinuedBy(records.getFirst())
          && raft.markDiverged(entry.term())) {
        break;
      }
      LocalCommand command =
          LocalCommand.isLocal(entry) ? LocalCommand.decode(entry.payload()) : null;
      if (command != null && !keyspaces.canApply(command)) {
        missedInstall = new MissedInstall(entry.index(), command);
        break;
      }
      if (command instanceof LocalCommand.Suspend) {
        termBeforeSuspension = appliedTerm;
      }
      appliedIndex = entry.index();
      appliedTerm = entry.term();
      if (command != null) {
        rows = storeRows(rows);
        applyLocal(command);
      }
      for (StreamRecord record : records) {
        keyspaces.cancelStaging();
        if (record.getType() == StreamRecord.Type.REPAIR || state.getRepair().running()) {
          rows = storeRows(rows);
          applyDuringRepair(record);
        } else {
          state.applyRecord(record, rows);
        }
        if (isCheckpoint(record) && entry.index() > recoveredIndex) {
          rows = storeRows(rows);
          listener.onCheckpoint(record.getEndPosition());
        }
      }
      positionIndex.addEntry(entry, getHead().position());
    }
    storeRows(rows);
    if (isMerging() || (appliedIndex < raft.getCommitIndex() && !awaitsDisk)) {
      // A new task, so that other partitions can run before the next batch.
      context.scheduler().execute(this::resumeApplying);
    } else {
      applyPending = false;
    }
    notifyListener();
  }

  /** A stored row may have a version from the future, so each row replaces it unconditionally. */
  private void applyDuringRepair(StreamRecord record) {
    var batches = new ArrayList<RowBatch>();
    state.applyRecord(record, batches);
    for (RowBatch batch : batches) {
      rowStore.removeKeys(keyspaces.getLive(), batch.tableId(), batch.rows());
      rowStore.write(keyspaces.getLive(), List.of(batch));
    }
    if (record.getType() == StreamRecord.Type.REPAIR
        && record.getRepairStep() instanceof RepairStep.ReplaceRows(int tableId, RowBlock rows)) {
      keyspaces.replaceRows(tableId, rows, rows);
    }
  }

  private static boolean isCheckpoint(StreamRecord record) {
    return record.getType() == StreamRecord.Type.CHECKPOINT;
  }

  private void applyLocal(LocalCommand command) {
    switch (command) {
      case LocalCommand.StageState(int pageIndex, byte[] page) -> state.stagePage(pageIndex, page);
      case LocalCommand.ReplaceCursors(byte[] page) -> state.replaceCursors(page);
      case LocalCommand.BeginCopy(long copyId) -> keyspaces.beginCopy(copyId);
      case LocalCommand.InstallCopy install -> {
        keyspaces.installCopy(install.rows());
        installState(install.state());
        snapshotIndex = appliedIndex;
      }
      case LocalCommand.BeginStaging _ -> keyspaces.beginStaging();
      case LocalCommand.MarkStaging _ -> {}
      case LocalCommand.StageRows(int tableId, RowBlock rows) -> keyspaces.stageRows(tableId, rows);
      case LocalCommand.ReplaceRows(int tableId, RowBlock keys, RowBlock rows) -> {
        keyspaces.replaceRows(tableId, keys, rows);
        // Until the rewind ends, the rows are not those of any position.
        keyspaces.setCopiedPosition(Long.MAX_VALUE);
      }
      case LocalCommand.InstallIncrement(byte[] encodedState) -> {
        installState(encodedState);
        keyspaces.installStagedIncrement(getHead().position());
        snapshotIndex = appliedIndex;
      }
      case LocalCommand.Suspend(Suspension next) -> suspension = next.mergeWith(findSuspension());
      case LocalCommand.InstallState(boolean staged, byte[] encodedState) -> {
        if (staged) {
          keyspaces.installStaged();
          snapshotIndex = appliedIndex;
        }
        keyspaces.cancelStaging();
        installState(encodedState);
        keyspaces.setCopiedPosition(getHead().position());
      }
    }
  }

  /**
   * Continues at {@code point} with the state of another member, whose rows {@link Keyspaces} has
   * just installed.
   */
  public void restore(
      LogPoint point,
      long senderRecoveredIndex,
      EncodedState encodedState,
      @Nullable Suspension senderSuspension) {
    suspension = senderSuspension;
    termBeforeSuspension = point.term();
    recoveredIndex = Math.max(recoveredIndex, senderRecoveredIndex);
    appliedIndex = point.index();
    appliedTerm = point.term();

    installState(encodedState);
  }

  private void installState(byte[] firstPage) {
    installState(state.joinStagedPages(firstPage));
  }

  private void installState(EncodedState encodedState) {
    state = PartitionState.decode(encodedState);

    discardPositions();
  }

  /** Resets the position index, because the log is about to discard the applied records. */
  public void discardPositions() {
    positionIndex.reset(appliedIndex, getHead().position());
    changeRetention.clearSamples();
    installCount++;
  }

  /** Hands {@code rows} to the row store, and returns an empty list for the next rows. */
  private List<RowBatch> storeRows(List<RowBatch> rows) {
    if (rows.isEmpty()) {
      return rows;
    }
    rowStore.write(keyspaces.getLive(), rows);
    return new ArrayList<>();
  }

  /**
   * Returns a reader of the records that end after {@code position}, or null if the log no longer
   * has them.
   */
  public @Nullable StreamReader openReader(long position) {
    PositionIndex.Sample sample = positionIndex.findFloor(position);
    return sample.position() > position
        ? null
        : new StreamReader(this, raft, sample.index(), position);
  }

  /**
   * Lets every replica discard the entries that end at or before {@code releasedPosition}, and that
   * no change feed needs. Only the leader calls this.
   */
  public void releaseUpTo(long releasedPosition) {
    long position = Math.min(releasedPosition, changeRetention.getReleasedPosition(getHead()));
    PositionIndex.Sample sample = positionIndex.findFloor(position);
    // If this log begins after position, another replica's may still reach back to it.
    raft.setRetentionLimit(sample.position() > position ? 0 : sample.index());
  }

  /**
   * Adds the state to {@code states} if it has changed, and returns what to run once they are
   * durable.
   */
  public Runnable prepareCheckpoint(Map<Integer, byte[]> states) {
    long index = appliedIndex;
    long checkpointedInstalls = installCount;
    long dropCount = keyspaces.getDropCount();
    var onDurable = new ArrayList<Runnable>();
    // The durable state must not refer to a dropped keyspace, which the next snapshot reuses.
    if (index > checkpointedIndex
        || installCount > checkpointedInstallCount
        || (index > 0 && dropCount > checkpointedDropCount)) {
      onDurable.add(
          new ReplicaCheckpoint(getAppliedPoint(), state, recoveredIndex, suspension)
              .encode(groupId, keyspaces, positionIndex, states));
    }
    onDurable.add(reclaimer.prepareCheckpoint(keyspaces.getLive(), state));
    return () -> {
      checkpointedIndex = index;
      checkpointedInstallCount = checkpointedInstalls;
      checkpointedDropCount = dropCount;
      onDurable.forEach(Runnable::run);
    };
  }

  /** See {@link Reclaimer#reclaimSpace}. */
  public void reclaimSpace() {
    changeRetention.recordHead(getHead());
    keyspaces.pruneCopiedTables(state.getTableIds());
    reclaimer.reclaimSpace(keyspaces.getLive());
  }
}
