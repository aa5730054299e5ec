package io.batondb.core.partition.replication;

import io.batondb.core.message.BranchHistory;
import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.StandbyWait;
import io.batondb.core.message.Suspension;
import io.batondb.core.partition.ShardContext;
import io.batondb.core.partition.stream.StreamHead;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.SuspensionStatus.State;
import io.batondb.protocol.cluster.Transition;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far the other cluster has confirmed a replica's stream since the replica's start, and what it
 * must therefore wait for as leader. See journal/intact-majority.md.
 *
 * <pre>
 * STARTED      -> RUNNING            a report of the other cluster
 * STARTED      -> UNCONFIRMED        most of the group's logs are suspect, or a wait was stored
 * RUNNING      -> UNCONFIRMED        the same, learned from a voter
 * UNCONFIRMED  -> CONFIRMED          a report that is later than the suspicion
 * UNCONFIRMED  -> WITNESS_DISCARDED  such a report from a cluster that has discarded its data
 * CONFIRMED    -> WITNESS_DISCARDED  the same, if that cluster had reported records that this replica lacks
 * any          -> RUNNING            a leader has continued the stream
 * </pre>
 */
public final class RestartState {
  /** At least the gap of a branch, so that a stream that continues unconfirmed has one. */
  static final long STANDBY_TIMEOUT_MILLIS = BranchHistory.MIN_GAP_MILLIS;

  /** A restart's wait for its epoch becomes a problem after this time. */
  static final long NEW_EPOCH_TIMEOUT_MILLIS = STANDBY_TIMEOUT_MILLIS + 3000;

  /** The phases. From UNCONFIRMED on, the wait is stored and accompanies the replica's votes. */
  enum Phase {
    /** A leader waits briefly for a report, and may need a new epoch without one. */
    STARTED,
    /** A leader waits for a report without a timeout. */
    UNCONFIRMED,
    /** The report is only in memory, so the wait lasts until a leader has acted on it. */
    CONFIRMED,
    /** Nobody can confirm the stream, so a leader must report a possible loss. */
    WITNESS_DISCARDED,
    RUNNING;

    private Set<Phase> getSuccessors() {
      return switch (this) {
        case STARTED -> Set.of(UNCONFIRMED, RUNNING);
        case UNCONFIRMED -> Set.of(CONFIRMED, WITNESS_DISCARDED, RUNNING);
        case CONFIRMED -> Set.of(WITNESS_DISCARDED, RUNNING);
        case WITNESS_DISCARDED -> Set.of(RUNNING);
        case RUNNING -> Set.of(UNCONFIRMED);
      };
    }
  }

  private final ShardContext context;
  private final int partition;
  private final LossCoverage coverage;
  private final long startNanos;
  private Phase phase = Phase.STARTED;

  /** The phase ends when the stream passes its position. Its epoch is 0 without a suspicion. */
  private StandbyWait wait = StandbyWait.NONE;

  private long unwitnessedEpoch;
  private @Nullable Long suspicionNanos;
  private @Nullable Long firstLeadershipNanos;

  RestartState(ShardContext context, int partition) {
    this.context = context;
    this.partition = partition;
    coverage = new LossCoverage(context.views(), partition);
    startNanos = context.getNanoTime();
  }

  Phase getPhase() {
    return phase;
  }

  public boolean isAwaitingStandby() {
    return phase == Phase.UNCONFIRMED;
  }

  /** Returns the wait to store and to announce, or {@link StandbyWait#NONE}. */
  public StandbyWait getWait() {
    return wait.epoch() > 0 ? wait : StandbyWait.NONE;
  }

  /**
   * Takes the results of the server's start, before any other event.
   *
   * @param storedWait the last result of {@link #getWait} in the previous run
   * @param unwitnessedEpoch the current epoch if no server of the cluster has outlived that run,
   *     else 0
   */
  public void recordStart(StandbyWait storedWait, long unwitnessedEpoch) {
    if (phase != Phase.STARTED) {
      throw new IllegalStateException("recordStart needs phase=STARTED, but phase=" + phase);
    }
    this.unwitnessedEpoch = unwitnessedEpoch;
    if (storedWait.epoch() > 0) {
      wait = storedWait;
      enterPhase(Phase.UNCONFIRMED);
    }
  }

  /** Returns whether this has begun a wait, for which the reports so far are too old. */
  boolean recordSuspicion(long epoch) {
    if (epoch <= 0) {
      throw new IllegalArgumentException("epoch=" + epoch + " is not positive");
    }
    boolean begins = wait.epoch() == 0;
    wait = StandbyWait.forEpoch(Math.max(wait.epoch(), epoch));
    if (begins) {
      suspicionNanos = context.getNanoTime();
      enterPhase(Phase.UNCONFIRMED);
    }
    return begins;
  }

