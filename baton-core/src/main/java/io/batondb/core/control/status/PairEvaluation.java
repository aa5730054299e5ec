package io.batondb.core.control.status;

import io.batondb.core.common.LeaseGrant;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Readiness;
import io.batondb.protocol.cluster.Readiness.Verdict;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.Transition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pure function from what a server has observed to the pair's status. A switchover and a
 * failover start only if it finds no blocker, so the status and the commands cannot disagree.
 */
public final class PairEvaluation {
  private final PairObservation observation;
  private final RoleRecord roles;
  private final int partitionCount;
  private final ClusterEvaluation owner;
  private final @Nullable ClusterEvaluation peer;
  private final List<ClusterEvaluation> clusters;
  private final RoleStoreEvaluation roleStore;
  private final List<Problem> problems;

  private PairEvaluation(PairObservation observation) {
    this.observation = observation;
    roles = observation.roles();
    partitionCount = observation.topology().partitionCount();
    owner = new ClusterEvaluation(roles.getOwner(), observation);
    String peerName = roles.getPeer(roles.getOwner());
    peer = peerName == null ? null : new ClusterEvaluation(peerName, observation);
    clusters = peer == null ? List.of(owner) : List.of(owner, peer);
    roleStore = new RoleStoreEvaluation(observation);
    var found = new ArrayList<Problem>();
    clusters.forEach(cluster -> found.addAll(cluster.getProblems()));
    found.addAll(roleStore.findProblems(clusters.getLast().getName()));
    if (peer != null) {
      found.addAll(new StandbyEvaluation(observation, owner, peer).findProblems());
    }
    problems = ProblemMerger.mergeProblems(found.stream());
  }

  public static PairStatus evaluateStatus(PairObservation observation) {
    return new PairEvaluation(observation).buildStatus();
  }

  private PairStatus buildStatus() {
    var statuses = new TreeMap<String, PairStatus.ClusterStatus>();
    clusters.forEach(cluster -> statuses.put(cluster.getName(), cluster.getStatus()));
    long fencedCount =
        owner.getPartitions().stream()
            .filter(partition -> partition.epoch() == roles.epoch() && partition.fenced())
            .count();
    Long lagMillis = combineLag(PairStatus.PartitionStatus::lagMillis, Math::max);
    List<String> failoverBlockers = findFailoverBlockers();
    List<String> switchoverBlockers = findSwitchoverBlockers(failoverBlockers, lagMillis);
    return new PairStatus(
        roles.pairId(),
        roles.pairName(),
        roles.epoch(),
        statuses,
        roles.getActive() == null && fencedCount == partitionCount,
        evaluateReadiness(switchoverBlockers, failoverBlockers),
        lagMillis,
        combineLag(PairStatus.PartitionStatus::lagBytes, Long::sum),
        roles.transition(),
        switchoverBlockers,
        failoverBlockers,
        observation.failoverPolicy(),
        observation.openLossEpochs(),
        combineLinks(),
        observation.loads(),
        problems,
        roleStore.getMembers(),
        observation.timeMillis());
  }

  private Readiness evaluateReadiness(
      List<String> switchoverBlockers, List<String> failoverBlockers) {
    List<String> writeBlockers = findWriteBlockers();
    Verdict writes = decideVerdict(writeBlockers, !writeBlockers.isEmpty() && mayBeWritable());
    boolean writesUnknown = writes == Verdict.UNKNOWN;
    List<String> warnings =
        failoverBlockers.isEmpty() ? findFailoverWarnings(writesUnknown) : List.of();
    Verdict failover = decideVerdict(failoverBlockers, isStandbyUnobserved());
    if (!warnings.isEmpty()) {
      failover = writesUnknown ? Verdict.UNKNOWN : Verdict.AT_RISK;
    }
    return new Readiness(
        writes,
        decideVerdict(switchoverBlockers, writesUnknown),
        failover,
        writeBlockers,
        warnings);
  }

