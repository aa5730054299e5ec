package io.batondb.core.partition.replication;

import static io.batondb.core.partition.replication.RestartState.STANDBY_TIMEOUT_MILLIS;

import io.batondb.core.common.TimeSource;
import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.RoleEntry;
import io.batondb.core.message.StreamPoint;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.log.StreamTail;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.SuspensionStatus;
import io.batondb.protocol.cluster.SuspensionStatus.State;
import io.batondb.protocol.cluster.Transition;
import io.batondb.protocol.message.ProducerId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks a leader's stream against what the other cluster has seen of it, and stops the leader's
 * {@link StreamTail} while committed records are missing or the two streams have forked. See
 * journal/stream-forks.md.
 */
public final class StreamWitness {
  private final ShardContext context;
  private final AppliedLog log;
  private final StreamTail tail;
  private final RemoteLeader remote;
  private final RestartState restart;
  private final StreamComparison comparison;
  private final LossCoverage coverage;
  private final @Nullable String otherCluster;
  private final long startNanos;
  private @Nullable State state;
  private long fetchedPosition;
  private long fetchedAtNanos;

  /** Whether this leader has appended a suspension, after which its group must leave its terms. */
  private boolean eraDue;

  public StreamWitness(
      ShardContext context,
      AppliedLog log,
      StreamTail tail,
      RemoteLeader remote,
      StreamComparison comparison) {
    this.context = context;
    this.log = log;
    this.tail = tail;
    this.remote = remote;
    this.comparison = comparison;
    coverage = new LossCoverage(context.views(), log.getPartition());
    otherCluster = context.getView().getRoles().getPeer(context.getCluster());
    startNanos = context.getNanoTime();
    fetchedAtNanos = startNanos;
    restart = remote.getRestartState();
    restart.recordLeadership();
    eraDue = hasPredecessorMissedEra();
  }

  /**
   * Returns whether a leader has suspended this cluster's own stream, and has ended before its new
   * era. A failover's report and a recovery's incarnation need none.
   */
  private boolean hasPredecessorMissedEra() {
    Suspension suspension = log.findSuspension();
    RoleEntry role = log.getHead().role();
    PartitionRecovery recovery =
        context.getView().findRecovery(context.getCluster(), log.getPartition());
    return suspension != null
        && !log.hasEraSinceSuspension()
        && context.getRole().isOwner()
        && role.cluster().equals(context.getCluster())
        && !context.getView().getRoles().hasTransition(Transition.Kind.FAILOVER)
        && (recovery == null || recovery.epoch() < role.epoch())
        && coverage.hasAllReportsAfter(suspension.epoch())
        && !coverage.isReported(suspension);
  }

  /** Runs before the leader's first append, after each progress report, and on every tick. */
  public void updateState() {
    StreamPoint missing = findMissingPoint();
    boolean needsLossReport = restart.needsLossReport(tail.getRole().epoch());
    if (needsLossReport && !context.getRole().isOwner()) {
      // A failover has come first, and its report must not take this stream's end for the true one.
      tail.recordRollback();
      needsLossReport = false;
    }
    Suspension suspension = tail.findSuspension();
    // A deposed leader sees the commits of its successor, but cannot commit this entry.
    if ((missing != null && (suspension == null || suspension.epoch() < missing.epoch()))
        || (needsLossReport && (suspension == null || coverage.isReported(suspension)))) {
      suspend(Suspension.Kind.POSSIBLE_LOSS, 0, Objects.requireNonNull(remote.findPosition()), 0);
      suspension = tail.findSuspension();
    }
    if (suspension != null && !isRefutedByFence(suspension)) {
      state = findState(suspension);
    } else {
      state =
          missing != null || needsLossReport
              ? State.FETCHING
              : restart.findLeaderWait(log.getHead());
    }
    tail.setStopReason(state == null ? null : describeState(state));
  }

  /** A stream that ends with the other cluster's fence has every record up to that epoch. */
  private boolean isRefutedByFence(Suspension suspension) {
    RoleEntry role = log.getHead().role();
    return suspension.kind() == Suspension.Kind.POSSIBLE_LOSS
        && role.fence()
        && role.cluster().equals(otherCluster)
        && role.epoch() >= suspension.epoch();
  }

