package io.batondb.core.partition.replication;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.RaftNode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a leader's stream with the current stream of the other cluster. A progress report may be
 * old, or come from a deposed leader, so only this comparison proves a fork.
 */
public final class StreamComparison {
  private static final long RETRY_INTERVAL_MILLIS = 500;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final StreamTail tail;
  private final RemoteLeader remote;
  private @Nullable Query query;

  /** {@code id} is repeated until it is answered, so that a slow response still counts. */
  private record Query(
      long id, long roleVersion, long sentAtNanos, Consumer<PeerMessage.StreamSummary> onSummary) {}

  private long respondedId;

  public StreamComparison(
      ShardContext context, RaftNode raft, AppliedLog log, StreamTail tail, RemoteLeader remote) {
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.tail = tail;
    this.remote = remote;
  }

  /**
   * Asks the other cluster's leader for its summary, unless it was asked a moment ago. The caller
   * repeats the call until {@code onSummary} has run, which it does under the same role record.
   */
  void requestSummary(Consumer<PeerMessage.StreamSummary> onSummary) {
    if (remote.isUnresponsive()
        || (query != null
            && context.getElapsedMillis(query.sentAtNanos()) < RETRY_INTERVAL_MILLIS)) {
      return;
    }
    long roleVersion = context.getView().getRoles().version();
    long id =
        query != null && query.roleVersion() == roleVersion && query.id() != respondedId
            ? query.id()
            : context.scheduler().getRandom().nextLong(1, Long.MAX_VALUE);
    query = new Query(id, roleVersion, context.getNanoTime(), onSummary);
    context
        .peers()
        .send(
            remote.getServerId(),
            Lane.CONTROL,
            new PeerMessage.StreamQuery(log.getPartition(), id));
  }

  /** Returns whether this stream may lack records that its own cluster has committed. */
  public boolean mayBeRolledBack() {
    return tail.findSuspension() != null
        || remote.getRestartState().isAwaitingStandby()
        || remote.getKnownPosition() > tail.getPosition();
  }

  /** Responds once a quorum has confirmed that this replica still leads. */
  public void respondToQuery(int serverId, PeerMessage.StreamQuery request) {
    raft.requestReadIndex(index -> {
      if (index != RaftNode.NO_READ_INDEX && tail.isCurrent()) {
        context
            .peers()
            .send(
                serverId,
                Lane.CONTROL,
                new PeerMessage.StreamSummary(
                    log.getPartition(),
                    request.queryId(),
                    log.getHead().getPoint(),
                    log.getState().getBranches(),
                    log.findSuspension()));
      }
    });
  }

  public void receiveSummary(PeerMessage.StreamSummary summary) {
    if (query != null
        && query.id() == summary.queryId()
        && query.id() != respondedId
        && query.roleVersion() == context.getView().getRoles().version()) {
      respondedId = query.id();
      query.onSummary().accept(summary);
    }
  }

  /**
   * Finds out whether this stream equals the other cluster's up to {@code cutPosition}, where that
   * one was activated. The caller repeats the call until {@code onResult} has run.
   *
   * @param onResult gets null if it does, else a position up to which the streams are equal
   */
  public void compareUpToCut(long cutPosition, Consumer<@Nullable Long> onResult) {
    requestSummary(summary -> {
      if (summary.head().position() >= cutPosition) {
        findFork(
            summary.branches(),
            cutPosition,
            summary.branches().findChecksum(cutPosition),
            onResult);
      }
    });
  }

  /**
   * Compares this stream with one that has {@code branches}, and {@code checksum} at {@code
   * position}.
   *
   * @param onResult gets null if no difference is found, else a position up to which they are equal
   */
  void findFork(
      BranchHistory branches,
      long position,
      @Nullable Long checksum,
      Consumer<@Nullable Long> onResult) {
    BranchHistory ownBranches = log.getState().getBranches();
    long endPosition = Math.min(position, log.getHead().position());
    Long forkPosition = ownBranches.findForkPosition(branches, endPosition);
    if (forkPosition != null || checksum == null) {
      onResult.accept(forkPosition);
      return;
    }
    PrefixCheck.checkPrefix(
        log,
        position,
        checksum,
        result -> {
          if (tail.isCurrent()) {
            onResult.accept(
                result == PrefixCheck.Result.MISMATCH
                    ? ownBranches.getLastCommonPosition(branches, endPosition)
                    : null);
          }
        });
  }
}
