package io.batondb.core.control.recovery;

import io.batondb.core.message.PartitionRecovery;
import io.batondb.core.message.PeerMessage;
import io.batondb.core.message.Recoveries;
import io.batondb.core.message.ReplicaCopy;
import io.batondb.protocol.cluster.Role;
import io.batondb.protocol.cluster.RoleRecord;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.cluster.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replicas of every server that has responded, and knows of every recovery so far. */
final class Survey {
  /** Raft's order: a log that is later in it has all that was committed of an earlier one. */
  private static final Comparator<ReplicaCopy> LOG_ORDER =
      Comparator.<ReplicaCopy>comparingLong(copy -> copy.lastPoint().term())
          .thenComparingLong(copy -> copy.lastPoint().index())
          .thenComparingLong(ReplicaCopy::position);

  private record Group(String cluster, int partition) {}

  private final Topology topology;
  private final SortedMap<Integer, PeerMessage.CopyList> responses;
  private final Map<Group, List<ReplicaCopy>> copiesByGroup;

  Survey(
      Topology topology,
      Recoveries recoveries,
      SortedMap<Integer, PeerMessage.CopyList> responses) {
    responses.values().removeIf(response -> response.recoveryVersion() < recoveries.version());
    this.topology = topology;
    this.responses = responses;
    copiesByGroup =
        topology.servers().stream()
            .filter(server -> responses.containsKey(server.id()))
            .flatMap(server ->
                Objects.requireNonNull(responses.get(server.id())).copies().stream()
                    .filter(copy ->
                        !isObsolete(
                            copy,
                            recoveries.findRecovery(
                                server.cluster(),
                                copy.partition(),
                                topology.getGeneration(server.cluster()))))
                    .map(copy -> Map.entry(new Group(server.cluster(), copy.partition()), copy)))
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
  }

  /** Returns whether {@code copy} is about to be deleted, because a later group has replaced it. */
  private static boolean isObsolete(ReplicaCopy copy, @Nullable PartitionRecovery recovery) {
    return recovery != null
        && recovery.stage() == PartitionRecovery.Stage.ESTABLISHED
        && copy.incarnation() < recovery.incarnation();
  }

  boolean hasResponded(int serverId) {
    return responses.containsKey(serverId);
  }

  /** Returns the servers of {@code cluster} that have not responded. */
  List<ServerInfo> listUnresponsiveServers(String cluster) {
    return topology.getServers(cluster).stream()
        .filter(server -> !hasResponded(server.id()))
        .toList();
  }

  /**
   * Returns whether a server of {@code cluster} that lacks the role record {@code roles} is cut off
   * from every majority of grantors. Under an earlier record, it may use those of the other
   * cluster, and its own unless a rejoin has retired them.
   */
  boolean canEndLeases(RoleRecord roles, String cluster) {
    String other = roles.getPeer(cluster);
    if (other == null || listUnresponsiveServers(cluster).isEmpty()) {
      return haveGrantorsResponded(roles, cluster);
    }
    return haveGrantorsResponded(roles, other)
        && (roles.getRole(other) != Role.OFFLINE || haveGrantorsResponded(roles, cluster));
  }

  /**
   * Returns whether a majority of each grantor list of {@code cluster} has responded or been
   * removed.
   */
  boolean haveGrantorsResponded(RoleRecord roles, String cluster) {
    return roles.getGrantors(cluster).stream()
        .allMatch(list ->
            list.serverIds().stream()
                    .filter(id -> hasResponded(id) || topology.findServer(id) == null)
                    .count()
                > list.serverIds().size() / 2);
  }

  /** Returns whether a group has no leader, and can elect one. */
  boolean hasPendingElection() {
    return copiesByGroup.keySet().stream()
        .anyMatch(group ->
            findLeader(group.cluster(), group.partition()).isEmpty()
                && canElect(group.cluster(), group.partition()));
  }

  /** Returns whether a replica of a group without a leader is still reading the end of its log. */
  boolean hasUnreadLog() {
    return copiesByGroup.keySet().stream()
        .anyMatch(group -> hasUnreadLog(group.cluster(), group.partition()));
  }

  boolean hasUnreadLog(String cluster, int partition) {
    return findLeader(cluster, partition).isEmpty()
        && findSurvivor(cluster, partition).filter(copy -> copy.logEnd() == null).isPresent();
  }

  List<ReplicaCopy> getCopies(String cluster, int partition) {
    return copiesByGroup.getOrDefault(new Group(cluster, partition), List.of());
  }

  Optional<ReplicaCopy> findCopy(String cluster, int partition, int serverId) {
    return getCopies(cluster, partition).stream()
        .filter(copy -> copy.getServerId() == serverId)
        .findAny();
  }

  /** Returns the seed of {@code recovery}, once its server has it. */
  Optional<ReplicaCopy> findSeed(PartitionRecovery recovery) {
    long memberId = recovery.seed().memberId();
    return findCopy(recovery.cluster(), recovery.partition(), recovery.seed().serverId())
        .filter(
            copy -> memberId == 0 ? copy.isBlank() : copy.memberId() == memberId && copy.usable());
  }

  Optional<ReplicaCopy> findLeader(String cluster, int partition) {
    return getCopies(cluster, partition).stream()
        .filter(ReplicaCopy::leads)
        .max(Comparator.comparingLong(ReplicaCopy::incarnation));
  }

  /** Returns the usable replica with the latest log, unless none has an entry. */
  Optional<ReplicaCopy> findSurvivor(String cluster, int partition) {
    return getCopies(cluster, partition).stream()
        .filter(copy -> copy.usable() && copy.lastPoint().index() > 0)
        .max(LOG_ORDER);
  }

  /**
   * Returns whether a majority of the voters has responded and awaits no missing voter, so that the
   * group can elect a leader.
   */
  boolean canElect(String cluster, int partition) {
    List<Long> presentIds =
        getCopies(cluster, partition).stream().map(ReplicaCopy::memberId).toList();
    List<ReplicaCopy> copies =
        getCopies(cluster, partition).stream()
            .filter(copy -> presentIds.containsAll(copy.awaitedVoterIds()))
            .toList();
    return copies.stream()
        .filter(copy -> copy.usable() && copy.voterIds().contains(copy.memberId()))
        .anyMatch(candidate ->
            copies.stream()
                    .filter(voter ->
                        candidate.voterIds().contains(voter.memberId())
                            && (LOG_ORDER.compare(voter, candidate) <= 0
                                || voter.lastPoint().equals(candidate.lastPoint())))
                    .count()
                > candidate.voterIds().size() / 2);
  }
}
