package io.batondb.cli.admin;

import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** What a topology and a status together say about each server. */
record ServerInventory(PairView view, PairStatus status) {
  /**
   * One server. {@code replicaCount} counts the partitions in which it votes, and {@code
   * plannedReplicaCount} those placed on it.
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
        getPartitions(server).stream()
            .filter(partition -> partition.voterIds().contains(server.id()))
            .count(),
        view.topology().getPartitions(server).size(),
        report.map(PairStatus.ServerStatus::leaderCount).orElse(0));
  }

  /** Returns whether nothing depends on {@code server} any more. */
  boolean isDrained(ServerInfo server) {
    Entry entry = describeServer(server);
    return entry.replicaCount() == 0
        && entry.plannedReplicaCount() == 0
        && !entry.grantor()
        && getPartitions(server).size() == view.topology().partitionCount();
  }

  /** Returns why stopping {@code server} now would cost availability; empty if it would not. */
  List<String> findStopBlockers(ServerInfo server) {
    var blockers = new ArrayList<String>();
    var unsafePartitions = new TreeSet<>(view.topology().getPartitions(server));
    for (PairStatus.PartitionStatus partition : getPartitions(server)) {
      long remainingCount =
          partition.caughtUpIds().stream().filter(id -> id != server.id()).count();
      if (partition.voterIds().contains(server.id())
          && remainingCount <= partition.voterIds().size() / 2) {
        unsafePartitions.add(partition.partition());
      } else {
        unsafePartitions.remove(partition.partition());
      }
    }
    if (!unsafePartitions.isEmpty()) {
      blockers.add(
          "%d partitions would have no majority of caught-up replicas, such as partition=%d"
              .formatted(unsafePartitions.size(), unsafePartitions.first()));
    }
    if (view.roles().getGrantors(server.cluster()).stream()
        .map(RoleRecord.Grantors::serverIds)
        .anyMatch(ids ->
            ids.contains(server.id())
                && ids.stream().filter(id -> id != server.id() && isReachable(id)).count()
                    <= ids.size() / 2)) {
      blockers.add("the grantors of cluster=" + server.cluster() + " would have no majority");
    }
    if (status.transition() != null) {
      blockers.add("a role change is in progress");
    }
    return blockers;
  }

  private List<PairStatus.PartitionStatus> getPartitions(ServerInfo server) {
    return status.getCluster(server.cluster()).partitions();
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