  /** Returns a committed point beyond this log, if this cluster owns the stream. */
  private @Nullable StreamPoint findMissingPoint() {
    PeerMessage.StreamProgress progress = remote.findProgress();
    if (progress == null || !context.getRole().isOwner()) {
      return null;
    }
    StreamPoint committed = progress.applied().selectLater(progress.witnessed());
    return committed.isAfter(tail.getRole().epoch(), tail.getPosition())
            && committed.epoch() <= context.getView().getRoles().epoch()
            && isComparable(progress.applied())
        ? committed
        : null;
  }

  private boolean isComparable(StreamPoint remoteHead) {
    return otherCluster != null
        && coverage.isComparable(otherCluster, remoteHead)
        && coverage.isComparable(context.getCluster(), log.getHead().getPoint());
  }

  private void suspend(
      Suspension.Kind kind, long sharedPosition, long remotePosition, long minRemoteVersion) {
    if (tail.canAppend()) {
      long epoch = context.getView().getRoles().epoch();
      eraDue = context.getRole().isOwner();
      tail.appendLocal(
          new LocalCommand.Suspend(
              new Suspension(kind, epoch, sharedPosition, remotePosition, minRemoteVersion)
                  .mergeWith(tail.findSuspension())));
    }
  }

  private @Nullable State findState(Suspension suspension) {
    RoleRecord roles = context.getView().getRoles();
    boolean owner = context.getRole().isOwner();
    if (owner
        && roles.hasTransition(Transition.Kind.FAILOVER)
        && tail.getRole().epoch() < roles.epoch()) {
      // The failover's report follows the activation, and covers the suspension. But an old Active
      // without a tail may already have the activation of a group that has been lost since.
      return !suspension.isFork()
              && log.getHead().position() < suspension.remotePosition()
              && isBehindOtherCluster(suspension, /* reported= */ false)
          ? State.FETCHING
          : null;
    }
    boolean reported = coverage.isReported(suspension);
    if (suspension.isFork()) {
      return reported ? null : State.FORKED;
    }
    if (owner && isBehindOtherCluster(suspension, reported)) {
      return State.FETCHING;
    }
    if (restart.isUnconfirmed(log.getHead())) {
      return State.UNCONFIRMED;
    }
    return owner && !reported ? State.AWAITING_REPORT : null;
  }

  /**
   * A silent cluster is awaited without a timeout only for records that it is known to have, and
   * unless a failover gives it up.
   */
  private boolean isBehindOtherCluster(Suspension suspension, boolean reported) {
    if (otherCluster == null) {
      return false;
    }
    long position = log.getHead().position();
    PeerMessage.StreamProgress progress = remote.findProgress();
    if (progress != null && !remote.isUnresponsive()) {
      return position < progress.tailPosition()
          && (isComparable(progress.applied()) || (!reported && isFetchingUpToCut(position)));
    }
    return !reported
        && (context.getElapsedMillis(startNanos) < STANDBY_TIMEOUT_MILLIS
            || (position < suspension.remotePosition()
                && !context.getView().getRoles().hasTransition(Transition.Kind.FAILOVER)));
  }

  /**
   * An old Active has the stream up to the failover's cut. Its snapshot has the lost rows too, so
   * only its log can help, and the wait ends when no more records arrive.
   */
  private boolean isFetchingUpToCut(long position) {
    if (position != fetchedPosition) {
      fetchedPosition = position;
      fetchedAtNanos = context.getNanoTime();
    }
    LossReport report = context.getView().findAbandonmentReport();
    return report != null
        && !hasStandby()
        && report.cluster().equals(otherCluster)
        && position < report.partitions().get(log.getPartition()).cutPosition()
        && context.getElapsedMillis(fetchedAtNanos) < STANDBY_TIMEOUT_MILLIS;
  }

  private boolean hasStandby() {
    return otherCluster != null
        && context.getView().getRoles().getRole(otherCluster) == Role.STANDBY;
  }

  /**
   * Returns whether a rollback is committed, so that an absent member may have used this term too.
   */
  public boolean isEraDue() {
    Suspension applied = log.findSuspension();
    return eraDue && applied != null && applied.equals(tail.findSuspension()) && tail.canAppend();
  }

  /** Compares the two streams if {@code unconfirmed}, or if either cluster is suspended. */
  public void checkForFork(boolean unconfirmed) {
    PeerMessage.StreamProgress progress = remote.findProgress();
    if (progress != null
        && !isForked()
        && (unconfirmed || progress.forked() || state == State.FETCHING)
        && isComparable(progress.applied())) {
      comparison.requestSummary(this::compareSummary);
    }
  }

