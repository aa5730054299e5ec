package io.batondb.core.control;

import io.batondb.core.metadata.MetadataCache;
import io.batondb.core.peer.PeerMessage;
import io.batondb.protocol.cluster.LossReport;
import io.batondb.protocol.cluster.PairStatus;
import io.batondb.protocol.cluster.Problem;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Combines the reports of a pair's servers into its status. */
final class StatusBuilder {
  private static final int MAX_LISTED_PARTITIONS = 8;

  private final MetadataCache metadata;
  private final RoleRecord roles;
  private final Topology topology;
  private final Map<Integer, PeerMessage.Report> reportsByServer;
  private final SortedMap<String, PairStatus.ClusterStatus> clusters = new TreeMap<>();
  private final List<Problem> problems;

  StatusBuilder(MetadataCache metadata, Map<Integer, PeerMessage.Report> reportsByServer) {
    this.metadata = metadata;
    this.reportsByServer = reportsByServer;
    roles = metadata.getRoles();
    topology = metadata.getTopology();
    problems =
        reportsByServer.values().stream()
            .flatMap(report -> report.problems().stream())
            .distinct()
            .toList();
    roles.roles().forEach((cluster, role) -> clusters.put(cluster, buildCluster(cluster, role)));
  }

  private PairStatus.ClusterStatus buildCluster(String cluster, Role role) {
    var servers = new ArrayList<PairStatus.ServerStatus>();
    var partitions = new TreeMap<Integer, PairStatus.PartitionStatus>();
    for (ServerInfo server : topology.getServers(cluster)) {
      PeerMessage.Report report = reportsByServer.get(server.id());
      if (report == null) {
        servers.add(
            new PairStatus.ServerStatus(
                server.name(),
                server.address(),
                server.httpUrl(),
                false,
                false,
                false,
                0,
                0,
                0,
                false,
                false));
      } else {
        servers.add(report.server());
        report
            .partitions()
            .forEach(partition ->
                partitions.merge(
                    partition.partition(),
                    partition,
                    BinaryOperator.maxBy(
                        Comparator.comparingLong(PairStatus.PartitionStatus::term))));
      }
    }
    return new PairStatus.ClusterStatus(role, servers, List.copyOf(partitions.values()));
  }

  PairStatus build() {
    boolean active = roles.getActive() != null;
    boolean fenced = !active && countOwnerPartitions(true) == topology.partitionCount();
    boolean writable =
        active
            && describeProblems(Problem.Action.WRITE, roles.getOwner()).isEmpty()
            && haveLeadersLeases()
            && countOwnerPartitions(false) == topology.partitionCount();
    Long lagMillis = combineLag(PairStatus.PartitionStatus::lagMillis, Math::max);
    return new PairStatus(
        roles.pairId(),
        roles.pairName(),
        roles.epoch(),
        clusters,
        fenced,
        writable,
        lagMillis,
        combineLag(PairStatus.PartitionStatus::lagBytes, Long::sum),
        roles.transition(),
        findBlockers(lagMillis),
        findFailoverBlockers(),
        metadata.getFailoverPolicy(),
        roles.lossEpochs().stream().filter(this::isReportOpen).toList(),
        combineLinks(),
        metadata.getOpenLoads(),
        problems);
  }

  private List<String> describeProblems(Problem.Action action, String cluster) {
    return problems.stream()
        .filter(problem -> problem.kind().blocks(action) && problem.cluster().equals(cluster))
        .limit(MAX_LISTED_PARTITIONS)
        .map(Problem::describe)
        .toList();
  }

  private boolean haveLeadersLeases() {
    return Objects.requireNonNull(clusters.get(roles.getOwner())).servers().stream()
        .allMatch(server -> server.leaderCount() == 0 || server.hasLease());
  }

  private boolean isReportOpen(long epoch) {
    LossReport report = metadata.findLossReport(epoch);
    return report == null || !report.isFinal();
  }

  private List<PairStatus.PartitionStatus> getOwnerPartitions() {
    return Objects.requireNonNull(clusters.get(roles.getOwner())).partitions();
  }

