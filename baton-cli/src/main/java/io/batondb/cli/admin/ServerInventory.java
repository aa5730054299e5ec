package io.batondb.cli.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What a topology and a status together say about each server. */
record ServerInventory(PairView view, PairStatus status) {
  /**
   * One server. {@code replicaCount} counts the partitions in which it votes or may vote, and
   * {@code plannedReplicaCount} those placed on it.
   */
  record Entry(
      String name,
      String cluster,
      String zone,
      String address,
      boolean reachable,
      boolean draining,
      boolean grantor,
      long replicaCount,
      int plannedReplicaCount,
      int leaderCount) {}

  List<Entry> listServers() {
    return view.topology().servers().stream().map(this::describeServer).toList();
  }

  Entry describeServer(ServerInfo server) {
    Optional<PairStatus.ServerStatus> report = findReport(server);
    return new Entry(
        server.name(),
        server.cluster(),
        server.zone(),
        server.address(),
        isReachable(server.id()),
        view.topology().drainingServerIds().contains(server.id()),
        view.roles().getGrantors(server.cluster()).getLast().serverIds().contains(server.id()),
        getPartitions(server.cluster()).stream()
                .filter(partition -> partition.voterIds().contains(server.id()))
                .count()
            + countUnreportedReplicas(server),
        view.topology().getPartitions(server).size(),
        report.map(PairStatus.ServerStatus::leaderCount).orElse(0));
  }

  /** A draining server leaves a partition's placement before it loses its vote. */
  private long countUnreportedReplicas(ServerInfo server) {
    Topology topology = view.topology();
    return listLeaderlessPartitions(server.cluster()).stream()
        .filter(partition ->
            topology.drainingServerIds().contains(server.id())
                || topology.getReplicas(server.cluster(), partition).contains(server.id()))
        .count();
  }

  /** Returns the partitions of {@code cluster} whose voters no leader has reported. */
  private SortedSet<Integer> listLeaderlessPartitions(String cluster) {
    var partitions = new TreeSet<Integer>();
    IntStream.range(0, view.topology().partitionCount()).forEach(partitions::add);
    getPartitions(cluster).forEach(partition -> partitions.remove(partition.partition()));
    return partitions;
  }

  /** Returns what the drain of {@code server} waits for. */
  String describeDrain(ServerInfo server) {
    long replicaCount = describeServer(server).replicaCount();
    SortedSet<Integer> leaderless = listLeaderlessPartitions(server.cluster());
    if (!leaderless.isEmpty()) {
      return "%s has up to %d replicas left, so keep its disk: %d partitions, such as partition=%d, cannot move without a leader; see 'baton status'."
          .formatted(server.name(), replicaCount, leaderless.size(), leaderless.first());
    }
    return "%s has %d replicas left.".formatted(server.name(), replicaCount)
        + (status.links().isEmpty()
            ? ""
            : " A replica stays while only it has log that an inbound link has yet to deliver.");
  }

  /** Returns whether nothing depends on {@code server} any more. */
  boolean isDrained(ServerInfo server) {
    Entry entry = describeServer(server);
    return entry.replicaCount() == 0
        && entry.plannedReplicaCount() == 0
        && !entry.grantor()
        && listLeaderlessPartitions(server.cluster()).isEmpty();
  }

  /**
   * Returns why stopping all of {@code servers} now would cost availability; empty if it would not.
   */
  List<String> findStopBlockers(List<ServerInfo> servers) {
    var blockers = new ArrayList<String>();
    servers.stream()
        .collect(groupingBy(ServerInfo::cluster, TreeMap::new, mapping(ServerInfo::id, toSet())))
        .forEach((cluster, stoppedIds) -> blockers.addAll(findLostMajorities(cluster, stoppedIds)));
    if (status.transition() != null) {
      blockers.add("a role change is in progress");
    }
    return blockers;
  }

  private List<String> findLostMajorities(String cluster, Set<Integer> stoppedIds) {
    var blockers = new ArrayList<String>();
    // Any server may still vote in a partition whose replica is moving away from it.
    SortedSet<Integer> unsafePartitions = listLeaderlessPartitions(cluster);
    for (PairStatus.PartitionStatus partition : getPartitions(cluster)) {
      if (losesMajority(partition.voterIds(), partition.caughtUpIds()::contains, stoppedIds)) {
        unsafePartitions.add(partition.partition());
      }
    }
    if (!unsafePartitions.isEmpty()) {
      blockers.add(
          "%d partitions of cluster=%s would have no majority of caught-up replicas, such as partition=%d"
              .formatted(unsafePartitions.size(), cluster, unsafePartitions.first()));
    }
    if (view.roles().getGrantors(cluster).stream()
        .anyMatch(grantors -> losesMajority(grantors.serverIds(), this::isReachable, stoppedIds))) {
      blockers.add("the grantors of cluster=" + cluster + " would have no majority");
    }
    return blockers;
  }

  private static boolean losesMajority(
      Collection<Integer> memberIds, Predicate<Integer> isAvailable, Set<Integer> stoppedIds) {
    return !Collections.disjoint(memberIds, stoppedIds)
        && memberIds.stream().filter(isAvailable).filter(id -> !stoppedIds.contains(id)).count()
            <= memberIds.size() / 2;
  }

  private List<PairStatus.PartitionStatus> getPartitions(String cluster) {
    return status.getCluster(cluster).partitions();
  }

  private boolean isReachable(int serverId) {
    return Optional.ofNullable(view.topology().findServer(serverId))
        .flatMap(this::findReport)
        .filter(PairStatus.ServerStatus::reachable)
        .isPresent();
  }

  private Optional<PairStatus.ServerStatus> findReport(ServerInfo server) {
    return status.getCluster(server.cluster()).servers().stream()
        .filter(report -> report.name().equals(server.name()))
        .findFirst();
  }
}
