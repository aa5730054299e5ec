package io.batondb.core.partition.snapshot;

import io.batondb.core.message.MemberIds;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.PeerMessage.StagingReport.State;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.log.AppliedLog;
import io.batondb.core.partition.log.LocalCommand;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.protocol.runtime.Lane;
import io.batondb.raft.RaftNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in bringing a snapshot of the other cluster to its whole group. The runs cross
 * the link between the clusters once, and never enter the log.
 *
 * <ol>
 *   <li>The leader appends {@link LocalCommand.BeginCopy}, fetches the runs, and relays them as
 *       they arrive to the members that report them missing.
 *   <li>A replica that has all of them checkpoints them in its staged keyspace, and relays them
 *       too.
 *   <li>Once a majority has them, whoever leads appends {@link LocalCommand.InstallCopy}.
 * </ol>
 *
 * <p>Only an applied entry discards a staged copy, so that majority still has it at the
 * installation. Any other member then takes a snapshot from its group.
 */
final class CopyStaging {
  private static final long REPORT_INTERVAL_MILLIS = 200;
  private static final long REPORT_TIMEOUT_MILLIS = 2000;
  private static final long MAX_WAIT_MILLIS = 60_000;

  /** The longest wait for a silent relay. The other cluster keeps its session for twice as long. */
  static final long MAX_RELAY_WAIT_MILLIS = 5000;

  private final ShardContext context;
  private final RaftNode raft;
  private final AppliedLog log;
  private final Consumer<Runnable> requestCheckpoint;
  private final Runnable onProgress;
  private long ownCopyId;
  private @Nullable Copy copy;

  private record TimedState(State state, long receivedAtNanos) {}

  /** What is known about the copy that the applied log is staging. */
  private static final class Copy {
    final long id;
    final long begunAtNanos;
    final Map<Long, TimedState> statesByMember = new TreeMap<>();

    /** Set while this replica has the runs. A restart loses it, and it is then fetched again. */
    @Nullable SnapshotHeader header;

    StreamHead head = StreamHead.EMPTY;
    boolean durable;
    @Nullable State reportedState;
    long reportedAtNanos;

    /** When another member last had the copy, or was fetching it from the other cluster. */
    @Nullable Long peerSourceAtNanos;

    /** The same for any member, including this one. */
    long sourceAtNanos;

    @Nullable Long majorityAtNanos;

    Copy(long id, long nowNanos) {
      this.id = id;
      begunAtNanos = nowNanos;
      sourceAtNanos = nowNanos;
    }
  }

  /** {@code onProgress} lets the next step follow at once, and not only at the next tick. */
  CopyStaging(
      ShardContext context,
      RaftNode raft,
      AppliedLog log,
      Consumer<Runnable> requestCheckpoint,
      Runnable onProgress) {
    this.onProgress = onProgress;
    this.context = context;
    this.raft = raft;
    this.log = log;
    this.requestCheckpoint = requestCheckpoint;
  }

  private @Nullable Copy findCopy() {
    long id = log.getKeyspaces().getStagingId();
    if (id == 0) {
      copy = null;
    } else if (copy == null || copy.id != id) {
      copy = new Copy(id, context.getNanoTime());
      copy.peerSourceAtNanos = id == ownCopyId ? null : copy.begunAtNanos;
    }
    // The runs may be damaged, or replaced by a snapshot from the group. A copy that a recovery has
    // given up would never reach a majority, and so would block its successor.
    if (copy != null
        && copy.header != null
        && (!log.getKeyspaces().hasStagedCopy(id)
            || StandbyLeader.isGivenUp(context, log, copy.head))) {
      copy.header = null;
      copy.durable = false;
    }
    return copy;
  }

  /** Takes note that this replica has begun {@code copyId}, so that no other member fetches it. */
  void recordOwnCopy(long copyId) {
    ownCopyId = copyId;
  }

  /** Takes note that the staged keyspace has the runs of {@code header}, up to {@code head}. */
  void recordStagedCopy(SnapshotHeader header, StreamHead head) {
    Copy current = findCopy();
    if (current != null) {
      current.header = header;
      current.head = head;
      requestCheckpoint.accept(() -> {
        current.durable = header.equals(current.header);
        onProgress.run();
      });
      onProgress.run();
    }
  }

  void recordReport(PeerMessage.StagingReport report) {
    Copy current = findCopy();
    if (current != null && current.id == report.copyId()) {
      long nowNanos = context.getNanoTime();
      current.statesByMember.put(report.memberId(), new TimedState(report.state(), nowNanos));
      if (report.state() == State.STAGING || report.state() == State.STAGED) {
        current.peerSourceAtNanos = nowNanos;
        current.sourceAtNanos = nowNanos;
      }
      onProgress.run();
    }
  }

