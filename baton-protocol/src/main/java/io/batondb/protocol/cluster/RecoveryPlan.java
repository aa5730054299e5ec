package io.batondb.protocol.cluster;

import io.batondb.protocol.Message;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a last resort would do to {@code cluster}, or has begun to do.
 *
 * @param mayLoseWrites whether acknowledged writes may be lost, which takes a new epoch and a
 *     {@link LossReport}
 * @param steps one for each partition that needs the last resort
 * @param blockers why it cannot start; empty if it can
 * @param started whether the role store has the decision
 * @param electionPending whether an election is in progress, whose result may remove a blocker
 */
public record RecoveryPlan(
    String cluster,
    long epoch,
    boolean mayLoseWrites,
    List<Step> steps,
    List<String> blockers,
    boolean started,
    boolean electionPending)
    implements Message {
  public RecoveryPlan(
      String cluster,
      long epoch,
      boolean mayLoseWrites,
      List<Step> steps,
      List<String> blockers,
      boolean started) {
    this(cluster, epoch, mayLoseWrites, steps, blockers, started, false);
  }

  /**
   * The recovery of one partition.
   *
   * @param seedServer the server whose replica founds the new group
   * @param source the server or cluster with the longest copy, or null if there is no copy
   * @param safePosition no write up to this position is lost
   * @param safeTimeMillis the time of the source's last record, or 0 if it has none
   * @param inProgress whether an earlier request has started this step
   */
  public record Step(
      int partition,
      String seedServer,
      @Nullable String source,
      long safePosition,
      long safeTimeMillis,
      boolean inProgress) {}

  public RecoveryPlan withBlocker(String blocker) {
    return new RecoveryPlan(
        cluster,
        epoch,
        mayLoseWrites,
        steps,
        Stream.concat(blockers.stream(), Stream.of(blocker)).toList(),
        started,
        electionPending);
  }

  public RecoveryPlan markStarted() {
    return new RecoveryPlan(cluster, epoch, mayLoseWrites, steps, blockers, true, electionPending);
  }

  public RecoveryPlan withElectionPending(boolean pending) {
    return new RecoveryPlan(cluster, epoch, mayLoseWrites, steps, blockers, started, pending);
  }
}