  private void compareSummary(PeerMessage.StreamSummary summary) {
    StreamPoint head = summary.head();
    Suspension other = summary.suspension();
    if (other != null
        && other.isFork()
        && other.epoch() >= tail.getRole().epoch()
        && !coverage.isReported(other)
        && coverage.hasAllReportsAfter(other.epoch())) {
      recordFork(summary, other.sharedPosition());
    } else {
      comparison.findFork(
          summary.branches(),
          head.position(),
          head.checksum(),
          shared -> recordFork(summary, shared));
    }
  }

  private void recordFork(PeerMessage.StreamSummary summary, @Nullable Long sharedPosition) {
    StreamPoint remoteHead = summary.head();
    if (sharedPosition != null && !isForked() && isComparable(remoteHead)) {
      long minRemoteVersion =
          summary
              .branches()
              .getMinVersionAfter(
                  sharedPosition, context.getTimeMillis(), TimeSource.MAX_SKEW_MICROS);
      suspend(Suspension.Kind.FORK, sharedPosition, remoteHead.position(), minRemoteVersion);
      updateState();
    }
  }

  /** Returns whether the log has a fork that its stream has not passed. */
  public boolean isForked() {
    Suspension suspension = tail.findSuspension();
    return suspension != null && suspension.isFork();
  }

  /** Returns whether the other cluster must send its records to this one, the owner. */
  public boolean isFetching() {
    return state == State.FETCHING && !eraDue;
  }

  public boolean isInState(State expected) {
    return state == expected;
  }

  /** Returns whether only a snapshot can replace this Standby's stream. */
  public boolean needsSnapshot() {
    return coverage.hasDiscardedTail(context.getCluster(), log.getHead().getPoint())
        || coverage.mayHaveCopiedLostRows(context.getCluster(), log.getHead().role().epoch());
  }

  /** Returns the position after which the log must be kept for an export. */
  public long getRetainedPosition() {
    Suspension suspension = tail.findSuspension();
    return suspension != null && suspension.isFork() ? suspension.sharedPosition() : Long.MAX_VALUE;
  }

  public @Nullable SuspensionStatus findStatus() {
    if (state == null) {
      return null;
    }
    Suspension applied = log.findSuspension();
    Suspension suspension = tail.findSuspension();
    boolean settled =
        applied != null
            && applied.equals(suspension)
            // The new era begins with a suspension, which an earlier report would not cover.
            && !eraDue
            && coverage.hasAllReportsAfter(applied.epoch())
            // A report may have arrived since the last update of the state.
            && !coverage.isReported(applied);
    StreamHead head = log.getHead();
    var range =
        new LossReport.Range(
            log.getPartition(),
            suspension == null ? head.position() : suspension.limitCut(head.position()),
            head.timeMillis(),
            Math.max(head.position(), remote.getKnownPosition()),
            computeActivationVersion(),
            log.getState().getCursors().getCount(ProducerId.Kind.INBOUND) > 0,
            null,
            // A lost group may have activated the same epoch at a lower position.
            !head.role().fence() && head.role().position() == head.position()
                ? log.getState().getActivation().previousClock()
                : null,
            isForked() ? findKeptWrites(head) : null,
            // A repair also fetches the records that the other cluster offers after the report.
            isForked() ? head.position() : Long.MAX_VALUE,
            log.getState().getRepair().findPosition(),
            null);
    return new SuspensionStatus(
        state == State.AWAITING_REPORT && !settled ? State.FETCHING : state,
        context.getView().getRoles().epoch(),
        range);
  }

  /** The lost writes follow the head, and a replay must be able to keep their own versions. */
  private long computeActivationVersion() {
    return Math.max(
        log.getState().getMinActivationVersion(),
        context.clock().isSynchronized() ? context.getTimeMillis() * 1000 : 0);
  }

  /**
   * Returns the receipts of this stream that no lost one can have issued. Every branch may hide a
   * restore, so only the last one counts, and only above the versions that a stream can have
   * reached before it.
   */
  private LossReport.@Nullable KeptWrites findKeptWrites(StreamHead head) {
    long branchMicros = log.getState().getBranches().getBranchTimeMillis(head.position()) * 1000;
    if (branchMicros == 0) {
      return null;
    }
    return new LossReport.KeptWrites(
        head.role().epoch(),
        head.position(),
        computeMinKeptVersion(head, branchMicros),
        log.getState().getClock());
  }

