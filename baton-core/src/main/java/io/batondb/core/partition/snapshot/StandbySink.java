package io.batondb.core.partition.snapshot;

import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.PartitionState;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.protocol.Json;
import io.batondb.protocol.Limits;
import io.batondb.protocol.schema.RowPage;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stages a snapshot from the other cluster through this cluster's Raft log, and installs it with
 * one entry.
 */
final class StandbySink implements SnapshotFetcher.Sink {

  private final ShardContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final BooleanSupplier isLostRangeDiscardable;
  private long startPosition;
  private @Nullable StreamHead snapshotHead;
  private long minPosition;
  private boolean hasStagedRows;

  StandbySink(
      ShardContext context,
      AppliedLog log,
      StreamTail tail,
      BooleanSupplier isLostRangeDiscardable) {
    this.context = context;
    this.log = log;
    this.tail = tail;
    this.isLostRangeDiscardable = isLostRangeDiscardable;
  }

  /** A snapshot never erases a newer epoch, or a tail that has not been reported. */
  @Override
  public boolean begin(SnapshotHeader header) {
    PartitionState state = PartitionState.decode(header.state());
    startPosition = log.getHead().position();
    snapshotHead = state.getHead();
    boolean accepted =
        isValid()
            && (state.isContinuationOf(log.getState())
                || (isLostRangeDiscardable.getAsBoolean()
                    && state.getHead().role().epoch() > log.getHead().role().epoch()));
    if (accepted) {
      if (state.getSharedLimit(tail.getRole().epoch()) > startPosition) {
        tail.recordRollback();
      }
      state.listRoles(startPosition + 1, Long.MAX_VALUE).forEach(tail::recordRollback);
      minPosition =
          isLostRangeDiscardable.getAsBoolean()
              ? 0
              : IncrementRules.computeMinPosition(state, header.copiedPosition(), log.getState());
      hasStagedRows = log.findStagingProgress() != null;
    }
    return accepted;
  }

  @Override
  public boolean hasRows() {
    return hasStagedRows;
  }

  @Override
  public void clearRows() {
    hasStagedRows = false;
    tail.appendLocal(new LocalCommand.BeginStaging());
  }

  @Override
  public void saveProgress(StagingProgress progress) {
    tail.appendLocal(new LocalCommand.MarkStaging(Json.encode(progress)));
  }

  @Override
  public boolean isValid() {
    return isAtStart()
        && snapshotHead != null
        && !context
            .getView()
            .hasGivenUp(
                context.getCluster(),
                log.getPartition(),
                snapshotHead.role().epoch(),
                snapshotHead.position());
  }

  private boolean isAtStart() {
    return tail.canAppend() && tail.getPosition() == startPosition;
  }

  @Override
  public boolean hasCapacity() {
    return tail.hasLocalCapacity();
  }

  /**
   * One page follows each pause, so that a snapshot that does not fit reaches the floor and fails.
   * The streams of other partitions may never pause, so only the pages of snapshots count.
   */
  @Override
  public int limitWindow(int pageCount) {
    int count = pageCount;
    while (count > 0
        && !context.canAppendCopy(log.getPartition(), (long) count * Limits.MAX_PAGE_BYTES)) {
      count /= 2;
    }
    return count == 0 && !context.copyPacer().hasRecentSnapshotPage() ? 1 : count;
  }

  @Override
  public boolean hasDiskSpace() {
    long byteCount = context.sumMergeBytes(log.getPartition());
    return context.haveAllDisks(log.getPartition(), space -> space.canStoreCopy(false, byteCount));
  }

  /** In any other case, the next snapshot or stream record discards the staged rows. */
  @Override
  public void discardRows() {
    if (hasStagedRows && isAtStart()) {
      tail.appendLocal(new LocalCommand.BeginStaging());
    }
    hasStagedRows = false;
  }

  @Override
  public long getMinPosition() {
    return minPosition;
  }

  @Override
  public void addRows(boolean staged, int tableId, RowPage page) {
    hasStagedRows = true;
    context.copyPacer().recordSnapshotPage();
    tail.appendLocal(new LocalCommand.StageRows(tableId, page.rows()));
  }

  @Override
  public void finish(SnapshotHeader header) {
    hasStagedRows = false;
    tail.appendState(
        header.state(),
        page ->
            minPosition > 0
                ? new LocalCommand.InstallIncrement(page)
                : new LocalCommand.InstallState(true, page));
  }
}