  private static Verdict decideVerdict(List<String> blockers, boolean unknown) {
    if (blockers.isEmpty()) {
      return Verdict.READY;
    }
    return unknown ? Verdict.UNKNOWN : Verdict.BLOCKED;
  }

  private List<String> findWriteBlockers() {
    if (roles.getActive() == null) {
      return peer != null
              && roles.hasTransition(Transition.Kind.FAILOVER)
              && peer.isReachable()
              && !hasGrantorMajority(peer, _ -> true)
          ? List.of("no cluster is Active", describeMissingGrantors(peer))
          : List.of("no cluster is Active");
    }
    var blockers = new ArrayList<>(owner.describeMissingLeaders());
    blockers.addAll(owner.describeObstacles());
    List<Integer> closedPartitions = listClosedPartitions();
    if (!closedPartitions.isEmpty()) {
      blockers.add(
          "cluster=%s is not open for epoch=%d in %s"
              .formatted(
                  owner.getName(),
                  roles.epoch(),
                  ClusterEvaluation.describePartitions(closedPartitions)));
    }
    return blockers.isEmpty() ? describeProblems(Problem.Action.WRITE, owner) : blockers;
  }

  private List<Integer> listClosedPartitions() {
    return owner.getPartitions().stream()
        .filter(partition -> partition.epoch() != roles.epoch() || partition.fenced())
        .map(PairStatus.PartitionStatus::partition)
        .toList();
  }

  /** Returns whether servers that did not respond could be saving the writes of every partition. */
  private boolean mayBeWritable() {
    return mayRolesBeStale()
        || (roles.getActive() != null
            && !owner.hasRefusingPartition()
            && listClosedPartitions().isEmpty()
            && describeProblems(Problem.Action.WRITE, owner).isEmpty()
            && !haveOwnerLeasesExpired());
  }

  private boolean mayRolesBeStale() {
    return !clusters.stream().allMatch(ClusterEvaluation::isReachable)
        && observation.reports().values().stream().noneMatch(report -> report.server().hasLease());
  }

  /**
   * Returns whether both sources of a lease, the role store and the grantors, have renewed none.
   */
  private boolean haveOwnerLeasesExpired() {
    return peer != null
        && !owner.isReachable()
        && observation.reports().values().stream()
            .anyMatch(report ->
                report.conditions().ownerHeartbeatAgeMillis() >= LeaseGrant.EXPIRY_WAIT_MILLIS)
        && hasGrantorMajority(
            peer, report -> report.heartbeatAge().millis() >= LeaseGrant.EXPIRY_WAIT_MILLIS);
  }

  /** A removed grantor counts, because the operator has declared it powered off. */
  private boolean hasGrantorMajority(
      ClusterEvaluation cluster, Predicate<PeerMessage.Report> condition) {
    Predicate<Integer> counts =
        serverId -> {
          PeerMessage.Report report = observation.reports().get(serverId);
          return report == null
              ? observation.topology().findServer(serverId) == null
              : condition.test(report);
        };
    return roles.getGrantors(cluster.getName()).stream()
        .map(RoleRecord.Grantors::serverIds)
        .allMatch(serverIds -> 2 * serverIds.stream().filter(counts).count() > serverIds.size());
  }

  /**
   * The Standby's own servers decide on a failover, and may see leaders that the observer does not.
   */
  private boolean isStandbyUnobserved() {
    return peer != null
        && roles.getRole(peer.getName()) == Role.STANDBY
        && peer.getPartitions().size() < partitionCount
        && !peer.hasRefusingPartition();
  }