  /** Returns whether the network may have delayed a report with {@code echo} past the suspicion. */
  boolean isOutdated(PeerMessage.Stamp echo) {
    return isAwaitingStandby()
        && suspicionNanos != null
        && !(context.peers().isOwnStamp(echo) && echo.nanos() >= suspicionNanos);
  }

  /**
   * @param discarded whether the sender has discarded its data, and has received none since
   * @param wasAhead whether it has ever reported records that this replica lacks
   */
  void recordReport(boolean discarded, boolean wasAhead) {
    if (phase == Phase.STARTED) {
      enterPhase(Phase.RUNNING);
    } else if (isAwaitingStandby() || (phase == Phase.CONFIRMED && discarded && wasAhead)) {
      enterPhase(discarded ? Phase.WITNESS_DISCARDED : Phase.CONFIRMED);
    }
  }

  /**
   * Takes the head of a replica that has applied an entry of its current leader. Before that, it
   * may have adopted a wait of an epoch that its log had passed already.
   */
  public void recordHead(long epoch, long position) {
    boolean hasPassedWait =
        position > wait.position() || (wait.epoch() > 0 && epoch > wait.epoch());
    if (phase != Phase.RUNNING && hasPassedWait) {
      enterPhase(Phase.RUNNING);
    } else if (phase != Phase.RUNNING) {
      wait = wait.limitPosition(position);
    }
  }

  void recordLeadership() {
    firstLeadershipNanos = Objects.requireNonNullElse(firstLeadershipNanos, context.getNanoTime());
  }

  private void enterPhase(Phase next) {
    if (!phase.getSuccessors().contains(next)) {
      throw new IllegalStateException("phase=%s cannot follow phase=%s".formatted(next, phase));
    }
    phase = next;
    if (next == Phase.RUNNING) {
      wait = StandbyWait.NONE;
      unwitnessedEpoch = 0;
    }
  }

  /** Returns what a leader with {@code head} waits for, or null. */
  @Nullable State findLeaderWait(StreamHead head) {
    if (phase != Phase.STARTED && !isAwaitingStandby()) {
      return null;
    } else if (isAwaitingFirstReport(head)) {
      return State.AWAITING_STANDBY;
    } else if (isUnconfirmed(head)) {
      return State.UNCONFIRMED;
    }
    return needsNewEpoch() ? State.AWAITING_EPOCH : null;
  }

  /**
   * A record from after this replica's start shows that an earlier leader has done the waiting. The
   * election counts toward the wait for a cluster that sends no heartbeats.
   */
  private boolean isAwaitingFirstReport(StreamHead head) {
    long elapsedMillis = context.getElapsedMillis(startNanos);
    return context.getView().getRoles().hasStandby(context.getCluster())
        && (elapsedMillis <= STANDBY_TIMEOUT_MILLIS
            || context.getView().getTopology().servers().stream()
                .filter(server -> !server.cluster().equals(context.getCluster()))
                .anyMatch(server -> context.peers().isAlive(server.id())))
        && !hasLedFor(STANDBY_TIMEOUT_MILLIS)
        && (needsNewEpoch() || head.timeMillis() < context.getTimeMillis() - elapsedMillis);
  }

  /** Only the other cluster ends this wait, or an operator who has accepted a loss. */
  boolean isUnconfirmed(StreamHead head) {
    if (!isAwaitingStandby() || !context.getRole().isOwner()) {
      return false;
    }
    PartitionRecovery recovery = context.getView().findRecovery(context.getCluster(), partition);
    return !context.getView().getRoles().hasTransition(Transition.Kind.FAILOVER)
        && (recovery == null || recovery.epoch() < head.role().epoch())
        // A restored log may end just before the activation that an earlier report has begun.
        && !coverage.isReported(
            Suspension.forPossibleLoss(Math.max(head.role().epoch(), wait.epoch())));
  }

  /** Returns whether the only witness is discarded, and no report covers that yet. */
  boolean needsLossReport(long streamEpoch) {
    return phase == Phase.WITNESS_DISCARDED
        && wait.epoch() >= streamEpoch
        && !coverage.isReported(Suspension.forPossibleLoss(wait.epoch()));
  }

  /** Returns whether a later copy of this disk may have issued receipts in the current epoch. */
  public boolean needsNewEpoch() {
    RoleRecord roles = context.getView().getRoles();
    return (phase == Phase.STARTED || isAwaitingStandby())
        && roles.epoch() <= unwitnessedEpoch
        && roles.getPeer(context.getCluster()) != null
        && context.getRole() == Role.ACTIVE
        && !roles.hasTransition(Transition.Kind.FAILOVER);
  }

  boolean hasLedFor(long millis) {
    return firstLeadershipNanos != null && context.getElapsedMillis(firstLeadershipNanos) > millis;
  }
}