  private long computeMinKeptVersion(StreamHead head, long branchMicros) {
    if (isFirstBranchOfUnreplicatedEpoch(head)) {
      // A branch that a restore has erased has an earlier epoch, or else an earlier time.
      return isEpochOfRepair(head) ? 0 : branchMicros;
    }
    // A load, an inbound row and one wrong clock can each put the versions ahead of the time.
    return Math.clamp(
            context.loads().getMaxRowVersion(),
            branchMicros,
            branchMicros + TimeSource.MAX_CLOCK_SKEW_MICROS)
        + 2 * TimeSource.MAX_SKEW_MICROS
        + 1;
  }

  /** Returns whether the last branch began an epoch that the other cluster has not reached. */
  private boolean isFirstBranchOfUnreplicatedEpoch(StreamHead head) {
    PeerMessage.StreamProgress progress = remote.findProgress();
    BranchHistory branches = log.getState().getBranches();
    return progress != null
        && progress.applied().epoch() < head.role().epoch()
        && branches.getBranchId(head.position()) == branches.getBranchId(head.role().position());
  }

  /** Returns whether the epoch began with a repair, at the position of this stream's activation. */
  private boolean isEpochOfRepair(StreamHead head) {
    LossReport report = context.getView().findLossReport(head.role().epoch());
    PartitionRecovery recovery =
        context.getView().findRecovery(context.getCluster(), log.getPartition());
    return report != null
        // A recovery's cut may be lower, but no disk from before it can have activated the epoch.
        && (report.partitions().get(log.getPartition()).cutPosition() == head.role().position() - 1
            || (recovery != null && recovery.epoch() == report.epoch() - 1));
  }

  /** A suspension that is not committed may be the mistake of a deposed leader. */
  public void collectProblems(List<Problem> problems) {
    boolean epochOverdue =
        state == State.AWAITING_EPOCH && restart.hasLedFor(RestartState.NEW_EPOCH_TIMEOUT_MILLIS);
    if (state != null
        && (state == State.UNCONFIRMED || epochOverdue || log.findSuspension() != null)) {
      problems.add(
          new Problem(
              state == State.FORKED ? Problem.Kind.STREAM_FORK : Problem.Kind.STREAM_ROLLBACK,
              context.getCluster(),
              null,
              log.getPartition(),
              describeState(state)));
    }
  }

  private String describeState(State current) {
    Suspension suspension = tail.findSuspension();
    String subject =
        "partition=%d of cluster=%s".formatted(log.getPartition(), context.getCluster());
    return switch (current) {
      case AWAITING_STANDBY ->
          "%s waits up to timeoutMillis=%d after a restart for the Standby to confirm its stream"
              .formatted(subject, STANDBY_TIMEOUT_MILLIS);
      case UNCONFIRMED ->
          "%s has restarted on disks that are copied, damaged or empty, and only cluster=%s can confirm that they lack no write. Start that cluster or repair the link. If it is gone, run 'baton recover fork --keep %s --accept-data-loss'"
              .formatted(subject, otherCluster, context.getCluster());
      case AWAITING_EPOCH ->
          "%s has restarted without cluster=%s, and continues once the role store has a new epoch"
              .formatted(subject, otherCluster);
      case FETCHING ->
          "%s may have lost committed records, as after a restore from a backup: its log ends at position=%d, and position=%d was committed. It fetches what cluster=%s has, and then continues. If that cluster is gone, run 'baton recover fork --keep %s --accept-data-loss'"
              .formatted(
                  subject,
                  tail.getPosition(),
                  Math.max(tail.getPosition(), remote.getKnownPosition()),
                  otherCluster,
                  context.getCluster());
      case AWAITING_REPORT ->
          "%s may have lost the writes after position=%d, and continues once the role store has the loss report"
              .formatted(subject, tail.getPosition());
      case FORKED ->
          "%s is stopped, because the clusters have different records after position=%d: its stream ends at position=%d, and that of cluster=%s at position=%d. Run 'baton recover fork' to choose the stream to keep"
              .formatted(
                  subject,
                  Objects.requireNonNull(suspension).sharedPosition(),
                  tail.getPosition(),
                  otherCluster,
                  suspension.remotePosition());
    };
  }
}