  /** Returns the header of the copy that this replica can relay, or null. */
  @Nullable SnapshotHeader findHeader() {
    Copy current = findCopy();
    return current == null ? null : current.header;
  }

  /** Returns the members that wait for a relay. */
  List<Long> listWaitingMembers() {
    Copy current = findCopy();
    return current == null
        ? List.of()
        : current.statesByMember.keySet().stream()
            .filter(memberId -> findState(current, memberId) == State.MISSING)
            .toList();
  }

  private @Nullable State findState(Copy current, long memberId) {
    if (memberId == raft.getSelfId()) {
      return current.durable ? State.STAGED : null;
    }
    TimedState report = current.statesByMember.get(memberId);
    return report != null
            && context.getElapsedMillis(report.receivedAtNanos()) < REPORT_TIMEOUT_MILLIS
        ? report.state()
        : null;
  }

  /**
   * Returns whether a new copy would discard one that can still be finished. A silent member is
   * waited for as long as its copy has taken, which is what a new one would cost, unless this
   * replica {@code hasRuns} from it.
   */
  boolean isInProgress(boolean hasRuns) {
    Copy current = findCopy();
    return current != null
        && (current.header != null
            || (current.peerSourceAtNanos != null
                && !hasWaitedEnough(
                    current,
                    current.peerSourceAtNanos,
                    hasRuns ? MAX_RELAY_WAIT_MILLIS : MAX_WAIT_MILLIS)));
  }

  private boolean hasWaitedEnough(Copy current, long sinceNanos, long maxMillis) {
    long durationMillis = (sinceNanos - current.begunAtNanos) / 1_000_000;
    return context.getElapsedMillis(sinceNanos)
        > Math.clamp(durationMillis, REPORT_TIMEOUT_MILLIS, maxMillis);
  }

  /**
   * Reports this replica's state, and lets a leader install or cancel the copy.
   *
   * @param fetching the sink that this replica's fetcher is filling, if any
   * @param canFetch whether the fetcher would take a relay now
   */
  void advance(@Nullable StandbySink fetching, boolean canFetch, @Nullable StandbyLeader leader) {
    Copy current = findCopy();
    if (current == null) {
      return;
    }
    State state = canFetch ? State.MISSING : State.BUSY;
    if (current.durable) {
      state = State.STAGED;
    } else if (current.header != null
        || (fetching != null && fetching.getCopyId() == current.id && !fetching.isRelay())) {
      state = State.STAGING;
    }
    if (state == State.STAGED || state == State.STAGING) {
      current.sourceAtNanos = context.getNanoTime();
    }
    sendReportIfDue(current, state);
    if (leader != null && leader.canAppend() && log.getAppliedIndex() == raft.getLastIndex()) {
      finishIfDue(current, leader);
    }
  }

  private void sendReportIfDue(Copy current, State state) {
    if (state == current.reportedState
        && context.getElapsedMillis(current.reportedAtNanos) < REPORT_INTERVAL_MILLIS) {
      return;
    }
    current.reportedState = state;
    current.reportedAtNanos = context.getNanoTime();
    var report =
        new PeerMessage.StagingReport(log.getPartition(), raft.getSelfId(), current.id, state);
    raft.getMembership().getMembers().stream()
        .map(MemberIds::getServerId)
        .distinct()
        .forEach(serverId -> context.peers().send(serverId, Lane.CONTROL, report));
  }

  /** A live member that lacks the copy would have to fetch it again, so it is given some time. */
  private void finishIfDue(Copy current, StandbyLeader leader) {
    List<Long> voters = raft.getMembership().voters();
    long stagedCount =
        voters.stream().filter(memberId -> findState(current, memberId) == State.STAGED).count();
    SnapshotHeader header = current.header;
    if (header != null && current.durable && stagedCount > voters.size() / 2) {
      if (current.majorityAtNanos == null) {
        current.majorityAtNanos = context.getNanoTime();
      }
      if (hasWaitedEnough(current, current.majorityAtNanos, MAX_WAIT_MILLIS)
          || raft.getMembership().getMembers().stream()
              .noneMatch(memberId -> isAwaited(current, memberId))) {
        leader.installCopy(current.id, header);
      }
    } else if (context.getElapsedMillis(current.sourceAtNanos) > MAX_WAIT_MILLIS) {
      leader.cancelCopy();
    }
  }

  private boolean isAwaited(Copy current, long memberId) {
    State state = findState(current, memberId);
    return state == null ? raft.hasRecentResponse(memberId) : state != State.STAGED;
  }
}
