package io.batondb.core.partition.log;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.stream.Cursor;
import io.batondb.core.partition.stream.CursorRelease;
import io.batondb.core.partition.stream.CursorTable;
import io.batondb.core.partition.stream.EncodedState;
import io.batondb.core.partition.stream.HorizonChange;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.RepairStep;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.core.partition.stream.StreamRecord;
import io.batondb.core.partition.stream.TableHorizon;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.message.Batch;
import io.batondb.protocol.message.ChunkDigests;
import io.batondb.protocol.message.ProducerId;
import io.batondb.raft.RaftNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The end of a leader's log, committed or not, and the only way to append to it. It exists for one
 * term, from the moment that the leader has applied all earlier terms.
 *
 * <p>Batches collect in the open record until {@link #sealIfDue} closes it. Closed records are
 * encoded on other threads, and proposed in order.
 */
public final class StreamTail {
  private static final int MAX_RECORD_BYTES = 1 << 20;
  private static final int MAX_PENDING_LOCAL_ENTRIES = 4;
  private static final int MIN_UNDELAYED_RECORD_BYTES = 64 << 10;

  /** Exceeds the rounds of the inbox in a commit, so that a write waits for only its own commit. */
  private static final int MAX_UNCOMMITTED_SMALL_RECORDS = 16;

  private final RaftNode raft;
  private final AppliedLog log;
  private final ShardContext context;
  private final long term;
  private final long installCount;

  /** The last sequence of each producer that has batches which are appended and not yet applied. */
  private final Map<ProducerId, PendingSequence> pendingSequences = new HashMap<>();

  private final Deque<ClosedRecord> closedRecords = new ArrayDeque<>();
  private List<Batch> openBatches = new ArrayList<>();

  /** The last horizon record of this term, which may not be applied yet. */
  private List<HorizonChange> horizonChanges = List.of();

  private CursorRelease cursorRelease = CursorRelease.NONE;
  private long horizonPosition;
  private StreamHead head;
  private int openBytes;
  private long closedBytes;
  private long position;
  private long timeMillis;
  private long clock;
  private long receivedPosition;
  private long unobservedPosition;
  private boolean replaced;
  private @Nullable Suspension appendedSuspension;
  private @Nullable String stopReason;

  /** The position of the last record that has lowered the time, or 0. */
  private long repairPosition;

  private final List<Consumer<Batch>> batchObservers = new ArrayList<>(0);

  /**
   * A producer's last batch, which ends at {@code position} and has {@code timeMillis}. Only a load
   * has a {@code digest}.
   */
  private record PendingSequence(long sequence, long position, long timeMillis, long digest) {}

  /** It is its own task and callback, which is cheaper than capturing lambdas. */
  private final class ClosedRecord implements Supplier<StreamRecord>, Consumer<StreamRecord> {
    final long recordTimeMillis = timeMillis;
    final List<Batch> batches = openBatches;
    final int byteCount = openBytes;
    @Nullable StreamRecord encoded;

    /** Runs on any thread. */
    @Override
    public StreamRecord get() {
      return StreamRecord.encodeRows(recordTimeMillis, batches);
    }

    @Override
    public void accept(StreamRecord result) {
      onEncoded(this, result);
    }
  }

  public StreamTail(RaftNode raft, AppliedLog log, ShardContext context) {
    this.raft = raft;
    this.log = log;
    this.context = context;
    term = raft.getTerm();
    installCount = log.getInstallCount();
    head = log.getHead();
    position = head.position();
  }

  public long getTerm() {
    return term;
  }

  /**
   * Returns whether this replica still leads the term, and has the stream, that the tail belongs
   * to.
   */
  public boolean isCurrent() {
    return raft.isLeader() && raft.getTerm() == term && log.getInstallCount() == installCount;
  }

  /**
   * Returns false during a leadership transfer, after the term, and after an entry that replaces
   * the stream, and until a record that lowers the time is applied.
   */
  public boolean canAppend() {
    return !replaced
        && repairPosition <= log.getHead().position()
        && isCurrent()
        && raft.canPropose();
  }

  /** Returns the suspension that is in force at the end of the log, or null. */
  public @Nullable Suspension findSuspension() {
    Suspension suspension = appendedSuspension != null ? appendedSuspension : log.findSuspension();
    return suspension != null && suspension.epoch() >= head.role().epoch() ? suspension : null;
  }

  /** Returns why this leader must admit no write and answer no strong read, or null. */
  public @Nullable String findStopReason() {
    return stopReason;
  }

  public void setStopReason(@Nullable String reason) {
    stopReason = reason;
  }

  /** Returns the partition's own role: the last role record in the log. */
  public RoleEntry getRole() {
    return head.role();
  }

  public long getPosition() {
    return position;
  }

  /**
   * Returns the end of the records that came from the other cluster in this term, which has
   * committed them.
   */
  public long getReceivedPosition() {
    return receivedPosition;
  }

  /** Returns the bytes that are appended and not yet applied. */
  public long getPendingBytes() {
    return head.byteCount() + closedBytes + openBytes - log.getHead().byteCount();
  }

  /** Returns the highest row version that has been appended. */
  public long getClock() {
    return Math.max(clock, log.getState().getClock());
  }

  /** Takes note of a row of the next batch whose {@code version} may exceed that of the batch. */
  public void raiseClock(long version) {
    clock = Math.max(clock, version);
  }

  /**
   * Advances and returns the stream time that the next batch will have. It is constant while a
   * record is open.
   */
  public long advanceTime() {
    if (openBatches.isEmpty()) {
      timeMillis = Math.max(Math.max(timeMillis, head.timeMillis()), context.getTimeMillis());
    }
    return timeMillis;
  }

  /** Returns the result of the last {@link #advanceTime}. */
  public long getTimeMillis() {
    return timeMillis;
  }

  /**
   * Returns the last appended sequence of {@code producer}, as of the last {@link #advanceTime}.
   */
  public long getSequence(ProducerId producer) {
    PendingSequence pending = pendingSequences.get(producer);
    // The answer must equal that of the cursors when the next batch is applied.
    if (pending != null && pending.position() > log.getHead().position()) {
      return Cursor.isExpired(producer, pending.timeMillis(), timeMillis) ? 0 : pending.sequence();
    }
    CursorTable cursors = log.getState().getCursors();
    Cursor cursor =
        hasPendingHorizon() && !cursorRelease.isEmpty() ? cursors.findCursor(producer) : null;
    return cursor != null && cursorRelease.coversCursor(cursor)
        ? 0
        : cursors.getSequence(producer, timeMillis);
  }

  /** Returns the digest of the appended chunks of {@code load}, which has its opening chunk. */
  public long getDigest(ProducerId load) {
    PendingSequence pending = pendingSequences.get(load);
    if (pending != null && pending.position() > log.getHead().position()) {
      return pending.digest();
    }
    Cursor cursor = log.getState().getCursors().findCursor(load);
    return cursor == null ? ChunkDigests.UNKNOWN : cursor.computeDigest();
  }

  private long computeDigest(Batch batch) {
    if (batch.producer().kind() != ProducerId.Kind.LOAD
        || batch.sequence() != batch.previous() + 1) {
      return ChunkDigests.UNKNOWN;
    }
    return batch.previous() == 0
        ? ChunkDigests.INITIAL
        : ChunkDigests.extendDigest(getDigest(batch.producer()), batch.attributes().contentHash());
  }

  /** Returns {@link CursorTable#getClientCutoffMillis} at the end of the log. */
  public long getClientCutoffMillis() {
    return Math.max(
        log.getState().getCursors().getClientCutoffMillis(),
        hasPendingHorizon() ? cursorRelease.clientCutoffMillis() : 0);
  }

  /** Returns {@link CursorTable#getLoadCutoffMillis} at the end of the log. */
  public long getLoadCutoffMillis() {
    return Math.max(
        log.getState().getCursors().getLoadCutoffMillis(),
        hasPendingHorizon() ? cursorRelease.loadCutoffMillis() : 0);
  }

  public boolean hasPendingBatch(ProducerId producer) {
    return pendingSequences.containsKey(producer);
  }

  /** Appends {@code batch} in the open epoch, at the time of the last {@link #advanceTime}. */
  public void appendBatch(Batch batch) {
    openBatches.add(batch);
    openBytes += batch.estimateEncodedSize();
    position += batch.getPositionCount();
    clock = Math.max(clock, batch.version());
    pendingSequences.put(
        batch.producer(),
        new PendingSequence(batch.sequence(), position, timeMillis, computeDigest(batch)));
    for (int index = 0; index < batchObservers.size(); index++) {
      batchObservers.get(index).accept(batch);
    }
    if (openBytes >= MAX_RECORD_BYTES) {
      sealIfDue();
    }
  }

  /** Passes each later {@link #appendBatch} to {@code observer}. */
  public void addBatchObserver(Consumer<Batch> observer) {
    batchObservers.add(observer);
  }

  /**
   * Returns the end of the last record that may have changed rows without an {@link #appendBatch}.
   */
  public long getUnobservedPosition() {
    return unobservedPosition;
  }

  public void removeBatchObserver(Consumer<Batch> observer) {
    batchObservers.remove(observer);
  }

  /** Returns the producers whose last batch is not acknowledged yet. */
  public List<ProducerId> getPendingProducers() {
    return List.copyOf(pendingSequences.keySet());
  }

  /** Frees the memory of {@code batch}, which has been applied. */
  public void forgetBatch(Batch batch) {
    PendingSequence pending = pendingSequences.remove(batch.producer());
    if (pending != null && pending.sequence() != batch.sequence()) {
      pendingSequences.put(batch.producer(), pending);
    }
  }

  /**
   * Starts to encode and propose the open record, unless it is small and enough earlier ones are
   * uncommitted. Each of six replicas pays a fixed cost per record.
   */
  public void sealIfDue() {
    long uncommittedCount = closedRecords.size() + raft.getLastIndex() - raft.getCommitIndex();
    if (openBytes >= MIN_UNDELAYED_RECORD_BYTES
        || (openBytes > 0 && uncommittedCount < MAX_UNCOMMITTED_SMALL_RECORDS)) {
      ClosedRecord record = closeRecord();
      context.codecPool().submit(record.byteCount, /* work= */ record, /* onResult= */ record);
    }
  }

  /** {@link #seal} may have proposed {@code record} meanwhile, or the term may have ended. */
  private void onEncoded(ClosedRecord record, StreamRecord encoded) {
    record.encoded = encoded;
    while (isCurrent() && !closedRecords.isEmpty() && closedRecords.getFirst().encoded != null) {
      proposeOldestClosed();
    }
  }

  /**
   * Proposes all batches inside this call, without waiting for other threads. It must precede any
   * other entry, and a leadership transfer, during which Raft refuses proposals.
   */
  public void seal() {
    if (openBytes > 0) {
      closeRecord();
    }
    while (!closedRecords.isEmpty()) {
      proposeOldestClosed();
    }
  }

  private ClosedRecord closeRecord() {
    closedRecords.add(new ClosedRecord());
    closedBytes += openBytes;
    openBatches = new ArrayList<>(2 * openBatches.size());
    openBytes = 0;
    return closedRecords.getLast();
  }

  private void proposeOldestClosed() {
    ClosedRecord record = closedRecords.removeFirst();
    closedBytes -= record.byteCount;
    StreamRecord linked = Objects.requireNonNullElseGet(record.encoded, record).linkTo(head);
    proposeRecords(List.of(linked));
    log.getDecoder().addProposal(raft.getLastIndex(), term, linked);
  }

  /** Frees the batches of the records that were proposed and are not applied. */
  public void close() {
    log.getDecoder().clearProposals();
  }

  /**
   * Appends a control record of this cluster if the partition's role allows it, and returns whether
   * it did. A record from the other cluster must be applied first, because the tail does not track
   * its cursors and versions.
   */
  public boolean appendControl(StreamRecord.Type type, long epoch) {
    if (!canAppendControl(type, epoch)) {
      return false;
    }
    seal();
    StreamRecord record;
    if (type == StreamRecord.Type.ACTIVATE) {
      long minClock = Math.max(context.loads().raiseClock(0), getReportedVersion());
      record =
          StreamRecord.encodeActivation(head, epoch, advanceTime(), context.getCluster(), minClock);
      clock = PartitionState.raiseClock(getClock(), record);
    } else {
      // A former Standby seals its side of a fork in an epoch that names the other cluster.
      String owner =
          epoch == head.role().epoch() && context.getRole() == Role.OFFLINE
              ? head.role().cluster()
              : context.getCluster();
      record = StreamRecord.encodeControl(type, head, epoch, advanceTime(), owner);
    }
    proposeRecords(List.of(record));
    return true;
  }

  /** Returns the version that the reports after this stream's epoch promise later writes exceed. */
  private long getReportedVersion() {
    return context.getView().getRoles().lossEpochs().stream()
        .filter(epoch -> epoch > head.role().epoch())
        .map(context.getView()::findLossReport)
        .filter(Objects::nonNull)
        .mapToLong(report -> report.partitions().get(log.getPartition()).activationVersion())
        .reduce(0, Math::max);
  }

  /** Returns whether a horizon record is appended and not yet applied. */
  public boolean hasPendingHorizon() {
    return horizonPosition > log.getHead().position();
  }

  /** Returns the version below which {@code tableId} refuses rows at the end of the log. */
  public long getHorizon(int tableId) {
    if (hasPendingHorizon()) {
      for (HorizonChange change : horizonChanges) {
        TableHorizon horizon = change.horizon();
        if (change.tableId() == tableId && horizon != null) {
          return horizon.version();
        }
      }
    }
    return log.getState().getHorizon(tableId).version();
  }

  /** Appends a horizon record in the open epoch. None may be pending. */
  public void appendHorizon(List<HorizonChange> changes, CursorRelease release) {
    seal();
    proposeRecords(List.of(StreamRecord.encodeHorizon(head, advanceTime(), changes, release)));
    // A batch that is applied but never acknowledged must not keep its cursor from a release.
    pendingSequences.values().removeIf(pending -> pending.position() <= log.getHead().position());
    cursorRelease = release;
    horizonChanges = changes;
    horizonPosition = position;
    changes.forEach(change -> clock = Math.max(clock, getHorizon(change.tableId())));
  }

  /** Returns the feature level at the end of the log. */
  public int getFeatureLevel() {
    return head.featureLevel();
  }

  /** Appends the pair's feature level if it is above the stream's, and {@code epoch} is open. */
  public void raiseFeatureLevel(long epoch) {
    int level = context.getView().getCatalog().featureLevel();
    if (level > head.featureLevel() && canAppendControl(StreamRecord.Type.LEVEL, epoch)) {
      seal();
      proposeRecords(List.of(StreamRecord.encodeLevel(head, advanceTime(), level)));
    }
  }

  private boolean canAppendControl(StreamRecord.Type type, long epoch) {
    return canAppend()
        && context.clock().isSynchronized()
        && type.canFollow(head.role(), epoch)
        && log.getHead().position() >= receivedPosition;
  }

  /** Appends {@code step} in the open epoch. */
  public void appendRepair(RepairStep step) {
    seal();
    long stepTimeMillis =
        step instanceof RepairStep.Begin ? context.getTimeMillis() : advanceTime();
    proposeRecords(List.of(StreamRecord.encodeRepair(head, stepTimeMillis, step)));
    unobservedPosition = position;
  }

  /** Appends {@code command}, which needs {@link #canAppend}. */
  public void appendLocal(LocalCommand command) {
    seal();
    replaced = command instanceof LocalCommand.Install;
    if (command instanceof LocalCommand.Suspend(Suspension suspension)) {
      appendedSuspension = suspension;
      stopReason = "the partition is being suspended";
    }
    byte[] payload = command.encode();
    if (command instanceof LocalCommand.ReplaceRows) {
      context.copyPacer().recordAppend(payload.length);
    }
    raft.propose(payload);
  }

  /**
   * Takes note that the other cluster has further records of this stream's epoch. An old Active
   * that lacks its own records has gone back, so its export may be incomplete.
   */
  public void recordRollback() {
    recordRollback(getRole());
  }

  /**
   * Like {@link #recordRollback()}, for records of the epoch of {@code role}. A disk may be older
   * than its own cluster's activation, and the suspension must then cover that later epoch.
   */
  public void recordRollback(RoleEntry role) {
    Suspension suspension = findSuspension();
    if (canAppend()
        && context.getRole() == Role.OFFLINE
        && role.cluster().equals(context.getCluster())
        && !role.fence()
        && (suspension == null
            || (suspension.kind() == Suspension.Kind.POSSIBLE_LOSS
                && suspension.epoch() < role.epoch()))) {
      appendLocal(new LocalCommand.Suspend(Suspension.forPossibleLoss(role.epoch())));
    }
  }

  /** Appends the later pages of {@code state}, and then the command that has the first one. */
  public void appendState(EncodedState state, Function<byte[], LocalCommand> createInstall) {
    List<EncodedState> pages = state.splitPages(context.settings().getStatePageBytes());
    for (int index = 1; index < pages.size(); index++) {
      appendLocal(new LocalCommand.StageState(index, pages.get(index).joinParts()));
    }
    appendLocal(createInstall.apply(pages.getFirst().joinParts()));
  }

  /**
   * Returns whether few enough entries are unapplied for another {@link #appendLocal} with rows.
   */
  public boolean hasLocalCapacity() {
    return raft.getLastIndex() - log.getAppliedIndex() < MAX_PENDING_LOCAL_ENTRIES;
  }

  /** Returns whether the disk of this leader or of a live voter has reached its reserve. */
  public boolean hasVoterWithFullDisk() {
    return context.isDiskFull()
        || raft.getMembership().voters().stream()
            .map(MemberIds::getServerId)
            .anyMatch(serverId -> context.peers().getDiskSpace(serverId).isFull());
  }

  /** Returns whether each live replica has space for rows that the other cluster has committed. */
  public boolean hasDiskSpace() {
    return context.canAppendCopy(log.getPartition(), 0);
  }

  /**
   * Appends records of the other cluster if they continue this stream, and returns whether they do.
   */
  public boolean appendReceived(List<StreamRecord> records) {
    seal();
    if (!head.isContinuedBy(records.getFirst())) {
      return false;
    }
    for (StreamRecord record : records) {
      if (record.getType() == StreamRecord.Type.ACTIVATE) {
        recordRollback(
            new RoleEntry(record.getEndPosition(), record.getEpoch(), record.getCluster(), false));
      }
    }
    // The other cluster may advance a cursor past a batch that was never acknowledged here.
    pendingSequences.clear();
    long previousBytes = head.byteCount();
    proposeRecords(records);
    if (records.stream().anyMatch(StreamRecord::mayHaveRows)) {
      context.copyPacer().recordAppend(head.byteCount() - previousBytes);
    }
    receivedPosition = position;
    unobservedPosition = position;
    return true;
  }

  private void proposeRecords(List<StreamRecord> records) {
    for (StreamRecord record : records) {
      head = head.advance(record);
      if (record.beginsRepair()) {
        repairPosition = head.position();
        timeMillis = 0;
        clock = 0;
      }
    }
    position = Math.max(position, head.position());
    raft.propose(StreamRecord.concatenate(records));
  }
}