  private List<String> findFailoverBlockers() {
    if (peer == null) {
      return List.of("pair=" + roles.pairName() + " has a single cluster");
    }
    if (roles.getRole(peer.getName()) != Role.STANDBY) {
      return List.of("cluster=" + peer.getName() + " is " + roles.getRole(peer.getName()));
    }
    var blockers = new ArrayList<>(peer.findRoleChangeBlockers());
    blockers.addAll(describeProblems(Problem.Action.FAILOVER, peer));
    if (blockers.isEmpty() && !hasGrantorMajority(peer, _ -> true)) {
      blockers.add(describeMissingGrantors(peer));
    }
    return blockers;
  }

  private String describeMissingGrantors(ClusterEvaluation standby) {
    return "a majority of the grantors %s is not reachable; start them, with empty disks if need be"
        .formatted(roles.getGrantors(standby.getName()));
  }

  /** A failover is the last resort, so none of these makes the command refuse. */
  private List<String> findFailoverWarnings(boolean writesUnknown) {
    ClusterEvaluation standby = Objects.requireNonNull(peer);
    var warnings = new ArrayList<String>();
    if (writesUnknown) {
      warnings.add(
          "cluster=%s may still accept writes, which a failover would lose; check with 'baton status --cluster %s'"
              .formatted(owner.getName(), owner.getName()));
    }
    if (owner.isReachable()) {
      warnings.addAll(roleStore.findSiteLossWarnings(owner.getName(), standby.getName()));
    }
    warnings.addAll(standby.describeObstacles());
    warnings.addAll(describeProblems(Problem.Action.PROMOTION, standby));
    return warnings;
  }

  /**
   * The Active's full disk is no blocker: it accepts the fence, and a switchover restores the
   * writes.
   */
  private List<String> findSwitchoverBlockers(
      List<String> failoverBlockers, @Nullable Long lagMillis) {
    var blockers = new LinkedHashSet<>(failoverBlockers);
    if (peer != null) {
      blockers.addAll(owner.findRoleChangeBlockers());
      blockers.addAll(peer.describeObstacles());
      blockers.addAll(describeProblems(Problem.Action.PROMOTION, peer));
    }
    for (ClusterEvaluation cluster : clusters) {
      cluster.getPartitions().stream()
          .filter(partition -> partition.error() != null)
          .limit(ClusterEvaluation.MAX_LISTED_COUNT)
          .forEach(partition ->
              blockers.add(
                  "cluster=%s, partition=%d: %s"
                      .formatted(cluster.getName(), partition.partition(), partition.error())));
      blockers.addAll(describeProblems(Problem.Action.SWITCHOVER, cluster));
    }
    long snapshotCount =
        owner.getPartitions().stream().filter(PairStatus.PartitionStatus::awaitsSnapshot).count();
    if (snapshotCount > 0) {
      blockers.add(
          "the Standby is behind the log in %d partitions, which are being copied"
              .formatted(snapshotCount));
    }
    if (blockers.isEmpty() && lagMillis == null) {
      blockers.add(
          "the replication lag is unknown, because not every partition's leader hears from the Standby");
    }
    return List.copyOf(blockers);
  }

  private List<String> describeProblems(Problem.Action action, ClusterEvaluation cluster) {
    return problems.stream()
        .filter(
            problem -> problem.kind().blocks(action) && problem.cluster().equals(cluster.getName()))
        .limit(ClusterEvaluation.MAX_LISTED_COUNT)
        .map(Problem::describe)
        .toList();
  }

  private @Nullable Long combineLag(
      Function<PairStatus.PartitionStatus, @Nullable Long> getLag, BinaryOperator<Long> combine) {
    List<Long> lags = owner.getPartitions().stream().map(getLag).filter(Objects::nonNull).toList();
    return lags.size() == partitionCount ? lags.stream().reduce(0L, combine) : null;
  }

  private List<PairStatus.LinkStatus> combineLinks() {
    List<PairStatus.LinkStatus> parts =
        observation.getReports(owner.getName()).stream()
            .flatMap(report -> report.links().stream())
            .toList();
    return observation.links().stream()
        .map(link -> PairStatus.LinkStatus.combine(link, parts, partitionCount))
        .toList();
  }
}