  private long countOwnerPartitions(boolean fenced) {
    return getOwnerPartitions().stream()
        .filter(partition -> partition.epoch() == roles.epoch() && partition.fenced() == fenced)
        .count();
  }

  private @Nullable Long combineLag(
      Function<PairStatus.PartitionStatus, @Nullable Long> getLag, BinaryOperator<Long> combine) {
    List<Long> lags = getOwnerPartitions().stream().map(getLag).filter(Objects::nonNull).toList();
    return lags.size() == topology.partitionCount() ? lags.stream().reduce(0L, combine) : null;
  }

  private List<String> findBlockers(@Nullable Long lagMillis) {
    var blockers = new ArrayList<>(findFailoverBlockers());
    if (clusters.size() > 1) {
      addBlockers(roles.getOwner(), blockers);
    }
    clusters.forEach((name, cluster) ->
        cluster.partitions().stream()
            .filter(partition -> partition.error() != null)
            .limit(MAX_LISTED_PARTITIONS)
            .forEach(partition ->
                blockers.add(
                    "cluster=%s, partition=%d: %s"
                        .formatted(name, partition.partition(), partition.error()))));
    clusters
        .keySet()
        .forEach(name -> blockers.addAll(describeProblems(Problem.Action.SWITCHOVER, name)));
    long snapshotCount =
        getOwnerPartitions().stream().filter(PairStatus.PartitionStatus::awaitsSnapshot).count();
    if (snapshotCount > 0) {
      blockers.add(
          "the Standby is behind the log in "
              + snapshotCount
              + " partitions, which are being copied");
    }
    if (blockers.isEmpty() && lagMillis == null) {
      blockers.add(
          "the replication lag is unknown, because not every partition's leader hears from the Standby");
    }
    return blockers;
  }

  private List<String> findFailoverBlockers() {
    String target = roles.getPeer(roles.getOwner());
    if (target == null) {
      return List.of("pair=" + roles.pairName() + " has a single cluster");
    }
    if (roles.getRole(target) != Role.STANDBY) {
      return List.of("cluster=" + target + " is " + roles.getRole(target));
    }
    var blockers = new ArrayList<String>();
    addBlockers(target, blockers);
    blockers.addAll(describeProblems(Problem.Action.FAILOVER, target));
    if (blockers.isEmpty()
        && roles.getGrantors(target).stream()
            .anyMatch(list ->
                list.serverIds().stream()
                        .filter(serverId ->
                            reportsByServer.containsKey(serverId)
                                || topology.findServer(serverId) == null)
                        .count()
                    <= list.serverIds().size() / 2)) {
      blockers.add("a majority of the grantors " + roles.getGrantors(target) + " is not reachable");
    }
    return blockers;
  }

  private void addBlockers(String name, List<String> blockers) {
    PairStatus.ClusterStatus cluster = Objects.requireNonNull(clusters.get(name));
    if (cluster.servers().stream().noneMatch(PairStatus.ServerStatus::reachable)) {
      blockers.add("no server of cluster=" + name + " is reachable");
      return;
    }
    if (cluster.servers().stream().noneMatch(PairStatus.ServerStatus::roleStoreConnected)) {
      blockers.add("no server of cluster=" + name + " reaches the role store");
    }
    var leaderless = new TreeSet<>(IntStream.range(0, topology.partitionCount()).boxed().toList());
    cluster.partitions().forEach(partition -> leaderless.remove(partition.partition()));
    if (!leaderless.isEmpty()) {
      blockers.add(
          "cluster=%s has no leader with a quorum in %d partitions, such as %s"
              .formatted(
                  name,
                  leaderless.size(),
                  leaderless.stream().limit(MAX_LISTED_PARTITIONS).toList()));
    }
  }

  private List<PairStatus.LinkStatus> combineLinks() {
    List<PairStatus.LinkStatus> parts =
        topology.getServers(roles.getOwner()).stream()
            .map(server -> reportsByServer.get(server.id()))
            .filter(Objects::nonNull)
            .flatMap(report -> report.links().stream())
            .toList();
    return metadata.getLinks().stream()
        .map(link -> PairStatus.LinkStatus.combine(link, parts, topology.partitionCount()))
        .toList();
  }
}
