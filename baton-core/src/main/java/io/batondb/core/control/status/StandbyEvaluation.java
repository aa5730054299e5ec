package io.batondb.core.control.status;

import io.batondb.core.common.LeaseGrant;
import io.batondb.protocol.cluster.FailoverPolicy;
import io.batondb.protocol.cluster.PairStatus.PartitionStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** What the reports show of the Standby's protection of the Active's writes. */
final class StandbyEvaluation {
  /** An idle Active appends a record every second. */
  private static final long MAX_RECORD_AGE_MILLIS = 10_000;

  private final PairObservation observation;
  private final ClusterEvaluation owner;
  private final ClusterEvaluation standby;

  StandbyEvaluation(
      PairObservation observation, ClusterEvaluation owner, ClusterEvaluation standby) {
    this.observation = observation;
    this.owner = owner;
    this.standby = standby;
  }

  List<Problem> findProblems() {
    var problems = new ArrayList<Problem>();
    if (observation.roles().getRole(standby.getName()) != Role.STANDBY) {
      return problems;
    }
    List<Integer> behind = listPartitions(this::isBehind);
    // A server that hears no leader of its own cluster either may be the one that is cut off.
    if (standby.isReachable() ? !behind.isEmpty() : owner.describeMissingLeaders().isEmpty()) {
      String symptom =
          standby.isReachable()
              ? "%s have no record of the last %d s"
                  .formatted(
                      ClusterEvaluation.describePartitions(behind), MAX_RECORD_AGE_MILLIS / 1000)
              : "none of its servers responds";
      problems.add(
          createProblem(
              Problem.Kind.STANDBY_NOT_RECEIVING,
              symptom
                  + ", so a failover would lose every later write; start the servers of both clusters, and check the link between them and the Standby's disks"));
    }
    // While the Active is down, the Standby's controller reports its own decision.
    if (observation.failoverPolicy().automatic()
        && owner.describeMissingLeaders().isEmpty()
        && (!standby.describeMissingLeaders().isEmpty()
            || !listPartitions(this::exceedsMaxLoss).isEmpty())) {
      problems.add(
          createProblem(
              Problem.Kind.AUTOMATIC_FAILOVER_BLOCKED,
              "no failover would start if cluster=%s failed now, because the Standby cannot prove a loss within maxLossMillis=%d; let it catch up, or raise --max-loss"
                  .formatted(owner.getName(), observation.failoverPolicy().maxLossMillis())));
    }
    return problems;
  }

  private List<Integer> listPartitions(Predicate<PartitionStatus> condition) {
    return standby.getPartitions().stream()
        .filter(condition)
        .map(PartitionStatus::partition)
        .toList();
  }

  /** A partition that the Active does not continue is no problem of the Standby. */
  private boolean isBehind(PartitionStatus partition) {
    PartitionStatus source = owner.findPartition(partition.partition());
    if (source == null) {
      return !owner.isReachable()
          && observation.timeMillis() - partition.timeMillis() > MAX_RECORD_AGE_MILLIS;
    }
    return source.suspension() == null
        && Objects.requireNonNullElse(source.lagMillis(), Long.MAX_VALUE) > MAX_RECORD_AGE_MILLIS
        && source.timeMillis() - partition.timeMillis() > MAX_RECORD_AGE_MILLIS;
  }

  /** A failed Active could acknowledge writes until its leases end. */
  private boolean exceedsMaxLoss(PartitionStatus partition) {
    FailoverPolicy policy = observation.failoverPolicy();
    Long replicatedMillis = observation.findReplicatedTimeMillis(partition);
    return replicatedMillis == null
        || observation.timeMillis() + LeaseGrant.EXPIRY_WAIT_MILLIS - replicatedMillis
            > policy.maxLossMillis();
  }

  private Problem createProblem(Problem.Kind kind, String message) {
    return new Problem(kind, standby.getName(), null, null, message);
  }
}
